package org.highwater.aggregation.publish;

import static java.util.Objects.requireNonNullElseGet;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.window.Windows;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * Which epochs still take reports, and which switches each one's answers have. It drops an epoch
 * from the store once all its answers have every switch, or the log has finished it.
 *
 * <p>{@link #windowStart} is a low watermark with allowed lateness: a report for an earlier epoch
 * is of no use, and a late one for a later epoch can go into a revision. "Revisions" in
 * docs/merge.md has the rules.
 */
public final class EpochWatermark {
  /** The most epochs that are looked at in one go, at either end of a long window. */
  static final int MAX_EPOCHS = 64;

  /** So many closed epochs are always reviewed, which is twice their time for late reports. */
  private static final int NEWEST_REVIEWED = 16;

  /** Epochs stay open to revisions for at least this many after their own: 40 s from the close. */
  static final int REVISABLE_EPOCHS = Epochs.revisableEpochs(0);

  /**
   * The state of a closed epoch. Nobody may change its sets of switches.
   *
   * @param hasAnswers whether every query has one; otherwise no switch counts as being in any
   * @param heldWhole by the view
   */
  record Review(
      boolean hasAnswers, BitSet mayForget, BitSet inSome, BitSet inAll, BitSet heldWhole) {}

  private final AnswerLog log;
  private final ReportStore store;
  private long windowStart;
  private long firstOpenEpoch;

  /** The last closed epoch, if it had all its answers when last seen. */
  private long answeredLastEpoch = Long.MIN_VALUE;

  private long refreshedEpoch;
  private Catalog reviewedBy = Catalog.EMPTY;
  private LongFunction<BitSet> heldWhole = _ -> new BitSet();
  private BitSet inService = new BitSet();

  /** Of each closed epoch that is held, is recent, or has been asked about since the refresh. */
  private final NavigableMap<Long, Review> reviewed = new TreeMap<>();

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
   * @param inService the switches that are likely to bring a report
   */
  public void refresh(
      Catalog catalog,
      long currentEpoch,
      long finishedBelow,
      LongFunction<BitSet> heldWhole,
      BitSet inService) {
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
    reviewedBy = catalog;
    this.heldWhole = heldWhole;
    this.inService = inService;
    reviewed.clear();
    List.copyOf(store.epochs().headMap(currentEpoch).keySet()).forEach(this::review);
    LongStream.range(Math.max(windowStart, currentEpoch - NEWEST_REVIEWED), currentEpoch)
        .forEach(this::review);
  }

  /** For a closed epoch of the window, as of the last refresh or a little later. */
  Review review(long epoch) {
    return reviewed.computeIfAbsent(epoch, this::read);
  }

  /** Not a copy. */
  NavigableMap<Long, Review> reviews() {
    return reviewed;
  }

  /** Closes the epoch in the store if no switch is missing from any answer. */
  private Review read(long epoch) {
    BitSet enrolled = reviewedBy.enrolled().toBitSet();
    BitSet inSome = new BitSet();
    BitSet inAll = (BitSet) enrolled.clone();
    BitSet nobody = new BitSet();
    DeviceSet last = null;
    for (PlannedQuery query : reviewedBy.plan().queries()) {
      if (query.isActiveIn(epoch) && log.takesRevisions(query, epoch)) {
        AnswerLog.Published latest = log.latest(query.number(), epoch);
        if (latest == null && epoch >= log.firstUnpublishedEpoch(query.number())) {
          // Until its deadline, an epoch is sent to a new home whoever else is thought to have it.
          BitSet held = epoch < refreshedEpoch - 1 ? heldWhole.apply(epoch) : nobody;
          return new Review(false, nobody, nobody, nobody, held);
        } else if (latest != null && !latest.contributors().equals(last)) {
          last = latest.contributors();
          BitSet contributors = last.toBitSet();
          inSome.or(contributors);
          inAll.and(contributors);
        }
      }
    }
    if (last == null) {
      // No query wants the epoch, unless this node's log is behind.
      return log.inTouch()
          ? new Review(true, enrolled, nobody, enrolled, nobody)
          : new Review(true, nobody, nobody, nobody, nobody);
    }
    if (inAll.equals(enrolled)) {
      store.close(epoch);
      return new Review(true, inSome, inSome, inAll, nobody);
    }
    // A revision for a late switch needs the others' reports again, even if all holders restart.
    return new Review(true, nobody, inSome, inAll, heldWhole.apply(epoch));
  }

  /**
   * Whether the epoch is likely to be merged, or merged again. Only then is it worth writing to the
   * disk and keeping decoded. A large fleet always has a switch that is out of service, and that
   * alone makes no revision likely.
   */
  public boolean awaitsReports(long epoch) {
    return lacksAnyOf(epoch, inService());
  }

  /** Whether the epoch lacks an answer, or some answer lacks one of these switches. */
  boolean lacksAnyOf(long epoch, BitSet switches) {
    Review review = reviewed.get(epoch);
    if (review == null || !review.hasAnswers()) {
      return true;
    }
    BitSet lacking = (BitSet) switches.clone();
    lacking.andNot(review.inAll());
    return !lacking.isEmpty();
  }

  /** A new set of the enrolled switches that are likely to bring a report. */
  BitSet inService() {
    BitSet switches = reviewedBy.enrolled().toBitSet();
    switches.and(inService);
    return switches;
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

  /**
   * A new set of the switches that had left before the first unsettled epoch, if answers tell, and
   * that are in none since.
   */
  public BitSet absentWhenSettled(Catalog catalog, long currentEpoch) {
    long first = log.settledBelowEpoch();
    BitSet absent = requireNonNullElseGet(absentIn(first - 1, catalog), BitSet::new);
    long end = Math.min(currentEpoch, first + MAX_EPOCHS);
    for (long epoch = first + 1; epoch < end && !absent.isEmpty(); epoch++) {
      absent.andNot(contributors(catalog, epoch));
    }
    return absent;
  }

  /** A new set of those that answers show to have reported lately, or at the window's start. */
  public BitSet knownToReport(Catalog catalog) {
    BitSet known = new BitSet();
    for (long first : List.of(log.finalizedBelowEpoch(), log.settledBelowEpoch())) {
      BitSet absent = absentIn(first - 1, catalog);
      if (absent != null) {
        catalog.enrolled().stream().filter(id -> !absent.get(id)).forEach(known::set);
      }
    }
    return known;
  }

  /**
   * A new set of the enrolled switches that are in neither one query's answer of a closed epoch nor
   * any of the next. It is null if no answer tells. Reads the disk.
   */
  private @Nullable BitSet absentIn(long epoch, Catalog catalog) {
    BitSet absent = null;
    for (PlannedQuery query : catalog.plan().activeIn(epoch)) {
      Answer answer;
      for (int revision = 0;
          (answer = log.answer(query.number(), epoch, revision)) != null;
          revision++) {
        absent = absent == null ? catalog.enrolled().toBitSet() : absent;
        absent.andNot(answer.contributorsOfLastEpoch().toBitSet());
      }
      if (absent != null) {
        absent.andNot(contributors(catalog, epoch + 1));
        return absent;
      }
    }
    return null;
  }

  /** False for a closed epoch that its switches may forget, as when no query wanted it. */
  public boolean awaitsAnswerOrSwitch(long epoch) {
    Review last = reviewed.get(epoch);
    return last == null || last.mayForget().isEmpty();
  }

  /** Reports of earlier epochs are of no more use. */
  public long windowStart() {
    return windowStart;
  }

  /** Earlier epochs are open only for switches that had been silent for long. */
  long firstUnsettledEpoch() {
    return Math.max(windowStart, log.settledBelowEpoch());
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
}
