package org.highwater.traffic.capture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.highwater.traffic.capture.DropBounds.Counts;
import org.highwater.traffic.capture.NativeSocket.CallException;
import org.highwater.traffic.capture.XdpTap.RefusedException;
import org.highwater.traffic.xdp.DigestRing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rings on the card of one name, which are made anew when another card takes that name. Frames
 * within the MTU go to a fanout group, so that the card's queues do not share one ring's lock.
 * Longer ones, which were merged, have a ring of their own, so that a drop's size is known. A card
 * with an {@link XdpTap} has that one's rings instead.
 */
final class Card implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Card.class);

  /** The most that a frame takes of a packet ring, with the kernel's headers. */
  private static final int SLOT_BYTES = 456;

  /** Chosen by judgement: four processors write about as much as one reader can take. */
  private static final int MOST_FANOUT = 4;

  /** Ethernet, and two VLAN tags. */
  static final int LINK_HEADER_BYTES = Frame.ETHERNET_BYTES + 8;

  final String name;
  final DropBounds bounds = new DropBounds();
  final DriverDelay driver = new DriverDelay();

  /** None until the card has been up. */
  final List<Ring> rings = new ArrayList<>();

  /** The ring for long frames, and then the fanout group. */
  private final List<PacketRing> packetRings = new ArrayList<>();

  private final int xdpBytes;
  private int ringBytes;
  private @Nullable XdpTap tap;
  private volatile int sureRecords;
  private int openings;
  private int shortBytes;
  private CardState state = CardState.ABSENT;

  /**
   * @param ringBytes of its packet rings together
   * @param xdpBytes of its rings if XDP writes them; 0 not to try that
   */
  Card(String name, int ringBytes, int xdpBytes) {
    this.name = name;
    this.ringBytes = ringBytes;
    this.xdpBytes = xdpBytes;
    sureRecords = ringBytes / SLOT_BYTES;
  }

  /** As of the last look. */
  CardState state() {
    return state;
  }

  int shortBytes() {
    return shortBytes;
  }

  /** How many packets its rings hold, even if all come on one queue. Any thread may ask. */
  int sureRecords() {
    return sureRecords;
  }

  /** Keeps later packet rings to the size of XDP's, and returns that. */
  int keepToXdpBytes() {
    ringBytes = xdpBytes;
    return xdpBytes;
  }

  boolean hasXdp() {
    return tap != null;
  }

  /** Tells the bounds what XDP has seen by now, which includes all that the card had counted. */
  void noteXdpFrames(long nowMs) {
    if (tap != null) {
      tap.noteFrames(bounds, nowMs);
    }
  }

  Counts look(CardStates states, boolean afresh) throws IOException {
    state = states.of(name, afresh);
    if (!areRingsBound(states)) {
      close();
    }
    if (rings.isEmpty() && state.up()) {
      if (xdpBytes > 0) {
        attach(states);
      }
      if (tap == null) {
        open(Math.clamp(states.queuesOf(name), 1, MOST_FANOUT));
      }
    }
    if (tap != null) {
      tap.compareClocks();
      return new Counts(state, openings, shortBytes, tap.drops(states, state.index()), 0, true);
    }
    long shortDrops = 0;
    for (int each = 1; each < packetRings.size(); each++) {
      shortDrops += packetRings.get(each).drops();
    }
    long longDrops = packetRings.isEmpty() ? 0 : packetRings.getFirst().drops();
    return new Counts(state, openings, shortBytes, shortDrops, longDrops);
  }

  /** A card that has been to another namespace and back has its old index, but not its rings. */
  private boolean areRingsBound(CardStates states) throws IOException {
    return tap != null
        ? tap.isOn(state.index()) && rings.size() >= states.queuesOf(name)
        : !packetRings.isEmpty() && packetRings.getFirst().ifIndex() == state.index();
  }

  private void attach(CardStates states) throws IOException {
    int queues = Math.max(1, states.queuesOf(name));
    try {
      tap = new XdpTap(states, state.index(), queues, xdpBytes);
      // Some drivers add queues while they have a program.
      int needed = states.queuesOf(name);
      if (needed > queues) {
        close();
        queues = needed;
        tap = new XdpTap(states, state.index(), queues, xdpBytes);
      }
    } catch (RefusedException e) {
      LOG.warn("{} is captured without XDP, which is slower: {}", name, e.getMessage());
      return;
    }
    LOG.info("{} is captured by XDP (receive queues: {})", name, queues);
    openings++;
    rings.addAll(tap.queues);
    sureRecords = xdpBytes / queues / DigestRing.V6_BYTES;
    // What the card received until now was not offered to the program.
    state = states.of(name, /* afresh= */ true);
  }

  private void open(int fanout) throws IOException {
    openings++;
    shortBytes = state.mtu() + LINK_HEADER_BYTES;
    sureRecords = ringBytes / SLOT_BYTES;
    try {
      packetRings.add(new PacketRing(state.index(), shortBytes, Integer.MAX_VALUE, ringBytes / 4));
      int group = 0;
      for (int each = 0; each < fanout; each++) {
        packetRings.add(new PacketRing(state.index(), 0, shortBytes, ringBytes / 4 * 3 / fanout));
        if (each == 0) {
          group = packetRings.getLast().beginFanout();
        } else {
          packetRings.getLast().joinFanout(group);
        }
      }
      rings.addAll(packetRings);
    } catch (CallException e) {
      close();
      if (e.errno != NativeSocket.ENODEV) {
        throw e;
      }
      state = CardState.ABSENT;
    }
  }

  @Override
  public void close() {
    rings.clear();
    packetRings.forEach(PacketRing::close);
    packetRings.clear();
    if (tap != null) {
      tap.close();
      tap = null;
    }
  }
}
