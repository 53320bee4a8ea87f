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
    admitTheMixAndChurnItThroughAStorm();
    Workload storm = stormFromTheEpochAfterNext();
    run.runInOutage(storm);
    long epoch = run.epoch();

    List<Claim> degraded = run.runInOutage(storm).notOk();

    List<Query> queries = degraded.stream().map(Claim::query).toList();
    List<Demand> demands = Demand.of(Replay.of(storm), epoch, DeviceSet.parse("0-24"), queries);
    assertThat(
            IntStream.range(0, degraded.size())
                .filter(
                    i -> demands.get(i).isInside(run.envelopeOf(degraded.get(i).answer().query())))
                .mapToObj(i -> queries.get(i).name()))
        .isEmpty();
  }

  /** Queries that were admitted in a storm have envelopes that cover the next one. */
  private void admitTheMixAndChurnItThroughAStorm() {
    run.run();
    run.run();
    List<Query> mix = StandardMix.queries(calm, StandardMix.QUERIES);
    mix.forEach(run::submit);
    Random random = new Random(1);
    Workload storm = stormFromTheEpochAfterNext();
    for (int epoch = 0; epoch < 6; epoch++) {
      run.run(storm);
      run.raiseEnvelopes();
      for (int change = 0; change < 50; change++) {
        Query query = mix.get(random.nextInt(mix.size()));
        run.cancel(query);
        run.submit(query);
      }
    }
  }

  private Workload stormFromTheEpochAfterNext() {
    return calm.with(new Event(Event.Kind.STORM_UP, run.epoch() + 1, 3));
  }
}
