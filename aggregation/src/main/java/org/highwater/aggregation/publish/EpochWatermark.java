package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.window.Windows;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Downstream;

/**
 * Which epochs still take reports, and which switches may forget each of them. It drops an epoch
 * from the store once all its answers have every switch, or it is too old to revise.
 *
 * <p>{@link #windowStart} is a low watermark with allowed lateness: a report for an earlier epoch
 * is of no use, and a late one for a later epoch can go into a revision. Switches keep their frames
 * for resending, and {@link #describe} is the acknowledgement that lets them stop. "Revisions" in
 * docs/merge.md has the rules.
 */
public final class EpochWatermark {
  /** A switch is told about this many epochs, in the bits of one word. */
  static final int MAX_EPOCHS = Long.SIZE;

  /** Epochs stay open to revisions for at least this many after their own: 40 s from the close. */
  static final int REVISABLE_EPOCHS = Epochs.revisableEpochs(0);

  /** An epoch that lacks answers when this many more have begun was caught in an outage. */
  private static final int OUTAGE_EPOCHS = REVISABLE_EPOCHS / 2;

  /**
   * After any interruption the window stands still for this many epochs, which is at least the 10 s
   * that a revision may take.
   */
  private static final int RESUMING_EPOCHS = 2;

  /** A peer's need, and the epoch in which it was heard. */
  private record Need(long firstEpoch, long heardInEpoch) {}

  /** By switch: whether it may forget the epoch, is in an answer, and is whole in the view. */
  private record Closed(BitSet mayForget, BitSet answered, BitSet heldWhole) {}

  private final Map<String, Need> peersNeeds = new HashMap<>();
  private final AnswerLog log;
  private final ReportStore store;
  private int revisableEpochs = REVISABLE_EPOCHS;
  private long windowStart;
  private long firstOpenEpoch;

  /** The last closed epoch, if it had all its answers when last seen. */
  private long answeredLastEpoch = Long.MIN_VALUE;

  /** The window goes no further than {@code heldStart} until this epoch has passed. */
  private long heldUntilEpoch = Long.MIN_VALUE;

  private long heldStart;

  /** When this node was last out of touch with the log, and the first epoch that was open then. */
  private long awayEpoch;

  private long openWhenAway;
  private long refreshedEpoch = Long.MIN_VALUE / 2;
  private long firstNeededEpoch;

  /** For each closed epoch of the window. */
  private Closed[] closed = {};

  public EpochWatermark(AnswerLog log, ReportStore store) {
    this.log = log;
    this.store = store;
  }

  /** A fleet that waits for flow exports needs more than {@link #REVISABLE_EPOCHS}. */
  public void setRevisableEpochs(int epochs) {
    revisableEpochs = epochs;
  }

  /** A longer window keeps epochs open, and opens none again. */
  private long firstRevisableIn(long epoch) {
    return Math.clamp(windowStart, epoch - revisableEpochs, epoch - REVISABLE_EPOCHS);
  }

  /**
   * Whether a query that is active in the epoch has no answer for it yet, and could have one. A
   * window must wait for its earlier epochs.
   */
  static boolean lacks(AnswerLog log, PlannedQuery query, long epoch) {
    return epoch >= log.firstUnpublishedEpoch(query.number())
        && log.latest(query.number(), epoch) == null
        && !Windows.awaitsEarlierEpoch(log, query, epoch);
  }

  /**
   * @param heldWhole by epoch, a new set of the switches that the view has whole
   * @param owesRevision whether this node has yet to revise an epoch, which then stays open
   */
  public void refresh(
      Catalog catalog,
      long currentEpoch,
      LongFunction<BitSet> heldWhole,
      LongPredicate owesRevision) {
    long first = currentEpoch;
    for (PlannedQuery query : catalog.plan().queries()) {
      long unpublished = log.firstUnpublishedEpoch(query.number());
      first = unpublished <= query.lastEpoch() ? Math.min(first, unpublished) : first;
    }
    firstOpenEpoch = first;
    long lastClosed = currentEpoch - 1;
    boolean answered =
        catalog.plan().activeIn(lastClosed).stream()
            .noneMatch(query -> lacks(log, query, lastClosed));
    answeredLastEpoch = answered ? lastClosed : Long.MIN_VALUE;
    long needed = firstNeeded(currentEpoch);
    // The window reaches back no further than this, so that the newest epochs stay in it. But
    // however long an outage was, the epochs that were open when it began get their time after it.
    long oldest = Math.min(currentEpoch - (MAX_EPOCHS - 2 * REVISABLE_EPOCHS), first);
    if (Math.abs(currentEpoch - awayEpoch) <= REVISABLE_EPOCHS) {
      oldest = Math.min(oldest, openWhenAway);
    }
    for (long epoch = needed - 1; epoch >= Math.max(oldest, windowStart); epoch--) {
      needed = owesRevision.test(epoch) ? epoch : needed;
    }
    firstNeededEpoch = log.inTouch() ? needed : 0;
    peersNeeds.values().removeIf(need -> Math.abs(currentEpoch - need.heardInEpoch()) > 1);
    for (Need need : peersNeeds.values()) {
      needed = Math.min(needed, need.firstEpoch());
    }
    windowStart = Math.max(oldest, needed);
    store.setFirstEpoch(windowStart);
    closed = new Closed[(int) Math.min(MAX_EPOCHS, currentEpoch - windowStart)];
    for (int offset = 0; offset < closed.length; offset++) {
      closed[offset] = review(catalog, windowStart + offset, heldWhole);
    }
  }

  /**
   * Time in which nothing could be published must not use up an epoch's time for revisions. So the
   * window stands still through an interruption, for a while after it, and then for as long as old
   * reports keep coming: an outage's epochs are published before the fleet's backlog is all in.
   */
  private long firstNeeded(long currentEpoch) {
    long usual = firstRevisableIn(currentEpoch);
    boolean held = currentEpoch <= heldUntilEpoch;
    if (store.takeOldestArrival() < usual && held) {
      heldUntilEpoch = Math.max(heldUntilEpoch, currentEpoch + OUTAGE_EPOCHS);
    }
    long overdue = currentEpoch - firstOpenEpoch;
    // A node that has just started, or stood still, cannot tell what became of the others.
    boolean wasAway = currentEpoch - refreshedEpoch > 1;
    wasAway |= !log.inTouch();
    if (overdue > 1 || wasAway) {
      long start = firstRevisableIn(Math.min(firstOpenEpoch, currentEpoch - 1));
      awayEpoch = wasAway ? currentEpoch : awayEpoch;
      openWhenAway = wasAway ? start : openWhenAway;
      heldStart = held ? Math.min(heldStart, start) : start;
      int epochs = overdue > OUTAGE_EPOCHS ? REVISABLE_EPOCHS : RESUMING_EPOCHS;
      heldUntilEpoch = Math.max(heldUntilEpoch, currentEpoch + epochs);
    }
    // A start with a fast clock must not hold it until the cluster's time has got there.
    heldUntilEpoch = Math.min(heldUntilEpoch, currentEpoch + REVISABLE_EPOCHS);
    refreshedEpoch = currentEpoch;
    return currentEpoch > heldUntilEpoch ? usual : Math.min(usual, heldStart);
  }

  /** What this node tells its peers, whose frames its revisions need too; 0 if it cannot know. */
  public long firstNeededEpoch() {
    return firstNeededEpoch;
  }

  /** Takes a peer's {@link #firstNeededEpoch}. */
  public void hear(String peer, long firstEpoch, long currentEpoch) {
    if (firstEpoch > 0) {
      peersNeeds.put(peer, new Need(firstEpoch, currentEpoch));
    }
  }

  /** Closes the epoch in the store if no switch is missing from any answer. */
  private Closed review(Catalog catalog, long epoch, LongFunction<BitSet> heldWhole) {
    BitSet inSomeAnswer = new BitSet();
    BitSet nobody = new BitSet();
    boolean noSwitchMissing = true;
    DeviceSet last = null;
    for (PlannedQuery query : catalog.plan().queries()) {
      if (query.isActiveIn(epoch)) {
        AnswerLog.Published latest = log.latest(query.number(), epoch);
        if (latest == null && epoch >= log.firstUnpublishedEpoch(query.number())) {
          // Until its deadline, an epoch is sent to a new home whoever else is thought to have it.
          return new Closed(
              nobody, nobody, epoch < refreshedEpoch - 1 ? heldWhole.apply(epoch) : nobody);
        } else if (latest != null && !latest.contributors().equals(last)) {
          last = latest.contributors();
          inSomeAnswer.or(last.toBitSet());
          noSwitchMissing &= last.containsAll(catalog.enrolled());
        }
      }
    }
    if (last == null) {
      // No query wants the epoch, unless this node's log is behind.
      return new Closed(log.inTouch() ? catalog.enrolled().toBitSet() : nobody, nobody, nobody);
    }
    if (noSwitchMissing) {
      store.close(epoch);
      return new Closed(inSomeAnswer, nobody, nobody);
    }
    // A revision for a late switch needs the others' reports again, even if all holders restart.
    return new Closed(nobody, inSomeAnswer, heldWhole.apply(epoch));
  }

  /** The switches that are in some answer of the epoch. */
  public BitSet contributors(Catalog catalog, long epoch) {
    BitSet switches = new BitSet();
    DeviceSet last = null;
    for (PlannedQuery query : catalog.plan().activeIn(epoch)) {
      AnswerLog.Published latest = log.latest(query.number(), epoch);
      if (latest != null && !latest.contributors().equals(last)) {
        last = latest.contributors();
        switches.or(last.toBitSet());
      }
    }
    return switches;
  }

  /** False for a closed epoch that its switches may forget, as when no query wanted it. */
  public boolean awaitsAnswerOrSwitch(long epoch) {
    long offset = epoch - windowStart;
    return offset < 0 || offset >= closed.length || closed[(int) offset].mayForget().isEmpty();
  }

  /** Reports of earlier epochs are of no more use. */
  public long windowStart() {
    return windowStart;
  }

  /** The first epoch that lacks some answer; at most the current one. */
  public long firstOpenEpoch() {
    return firstOpenEpoch;
  }

  /** Whether the epoch that closed last can still be on time, and lacked answers when last seen. */
  public boolean isClosing(long clusterTimeMs) {
    long lastClosed = Epochs.at(clusterTimeMs) - 1;
    return clusterTimeMs - Epochs.closeMs(lastClosed) < Epochs.DEADLINE_MS
        && lastClosed > answeredLastEpoch;
  }

  /** Tells a switch which epochs it may forget, and which of the others it need not hurry with. */
  public void describe(int device, Downstream.Builder downstream) {
    long finalized = 0;
    long answered = 0;
    long heldWhole = 0;
    for (int offset = 0; offset < closed.length; offset++) {
      finalized |= closed[offset].mayForget().get(device) ? 1L << offset : 0;
      answered |= closed[offset].answered().get(device) ? 1L << offset : 0;
      heldWhole |= closed[offset].heldWhole().get(device) ? 1L << offset : 0;
    }
    downstream.setWindowStart(windowStart).setFinalized(finalized);
    downstream.setAnswered(answered).setHeldWhole(heldWhole);
  }
}
