package org.highwater.aggregation.publish;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.window.Windows;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.EpochMasks;
import org.highwater.wire.message.Downstream;

/**
 * Which epochs still take reports, and which switches may forget each of them. It drops an epoch
 * from the store once all its answers have every switch, or the log has finished it.
 *
 * <p>{@link #windowStart} is a low watermark with allowed lateness: a report for an earlier epoch
 * is of no use, and a late one for a later epoch can go into a revision. Switches keep their frames
 * for resending, and {@link #describe} is the acknowledgement that lets them stop. "Revisions" in
 * docs/merge.md has the rules.
 */
public final class EpochWatermark {
  /** A switch is told about this many epochs, in the bits of one word. */
  static final int MAX_EPOCHS = EpochMasks.BITS;

  /** Epochs stay open to revisions for at least this many after their own: 40 s from the close. */
  static final int REVISABLE_EPOCHS = Epochs.revisableEpochs(0);

  /** By switch: whether it may forget the epoch, is in an answer, and is whole in the view. */
  private record Closed(BitSet mayForget, BitSet answered, BitSet heldWhole) {}

  private final AnswerLog log;
  private final ReportStore store;
  private long windowStart;
  private long firstOpenEpoch;

  /** The last closed epoch, if it had all its answers when last seen. */
  private long answeredLastEpoch = Long.MIN_VALUE;

  private long refreshedEpoch;
  private long undescribedEpochs;

  /** For each closed epoch that is held, or that switches are told about. */
  private final Map<Long, Closed> reviewed = new HashMap<>();

  /** Those that switches are told about, by their bits. */
  private Closed[] closed = {};

  public EpochWatermark(AnswerLog log, ReportStore store) {
    this.log = log;
    this.store = store;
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
   */
  public void refresh(
      Catalog catalog, long currentEpoch, long finishedBelow, LongFunction<BitSet> heldWhole) {
    long first = currentEpoch;
    for (PlannedQuery query : catalog.plan().queries()) {
      long unpublished = log.firstUnpublishedEpoch(query.number());
      first = unpublished <= query.lastEpoch() ? Math.min(first, unpublished) : first;
    }
    firstOpenEpoch = first;
    long lastClosed = currentEpoch - 1;
    boolean answered =
        catalog.plan().entriesIn(lastClosed).noneMatch(query -> lacks(log, query, lastClosed));
    answeredLastEpoch = answered ? lastClosed : Long.MIN_VALUE;
    refreshedEpoch = currentEpoch;
    windowStart = Math.min(finishedBelow, first);
    store.setFirstEpoch(windowStart);
    closed = new Closed[(int) Math.min(MAX_EPOCHS, currentEpoch - windowStart)];
    undescribedEpochs = currentEpoch - windowStart - closed.length;
    reviewed.clear();
    for (long epoch : List.copyOf(store.epochs().headMap(currentEpoch).keySet())) {
      reviewed.put(epoch, review(catalog, epoch, heldWhole));
    }
    for (int bit = 0; bit < closed.length; bit++) {
      closed[bit] =
          reviewed.computeIfAbsent(
              EpochMasks.epochOf(bit, windowStart, undescribedEpochs),
              epoch -> review(catalog, epoch, heldWhole));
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
    for (PlannedQuery query : catalog.plan().entriesIn(epoch).toList()) {
      AnswerLog.Published latest = log.latest(query.number(), epoch);
      if (latest != null && !latest.contributors().equals(last)) {
        last = latest.contributors();
        switches.or(last.toBitSet());
      }
    }
    return switches;
  }

  /**
   * The switches of the latest earlier epoch in which its first query had any. Reads the disk, so
   * it skips ever more epochs beyond the last hour.
   */
  public DeviceSet lastContributorsBefore(Catalog catalog, long end) {
    long epochsPerHour = Duration.ofHours(1).toMillis() / Epochs.LENGTH_MS;
    for (long epoch = end - 1; epoch > 0; epoch -= 1 + (end - epoch) / epochsPerHour) {
      List<PlannedQuery> active = catalog.plan().activeIn(epoch);
      if (active.isEmpty()) {
        break;
      }
      // A router that exports flows is only in revisions.
      for (int revision = 1; revision >= 0; revision--) {
        Answer answer = log.answer(active.getFirst().number(), epoch, revision);
        if (answer != null && !answer.contributorsOfLastEpoch().isEmpty()) {
          return answer.contributorsOfLastEpoch();
        }
      }
    }
    return DeviceSet.EMPTY;
  }

  /** False for a closed epoch that its switches may forget, as when no query wanted it. */
  public boolean awaitsAnswerOrSwitch(long epoch) {
    Closed last = reviewed.get(epoch);
    return last == null || last.mayForget().isEmpty();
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
    downstream
        .setWindowStart(windowStart)
        .setUndescribedEpochs(undescribedEpochs)
        .setFinalized(finalized);
    downstream.setAnswered(answered).setHeldWhole(heldWhole);
  }
}
