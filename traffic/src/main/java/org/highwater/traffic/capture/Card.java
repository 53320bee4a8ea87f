package org.highwater.traffic.capture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.highwater.traffic.capture.DropBounds.Counts;
import org.highwater.traffic.capture.NativeSocket.CallException;

/**
 * The rings on the card of one name, which are made anew when another card takes that name. Frames
 * within the MTU go to a fanout group, so that the card's queues do not share one ring's lock.
 * Longer ones, which were merged, have a ring of their own, so that a drop's size is known.
 */
final class Card implements AutoCloseable {
  /** Chosen by judgement: four processors write about as much as one reader can take. */
  private static final int MOST_FANOUT = 4;

  /** Ethernet, and two VLAN tags. */
  static final int LINK_HEADER_BYTES = Frame.ETHERNET_BYTES + 8;

  final String name;
  final DropBounds bounds = new DropBounds();
  final DriverDelay driver = new DriverDelay();

  /** The ring for long frames, and then the fanout group; none until the card has been up. */
  final List<PacketRing> rings = new ArrayList<>();

  private final int ringBytes;
  private int openings;
  private int shortBytes;
  private CardState state = CardState.ABSENT;

  Card(String name, int ringBytes) {
    this.name = name;
    this.ringBytes = ringBytes;
  }

  /** As of the last look. */
  CardState state() {
    return state;
  }

  int shortBytes() {
    return shortBytes;
  }

  Counts look(CardStates states, boolean afresh) throws IOException {
    state = states.of(name, afresh);
    if (!areRingsBound()) {
      close();
    }
    if (rings.isEmpty() && state.up()) {
      open(Math.clamp(states.queuesOf(name), 1, MOST_FANOUT));
    }
    long shortDrops = 0;
    for (int each = 1; each < rings.size(); each++) {
      shortDrops += rings.get(each).drops();
    }
    return new Counts(
        state, openings, shortBytes, shortDrops, rings.isEmpty() ? 0 : rings.getFirst().drops());
  }

  /** A card that has been to another namespace and back has its old index, but not its rings. */
  private boolean areRingsBound() throws IOException {
    return !rings.isEmpty() && rings.getFirst().ifIndex() == state.index();
  }

  private void open(int fanout) throws IOException {
    openings++;
    shortBytes = state.mtu() + LINK_HEADER_BYTES;
    try {
      rings.add(new PacketRing(state.index(), shortBytes, Integer.MAX_VALUE, ringBytes / 4));
      int group = 0;
      for (int each = 0; each < fanout; each++) {
        rings.add(new PacketRing(state.index(), 0, shortBytes, ringBytes / 4 * 3 / fanout));
        if (each == 0) {
          group = rings.getLast().beginFanout();
        } else {
          rings.getLast().joinFanout(group);
        }
      }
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
    rings.forEach(PacketRing::close);
    rings.clear();
  }
}
