package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.table.SumTables;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.LoadShedding;
import org.highwater.core.plan.Reservation;
import org.highwater.core.time.Epochs;

/**
 * Makes room in tables that are too full even after evicting. It tries what costs least first:
 *
 * <ol>
 *   <li>it reports measurements early, while the uplink keeps up and the seal stays prompt;
 *   <li>it degrades those that are beyond their envelope;
 *   <li>it stops spending on accuracy beyond the envelopes, where that overruns a reservation;
 *   <li>it reports early as far as the switch's own limit allows, since late is better than coarse;
 *   <li>it degrades those that are on their way out of their envelope;
 *   <li>it reports early in the room that was kept for the close;
 *   <li>it degrades any, as the switch would otherwise miss the answer, and first those that have
 *       overrun their reservation.
 * </ol>
 */
final class TableFullPolicy {
  /**
   * Keeps measurements with a handful of entries from being reported early for no gain. Chosen by
   * judgement.
   */
  private static final int PRIOR_REMOVED = 200;

  /** What an even flood adds in an epoch's last second, when it is too late to report early. */
  private static final double MAX_LATE_GROWTH = 1.25;

  /** The least uplink that admission lets stand in for a counter. */
  private static final double BYTES_A_COUNTER = 20;

  /** What one sum may report early in a flood, beyond its reservation. Chosen by judgement. */
  private static final int SPARE_BYTES_IN_FLOOD = 40_000;

  /** Each takes an eviction pass, and the next pass can go on. */
  private static final int MAX_DOUBLINGS_A_PASS = 3;

  private final SumTables tables;
  private final ErrorBudget errorBudget;
  private final Evictor evictor;
  private final SumReports reports;
  private final ReportWriter reporter;

  @SuppressWarnings("NullAway.Init")
  private SumSlot[] slots;

  /** By slot, the entries that eviction passes have removed in this epoch. */
  private int[] removed = {};

  TableFullPolicy(
      SumTables tables,
      ErrorBudget errorBudget,
      Evictor evictor,
      SumReports reports,
      ReportWriter reporter) {
    this.tables = tables;
    this.errorBudget = errorBudget;
    this.evictor = evictor;
    this.reports = reports;
    this.reporter = reporter;
  }

  void open(SumSlot[] next) {
    slots = next;
    removed = new int[slots.length];
  }

  /** Runs the evictions of one pass, and notes how many entries they remove from each sum. */
  void noteRemovedBy(Runnable evictions) {
    Arrays.setAll(removed, slot -> removed[slot] + tables.entriesOf(slot));
    evictions.run();
    Arrays.setAll(removed, slot -> removed[slot] - tables.entriesOf(slot));
  }

  /**
   * @param target the most counters that may stay in use
   * @param flooded if so, the sums report early only as much as they have reserved together, before
   *     those on their way out of their envelopes give way. A flood's new keys could otherwise take
   *     the whole epoch's uplink in its first milliseconds
   */
  void relieve(int target, boolean flooded) {
    if (evictor.counters() <= target) {
      return;
    }
    if (flooded) {
      degradeFloodedFirst(target);
    }
    int[] closing = reports.closingBytesBySlot();
    long kept = Arrays.stream(closing).asLongStream().sum() + reporter.pairBytesToCome();
    reportEarly(
        target,
        Math.min(reporter.promptRoom() - kept, quotaLeft(flooded)),
        reporter.idleRoom(),
        (slot, bytes) -> bytes);
    long fair = (long) (LoadShedding.MIN_PART * target);
    degrade(target, each -> errorBudget.spareThoseInside(each) - fair);
    if (evictor.counters() > target
        && errorBudget.settleForEnvelopes(countersBySlot(), Reservation::counters)) {
      evictor.evict(true);
    }
    reportEarly(
        target,
        Math.min(reporter.ownRoom() - kept, quotaLeft(flooded)),
        Long.MAX_VALUE,
        (slot, bytes) -> Math.max(bytesAsIpv4(slot), bytes - closing[slot]));
    long last = (long) (LoadShedding.LAST_PART * target);
    degrade(target, each -> errorBudget.spareThoseLikelyInside(each) - last);
    reportEarly(
        target,
        reporter.ownRoom() - kept,
        Long.MAX_VALUE,
        (slot, bytes) -> Math.max(1, bytes - closing[slot]));
    degrade(target, each -> Long.MAX_VALUE);
  }

  /**
   * One sum that the flood matches would otherwise use up the quota of all. It gives way before it
   * has left its envelope, but only once it has overrun its reservations of both kinds by far.
   */
  private void degradeFloodedFirst(int target) {
    for (int round = 0; round < MAX_DOUBLINGS_A_PASS && evictor.counters() > target; round++) {
      int[] each = countersBySlot();
      errorBudget.spareThoseLikelyInside(each);
      int[] overrunning =
          IntStream.range(0, slots.length)
              .filter(slot -> each[slot] > 2 * slots[slot].reserved().counters())
              .filter(slot -> errorBudget.unreservedEarlyBytes(slot) > SPARE_BYTES_IN_FLOOD)
              .toArray();
      if (overrunning.length == 0) {
        return;
      }
      Arrays.stream(overrunning).forEach(evictor::degrade);
      evictor.evict(true);
    }
  }

  private long quotaLeft(boolean flooded) {
    if (!flooded) {
      return Long.MAX_VALUE;
    }
    long reserved = Arrays.stream(slots).mapToLong(sum -> sum.reserved().uplinkBytes()).sum();
    long least = (long) (LoadShedding.MIN_PART * Budgets.REPORT_BYTES_PER_EPOCH);
    return Math.max(least, reserved) - errorBudget.earlyBytes();
  }

  private long bytesAsIpv4(int slot) {
    return tables.entriesOf(slot) * (slots[slot].key().bytes(false) + 1L);
  }

  /**
   * What an early report of so many bytes takes of the room. That is less if it may also use the
   * room that was kept for the sum's closing reports, in the hope that its keys do not come back.
   */
  private interface Charge {
    long of(int slot, long bytes);
  }

  /**
   * Whether the sums will hold more than may leave after the close, while the uplink has room
   * before it. A table can hold several times that, and a flood fills it.
   */
  boolean isCloseCrowded() {
    double growth = Math.min(MAX_LATE_GROWTH, Epochs.forecastFactor(reporter.elapsedMs()));
    return reporter.roomUntilClose() > reporter.pairBytesToCome()
        && growth * reports.unroundedBytes() > Budgets.CLOSING_BYTES
        && growth * reports.closingBytes(false) > Budgets.CLOSING_BYTES;
  }

  /**
   * Reports the largest sums early, until the others take half of the close. None takes the uplink
   * that is reserved for another, or over half of what is spare, since its keys may come back.
   */
  void relieveClose() {
    int[] bytes = reports.closingBytesBySlot();
    long closing = Arrays.stream(bytes).asLongStream().sum();
    long room = reporter.roomUntilClose() - reporter.pairBytesToCome();
    long spare = reporter.room() - reporter.pairBytesToCome() - reservedBytesLeft();
    long[] quanta = new long[slots.length];
    long chosen = 0;
    while (closing - chosen > Budgets.CLOSING_BYTES / 2 && chosen < room) {
      int slot = LoadShedding.next(slots.length, some -> bytes[some], unused -> false);
      if (slot < 0) {
        break;
      }
      long unreserved = Math.max(0, bytes[slot] - errorBudget.reservedBytesLeft(slot));
      if (unreserved <= Math.max(0, spare / 2)) {
        quanta[slot] = earlyQuantum(slot);
        chosen += bytes[slot];
        spare -= unreserved;
      }
      bytes[slot] = 0;
    }
    if (chosen > 0) {
      reports.reportEarly(quanta);
    }
  }

  private long reservedBytesLeft() {
    return IntStream.range(0, slots.length).mapToLong(errorBudget::reservedBytesLeft).sum();
  }

  private int[] countersBySlot() {
    int[] each = new int[slots.length];
    Arrays.setAll(each, slot -> tables.entriesOf(slot) + evictor.bucketCounters(slot));
    return each;
  }

  /**
   * Doubles the error budget of those furthest over their reservation, which frees up to half of
   * each.
   *
   * @param spare sets the counters of the slots that are spared to 0, and returns how many the
   *     others can give up
   */
  private void degrade(int target, ToLongFunction<int[]> spare) {
    while (evictor.counters() > target) {
      int[] each = countersBySlot();
      long wanted = Math.min((long) evictor.counters() - target, spare.applyAsLong(each));
      if (wanted <= 0) {
        return;
      }
      while (wanted > 0) {
        int slot = errorBudget.nextToDegrade(each, Reservation::counters, BYTES_A_COUNTER);
        evictor.degrade(slot);
        int freed = 1 + each[slot] / 2;
        wanted -= freed;
        each[slot] -= freed;
      }
      evictor.evict(true);
    }
  }

  /**
   * @param roomBytes the most that it may report
   * @param enoughBytes it begins no further measurement after so many
   */
  private void reportEarly(int target, long roomBytes, long enoughBytes, Charge charge) {
    int wanted = evictor.counters() - target;
    if (wanted <= 0) {
      return;
    }
    long[] quanta = new long[slots.length];
    long[] bytesOf = reports.entryBytesBySlot();
    long bytes = 0;
    for (int slot; wanted > 0 && bytes < enoughBytes && (slot = slowestToRefill(quanta)) >= 0; ) {
      long more = charge.of(slot, bytesOf[slot]);
      if (bytes + more > roomBytes) {
        // The others would spend their error budget and the last room, for the few counters they
        // hold.
        break;
      }
      quanta[slot] = earlyQuantum(slot);
      bytes += more;
      wanted -= tables.entriesOf(slot);
    }
    if (bytes > 0) {
      reports.reportEarly(quanta);
    }
  }

  /**
   * A sum that could evict nothing is reported exactly. Rounding would drop no key either, and the
   * error budget that it took would keep the local threshold from ever passing a flood's packets.
   */
  private long earlyQuantum(int slot) {
    long quantum = errorBudget.earlyQuantum(slot);
    return quantum > 0 && removed[slot] == 0
        ? 1
        : Math.min(quantum, evictor.coarsestEarlyQuantum(slot));
  }

  /** Reporting early frees the most counters for a byte where entries come slowly and stay. */
  private int slowestToRefill(long[] chosen) {
    int best = -1;
    double most = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      double staying =
          tables.entriesOf(slot)
              / ((double) removed[slot] + tables.entriesOf(slot) + PRIOR_REMOVED);
      if (staying > most && chosen[slot] == 0) {
        most = staying;
        best = slot;
      }
    }
    return best;
  }
}
