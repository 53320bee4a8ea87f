package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.CapacityClaim.Fallback;
import org.highwater.core.budget.CapacityClaim.Shared;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.Verdict;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.language.QueryText;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a claim assumes beside the room travels through the log, and is checked there. */
class ClaimsTest {
  private Replica replica;

  @BeforeEach
  void form(@TempDir Path directory) throws IOException {
    replica = new Replica(directory).formed(1);
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  private Command.Builder submission(Shared shared, int mostMeasurements, Fallback... fallbacks) {
    CapacityClaim claim =
        new CapacityClaim(
            replica.state.catalog().plan().version(),
            Cost.NONE,
            Cost.NONE,
            shared,
            mostMeasurements,
            List.of(fallbacks));
    return AdmissionCodec.submit(
        QueryText.parse("SELECT proto HAVING SUM(bytes) > 1% WITHIN 10%"),
        new Verdict.Admitted(new Envelope(900, 90), claim, false),
        "",
        0);
  }

  @Test
  void aClaimFailsOnceAQueryOfItsSharedMeasurementIsCancelled() {
    PlannedQuery original = replica.submit();
    Shared shared = new Shared(original.measurement().id(), 1);
    Command.Builder late = submission(shared, 0);
    assertThat(replica.request(submission(shared, 0)).hasQuery()).isTrue();

    replica.cancel(original.number());

    assertThat(replica.request(late).getCode()).isEqualTo(Outcome.Code.CAPACITY_CHANGED);
  }

  @Test
  void theLimitOnMeasurementsIsThatOfTheClaim() {
    replica.submit();

    assertThat(replica.request(submission(Shared.NONE, 1)).getCode())
        .isEqualTo(Outcome.Code.CAPACITY_CHANGED);
    assertThat(replica.request(submission(Shared.NONE, 2)).hasQuery()).isTrue();
    assertThat(replica.request(submission(Shared.NONE, 0)).hasQuery()).isTrue();
  }

  @Test
  void aQueryThatIsOvertakenTakesItsSmallerEnvelope() {
    Command.Builder command =
        submission(Shared.NONE, 0, new Fallback(0, 900, 90), new Fallback(1, 400, 40));

    for (double busiest : new double[] {90, 40}) {
      Envelope saved = StoredQuery.load(replica.request(command).getQuery()).planned().envelope();
      assertThat(saved.busiestSwitch()).isEqualTo(busiest);
      assertThat(saved.total()).isEqualTo(10 * busiest);
    }
    assertThat(replica.request(command).getCode()).isEqualTo(Outcome.Code.CAPACITY_CHANGED);
  }
}
