package org.highwater.lab.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The fault campaign's seed 107: a storm begins while no coordinator can send tuning. */
@Tag("slow")
class OutageInAStormTest {
  private final Workload calm = Workload.parse("wide,switches=25,load=0.25,seed=107");
  private final PolicyRun run = new PolicyRun(calm, Policy.OURS, 2);

  @Test
  void noQueryIsDegradedInsideItsEnvelope() {
    admitTheMixAndChurnItThroughStorms();

    for (int outage = 0; outage < 3; outage++) {
      Workload storm = stormFromTheEpochAfterNext();
      for (int epoch = 0; epoch < 3; epoch++) {
        assertThat(degradedInsideTheirEnvelopes(storm)).isEmpty();
      }
      run.run();
      run.run();
    }
  }

  private List<String> degradedInsideTheirEnvelopes(Workload traffic) {
    long epoch = run.epoch();
    List<Claim> degraded = run.runInOutage(traffic).notOk();
    List<Query> queries = degraded.stream().map(Claim::query).toList();
    List<Demand> demands = Demand.of(Replay.of(traffic), epoch, DeviceSet.parse("0-24"), queries);
    return IntStream.range(0, degraded.size())
        .filter(i -> demands.get(i).isInside(run.envelopeOf(degraded.get(i).answer().query())))
        .mapToObj(i -> queries.get(i).name())
        .toList();
  }

  /** Queries that were admitted in a storm have envelopes that cover the next one. */
  private void admitTheMixAndChurnItThroughStorms() {
    run.run();
    run.run();
    List<Query> mix = StandardMix.queries(calm, StandardMix.QUERIES);
    mix.forEach(run::submit);
    run.run();
    Random random = new Random(1);
    for (int storms = 0; storms < 2; storms++) {
      Workload storm = stormFromTheEpochAfterNext();
      for (int epoch = 0; epoch < 6; epoch++) {
        run.run(storm);
        run.raiseEnvelopes();
        for (int change = 0; change < 25; change++) {
          Query query = mix.get(random.nextInt(mix.size()));
          run.cancel(query);
          run.submit(query);
        }
      }
    }
  }

  private Workload stormFromTheEpochAfterNext() {
    return calm.with(new Event(Event.Kind.STORM_UP, run.epoch() + 1, 3));
  }
}
