package org.highwater.agent.early;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.EarlySlot;
import org.highwater.agent.plan.SumSlot;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.core.early.EarlySettings;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.message.EarlyCredits;
import org.highwater.wire.message.EarlyReport;
import org.highwater.wire.message.EarlyTuning;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link EarlyCounter}s of one switch, and puts what they find into at most one message in
 * each {@linkplain EarlySettings#intervalMs interval}. It shares the records' classes with the sums
 * and nothing else, so it changes no answer.
 */
public final class EarlyMeter {

  /** A message takes at most 16 ms of the uplink, so it holds up no frame for long. */
  private static final int MAX_MESSAGE_BYTES = 4_000;

  private static final EarlyCounter[] NONE = {};
  private static final long[] NO_THRESHOLDS = {};

  private final int device;
  private final SplittableRandom random;
  private final List<EarlyCounter> counters = new ArrayList<>();

  private EarlyCounter[][] ofClass = {};
  private boolean hasFilters;
  private int sums;
  private long[] thresholds = NO_THRESHOLDS;

  /** The counters' sample weights, added up, when those thresholds were worked out. */
  private double weightsOfThresholds;

  private List<Long> listIds = List.of();
  private long epoch;
  private int switches;
  private long dueMs;
  private EarlyTuning tuning = EarlyTuning.getDefaultInstance();

  /**
   * @param random secret. Nothing is drawn from it unless a query gives notices
   */
  public EarlyMeter(int device, SplittableRandom random) {
    this.device = device;
    this.random = random;
  }

  /**
   * Starts an epoch, and returns the counters that it takes.
   *
   * @param mostCounters the largest tables are cut to fit. Admission leaves that to happen only to
   *     queries that it took with no traffic to go by
   */
  public int open(long newEpoch, CompiledPlan plan, int enrolled, int mostCounters) {
    epoch = newEpoch;
    switches = enrolled;
    listIds = plan.listIds;
    dueMs = Math.min(dueMs, Epochs.startMs(epoch) + EarlySettings.intervalMs(switches));
    counters.clear();
    sums = plan.sums.length;
    thresholds = NO_THRESHOLDS;
    weightsOfThresholds = 0;
    hasFilters = false;
    ofClass = new EarlyCounter[plan.early.isEmpty() ? 0 : plan.classes][];
    Arrays.fill(ofClass, NONE);
    int room = Math.min(mostCounters, EarlySettings.MAX_COUNTERS);
    for (int most = EarlySettings.MAX_ENTRIES; most > 1; most /= 2) {
      if (countersOf(plan.early, most) <= room) {
        for (EarlySlot slot : plan.early) {
          add(slot, Math.min(most, slot.settings().entries()), plan);
        }
        tune(tuning);
        return countersOf(plan.early, most);
      }
    }
    return 0;
  }

  private static int countersOf(List<EarlySlot> slots, int mostEntries) {
    return slots.stream()
        .mapToInt(
            slot -> EarlySettings.countersFor(Math.min(mostEntries, slot.settings().entries())))
        .sum();
  }

  private void add(EarlySlot slot, int entries, CompiledPlan plan) {
    int at = plan.sumSlotOf(slot.query().measurement().id());
    SumSlot sum = plan.sums[at];
    EarlyCounter counter =
        new EarlyCounter(
            slot.query(),
            at,
            slot.settings(),
            entries,
            sum.key(),
            plan.sumKeyParts[at],
            device,
            random.split());
    counters.add(counter);
    hasFilters |= sum.filter() != plan.unfiltered;
    for (int each : plan.classesOfFilter[sum.filter()]) {
      ofClass[each] = Arrays.copyOf(ofClass[each], ofClass[each].length + 1);
      ofClass[each][ofClass[each].length - 1] = counter;
    }
  }

  /** Whether any query of the open or last epoch gives notices. */
  public boolean isOn() {
    return !counters.isEmpty();
  }

  /** Says how coarsely the router may have sampled the records that come next. */
  public void setInputSampling(InputSampling sampling) {
    counters.forEach(counter -> counter.setInputSampling(sampling));
  }

  /**
   * By sum: a sampling threshold that passes every record which its early notices sample. It is
   * empty if there are none. The array never changes, and is replaced when a threshold has risen.
   */
  public long[] thresholds() {
    double weights = 0;
    for (int i = 0; i < counters.size(); i++) {
      weights += counters.get(i).sampleWeight();
    }
    if (weights != weightsOfThresholds) {
      weightsOfThresholds = weights;
      long[] lowest = new long[sums];
      Arrays.fill(lowest, Long.MAX_VALUE);
      for (EarlyCounter counter : counters) {
        lowest[counter.sum] = Math.min(lowest[counter.sum], (long) counter.sampleWeight());
      }
      thresholds = lowest;
    }
    return thresholds;
  }

  /**
   * Counts rows {@code [from, to)}, which have been classified.
   *
   * @param draws by row, with which they passed a gate; or null. Sampled input has no gate
   */
  public void count(
      RecordBatch batch, int from, int to, SampledBatch classified, long @Nullable [] draws) {
    if (!isOn()) {
      return;
    }
    for (EarlyCounter unfiltered : ofClass[ofClass.length - 1]) {
      for (int row = from; row < to; row++) {
        count(unfiltered, batch, row, draws);
      }
    }
    for (int i = 0; hasFilters && i < classified.hitCount; i++) {
      int hit = classified.hits[i];
      for (EarlyCounter counter : ofClass[hit >>> 8]) {
        count(counter, batch, hit & 0xff, draws);
      }
    }
  }

  private static void count(
      EarlyCounter counter, RecordBatch batch, int row, long @Nullable [] draws) {
    if (draws == null) {
      counter.count(batch, row);
    } else {
      counter.count(batch, row, draws[row]);
    }
  }

  /** Takes new local thresholds, which may be for an epoch that it has yet to open. */
  public void tune(EarlyTuning next) {
    tuning = next;
    if (tuning.getEpoch() == epoch) {
      counters.forEach(counter -> counter.tune(tuning));
    }
  }

  /** Whether it may send a message now. */
  public boolean isDue(long nowMs) {
    return isOn() && nowMs >= dueMs && nowMs < Epochs.closeMs(epoch) + EarlySettings.GRACE_MS;
  }

  /** The longest that the switch may leave its records unread. */
  public long longestPauseMs(long nowMs) {
    if (!isOn()) {
      return Long.MAX_VALUE;
    }
    return Math.max(
        dueMs - nowMs,
        Math.max(EarlySettings.intervalMs(1), EarlySettings.intervalMs(switches) / 2));
  }

  /**
   * Takes the keys that are due; null if there are none.
   *
   * @param soFar of all the records that have been counted. While some may belong to another epoch,
   *     or lack a field that a query reads, their keys are held back
   */
  public @Nullable EarlyReport report(long nowMs, InputQuality soFar) {
    EarlyReport.Builder report = EarlyReport.newBuilder();
    int room = MAX_MESSAGE_BYTES;
    for (EarlyCounter counter : counters) {
      if (counter.mayHaveDueKeys()
          && soFar.complete()
          && !counter.readsAny(soFar.unknownFields() | soFar.loss().unreadFields())) {
        EarlyCredits credits =
            counter.report((int) (nowMs - Epochs.startMs(epoch)), switches, room);
        if (!credits.getKeys().isEmpty()) {
          room -= credits.getKeys().size();
          report.addCredits(credits);
        }
      }
    }
    if (report.getCreditsCount() == 0) {
      // A fast link is polled every few milliseconds, which is too often to look through the
      // tables.
      dueMs = nowMs + EarlySettings.intervalMs(1) / 2;
      return null;
    }
    dueMs = nowMs + EarlySettings.intervalMs(switches);
    // Another query has the first claim on the next message.
    Collections.rotate(counters, 1);
    return report.setEpoch(epoch).addAllLists(listIds).build();
  }
}
