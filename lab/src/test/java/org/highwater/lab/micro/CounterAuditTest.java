package org.highwater.lab.micro;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Plan;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Counts a busy switch's counters from outside, by what its arrays really hold, and never asks
 * {@code CounterBudget}. An array counts at 64 bits a counter unless it is listed here, so state
 * that somebody adds and forgets to budget makes this fail. docs/accuracy.md gives the rules.
 */
@Tag("slow")
class CounterAuditTest {
  private static final long FIRST_EPOCH = 360_000_000;
  private static final int EPOCHS = 3;
  private static final int BATCHES_PER_AUDIT = 7;

  /** Tables with keys, which count by their entries. */
  private static final Pattern KEYED =
      Pattern.compile(
          "SumTable\\.values|KeyIndex\\.(keys|marks|cells)|AddressPairSample\\.headers|"
              + "PairPacker\\.(starts|slotOf|order|run)|RadixSort\\..*");

  /** Samples, whose rows have keys too: the bytes of a row, over the counters that it takes. */
  private static final Map<String, Integer> BYTES_PER_COUNTER =
      Map.of("SampledRows.words", 7 * Long.BYTES / 2, "FlowSample.words", 5 * Long.BYTES);

  /** Parts of the plan, padding, encoded reports, and lists that are empty between batches. */
  private static final Pattern NOT_COUNTERS =
      Pattern.compile(
          String.join(
              "|",
              "SumCounter\\.keyMasks|TrafficTotals\\.classesOfFilter",
              "(ByteSink|BlockBuilder)\\..*",
              "(RecordBatch|SampledBatch|SamplingRules|SamplingThresholds)\\..*",
              "(ThresholdSampler|PairHashSampler|FlowCache)\\..*",
              "SumTable\\.keyInHand|Lookups\\..*|Evictor\\.listed"));

  private static final long MAX_BYTES_THAT_ARE_NOT_COUNTERS = 600_000;

  /** The highest figures that any audit of a run found. */
  private static final class Peaks {
    long counters;
    long otherBytes;
    long bytes;
    int batches;

    void audit(Object state) {
      HeapInventory inventory = new HeapInventory(state);
      double counted = (double) inventory.tableEntries();
      long other = 0;
      for (Map.Entry<String, Long> field : inventory.bytesByField().entrySet()) {
        if (field.getKey().startsWith("EncodedPack.")) {
          // Packs that wait are in the send buffer, as frames are.
          assertThat(field.getValue()).isLessThan(Budgets.SEND_BUFFER_BYTES / 2);
        } else if (NOT_COUNTERS.matcher(field.getKey()).matches()) {
          other += field.getValue();
        } else if (!KEYED.matcher(field.getKey()).matches()) {
          counted +=
              (double) field.getValue()
                  / BYTES_PER_COUNTER.getOrDefault(field.getKey(), Long.BYTES);
        }
      }
      counters = Math.max(counters, (long) Math.ceil(counted));
      otherBytes = Math.max(otherBytes, other);
      bytes = Math.max(bytes, inventory.bytes());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WIDE", "KESTREL"})
  void theBusiestSwitchKeepsItsBudgetUnderTheStandardMix(Profile profile) throws IOException {
    Peaks peaks = run(profile, meter -> meter);
    System.out.printf(
        "%s: %,d counters at the peak; %,d bytes in arrays, %,d of them for other things%n",
        profile, peaks.counters, peaks.bytes, peaks.otherBytes);

    assertThat(peaks.counters).isLessThanOrEqualTo(Budgets.COUNTERS);
    assertThat(peaks.otherBytes).isLessThanOrEqualTo(MAX_BYTES_THAT_ARE_NOT_COUNTERS);
  }

  @Test
  void aTableThatNobodyBudgetedIsFound() throws IOException {
    long[] unbudgeted = new long[Budgets.COUNTERS / 10];
    Peaks peaks = run(Profile.KESTREL, meter -> List.of(meter, unbudgeted));

    assertThat(peaks.counters).isGreaterThan(Budgets.COUNTERS);
  }

  private static Peaks run(Profile profile, Function<Meter, Object> stateOf) throws IOException {
    Workload workload = Workload.of(profile, 1);
    int busiest =
        IntStream.range(0, workload.switches())
            .boxed()
            .max(Comparator.comparingDouble(id -> workload.records(id, FIRST_EPOCH)))
            .orElseThrow();
    Plan plan = StandaloneSwitch.planOf(workload, 500);
    StandaloneSwitch lone =
        new StandaloneSwitch(
            plan,
            new PlanCompiler().compile(plan, 0),
            (epoch, frame, last) -> {},
            workload.nominalRecords() / workload.records(busiest, FIRST_EPOCH));
    Peaks peaks = new Peaks();
    Consumer<Meter> observer =
        meter -> {
          if (peaks.batches++ % BATCHES_PER_AUDIT == 0) {
            peaks.audit(stateOf.apply(meter));
          }
        };
    for (long epoch = FIRST_EPOCH; epoch < FIRST_EPOCH + EPOCHS; epoch++) {
      lone.run(workload.source(busiest, epoch, epoch), epoch, observer);
    }
    return peaks;
  }
}
