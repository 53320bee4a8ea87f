package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.highwater.aggregation.publish.EpochWatermark.Review;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.EpochNeeds;
import org.highwater.wire.codec.EpochNeeds.Need;
import org.highwater.wire.message.Downstream;

/**
 * Decides which past epochs a coordinator asks its switches for, and which it drops when the
 * present needs their memory. Switches keep every report until its epoch is finished, so the store
 * is only a cache of the past, and whatever it drops or refuses can be asked for again.
 *
 * <p>An epoch is <em>needed</em> while it lacks an answer, or has a report that is held or coming
 * and that some answer lacks. The oldest needed epochs are <em>pulled</em>, as many as fit a
 * quarter of the pool: every switch is asked for what the view lacks of them. Every home goes by
 * the same order, so the oldest is always finished. journal/owed-reports.md has the design.
 */
public final class Backfill {
  /** A switch keeps no more. */
  private static final int MAX_PULLED = Epochs.LONGEST_BACKLOG_MS / Epochs.LENGTH_MS;

  /** Reviewing an epoch reads each of its answers, so the search for needed ones ends. */
  private static final int MAX_UNNEEDED = EpochWatermark.MAX_EPOCHS;

  /** What an epoch's frames are worth, the least first. */
  private enum Worth {
    SETTLED,
    NO_REPORT_MAY_COME,
    A_REPORT_MAY_COME,
    HOLDS_A_REPORT_THAT_NO_ANSWER_HAS,
    PULLED
  }

  private final ReportStore store;
  private final EpochWatermark watermark;
  private final OwedReports owed;
  private final BooleanSupplier isDiskHalfFull;
  private final Set<Long> pulled = new HashSet<>();

  /** The past epochs of which it takes at least the reports that some answer lacks. */
  private final Set<Long> taken = new HashSet<>();

  /** By taken epoch, the switches that are asked for it. */
  private Map<Long, BitSet> asked = Map.of();

  private long firstPresent = Long.MIN_VALUE;
  private long pullsBelow;

  public Backfill(
      ReportStore store,
      EpochWatermark watermark,
      OwedReports owed,
      BooleanSupplier isDiskHalfFull) {
    this.isDiskHalfFull = isDiskHalfFull;
    this.store = store;
    this.watermark = watermark;
    this.owed = owed;
  }

  /**
   * Call it after each refresh of the watermark.
   *
   * @param epochBytes the most that this home's switches have of one epoch
   * @return the switches that are asked for more than before
   */
  public BitSet refresh(BitSet enrolled, long currentEpoch, long epochBytes) {
    firstPresent = currentEpoch - 1;
    boolean pullsAll = pull(enrolled, store.backfillBytes() / (epochBytes + ChunkPool.CHUNK_BYTES));
    pullsBelow = pullsAll ? 0 : Collections.max(pulled) + 1;
    Map<Long, BitSet> before = asked;
    BitSet askedAnew = new BitSet();
    asked = new HashMap<>();
    taken.clear();
    watermark
        .reviews()
        .headMap(firstPresent)
        .forEach(
            (epoch, review) -> {
              if (pullsAll || pulled.contains(epoch) || addsLittle(epoch, review, enrolled)) {
                taken.add(epoch);
                BitSet switches = without(enrolled, review.heldWhole());
                switches.andNot(pulled.contains(epoch) ? review.mayForget() : review.inAll());
                asked.put(epoch, switches);
                askedAnew.or(without(switches, before.getOrDefault(epoch, new BitSet())));
              }
            });
    Map<Long, Worth> worths = worths(enrolled);
    store.cachePast(this::takes, pulled::contains, leastWorthFirst(worths));
    // Their switch is most likely dead, so they get only room that nothing else may want soon.
    if (isDiskHalfFull.getAsBoolean() || store.isCrowded()) {
      worths.keySet().stream()
          .filter(epoch -> worths.get(epoch) == Worth.SETTLED)
          .max(Comparator.naturalOrder())
          .ifPresent(store::dropSettled);
    }
    return askedAnew;
  }

  /** It pulls every needed epoch before this one; 0 if it has room for all. */
  public long pullsBelow() {
    return pullsBelow;
  }

  /** Returns whether there was room for every needed epoch, and for more. */
  private boolean pull(BitSet enrolled, long roomInEpochs) {
    long room = Math.clamp(roomInEpochs, 1, MAX_PULLED);
    pulled.clear();
    long start = watermark.windowStart();
    pullFrom(start, room, enrolled);
    // A silent switch may hold the window open far behind any backlog.
    pullFrom(Math.min(watermark.firstOpenEpoch(), owed.firstComing(start)), room, enrolled);
    for (long epoch : watermark.reviews().headMap(firstPresent).keySet()) {
      if (pulled.size() < room && isNeeded(epoch, enrolled)) {
        pulled.add(epoch);
      }
    }
    return pulled.size() < room;
  }

  private void pullFrom(long first, long room, BitSet enrolled) {
    int unneeded = 0;
    for (long epoch = first;
        epoch < firstPresent && pulled.size() < room && unneeded < MAX_UNNEEDED;
        epoch++) {
      if (isNeeded(epoch, enrolled)) {
        pulled.add(epoch);
      } else {
        unneeded++;
      }
    }
  }

  private boolean isNeeded(long epoch, BitSet enrolled) {
    Review review = watermark.review(epoch);
    BitSet lacking = without(enrolled, review.inAll());
    return !review.hasAnswers()
        || lacking.intersects(review.heldWhole())
        || owed.isComing(epoch, lacking);
  }

  /**
   * Such an epoch need not wait for an older backlog, which one narrow uplink can make last for an
   * hour. A recent one's revision has a deadline, and a held one has most of its memory already.
   */
  private boolean addsLittle(long epoch, Review review, BitSet enrolled) {
    return isRecent(epoch)
        || (store.epochs().containsKey(epoch)
            && 2 * review.inSome().cardinality() > enrolled.cardinality());
  }

  private boolean isRecent(long epoch) {
    return firstPresent - epoch <= Epochs.LATE_REPORT_MS / Epochs.LENGTH_MS;
  }

  private boolean takes(long epoch) {
    return epoch >= firstPresent || taken.contains(epoch);
  }

  private Map<Long, Worth> worths(BitSet enrolled) {
    BitSet claimants = owed.claimants();
    Map<Long, Worth> worths = new HashMap<>();
    for (long epoch : store.epochs().headMap(firstPresent).keySet()) {
      Review review = watermark.review(epoch);
      BitSet lacking = without(enrolled, review.inAll());
      Worth worth = Worth.NO_REPORT_MAY_COME;
      if (pulled.contains(epoch)) {
        worth = Worth.PULLED;
      } else if (lacking.intersects(review.heldWhole())) {
        worth = Worth.HOLDS_A_REPORT_THAT_NO_ANSWER_HAS;
      } else if (epoch < watermark.firstUnsettledEpoch() && !isNeeded(epoch, enrolled)) {
        worth = Worth.SETTLED;
      } else if (lacking.intersects(claimants)) {
        worth = Worth.A_REPORT_MAY_COME;
      }
      worths.put(epoch, worth);
    }
    return worths;
  }

  /** Of equals the newest goes first, since backlogs are merged from the oldest. */
  private List<Long> leastWorthFirst(Map<Long, Worth> worths) {
    return worths.keySet().stream()
        .sorted(
            Comparator.<Long, Worth>comparing(worths::get)
                .thenComparing(epoch -> !pulled.contains(epoch) && isRecent(epoch))
                .thenComparing(Comparator.reverseOrder()))
        .toList();
  }

  /**
   * Tells one run of a switch what is needed of each of its reports. What this node holds is read
   * as it is now, so a switch that has had all its frames of an epoch acknowledged, and is asked
   * for it still, knows that some were dropped.
   *
   * @param isSealKeptBack by epoch, whether the run's last frame waits outside the store
   * @param onAsked is given each closed epoch that the run is asked for
   */
  public void describe(
      int device,
      long incarnation,
      LongPredicate isSealKeptBack,
      LongConsumer onAsked,
      Downstream.Builder message) {
    EpochNeeds.Writer needs = new EpochNeeds.Writer(message);
    boolean hasRoom = store.hasRoomForLateFrames();
    LongPredicate lacks =
        epoch -> store.lacks(epoch, device, incarnation) && !isSealKeptBack.test(epoch);
    watermark
        .reviews()
        .forEach(
            (epoch, review) -> {
              Need need = needOf(epoch, review, device, lacks, hasRoom);
              needs.add(epoch, need);
              if (need.asksForFrames()) {
                onAsked.accept(epoch);
              }
            });
    for (long epoch = Math.max(firstPresent + 1, watermark.windowStart());
        epoch <= Math.min(store.lastEpoch(), firstPresent + 1 + ReportStore.EPOCHS_AHEAD);
        epoch++) {
      needs.add(epoch, !lacks.test(epoch) ? Need.HELD : hasRoom ? Need.WANTED : Need.LATER);
    }
  }

  private Need needOf(long epoch, Review review, int device, LongPredicate lacks, boolean hasRoom) {
    if (review.mayForget().get(device)) {
      return Need.FINISHED;
    }
    boolean isAnswered = review.inSome().get(device);
    if (review.heldWhole().get(device) || !lacks.test(epoch)) {
      return isAnswered ? Need.ANSWERED : Need.HELD;
    }
    boolean isWanted =
        hasRoom && (pulled.contains(epoch) || (takes(epoch) && !review.inAll().get(device)));
    if (isAnswered) {
      return isWanted ? Need.WANTED_AGAIN : Need.ANSWERED;
    }
    return isWanted ? Need.WANTED : Need.LATER;
  }

  private static BitSet without(BitSet switches, BitSet others) {
    BitSet rest = (BitSet) switches.clone();
    rest.andNot(others);
    return rest;
  }
}
