package org.highwater.traffic.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.time.Clock;
import org.highwater.core.time.ClockSteps;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.capture.DropBounds.Counts;
import org.highwater.traffic.capture.Frame.Merging;
import org.highwater.traffic.capture.NativeSocket.CallException;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.live.CaptureLosses;

/**
 * The packets that enter some of this host's cards, as they were on the wire, in the order of their
 * epochs. It has no thread: whoever owns it calls {@link #poll}, from one thread at a time.
 *
 * <p>It keeps a watermark, before which every frame has been read. Empty rings advance it, so an
 * idle link is proven idle. Ten times a second it looks at the counts of drops, and it accounts for
 * each look once the watermark has passed that. Just after a close it looks more often, since the
 * seal waits for that. journal/own-capture.md has the reasons.
 */
public final class Capture implements AutoCloseable {
  /** Each card's rings still get over 3 MB. */
  private static final int MOST_CARDS = 16;

  /** A drop is placed to within this time. */
  private static final int LOOK_MS = 100;

  /** Two looks after a close show that a driver counts promptly, and a late frame needs a third. */
  private static final int QUICK_LOOKS = 5;

  private static final int QUICK_LOOK_MS = 8;

  /** Chosen by judgement: from a frame's timestamp until it is in a ring. */
  private static final int IN_FLIGHT_MS = 20;

  /** Chosen by judgement: from a frame's timestamp until Linux has counted it as discarded. */
  private static final int DISCARD_MS = 1_000;

  /** A frame from further ahead of the clock was stamped before the clock was set back. */
  private static final int AHEAD_MS = 1_000;

  /** The counts of every card, read between two times of one epoch. */
  private record Look(
      long timeMs, long endMs, long fencedMs, List<Counts> counts, KernelBacklogs backlogs) {
    /** Whether every frame of earlier epochs was in a ring, or dropped, when it began. */
    boolean isFenced() {
      return Epochs.at(fencedMs) == Epochs.at(timeMs);
    }

    boolean hasCardBeneath(Counts upper) {
      return counts.stream()
          .anyMatch(each -> upper.card().lowerCards().contains(each.card().index()));
    }
  }

  private final Clock clock;
  private final ClockSteps clockSteps;
  private final CardStates states;
  private final List<Card> cards;
  private final Frame frame = new Frame();
  private final Segmenter segmenter = new Segmenter();
  private final ReceiveFence fence = ReceiveFence.ofLinux();

  /** The last look that was accounted for, and those that the watermark has not passed. */
  private final Deque<Look> looks = new ArrayDeque<>();

  private int ringBytes;
  private long nextLookMs = Long.MIN_VALUE;
  private long watermarkMs;
  private long stalledSinceMs = Long.MAX_VALUE;
  private boolean closed;

  /**
   * Begins to capture.
   *
   * @param ringBytes of all its rings together
   * @throws IllegalArgumentException with the line for the operator, if it cannot work as it is set
   *     up
   * @throws IOException if a card is not there
   */
  public static Capture open(List<String> names, int ringBytes, Clock clock) throws IOException {
    return open(names, ringBytes, /* xdpBytes= */ 0, clock);
  }

  /**
   * Has XDP digest the frames of each card that allows it. Its sinks must be {@link
   * CaptureSink.OfRecords}.
   *
   * @param xdpBytes of all its rings together, if every card allows it now; at most {@code
   *     ringBytes}
   */
  public static Capture open(List<String> names, int ringBytes, int xdpBytes, Clock clock)
      throws IOException {
    checkNames(names);
    Capture capture = new Capture(names, ringBytes, xdpBytes, clock);
    try {
      capture.begin();
      return capture;
    } catch (IOException | RuntimeException e) {
      capture.close();
      throw e;
    }
  }

  private static void checkNames(List<String> names) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      throw new IllegalArgumentException("capturing needs Linux");
    }
    if (names.size() > MOST_CARDS || Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException("name up to " + MOST_CARDS + " cards, and each only once");
    }
    for (String name : names) {
      if (name.equals("any")) {
        throw new IllegalArgumentException(
            "'any' sees a packet again at each bond, bridge and VLAN; name the cards at the edge");
      }
      if (name.isEmpty() || name.getBytes(UTF_8).length > CardStates.NAME_BYTES) {
        throw new IllegalArgumentException("'" + name + "' is not the name of a network card");
      }
    }
  }

  private Capture(List<String> names, int ringBytes, int xdpBytes, Clock clock) throws IOException {
    this.clock = clock;
    clockSteps = new ClockSteps(clock);
    states = new CardStates();
    cards =
        names.stream()
            .map(name -> new Card(name, ringBytes / names.size(), xdpBytes / names.size()))
            .toList();
    this.ringBytes = ringBytes;
  }

  private void begin() throws IOException {
    checkPrivilege();
    looks.add(look());
    for (Card card : cards) {
      if (card.state().index() == 0) {
        throw new IOException("there is no network card " + card.name + "; 'ip link' lists them");
      }
      if (card.state().lro()) {
        throw new IllegalArgumentException(
            "%s merges packets in a way that cannot be undone; run: ethtool -K %s lro off"
                .formatted(card.name, card.name));
      }
      for (Card other : cards) {
        if (card.state().lowerCards().contains(other.state().index())) {
          throw new IllegalArgumentException(
              "%s is beneath %s, so its packets would count twice; name only one of them"
                  .formatted(other.name, card.name));
        }
      }
    }
    if (cards.stream().allMatch(Card::hasXdp)) {
      ringBytes = cards.stream().mapToInt(Card::keepToXdpBytes).sum();
    }
  }

  private static void checkPrivilege() throws IOException {
    try {
      new NativeSocket(PacketRing.AF_PACKET).close();
    } catch (CallException e) {
      if (e.errno != NativeSocket.EPERM && e.errno != NativeSocket.EAFNOSUPPORT) {
        throw e;
      }
      throw new IllegalArgumentException(
          "capturing needs CAP_NET_RAW and AF_PACKET sockets. Use the shipped systemd unit, run it as root,"
              + " or pipe 'sudo highwater capture CARD' into a switch that has 'from: \"-\"'",
          e);
    }
  }

  /** What an operator can do about a cause that it has told its sink of. */
  public static String advice(Counter why) {
    return switch (why) {
      case CAPTURE_DROPS, CAPTURE_BACKLOGS ->
          "the capture fell behind; give it processors of its own. Unless it uses XDP, run 'ethtool -K CARD gro off', so that a dropped frame widens bounds by only one packet";
      case CARD_DROPS ->
          "the card or its driver dropped packets; see 'ip -s link', and enlarge its ring with 'ethtool -G'";
      case CARD_DOWN ->
          "a card is down, has no carrier or has gone; the capture goes on when it is back";
      case FRAMES_UNKNOWN_TYPE ->
          "frames of no known type may hold IP, so bounds widen by those; have the mirror port strip its own tags";
      case CARDS_STACKED ->
          "one of the cards is now beneath another, so its packets would count twice; name only one of them";
      case CARD_MERGES ->
          "packets were merged in a way that cannot be undone; run 'ethtool -K CARD lro off', and if this goes on, 'ethtool -K CARD gro off'";
      case LISTENER_CLOCK_STEPS, RECORDS_EARLY, RECORDS_LATE ->
          "this host's clock was stepped, or its kernel held packets up; have the clock slewed instead";
      default ->
          "the headers of some frames are too long or too odd to be read, so bounds widen by those";
    };
  }

  /** The most that its rings will ever take together. */
  public int ringBytes() {
    return ringBytes;
  }

  /** How many packets the rings hold, even if all come by one card. Any thread may ask. */
  public int sureRecords() {
    return cards.stream().mapToInt(Card::sureRecords).min().orElse(0);
  }

  /** No packet is still to come for an epoch that closed by this time. */
  public long watermarkMs() {
    return watermarkMs;
  }

  /** Passes on what has come, while the sink has room. It never waits for a packet. */
  public void poll(CaptureSink sink) throws IOException {
    if (closed) {
      return;
    }
    if (clockSteps.takeStepMs() != 0) {
      long accountedMs = looks.getFirst().timeMs();
      restart();
      sink.gap(Counter.LISTENER_CLOCK_STEPS, accountedMs, clock.unixMs());
    }
    // This begins the wait for a close that has just passed, ahead of the first look.
    fence.passedMs(clock.unixMs());
    if (clock.monotonicMs() >= nextLookMs) {
      long lookedMs = clock.monotonicMs();
      int untilNextMs = untilNextLookMs();
      lookForGaps(sink);
      nextLookMs = lookedMs + (looks.getLast().isFenced() ? untilNextMs : QUICK_LOOK_MS);
    }
    long nowMs = clock.unixMs();
    while (sink.hasRoomFor(Segmenter.MOST_TRAINS) && readEarliest(sink, nowMs)) {
      account(sink);
    }
    account(sink);
  }

  /** The first look of an epoch comes once the last one's frames are in the rings, or dropped. */
  private int untilNextLookMs() {
    int sinceFirstMs = Math.floorMod(clock.unixMs() - IN_FLIGHT_MS, Epochs.LENGTH_MS);
    if (sinceFirstMs < (QUICK_LOOKS - 1) * QUICK_LOOK_MS) {
      return QUICK_LOOK_MS;
    }
    int untilFirstMs = Epochs.LENGTH_MS - sinceFirstMs;
    return untilFirstMs <= LOOK_MS + IN_FLIGHT_MS ? untilFirstMs : LOOK_MS;
  }

  /** Forgets all times so far, after a step of the clock. Nothing before now is accounted for. */
  public void restart() throws IOException {
    clockSteps.takeStepMs();
    watermarkMs = 0;
    cards.forEach(card -> card.rings.forEach(ring -> ring.passedMs = 0));
    looks.clear();
    looks.add(look());
  }

  /** Reads the earliest millisecond of one ring, or returns false if no frame is ready. */
  private boolean readEarliest(CaptureSink sink, long nowMs) {
    Ring earliest = null;
    long earliestMs = Long.MAX_VALUE;
    long passedMs = nowMs - IN_FLIGHT_MS;
    for (int card = 0; card < cards.size(); card++) {
      for (Ring ring : cards.get(card).rings) {
        skipFramesFromAhead(ring, sink, nowMs);
        if (!ring.hasFrame()) {
          ring.passedMs = ring.isEmpty() ? nowMs - IN_FLIGHT_MS : ring.passedMs;
          passedMs = Math.min(passedMs, ring.passedMs);
        } else if (ring.timeMs() < earliestMs) {
          earliest = ring;
          earliestMs = ring.timeMs();
          frame.card = card;
        }
      }
    }
    watermarkMs = Math.max(watermarkMs, Math.min(passedMs, earliestMs));
    // A poll ends at the time of its start, so that looks stay frequent under a flood.
    if (earliest == null || earliestMs > nowMs || Epochs.at(earliestMs) > Epochs.at(watermarkMs)) {
      return false;
    }
    earliest.passedMs = earliestMs;
    do {
      long startMs = Epochs.startMs(Epochs.at(watermarkMs));
      if (earliestMs < startMs - TimeBudget.CLOCK_ERROR_MS) {
        earliest.skip();
        sink.gap(Counter.RECORDS_LATE, earliestMs, startMs);
      } else {
        // A frame that was on its way to the ring at a close is stamped as it got there.
        passNext(earliest, Math.max(earliestMs, startMs), sink);
      }
    } while (sink.hasRoomFor(Segmenter.MOST_TRAINS)
        && earliest.hasFrame()
        && earliest.timeMs() == earliestMs);
    return true;
  }

  private void skipFramesFromAhead(Ring ring, CaptureSink sink, long nowMs) {
    // The clock is read again, since this thread may have been paused.
    while (ring.hasFrame()
        && ring.timeMs() > nowMs + AHEAD_MS
        && ring.timeMs() > clock.unixMs() + AHEAD_MS) {
      ring.skip();
      sink.gap(Counter.RECORDS_EARLY, nowMs - AHEAD_MS, nowMs);
    }
  }

  private void passNext(Ring ring, long timeMs, CaptureSink sink) {
    Card card = cards.get(frame.card);
    card.driver.sawFrame(timeMs);
    if (ring instanceof XdpTap.Queue queue && queue.digests.isDigest()) {
      queue.digests.takeDigests(((CaptureSink.OfRecords) sink).batch(), timeMs);
      return;
    }
    ring.take(frame);
    frame.timeMs = timeMs;
    if (!card.hasXdp() && frame.isDiscardable()) {
      card.bounds.sawDiscardable(frame.timeMs);
    }
    if (frame.merging != Merging.NONE) {
      card.bounds.sawMerged(frame.wireBytes, card.shortBytes());
      if (!segmenter.split(frame, (train, count) -> pass(train, count, card, sink))) {
        loseMerged(sink);
      }
    } else if (frame.wireBytes
        > Math.max(card.state().mtu(), InputSampling.JUMBO_PACKET_BYTES) + Card.LINK_HEADER_BYTES) {
      loseMerged(sink);
    } else {
      pass(frame, 1, card, sink);
    }
  }

  private static void pass(Frame train, int packets, Card card, CaptureSink sink) {
    if (!card.hasXdp() && card.state().hasUncountedXdp()) {
      card.bounds.sawPastXdp(train.timeMs, packets);
    }
    sink.packets(train, packets);
  }

  private void loseMerged(CaptureSink sink) {
    InputLoss loss = DropBounds.merged(1, frame.wireBytes);
    sink.lost(frame.card, Counter.CARD_MERGES, frame.timeMs, frame.timeMs, loss);
  }

  private Look look() throws IOException {
    while (true) {
      long beforeMs = clock.unixMs();
      long fencedMs = fence.passedMs(beforeMs);
      boolean afterClose =
          looks.isEmpty()
              || Epochs.at(looks.getLast().timeMs() - IN_FLIGHT_MS)
                  != Epochs.at(beforeMs - IN_FLIGHT_MS);
      List<Counts> counts = new ArrayList<>();
      for (Card card : cards) {
        counts.add(card.look(states, afterClose));
      }
      KernelBacklogs backlogs = KernelBacklogs.read();
      long afterMs = clock.unixMs();
      if (Epochs.at(afterMs) == Epochs.at(beforeMs)) {
        return new Look(beforeMs, afterMs, fencedMs, counts, backlogs);
      }
    }
  }

  /** A card that has gone takes its unread frames with it, so a gap begins at the last account. */
  private void lookForGaps(CaptureSink sink) throws IOException {
    Look last = looks.getLast();
    Look next = look();
    for (int card = 0; card < cards.size(); card++) {
      Counts before = last.counts().get(card);
      Counts after = next.counts().get(card);
      if (!after.continues(before)) {
        sink.gap(Counter.CARD_DOWN, looks.getFirst().timeMs(), next.timeMs());
      } else if (before.card().lro() || after.card().lro()) {
        sink.gap(Counter.CARD_MERGES, last.timeMs(), next.timeMs());
      } else if (last.hasCardBeneath(before) || next.hasCardBeneath(after)) {
        sink.gap(Counter.CARDS_STACKED, last.timeMs(), next.timeMs());
      }
    }
    looks.add(next);
  }

  private void account(CaptureSink sink) {
    Look last = looks.removeFirst();
    while (!looks.isEmpty() && looks.getFirst().endMs() + IN_FLIGHT_MS <= watermarkMs) {
      Look next = looks.removeFirst();
      long countedMs = next.timeMs();
      for (int card = 0; card < cards.size(); card++) {
        Counts before = last.counts().get(card);
        Counts after = next.counts().get(card);
        DriverDelay driver = cards.get(card).driver;
        countedMs =
            Math.min(
                countedMs,
                driver.countedUntilMs(
                    after.card().received(),
                    after.card().countsDropsOnRequest(),
                    next.timeMs(),
                    next.endMs()));
        if (after.continues(before)) {
          DropBounds bounds = cards.get(card).bounds;
          cards.get(card).noteXdpFrames(clock.unixMs());
          InputLoss inRings = bounds.inRings(before, after);
          InputLoss atCard = bounds.beforeRings(before, after, last.timeMs() - DISCARD_MS);
          if (!inRings.isNone()) {
            sink.lost(card, Counter.CAPTURE_DROPS, last.timeMs(), next.timeMs(), inRings);
          }
          if (!atCard.isNone()) {
            sink.lost(card, Counter.CARD_DROPS, last.timeMs(), next.timeMs(), atCard);
          }
        }
      }
      // A stalled queue of the kernel may hold frames from before the stall was seen.
      stalledSinceMs =
          next.backlogs().isStalledSince(last.backlogs())
              ? Math.min(stalledSinceMs, next.timeMs() - CaptureLosses.UNCOUNTED_MS)
              : Long.MAX_VALUE;
      long deliveredMs = Math.min(stalledSinceMs, next.fencedMs() + Epochs.LENGTH_MS - 1);
      sink.counted(Math.min(countedMs - IN_FLIGHT_MS, deliveredMs));
      sink.accounted(Math.min(next.timeMs(), countedMs + CaptureLosses.UNCOUNTED_MS));
      last = next;
    }
    looks.addFirst(last);
  }

  @Override
  public void close() {
    closed = true;
    cards.forEach(Card::close);
    states.close();
  }
}
