package org.highwater.lab.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import org.highwater.client.SavedQuery;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.Submission.Purpose;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.mix.MixSeats;
import org.highwater.lab.policy.Policy;
import org.highwater.lab.policy.PolicyRun;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scenario in virtual time, where its traffic does not depend on the hour of the run. */
@Tag("slow")
class ChurnThenGreedTest {
  private static final Workload LONE = Workload.parse("demo,seed=1,switches=1,load=10,markers");

  /** From these epochs on, later samples price the standing mix up to 60% higher. */
  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, 30_000, 47_000, 51_000})
  void cancelledCapacityComesBackWhateverTheNextSamplesAre(long firstEpoch) {
    PolicyRun network = new PolicyRun(LONE, Policy.OURS, 2).startingAt(firstEpoch);
    run(network, 2);
    MixSeats mix = new MixSeats(LONE, 25, network::cancel);
    mix.initial().forEach(entry -> network.submit(mix.take(entry)));
    for (int epoch = 0; epoch < 2; epoch++) {
      run(network, 1);
      for (int second = 0; second < 5; second++) {
        network.submit(mix.take(mix.nextArrival()));
      }
    }
    run(network, 1);

    List<Submission> greedy = new ArrayList<>();
    assertThat(ChurnThenGreed.fill((n, query) -> submit(network, query), greedy)).isTrue();
    run(network, 5);
    greedy.forEach(each -> network.cancel(each.query()));
    run(network, 3);

    Check check =
        Readmission.check(
            greedy, greedy.stream().map(each -> submit(network, each.query())).toList());
    assertThat(check).matches(Check::passed);
  }

  private static void run(PolicyRun network, int epochs) {
    for (int done = 0; done < epochs; done++) {
      assertThat(network.run().notOk()).isEmpty();
      network.raiseEnvelopes();
    }
  }

  private static Submission submit(PolicyRun network, Query query) {
    Verdict verdict = network.submit(query);
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (verdict instanceof Verdict.Refused refused) {
      json.put("budget", refused.budget().label())
          .put("needed", refused.needed())
          .put("available", refused.available());
      return new Submission(Purpose.PROBE, 0, query, 0, null, 422, json);
    }
    ObjectNode cost = json.putObject("cost");
    Budget.COSTED.forEach(
        budget -> cost.put(budget.label(), verdict.cost().toArray()[budget.ordinal()]));
    return new Submission(Purpose.PROBE, 0, query, 0, new SavedQuery("q", 0, json), 201, null);
  }
}
