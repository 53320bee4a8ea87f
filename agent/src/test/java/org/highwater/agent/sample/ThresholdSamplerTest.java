package org.highwater.agent.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.query.Threshold;

/** However records are ruled out on the way, each must pass with the chance weight / threshold. */
class ThresholdSamplerTest {
  private static final int SUMS = 10;
  private static final int PORTS = 4;
  private static final int BATCHES = 200;

  @Property(tries = 30, seed = "1")
  void aRecordPassesInProportionToItsWeightAndOnlyWhereItMatches(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    CompiledPlan compiled = new CompiledPlan(queries(), unused -> 0, 1);
    long packets = random.nextLong(1L << random.nextInt(30));
    long bytes = packets + random.nextLong(1L << random.nextInt(40));
    SamplingThresholds thresholds =
        new SamplingThresholds(compiled)
            .raised(slot -> (slot % 2 == 0 ? bytes : packets) * random.nextDouble(0.5, 12));
    SamplingRules rules =
        new SamplingRules(
            0,
            compiled,
            thresholds,
            PairHashSampler.secretsOf(1),
            PairHashSampler.secretsOf(2),
            false);
    RecordBatch batch = new RecordBatch();
    while (!batch.isFull()) {
      batch.add(0, 0, 1, 0, 2, Header.of(false, 9, batch.size % PORTS, 17, 0), packets, bytes);
    }

    int[][] passed = new int[SUMS][PORTS];
    BatchSampler sampler = new BatchSampler(random);
    SampledBatch selection = new SampledBatch();
    for (int i = 0; i < BATCHES; i++) {
      sampler.select(batch, 0, batch.size, rules, selection);
      for (int at = 0; at < selection.sumCount; at++) {
        int slot = selection.sums[at] >>> SampledBatch.SLOT_SHIFT;
        assertThat(selection.sums[at] % 2).as("unit").isEqualTo(slot % 2);
        assertThat(selection.sumWeights[at])
            .isEqualTo(Math.max(thresholds.of(slot), slot % 2 == 0 ? bytes : packets));
        passed[slot][(selection.sums[at] >>> 1) % PORTS]++;
      }
    }

    int records = BATCHES * batch.size / PORTS;
    for (int slot = 0; slot < SUMS; slot++) {
      double weight = (double) (slot % 2 == 0 ? bytes : packets);
      for (int port = 0; port < PORTS; port++) {
        double chance =
            port <= slot / 2 ? Math.min(1, weight / Math.max(1, thresholds.of(slot))) : 0;
        double deviation = Math.sqrt(records * chance * (1 - chance));
        assertThat((double) passed[slot][port]).isCloseTo(records * chance, within(7 * deviation));
      }
    }
  }

  /**
   * Sums 2n and 2n + 1 count the bytes and the packets that go to ports 0 to n. The last two have
   * no filter.
   */
  private static List<PlannedQuery> queries() {
    List<PlannedQuery> queries = new ArrayList<>();
    for (int slot = 0; slot < SUMS; slot++) {
      List<Range> ports = List.of(new Range(0, slot / 2));
      Query query =
          new Query(
              "",
              List.of(KeyPart.whole(Field.SRC_IP)),
              slot % 2 == 0 ? Measure.BYTES : Measure.PACKETS,
              slot / 2 == PORTS
                  ? Filter.ALL
                  : new Filter(List.of(), List.of(), List.of(), ports, List.of(), 0, 0),
              Threshold.absolute(1e6),
              0.1,
              1e-6);
      queries.add(
          new PlannedQuery(
              slot,
              query,
              Planner.measurementFor(query, slot, Plan.NONE),
              new Envelope(1e9, 1e9),
              0,
              PlannedQuery.STANDING,
              1,
              1));
    }
    return queries;
  }
}
