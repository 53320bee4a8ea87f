package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.function.Predicate;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Downstream;
import org.jspecify.annotations.Nullable;

/**
 * Which epochs still take reports, and which switches may forget each of them. It drops an epoch
 * from the store once all its answers have every switch, or it is too old to revise.
 *
 * <p>{@link #windowStart} is a low watermark with allowed lateness: a report for an earlier epoch
 * is of no use, and a late one for a later epoch can go into a revision. Switches keep their frames
 * for resending, and {@link #describe} is the acknowledgement that lets them stop. "Revisions" in
 * docs/protocol.md has the rules.
 */
public final class EpochWatermark {
  /** A switch is told about this many epochs, in the bits of one word. */
  static final int MAX_EPOCHS = Long.SIZE;

  /** Epochs stay open to revisions for this many after their own: 40 s from their close. */
  static final int REVISABLE_EPOCHS = 8;

  /** An epoch that lacks answers when this many more have begun was caught in an outage. */
  private static final int OUTAGE_EPOCHS = REVISABLE_EPOCHS / 2;

  private final AnswerLog log;
  private final ReportStore store;
  private long windowStart;
  private long firstOpenEpoch;

  /** The last closed epoch, if it had all its answers when last seen. */
  private long answeredLastEpoch = Long.MIN_VALUE;

  private long outageStart;
  private long outageRevisableUntil = Long.MIN_VALUE;

  /** For each closed epoch of the window, who may forget it; null while it lacks an answer. */
  private BitSet[] mayForget = {};

  public EpochWatermark(AnswerLog log, ReportStore store) {
    this.log = log;
    this.store = store;
  }

  /** Whether a query that is active in the epoch has no answer for it yet. */
  static boolean lacks(AnswerLog log, PlannedQuery query, long epoch) {
    return epoch >= log.firstUnpublishedEpoch(query.number())
        && log.latest(query.number(), epoch) == null;
  }

  /**
   * @param isReplicated whether the other holders have this node's frames of an epoch
   */
  public void refresh(Catalog catalog, long currentEpoch, Predicate<EpochReports> isReplicated) {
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
    windowStart = Math.min(first, firstRevisable(currentEpoch));
    store.setFirstEpoch(windowStart);
    mayForget = new BitSet[(int) Math.min(MAX_EPOCHS, currentEpoch - windowStart)];
    for (int offset = 0; offset < mayForget.length; offset++) {
      mayForget[offset] = switchesThatMayForget(catalog, windowStart + offset, isReplicated);
    }
  }

  /**
   * The epochs of an outage are published before the fleet's backlog is all in. So their time for
   * revisions counts from the outage's end, and goes on for as long as their reports keep coming.
   */
  private long firstRevisable(long currentEpoch) {
    long usual = currentEpoch - REVISABLE_EPOCHS;
    boolean afterOutage = currentEpoch <= outageRevisableUntil;
    if (store.takeOldestArrival() < usual && afterOutage) {
      outageRevisableUntil = Math.max(outageRevisableUntil, currentEpoch + OUTAGE_EPOCHS);
    }
    if (currentEpoch - firstOpenEpoch > OUTAGE_EPOCHS) {
      outageStart = afterOutage ? Math.min(outageStart, firstOpenEpoch) : firstOpenEpoch;
      outageRevisableUntil = currentEpoch + REVISABLE_EPOCHS;
    }
    // The window reaches back no further than this, so that the newest epochs stay in it.
    long oldest = currentEpoch - (MAX_EPOCHS - 2 * REVISABLE_EPOCHS);
    return currentEpoch > outageRevisableUntil
        ? usual
        : Math.min(usual, Math.max(outageStart, oldest));
  }

  /**
   * Returns null while the epoch lacks an answer. Closes the epoch in the store if no switch is
   * missing from any answer.
   */
  private @Nullable BitSet switchesThatMayForget(
      Catalog catalog, long epoch, Predicate<EpochReports> isReplicated) {
    BitSet inSomeAnswer = new BitSet();
    boolean noSwitchMissing = true;
    DeviceSet last = null;
    for (PlannedQuery query : catalog.plan().queries()) {
      if (query.isActiveIn(epoch)) {
        AnswerLog.Published latest = log.latest(query.number(), epoch);
        if (latest == null && epoch >= log.firstUnpublishedEpoch(query.number())) {
          return null;
        } else if (latest != null && !latest.contributors().equals(last)) {
          last = latest.contributors();
          inSomeAnswer.or(last.toBitSet());
          noSwitchMissing &= last.containsAll(catalog.enrolled());
        }
      }
    }
    if (last == null) {
      // No query wants the epoch, unless this node's log is behind.
      return log.inTouch() ? catalog.enrolled().toBitSet() : inSomeAnswer;
    }
    if (noSwitchMissing) {
      store.close(epoch);
      return inSomeAnswer;
    }
    // A revision for a late switch needs the others' reports again, even if this node is lost.
    EpochReports held = store.epochs().get(epoch);
    inSomeAnswer.and(held != null && isReplicated.test(held) ? held.whole() : new BitSet());
    return inSomeAnswer;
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

  /** Tells a switch which epochs it may forget. */
  public void describe(int device, Downstream.Builder downstream) {
    long bits = 0;
    for (int offset = 0; offset < mayForget.length; offset++) {
      bits |= mayForget[offset] != null && mayForget[offset].get(device) ? 1L << offset : 0;
    }
    downstream.setWindowStart(windowStart).setFinalized(bits);
  }
}
