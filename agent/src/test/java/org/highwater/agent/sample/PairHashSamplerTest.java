package org.highwater.agent.sample;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PairSlot;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;

/** Switches with different plans hash a shape in different ways, and must pick the same pairs. */
class PairHashSamplerTest {
  private static final List<String> KEYS = List.of("src_ip", "src_ip/24", "proto", "in_if");
  private static final List<String> ITEMS = List.of("dst_ip", "dst_ip/16/100", "dst_port");
  private static final int PORTS = 4;

  @Property(tries = 60, seed = "1")
  void picksJustTheMatchingPairsWhoseOwnHashIsBelowTheCut(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] lastPorts = random.ints(random.nextInt(1, 60), 0, PORTS).toArray();
    CompiledPlan compiled =
        new CompiledPlan(queries(lastPorts, random), unused -> random.nextInt(40), 1);
    SamplingRules rules =
        new SamplingRules(
            7,
            compiled,
            new SamplingThresholds(compiled),
            PairHashSampler.secretsOf(seed),
            PairHashSampler.secretsOf(~seed),
            false);
    RecordBatch batch = records(random);
    int to = random.nextInt(batch.size + 1);
    int from = random.nextInt(to / 2 + 1);
    Map<Integer, Long> expected = new HashMap<>();
    for (int slot = 0; slot < lastPorts.length; slot++) {
      PairSlot count = compiled.pairs[slot];
      for (int row = from; row < to; row++) {
        long hash = PairHashSampler.hash(slot, batch, row, rules);
        if (Header.dstPort(batch.header[row]) <= lastPorts[slot]
            && hash >>> 2 < count.cut(count.level())) {
          expected.put(slot << 8 | row, hash);
        }
      }
    }

    SampledBatch selection = new SampledBatch();
    new BatchSampler(random).select(batch, from, to, rules, selection);

    Map<Integer, Long> picked = new HashMap<>();
    for (int i = 0; i < selection.pairCount; i++) {
      picked.put(selection.pairs[i], selection.hashes[i]);
    }
    assertThat(picked).isEqualTo(expected).hasSize(selection.pairCount);
  }

  /**
   * Each counts what goes to the ports up to its last. Those that take every port have no filter.
   */
  private static List<PlannedQuery> queries(int[] lastPorts, SplittableRandom random) {
    List<PlannedQuery> queries = new ArrayList<>();
    for (int last : lastPorts) {
      String json =
          """
      {"key": ["%s"], "measure": {"distinct": ["%s"]}, "filter": {%s},
       "threshold": {"absolute": 2000}, "epsilon": 0.2}"""
              .formatted(
                  KEYS.get(random.nextInt(KEYS.size())),
                  ITEMS.get(random.nextInt(ITEMS.size())),
                  last == PORTS - 1 ? "" : "\"dst_port\": [[0, " + last + "]]");
      Query query = QueryJson.parse(json.getBytes(UTF_8));
      int number = queries.size();
      queries.add(
          new PlannedQuery(
              number,
              query,
              Planner.measurementFor(query, number, Plan.NONE),
              new Envelope(1e6, 1e6),
              0,
              PlannedQuery.STANDING,
              1,
              1));
    }
    return queries;
  }

  private static RecordBatch records(SplittableRandom random) {
    RecordBatch batch = new RecordBatch();
    while (!batch.isFull()) {
      boolean v6 = random.nextBoolean();
      long high = v6 ? -1 : 0;
      long low = v6 ? -1 : 0xffff_ffffL;
      batch.add(
          0,
          random.nextLong() & high,
          random.nextLong() & low,
          random.nextLong() & high,
          random.nextLong() & low,
          Header.of(v6, 9, random.nextInt(PORTS), random.nextInt(256), 0),
          1,
          60);
      batch.setLastInIf(random.nextInt(9));
    }
    return batch;
  }
}
