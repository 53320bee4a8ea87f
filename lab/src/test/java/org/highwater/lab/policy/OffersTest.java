package org.highwater.lab.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.budget.Verdict;
import org.highwater.core.query.Query;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Offers on a plan that the mix has filled, under steady traffic and with no fault. */
@Tag("slow")
class OffersTest {
  private static final Workload STEADY = Workload.parse("demo,seed=6,switches=12");

  @Test
  @ExpectedToFail(
      value = "K-3043: the last of the reserve moves with each epoch's sample",
      withExceptions = AssertionError.class)
  void anOfferedThresholdFitsAnEpochLater() {
    PolicyRun network = new PolicyRun(STEADY, Policy.OURS, 2);
    network.run();
    network.run();
    List<Query> refused = new ArrayList<>();
    for (Query query : StandardMix.queries(STEADY, 500)) {
      if (network.submit(query) instanceof Verdict.Refused) {
        refused.add(query);
      }
    }
    for (int epoch = 0; epoch < 6; epoch++) {
      List<Query> offers = new ArrayList<>();
      for (Query query : refused.subList(0, 20)) {
        if (network.assess(query) instanceof Verdict.Refused refusal) {
          refusal
              .offers()
              .threshold()
              .ifPresent(value -> offers.add(query.withThresholdRaisedTo(value)));
        }
      }
      network.run();

      assertThat(offers).allMatch(offer -> network.assess(offer) instanceof Verdict.Admitted);
    }
  }
}
