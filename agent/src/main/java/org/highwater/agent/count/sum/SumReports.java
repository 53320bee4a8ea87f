package org.highwater.agent.count.sum;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.count.table.SumTable;
import org.highwater.agent.count.table.SumTables;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.flow.Hashing;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.LoadShedding;
import org.highwater.core.plan.Reservation;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Rounds the sum tables' counts to quanta and writes them as reports. A slot's quantum is positive
 * for rounding down, negative for rounding at random, and 0 if it is not to be reported.
 */
final class SumReports {
  /**
   * A measurement with so few keys is the likeliest to leave its envelope, or to lose most of its
   * traffic with one switch. In a fleet this small, sending them exactly costs coordinators
   * nothing. Chosen by judgement.
   */
  private static final int FEW_ENTRIES = 40;

  /**
   * One entry in so many tells whether the reports come anywhere near the uplink's room. That is
   * about 1,000 entries of a full table.
   */
  private static final int ESTIMATE_STRIDE = 32;

  /** Sums give up no more than this for a prompt seal. Chosen by judgement. */
  private static final int LEAST_PROMPT_BYTES = Budgets.CLOSING_BYTES / 2;

  /** About what a sum's summary and the head of its block take. */
  private static final long FRAMING_BYTES = 20;

  private final SumTables tables;
  private final ErrorBudget errorBudget;
  private final TrafficTotals totals;
  private final ReportWriter reporter;
  private final SplittableRandom random;
  private final BlockBuilder block = new BlockBuilder();

  private SumSlot[] slots = {};
  private int reported;

  SumReports(
      SumTables tables,
      ErrorBudget errorBudget,
      TrafficTotals totals,
      ReportWriter reporter,
      SplittableRandom random) {
    this.tables = tables;
    this.errorBudget = errorBudget;
    this.totals = totals;
    this.reporter = reporter;
    this.random = random;
  }

  void open(SumSlot[] next) {
    slots = next;
    reported = 0;
  }

  int reported() {
    return reported;
  }

  /**
   * Reports the slots whose quantum is not 0 before the close, and frees their entries. It leaves
   * out those that coordinators would have no room to decode.
   */
  void reportEarly(long[] quanta) {
    long wordRoom = reporter.wordRoom();
    for (int slot = 0; slot < quanta.length; slot++) {
      KeyLayout key = slots[slot].key();
      int wordsEach =
          Math.max(
              Budgets.wordsOfReport(key.bytes(false), false, true),
              Budgets.wordsOfReport(key.bytes(true), true, true));
      long words = (long) tables.entriesOf(slot) * wordsEach;
      quanta[slot] = words <= wordRoom ? quanta[slot] : 0;
      wordRoom -= quanta[slot] == 0 ? 0 : words;
    }
    roundAndReport(quanta, null, _ -> 0);
    tables.forEach(table -> forgetReported(table, quanta));
  }

  private static void forgetReported(SumTable table, long[] quanta) {
    for (int entry = 0; entry < table.size(); entry++) {
      if (quanta[table.slot(entry)] != 0) {
        table.setValue(entry, 0);
      }
    }
    table.dropZeros();
  }

  /**
   * Reports everything that is held, coarsely enough to leave in time, with the summaries.
   *
   * @param switches in the fleet
   * @param ofSamples whether the records are a router's samples
   */
  void close(
      SamplingThresholds thresholds,
      ToLongFunction<SumSlot> unmatchedJumboBytes,
      int switches,
      boolean ofSamples) {
    boolean roomy =
        switches <= ErrorBudgetAllocator.SMALL_FLEET && reporter.room() > Budgets.CLOSING_BYTES / 2;
    long[] quanta = roomy && ofSamples ? finestQuanta() : closingQuanta(roomy ? FEW_ENTRIES : 0);
    long least = (long) (LoadShedding.MIN_PART * Budgets.CLOSING_BYTES);
    long room = Math.max(least, reporter.ownRoom());
    long prompt =
        Math.min(
            room,
            Math.max(
                LEAST_PROMPT_BYTES, reporter.promptClosingRoom() - FRAMING_BYTES * slots.length));
    long fair = (long) (LoadShedding.MIN_PART * room);
    fit(quanta, prompt, bytes -> errorBudget.spareThoseInside(bytes) - fair);
    // Room was kept for the others, by an estimate. They are a little late rather than coarse.
    long late = Math.max(room, reporter.ownRoom() + least);
    long last = (long) (LoadShedding.LAST_PART * room);
    settleForEnvelopes(quanta, late);
    fit(quanta, late, bytes -> errorBudget.spareThoseInside(bytes) - last);
    fit(quanta, late, this::keepOverruns);
    fit(quanta, room + least, bytes -> Long.MAX_VALUE);
    roundAndReport(quanta, thresholds, unmatchedJumboBytes);
  }

  private void settleForEnvelopes(long[] quanta, long allowedBytes) {
    int[] bytes = new int[slots.length];
    if (2 * roughBytes(quanta) > allowedBytes
        && expectBytes(quanta, 1, bytes) > allowedBytes
        && errorBudget.settleForEnvelopes(bytes, Reservation::uplinkBytes)) {
      Arrays.setAll(quanta, slot -> quanta[slot] == 0 ? 0 : errorBudget.quantum(slot, 1));
    }
  }

  /** About the most that the entries could take, found without looking at any. */
  long unroundedBytes() {
    long bytes = 0;
    int longestV6 = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      KeyLayout key = slots[slot].key();
      bytes += (long) tables.entriesOf(slot) * (key.bytes(false) + 2);
      longestV6 = Math.max(longestV6, key.bytes(true) - key.bytes(false));
    }
    for (SumTable table : tables) {
      bytes += table.isV4() ? 0 : (long) table.size() * longestV6;
    }
    return bytes;
  }

  /** By slot, what its entries take if none is rounded away, with a byte for each count. */
  long[] entryBytesBySlot() {
    long[] bytes = new long[slots.length];
    Arrays.setAll(bytes, slot -> tables.entriesOf(slot) * (slots[slot].key().bytes(false) + 1L));
    for (SumTable table : tables) {
      for (int entry = 0; !table.isV4() && entry < table.size(); entry++) {
        KeyLayout key = slots[table.slot(entry)].key();
        bytes[table.slot(entry)] += key.bytes(isV6(table, entry, key)) - key.bytes(false);
      }
    }
    return bytes;
  }

  /** By slot, roughly what the close would report now. */
  int[] closingBytesBySlot() {
    int[] bytes = new int[slots.length];
    expectBytes(closingQuanta(0), ESTIMATE_STRIDE, bytes);
    return bytes;
  }

  /** What the close would report now. */
  long closingBytes(boolean onlyReserved) {
    int[] bytes = new int[slots.length];
    // A sample is too rough to hold each slot against its reservation.
    long all = expectBytes(closingQuanta(0), onlyReserved ? 1 : ESTIMATE_STRIDE, bytes);
    return onlyReserved ? all - keepOverruns(bytes) : all;
  }

  /** Sets the bytes of those within their reservation to 0, and returns what the others overrun. */
  private long keepOverruns(int[] bytes) {
    long overrun = 0;
    for (int slot = 0; slot < bytes.length; slot++) {
      long reserved = slots[slot].reserved().uplinkBytes();
      bytes[slot] = reserved > 0 && bytes[slot] > reserved ? bytes[slot] : 0;
      overrun += Math.max(0, bytes[slot] - reserved);
    }
    return overrun;
  }

  /**
   * Rounds as few of the largest measurements as a prompt close allows. A router's sampling may
   * need all of an epsilon, as when a share's traffic falls, and there are few entries just then.
   */
  private long[] finestQuanta() {
    int most = IntStream.range(0, slots.length).map(tables::entriesOf).max().orElse(0);
    for (int exactEntries = most; exactEntries > FEW_ENTRIES; exactEntries /= 2) {
      long[] quanta = closingQuanta(exactEntries);
      if (roughBytes(quanta) <= Budgets.PROMPT_CLOSING_BYTES) {
        return quanta;
      }
    }
    return closingQuanta(FEW_ENTRIES);
  }

  /**
   * @param exactEntries a measurement with no more entries than this is not rounded
   */
  private long[] closingQuanta(int exactEntries) {
    long[] quanta = new long[slots.length];
    for (int slot = 0; slot < quanta.length; slot++) {
      int held = tables.entriesOf(slot);
      quanta[slot] = held == 0 ? 0 : errorBudget.quantum(slot, held > exactEntries ? 1 : 0);
    }
    return quanta;
  }

  /**
   * @param spare sets the bytes of the slots that are spared to 0, and returns how many the others
   *     can give up
   */
  private void fit(long[] quanta, long allowedBytes, ToLongFunction<int[]> spare) {
    while (2 * roughBytes(quanta) > allowedBytes) {
      int[] bytes = new int[slots.length];
      long over = expectBytes(quanta, 1, bytes) - allowedBytes;
      over = Math.min(over, spare.applyAsLong(bytes));
      if (over <= 0) {
        return;
      }
      // Degrading roughly halves a measurement's reports.
      while (over > 0) {
        int slot = errorBudget.nextToDegrade(bytes, Reservation::uplinkBytes, 1);
        errorBudget.degrade(slot);
        quanta[slot] = errorBudget.quantum(slot, 1);
        int saved = 1 + bytes[slot] / 2;
        over -= saved;
        bytes[slot] -= saved;
      }
    }
  }

  /** What reports with these quanta would take, from a sample of the entries. */
  long roughBytes(long[] quanta) {
    return expectBytes(quanta, ESTIMATE_STRIDE, new int[slots.length]);
  }

  /** From every {@code step}th entry. Adds each slot's part to {@code bytes}. */
  private long expectBytes(long[] quanta, int step, int[] bytes) {
    long sum = 0;
    for (SumTable table : tables) {
      for (int entry = 0; entry < table.size(); entry += step) {
        int slot = table.slot(entry);
        long quantum = quanta[slot];
        double lift = quantum < 0 ? -quantum * random.nextDouble() : 0;
        long count = quantum == 0 ? 0 : (long) (table.count(entry) + lift) / Math.abs(quantum);
        if (count > 0) {
          // A count is a varint, and a count of 1 is left out.
          int countBytes = count == 1 ? 0 : (70 - Long.numberOfLeadingZeros(count)) / 7;
          int size =
              step * (slots[slot].key().bytes(isV6(table, entry, slots[slot].key())) + countBytes);
          bytes[slot] += size;
          sum += size;
        }
      }
    }
    return sum;
  }

  /**
   * Reports the slots whose quantum is not 0.
   *
   * @param closing the last sampling thresholds, for the summaries; null before the close
   */
  private void roundAndReport(
      long[] quanta,
      @Nullable SamplingThresholds closing,
      ToLongFunction<SumSlot> unmatchedJumboBytes) {
    long[] lost = new long[slots.length];
    char[][] first = new char[tables.count()][];
    for (int i = 0; i < first.length; i++) {
      first[i] = round(tables.get(i), quanta, lost);
    }
    for (int slot = 0; slot < slots.length; slot++) {
      long quantum = Math.max(1, Math.abs(quanta[slot]));
      errorBudget.spendOnRounding(slot, quanta[slot], lost[slot]);
      long bytesBefore = reporter.epochBytes();
      for (int i = 0; i < first.length; i++) {
        report(tables.get(i), first[i][slot] - 1, slot, quantum);
      }
      long mass = totals.matched(slots[slot]);
      long unmatched = unmatchedJumboBytes.applyAsLong(slots[slot]);
      if (closing != null && (mass > 0 || unmatched > 0)) {
        int thresholdCode = closing.of(slot) > 1 ? LogScale.floor(closing.of(slot)) : 0;
        Summary summary =
            errorBudget
                .summary(slot, mass, thresholdCode)
                .with(errorBudget.strain(slot, closing.of(slot)))
                .withUnmatchedJumboBytes(unmatched);
        reporter.report(slots[slot].id(), block, quantum, summary);
      } else if (block.size() > 0) {
        reporter.report(slots[slot].id(), block, quantum, null);
      }
      errorBudget.noteReportedEarly(slot, (int) (reporter.epochBytes() - bytesBefore));
    }
  }

  /** Turns counts into quanta, and chains those above 0. Returns each slot's first, plus 1. */
  private char[] round(SumTable table, long[] quanta, long[] lost) {
    char[] first = new char[slots.length];
    long[] stepsOfRanges = new long[slots.length];
    Arrays.setAll(stepsOfRanges, slot -> slots[slot].isRange() ? Math.max(0, -quanta[slot]) : 0);
    // This leaves whole multiples, which the rounding below does not change.
    OrderedRounding.apply(table, stepsOfRanges, false, random);
    long seed = random.nextLong();
    for (int entry = 0; entry < table.size(); entry++) {
      int slot = table.slot(entry);
      long quantum = quanta[slot];
      long count = table.count(entry);
      if (quantum < 0) {
        quantum = -quantum;
        count += Math.multiplyHigh(Hashing.draw(seed, entry) >>> 1, 2 * quantum);
      } else if (quantum > 0) {
        long rest = count < quantum ? count : count % quantum;
        lost[slot] = slots[slot].isRange() ? lost[slot] + rest : Math.max(lost[slot], rest);
      }
      if (quantum > 0 && count >= quantum) {
        table.setValue(entry, count / quantum);
        table.link(entry, first[slot] - 1);
        first[slot] = (char) (entry + 1);
      }
    }
    return first;
  }

  private void report(SumTable table, int first, int slot, long quantum) {
    for (int entry = first; entry >= 0; entry = table.next(entry)) {
      addToBlock(table, entry, slots[slot].key());
      reported++;
      if (block.size() >= BlockBuilder.FULL_BYTES) {
        reporter.report(slots[slot].id(), block, quantum, null);
      }
    }
  }

  private boolean isV6(SumTable table, int entry, KeyLayout key) {
    return !table.isV4() && (!key.isWide() || table.extra(entry, SumTables.INGRESS) < 0);
  }

  private void addToBlock(SumTable table, int entry, KeyLayout key) {
    long tag = table.word(entry, 0);
    long first = table.word(entry, 1);
    if (table.isV4()) {
      block.addV4(key, first, tag, table.count(entry));
    } else if (key.isWide()) {
      block.addWide(
          key,
          isV6(table, entry, key),
          first,
          table.word(entry, 2),
          table.word(entry, 3),
          table.word(entry, 4),
          tag,
          table.extra(entry, SumTables.INGRESS),
          table.extra(entry, SumTables.LABELS),
          key.hasRouting() ? table.extra(entry, SumTables.NETWORKS) : 0,
          key.hasRouting() ? table.extra(entry, SumTables.EGRESS) : 0,
          table.count(entry));
    } else {
      block.addV6(
          key,
          first,
          table.word(entry, 2),
          table.word(entry, 3),
          table.word(entry, 4),
          tag,
          table.count(entry));
    }
  }
}
