package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog();
  private Plan plan;

  @BeforeEach
  void expectAThousandBytesOfWhichAHundredAtOneSwitch() {
    List<KeyPart> key = List.of(KeyPart.whole(Field.SRC_IP));
    Query query = new Query("q", key, Measure.BYTES, Filter.ALL, Threshold.absolute(9), 0.1, 1e-6);
    PlannedQuery planned =
        new PlannedQuery(1, query, null, new Envelope(1_000, 100), 0, PlannedQuery.STANDING, 1, 1);
    plan = new Plan(1, 1, 0, 7, 20, List.of(planned));
    backlog.open(plan);
  }

  @Test
  void insideTheEnvelopeAFailureCountsForNothing() {
    backlog.hearNetwork(400, 2_500);

    assertThat(backlog.bytes(300_000, 1_000_000, 0, 49, 2_500)).isZero();
  }

  @Test
  void tooMuchTrafficCountsAnyway() {
    assertThat(backlog.bytes(0, 400_000, 400_000, 49, 2_500)).isEqualTo(400_000);
  }

  @Test
  void beyondTheEnvelopeLateEpochsGetMostOfTheUplink() {
    assertThat(backlog.bytes(0, 1_000_000, 0, 51, 2_500)).isBetween(300_000L, 450_000L);
  }

  @Test
  void theNetworkCanBeBeyondItWhileThisSwitchIsNot() {
    backlog.hearNetwork(480, 2_500);

    assertThat(backlog.bytes(300_000, 0, 0, 49, 2_500)).isEqualTo(300_000);
  }
}
