package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import org.highwater.admission.decision.Admission;
import org.highwater.admission.decision.Proposal;
import org.highwater.coordinator.maintenance.LeaderEdits;
import org.highwater.coordinator.maintenance.RevokedClaims;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.Verdict;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** K-7. Envelopes that a stolen key's claims raised are priced afresh once it is revoked. */
class RevokedClaimsTest extends TwoNodes {
  @Test
  void onlyAQueryThatHasGrownFarGetsANewVersionAndOnlyAfterARevocation() throws IOException {
    a.submit();
    a.submit();
    a.submit();
    double honest = total(a.get("/v1/queries/q-1").json());
    raise(1, 100 * honest);
    raise(2, 3 * honest);
    RevokedClaims claims = whileSwitchOneLies();
    assertThat(claims.dueEdits(110)).isEmpty();

    assertThat(a.revoke("a1").status()).isEqualTo(200);
    claims.follow(110);
    assertThat(claims.dueEdits(110)).isEmpty();
    claims.dueEdits(112).forEach(a.periodicCommands::propose);
    passEpochs(1);

    JsonNode queries = a.get("/v1/queries?pending=await").json().get("queries");
    assertThat(queries.findValuesAsText("version")).containsExactly("2", "1", "1");
    assertThat(total(queries.get(0))).isLessThan(2 * honest);
    assertThat(total(queries.get(1))).isEqualTo(3 * honest);
    assertThat(claims.dueEdits(113)).isEmpty();
  }

  @Test
  void aRevocationInAQuietHourLeavesTheEnvelopeThatWasStatedAtAdmission() throws IOException {
    a.submit();
    double quiet = total(a.get("/v1/queries/q-1").json());
    Admission admission = a.backend.admissionWithFreshStats();
    admitAgainFor(new Envelope(10 * quiet, quiet), admission);
    raise(1, 100 * quiet);
    RevokedClaims claims = whileSwitchOneLies();

    a.revoke("a1");
    claims.follow(110);
    claims.dueEdits(112).forEach(a.periodicCommands::propose);
    passEpochs(1);

    JsonNode query = a.get("/v1/queries?pending=await").json().at("/queries/0");
    assertThat(query.path("version").asInt()).isEqualTo(3);
    assertThat(total(query)).isEqualTo(10 * quiet);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "a0"})
  void anEnvelopeDoesNotShrinkWhenAnUnusedOrHonestCertificateIsRevoked(String serial)
      throws IOException {
    a.submit();
    double grown = 10 * total(a.get("/v1/queries/q-1").json());
    raise(1, grown);
    RevokedClaims claims = whileSwitchOneLies();

    a.revoke(serial);
    claims.follow(110);
    claims.dueEdits(112).forEach(a.periodicCommands::propose);
    passEpochs(1);

    assertThat(total(a.get("/v1/queries?pending=await").json().at("/queries/0")))
        .isGreaterThanOrEqualTo(grown);
  }

  /** Its certificate has the serial number a1. It has stopped by the time of any revocation. */
  private RevokedClaims whileSwitchOneLies() {
    RevokedClaims claims =
        new RevokedClaims(a.backend.state(), a.backend.admissionWithFreshStats(), fleet);
    fleet.implausible = Map.of(1, "Switch 1 claims far more than any other.");
    claims.follow(100);
    fleet.implausible = Map.of();
    return claims;
  }

  /** As an edit in a busier hour would. */
  private void admitAgainFor(Envelope busy, Admission admission) throws IOException {
    StoredQuery stored = a.backend.state().queries().find(1).orElseThrow();
    Query query = stored.planned().query();
    Verdict.Admitted now =
        (Verdict.Admitted)
            admission.assess(
                new Proposal(query, OptionalLong.of(1), 1), a.backend.state().catalog());
    Verdict.Admitted then = new Verdict.Admitted(now.envelope().raisedTo(busy), now.claim(), false);
    a.periodicCommands.propose(LeaderEdits.of(stored, query, then, 0));
    passEpochs(4);
    a.get("/v1/queries?pending=await");
  }

  private static double total(JsonNode query) {
    return query.at("/envelope/total").asDouble();
  }

  private void raise(long number, double total) {
    long version = a.backend.state().catalog().plan().version();
    a.periodicCommands.propose(
        AdmissionCodec.raise(
            new EnvelopeIncrease(
                Map.of(number, new Envelope(total, 1)),
                new CapacityClaim(version, Cost.NONE, Cost.NONE))));
    passEpochs(1);
  }
}
