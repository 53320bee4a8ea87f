package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.count.account.ReportWriter;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.LoadShedding;

/**
 * Chooses which distinct counts are sampled less, so that their pairs keep within the {@link
 * ReportWriter}'s limits on bytes and on decoded words. These give way in turn, the largest first:
 *
 * <ol>
 *   <li>counts that have passed their envelope in this epoch;
 *   <li>counts that have overrun their reservation;
 *   <li>any count.
 * </ol>
 *
 * <p>The last two give way only if the limit would be broken even on a link that never failed. A
 * probability cannot rise again within an epoch, so it acts on a forecast only once there is a
 * backlog. Traffic can defeat any forecast, but not the limits: without {@link #hasRoom room}
 * nothing more is packed, and the packer keeps a sample of a fixed size until the close (Gibbons
 * 2001). journal/pair-bands.md has the measurements behind the constants.
 */
final class PairThrottle {
  /** No forecast is acted on while the backlog is under this part of what can yet be sent. */
  static final double UNHURRIED_PART = 1.0 / 3;

  /**
   * However little time is left, a burst beyond an envelope is taken to go on so many times over.
   */
  private static final int BURST_AHEAD = 3;

  /**
   * Of what counts beyond their envelope keep, degraded ones give up all but this for a prompt
   * close.
   */
  private static final double DEGRADED_PART = 1.0 / 2;

  /**
   * A pack is begun up to this far beyond the limit. With that pack and a last full packer the
   * excess is under 100 kB, and at about 115 kB a seal can miss the cutoff.
   */
  private static final int TOLERATED_BYTES = 16_000;

  /** The same in words. It leaves room for closing reports of three words for each counter. */
  private static final int TOLERATED_WORDS = 36_000;

  /**
   * Counts that give way keep so many bytes or words between them, before the next in turn does.
   */
  private static final int LEAST_KEPT = 2_000;

  /** Counts beyond their envelope leave so many words to the others, and to early reports. */
  private static final int WORDS_KEPT_BACK = 100_000;

  /** What it needs of the distinct counts, by slot, and of the sums. */
  interface Slots {
    /** Its probability, as a part of the planned one. */
    double keptPart(int slot);

    /** How much of its envelope it has used in this epoch, at least. */
    double envelopePart(int slot);

    /** What admission expected it to send at its envelope. */
    double reservedBytes(int slot);

    /** Of all packs that are not yet written. */
    int queuedBytes();

    int queuedWords();

    /** Adds the parts of those that a lower cut could discard. */
    void addDiscardableTo(double[] bytes, double[] words);

    /** Adds about what the pairs that are not yet packed would take. */
    void addUnpackedTo(double[] bytes);

    /** Lowers its probability by {@link PairSampling#LEVELS_PER_STEP} levels, if it can. */
    void sampleLess(int slot);

    /**
     * What the sums would report if the epoch closed now.
     *
     * @param onlyReserved whether to leave out what they have beyond their reservations
     */
    long closingBytes(boolean onlyReserved);
  }

  /**
   * One of the two limits, in its own unit. Its rooms are what the queue leaves. They are costly to
   * find, and seldom needed.
   *
   * @param pressure the backlog, as a part of what can yet be sent
   * @param spareRoom for more pairs, if some are beyond their envelope
   * @param promptRoom the same, if some are degraded already
   * @param fairPart what counts beyond their envelope keep, whatever a failure has held up or sums
   *     want
   * @param promisedRoom for more pairs, before any inside an envelope is dropped
   */
  private record Limit(
      double pressure,
      DoubleSupplier spareRoom,
      DoubleSupplier promptRoom,
      double fairPart,
      DoubleSupplier promisedRoom) {}

  private final ReportWriter writer;
  private PairDemand demand = new PairDemand(0);
  private double usualBytes;

  PairThrottle(ReportWriter writer) {
    this.writer = writer;
  }

  /**
   * @param expectedBytes stands in for a forecast until there is one
   */
  void open(int slots, double expectedBytes) {
    demand = new PairDemand(slots);
    usualBytes = expectedBytes;
    writer.expectPairs((long) expectedBytes);
  }

  /** Notes a count's part of a new pack, as it would have been at its planned level. */
  void note(int slot, double bytes, double words) {
    demand.add(slot, bytes, words);
  }

  /** What the epoch's packs so far would have taken at the planned levels. */
  double demandBytes() {
    return sum(demand::bytes);
  }

  /** The same at the present levels. */
  double keptBytes(Slots slots) {
    return sum(slot -> demand.bytes(slot) * slots.keptPart(slot));
  }

  /** Whether another pack may be made before the close. */
  boolean hasRoom(Slots slots) {
    return hasRoom(slots, Budgets.CLOSING_BYTES) || hasRoom(slots, slots.closingBytes(true));
  }

  private boolean hasRoom(Slots slots, long closingBytes) {
    return promisedBytes(slots, closingBytes) > 0 && promisedWords(slots) > 0;
  }

  private double promisedBytes(Slots slots, long closingBytes) {
    long closing = Math.min(Budgets.CLOSING_BYTES, closingBytes);
    return (double) (writer.ownRoom() - closing - slots.queuedBytes() + TOLERATED_BYTES);
  }

  private double promisedWords(Slots slots) {
    return (double) (writer.wordRoom() - slots.queuedWords() + TOLERATED_WORDS);
  }

  /** Lowers cuts, with no forecast, until it has room or the condition holds. */
  void thinUntil(Slots slots, BooleanSupplier enough) {
    Round round = new Round(slots);
    long closingBytes = slots.closingBytes(true);
    while (!enough.getAsBoolean() && !hasRoom(slots, closingBytes)) {
      if (!round.thinLargestHeld()) {
        return;
      }
    }
  }

  /** Lowers cuts until the forecast fits, and tells the writer what room to keep for pairs. */
  void enforce(Slots slots) {
    demand.advanceTo(writer.elapsedMs());
    Round round = new Round(slots);
    round.fit(byteLimit(slots), round.discardableBytes, slot -> 1);
    round.fit(wordLimit(slots), round.discardableWords, demand::wordsPerByte);
    double usual = demand.hasRates() ? 0 : usualBytes - demandBytes();
    writer.expectPairs((long) Math.max(usual, round.claimedBytes()));
  }

  private Limit byteLimit(Slots slots) {
    return new Limit(
        1 - (double) (writer.roomUntilClose() - slots.queuedBytes()) / Math.max(1, drainedBytes()),
        () -> {
          long closing = Math.min(slots.closingBytes(false), Budgets.CLOSING_BYTES);
          // A prompt close is not worth the first degraded answer.
          long room =
              sum(slot -> 1 - slots.keptPart(slot)) > 0 ? writer.promptRoom() : writer.room();
          return (double) (room - closing - slots.queuedBytes());
        },
        () ->
            (double)
                (drainedBytes()
                    - writer.ownBacklog()
                    - slots.closingBytes(false)
                    - slots.queuedBytes()),
        fairBytes(),
        () -> promisedBytes(slots, slots.closingBytes(true)));
  }

  private long drainedBytes() {
    return (long) Budgets.REPORT_BYTES_PER_MS * Math.max(0, writer.remainingMs());
  }

  private double fairBytes() {
    return LoadShedding.MIN_PART * (drainedBytes() + Budgets.CLOSING_BYTES);
  }

  private Limit wordLimit(Slots slots) {
    double spare = (double) (writer.wordRoom() - WORDS_KEPT_BACK);
    return new Limit(
        slots.queuedWords() / Math.max(1, spare),
        () -> spare - slots.queuedWords(),
        () -> spare - slots.queuedWords() - WORDS_KEPT_BACK,
        LoadShedding.MIN_PART * (Math.max(0, writer.wordRoom()) + TOLERATED_WORDS),
        () -> promisedWords(slots));
  }

  private double sum(IntToDoubleFunction ofSlot) {
    double sum = 0;
    for (int slot = 0; slot < demand.slots(); slot++) {
      sum += ofSlot.applyAsDouble(slot);
    }
    return sum;
  }

  /** One look at all counts. Its arrays are by slot. */
  private final class Round {
    final double[] discardableBytes = new double[demand.slots()];
    final double[] discardableWords = new double[demand.slots()];
    private final double[] used = new double[demand.slots()];

    /** Bytes until the close, at the planned level. */
    private final double[] toCome = new double[demand.slots()];

    /** The part of those that the envelope allows. */
    private final double[] promised = new double[demand.slots()];

    private final Slots slots;

    Round(Slots slots) {
      this.slots = slots;
      findDiscardable();
      for (int slot = 0; slot < used.length; slot++) {
        used[slot] = slots.envelopePart(slot);
        double steady = demand.bytesPerMs(slot) * Math.max(0, writer.remainingMs());
        double left = demand.bytes(slot) * Math.max(0, 1 - used[slot]);
        promised[slot] = left >= steady * used[slot] ? steady : left / used[slot];
        toCome[slot] =
            Math.max(
                steady,
                used[slot] > 1 ? BURST_AHEAD * demand.burstBytes(slot, writer.elapsedMs()) : 0);
      }
    }

    private void findDiscardable() {
      Arrays.fill(discardableBytes, 0);
      Arrays.fill(discardableWords, 0);
      slots.addDiscardableTo(discardableBytes, discardableWords);
    }

    private boolean isBeyond(int slot) {
      return used[slot] > 1;
    }

    private double ifBeyond(int slot) {
      return isBeyond(slot) ? 1 : 0;
    }

    /** Also if it is only forecast to pass its envelope. */
    private double ifLeaving(int slot) {
      return promised[slot] < toCome[slot] ? 1 : ifBeyond(slot);
    }

    private double ifOverrun(int slot) {
      return demand.bytes(slot) > slots.reservedBytes(slot) ? 1 : 0;
    }

    /** Those that are furthest into their envelope are the likeliest to pass it. */
    private double byEnvelopeUsed(int slot) {
      return Math.pow(Math.clamp(used[slot], 0.01, 1), 4);
    }

    /** Returns false if no count can be sampled less. */
    boolean thinLargestHeld() {
      findDiscardable();
      double[] held = discardableBytes.clone();
      slots.addUnpackedTo(held);
      for (IntToDoubleFunction weight :
          List.<IntToDoubleFunction>of(this::ifBeyond, this::ifOverrun, this::byEnvelopeUsed)) {
        if (thin(held, weight, 1, LEAST_KEPT, slot -> true) < 1) {
          return true;
        }
      }
      return false;
    }

    /**
     * @param perByte a slot's amount in the limit's unit, for each of its bytes
     */
    void fit(Limit limit, double[] discardable, IntToDoubleFunction perByte) {
      if (limit.pressure() > UNHURRIED_PART) {
        fitForecast(limit, discardable, kept(toCome, perByte));
        findDiscardable();
        fitPromises(limit, discardable, kept(promised, perByte));
        findDiscardable();
      }
    }

    /**
     * A count that is on its way out of its envelope has its part in the plan, but is spared until
     * it is out. Otherwise small counts that left theirs first would pay for it.
     */
    private void fitForecast(Limit limit, double[] discardable, double[] coming) {
      double[] amounts = plus(discardable, coming);
      double least = DEGRADED_PART * limit.fairPart();
      double beyond = sum(slot -> ifBeyond(slot) * amounts[slot]);
      if (beyond > least) {
        double wanted = sum(slot -> coming[slot]);
        double excess = beyond > limit.fairPart() ? wanted - limit.spareRoom().getAsDouble() : 0;
        thin(amounts, this::ifLeaving, excess, limit.fairPart(), this::isBeyond);
        // A margin for the forecast and for a prompt close costs no further answer.
        IntToDoubleFunction ifDegraded = slot -> slots.keptPart(slot) < 1 ? ifBeyond(slot) : 0;
        if (sum(ifDegraded) > 0) {
          findDiscardable();
          double left = sum(slot -> amounts[slot] - discardable[slot]);
          double late = left - limit.promptRoom().getAsDouble();
          // Each later cut discards more than it saves, so a small lateness is left alone.
          if (excess > 0 || late > limit.fairPart()) {
            thin(amounts, ifDegraded, late, least, this::isBeyond);
          }
        }
      }
    }

    private void fitPromises(Limit limit, double[] discardable, double[] coming) {
      double[] amounts = plus(discardable, coming);
      if (sum(slot -> amounts[slot]) > limit.fairPart()) {
        double excess = sum(slot -> coming[slot]) - limit.promisedRoom().getAsDouble();
        // What is queued can still be discarded when its count is out.
        excess = thin(discardable, this::ifLeaving, excess, LEAST_KEPT, this::isBeyond);
        double[] rest = plus(discardable, coming);
        excess = thin(rest, this::ifOverrun, excess, TOLERATED_BYTES, slot -> true);
        if (limit.pressure() > 1) {
          thin(rest, this::byEnvelopeUsed, excess, limit.fairPart(), slot -> true);
        }
      }
    }

    /** What early reports of sums must leave. */
    double claimedBytes() {
      double[] coming = kept(toCome, slot -> 1);
      double sure = slots.queuedBytes();
      for (int slot = 0; slot < used.length; slot++) {
        double reserved =
            Math.clamp(slots.reservedBytes(slot) - demand.bytes(slot), 0, promised[slot]);
        sure += reserved * slots.keptPart(slot) - ifBeyond(slot) * discardableBytes[slot];
      }
      return Math.min(slots.queuedBytes() + sum(slot -> coming[slot]), sure + fairBytes());
    }

    private double[] kept(double[] plannedBytes, IntToDoubleFunction perByte) {
      double[] amounts = new double[used.length];
      Arrays.setAll(
          amounts, slot -> plannedBytes[slot] * perByte.applyAsDouble(slot) * slots.keptPart(slot));
      return amounts;
    }

    private static double[] plus(double[] some, double[] others) {
      double[] sums = new double[some.length];
      Arrays.setAll(sums, slot -> some[slot] + others[slot]);
      return sums;
    }

    /**
     * Samples the largest less until that saves the excess, and returns what is left of it.
     *
     * @param amounts what falls with each slot's probability; it lowers them
     * @param weight for each unit of a slot's amount; 0 spares it
     * @param least what the slots with a weight keep between them
     * @param now whether a slot is really sampled less, or only counted as if it were
     */
    private double thin(
        double[] amounts,
        IntToDoubleFunction weight,
        double excess,
        double least,
        IntPredicate now) {
      double[] weights = new double[amounts.length];
      Arrays.setAll(weights, weight);
      boolean[] thinned = new boolean[amounts.length];
      while (excess > 0 && sum(slot -> weights[slot] > 0 ? amounts[slot] : 0) > least) {
        int next =
            LoadShedding.next(
                amounts.length,
                slot -> weights[slot] * amounts[slot],
                slot -> thinned[slot] || slots.keptPart(slot) < 1);
        double part = PairSampling.keptPart(PairSampling.LEVELS_PER_STEP);
        if (now.test(next)) {
          double before = slots.keptPart(next);
          slots.sampleLess(next);
          part = slots.keptPart(next) / before;
        }
        weights[next] = part < 1 ? weights[next] : 0;
        excess -= amounts[next] * (1 - part);
        amounts[next] *= part;
        thinned[next] = true;
      }
      return excess;
    }
  }
}
