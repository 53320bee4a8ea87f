package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.Plan;
import org.highwater.core.revocation.Revocation;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.AuditEntry;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.MemberCertificate;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Role;
import org.highwater.state.message.RouteDecision;
import org.highwater.state.message.Snapshot;
import org.highwater.state.message.Token;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a new cluster takes over from an old one, and what it does not. */
class SuccessionTest {
  private static final Member A = member("a", true);
  private static final Member B = member("b", true);

  @TempDir Path directory;
  private Replica replica;

  @BeforeEach
  void form() throws IOException {
    replica = new Replica(directory.resolve("store")).formed(7);
    put(A);
    put(B);
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void tokensThatWereRevokedAfterTheSnapshotAreRefusedAndSoIsTheLastAdministrators()
      throws IOException {
    String first = replica.administrator().getToken();
    String operator = replica.operator("ann").getToken();
    replica.state.saveTo(directory.resolve("snapshot"));
    Token.Builder second =
        Token.newBuilder().setId("t-2").setSha256("2").setRole(Role.ADMINISTRATOR);
    replica.request(Command.newBuilder().setIssueToken(second));
    replica.request(Command.newBuilder().setRevokeToken(operator));
    assertThat(replica.request(Command.newBuilder().setRevokeToken(first)).getCode())
        .isEqualTo(Outcome.Code.DONE);

    replica.state.loadFrom(directory.resolve("snapshot"));
    replica.found();
    replica.begin();

    assertThat(submitWith(first)).isEqualTo(Outcome.Code.UNAUTHENTICATED);
    assertThat(submitWith(operator)).isEqualTo(Outcome.Code.UNAUTHENTICATED);
    assertThat(
            replica
                .request(Command.newBuilder().setRevokeToken(replica.administrator().getToken()))
                .getCode())
        .as("a suspended administrator is no successor")
        .isEqualTo(Outcome.Code.CONFLICT);
  }

  @Test
  void aSuspendedTokenCanBeEnabledButARevokedOneCannot() {
    String kept = replica.operator("ann").getToken();
    String revoked = replica.operator("bob").getToken();
    replica.request(Command.newBuilder().setRevokeToken(revoked));
    replica.found();
    replica.begin();

    replica.request(Command.newBuilder().setEnableToken(kept));
    replica.request(Command.newBuilder().setEnableToken(revoked));

    assertThat(submitWith(kept)).isEqualTo(Outcome.Code.DONE);
    assertThat(submitWith(revoked)).isEqualTo(Outcome.Code.UNAUTHENTICATED);
  }

  @Test
  void aForcedStartIsAuditedUnderANumberThatTheLostHistoryDidNotUse() throws IOException {
    replica.state.saveTo(directory.resolve("snapshot"));
    replica.submit();
    long lost = replica.state.audit().lastSequence();

    replica.state.loadFrom(directory.resolve("snapshot"));
    replica.found();
    replica.begin();

    assertThat(replica.state.audit().after(lost, 9))
        .extracting(AuditEntry::getAction)
        .containsExactly("forced_start");
  }

  @Test
  void nothingChangesBeforeBeginAndASecondBeginChangesNothing() {
    replica.submit();
    replica.run(3);
    replica.found();
    assertTakesNothing();

    replica.begin();
    Catalog begun = replica.state.catalog();
    long firstEpoch = replica.state.firstUnpublishedEpoch();
    replica.nowMs += 60_000;
    replica.begin();

    assertThat(replica.state.catalog()).isEqualTo(begun);
    assertThat(replica.state.firstUnpublishedEpoch()).isEqualTo(firstEpoch);
  }

  @Test
  void aSealedStateTakesNothingAndItsSuccessorOwesEveryEpoch() {
    String operator = replica.operator("ann").getToken();
    long query = replica.submit().number();
    replica.run(3);
    Plan plan = replica.state.catalog().plan();
    long owed = replica.state.firstUnpublishedEpoch();
    long position = replica.state.answers().lastPosition();
    replica.request(Command.newBuilder().setSeal("old"));
    assertTakesNothing();
    assertThat(replica.request(Command.newBuilder().setSeal("old")).getCode())
        .isEqualTo(Outcome.Code.DONE);

    replica.state.foundFromSeal(List.of(A, member("c", true)));

    assertThat(replica.state.predecessors()).containsExactly("old");
    assertThat(replica.state.catalog().plan()).isEqualTo(plan);
    assertThat(replica.state.catalog().members())
        .containsExactly(A, B.withVote(false), member("c", true));
    replica.publish(
        Samples.answer(query, owed, 0, "3"), Samples.answer(query, owed - 1, 1, "0-15"));
    assertThat(replica.state.answers().lastPosition()).isEqualTo(position + 2);
    assertThat(submitWith(operator)).isEqualTo(Outcome.Code.DONE);
  }

  @Test
  void aBackupBeginsByTheClustersTimeWhateverItsFoundersClockSaid() throws IOException {
    long query = replica.submit().number();
    try (Replica fresh = new Replica(directory.resolve("fresh"))) {
      Form form =
          Form.newBuilder()
              .setUnixMs(fresh.nowMs + 86_400_000)
              .setAdminTokenSha256("cd".repeat(32))
              .build();
      fresh.state.foundFromBackup(form, replica.state.backup());
      fresh.state.saveTo(directory.resolve("first"));
      fresh.state.loadFrom(directory.resolve("first"));
      assertThat(fresh.state.catalog().enrolled()).hasToString("0-15");
      fresh.nowMs += 600_000;
      fresh.begin();

      long firstEpoch = fresh.state.queries().find(query).orElseThrow().planned().firstEpoch();
      assertThat(Epochs.startMs(firstEpoch) - fresh.nowMs).isBetween(0L, 10_000L);
      assertThat(fresh.state.catalog().plan().switches()).isEqualTo(16);
      assertThat(fresh.state.audit().after(0, 9))
          .extracting(AuditEntry::getAction)
          .containsExactly("offline_restore");
      fresh.run(3);
      assertThat(fresh.state.answers().read(query, firstEpoch, 0)).isNotNull();
    }
  }

  @Test
  void removingAMemberRevokesEveryCertificateThatItHasUsed() {
    note("b", "b1", "b:1");
    note("b", "b2", "b:1");
    note("a", "a1", "a:1");
    assertThat(replica.state.revoked()).as("after a renewal").isEmpty();

    assertThat(remove("b", "b1").getCode()).isEqualTo(Outcome.Code.CONFLICT);
    assertThat(replica.state.revoked()).as("after a refusal").isEmpty();
    remove("b", "b1", "b2");

    assertThat(replica.state.revoked())
        .containsOnly(BigInteger.valueOf(0xb1), BigInteger.valueOf(0xb2));
  }

  @Test
  void aNewMachineWithANewCertificateRevokesTheOldOne() {
    note("b", "b1", "b:1");
    note("b", "b1", "moved:1");
    assertThat(replica.state.revoked()).as("after a move with the same certificate").isEmpty();

    note("b", "b2", "new:1");
    note("b", "b1", "moved:1");

    assertThat(replica.state.catalog().revokedSerials()).containsOnly(BigInteger.valueOf(0xb1));
  }

  /** O-107. */
  @Test
  void aRestoreKeepsTheCertificatesThatARemovalRevokes() throws IOException {
    note("a", "a1", "a:1");
    note("b", "b1", "b:1");
    restore(replica.state.backup());
    put(A);
    put(B);
    note("a", "a2", "elsewhere:1");

    assertThat(remove("b").getDetail()).contains("b1");
    remove("b", "b1");

    assertThat(replica.state.revoked()).containsOnly(BigInteger.valueOf(0xb1));
  }

  @Test
  void aRemovalInTheLogOfAnEarlierReleaseNeedsNoSignatureAndIsListedAsUnsigned() {
    note("b", "b1", "b:1");

    replica.apply(
        Command.newBuilder().setRemoveMember("b").setCaller(replica.administrator().setRules(7)));

    assertThat(replica.state.unsignedRevocations()).containsExactly(BigInteger.valueOf(0xb1));
  }

  /** K-37. */
  @Test
  void aRestoreHasTheBackupsSignaturesAndTheAuthoritysLaterOnes() throws IOException {
    replica.request(
        Command.newBuilder().setRevokeCertificate("c1").addSignedRevocations(signed("c1").line()));
    Backup backup = replica.state.backup();

    restore(
        backup.toBuilder()
            .setCluster(MembershipState.withRevocations(backup.getCluster(), List.of(signed("c2"))))
            .build());

    assertThat(replica.state.signedRevocations()).containsExactly(signed("c1"), signed("c2"));
    assertThat(replica.state.revoked()).hasSize(2);
  }

  private Outcome remove(String name, String... serials) {
    return replica.request(
        Command.newBuilder()
            .setRemoveMember(name)
            .addAllSignedRevocations(Stream.of(serials).map(one -> signed(one).line()).toList()));
  }

  /** The state checks no signature. */
  private static Revocation signed(String serial) {
    return new Revocation(new BigInteger(serial, 16), "A".repeat(96));
  }

  @Test
  void aWithdrawalHoldsForTheAlertThatStartsAnewAfterARestore() throws IOException {
    replica.request(
        Command.newBuilder().setPutDestination(AlertDestination.newBuilder().setName("bgp")));
    AlertRule.Builder asked =
        AlertRule.newBuilder().setQuery(replica.submit().number()).setDestination("bgp");
    AlertRule rule = replica.request(Command.newBuilder().setAddAlertRule(asked)).getAlertRule();
    RouteDecision.Builder withdrawal =
        RouteDecision.newBuilder()
            .setRule(rule.getNumber())
            .setKey("victim")
            .setSinceEpoch(fire(rule, "victim").getSinceEpoch());
    replica.request(Command.newBuilder().setDecideRoute(withdrawal));

    restore(replica.state.backup());

    AlertState alerts = replica.state.alerts();
    assertThat(alerts.decisionOn(rule, fire(rule, "another"))).isEmpty();
    assertThat(alerts.decisionOn(rule, fire(rule, "victim")).map(RouteDecision::getApproved))
        .contains(false);
    replica.nowMs += 600_000;
    assertThat(alerts.decisionOn(rule, fire(rule, "victim"))).as("of a later attack").isEmpty();
    assertThat(alerts.decisionsOf(rule)).isEmpty();
  }

  private AlertTrack fire(AlertRule rule, String key) {
    long epoch = Epochs.at(replica.nowMs);
    AlertTrack track = AlertTrack.newBuilder().setKey(key).setSinceEpoch(epoch).build();
    AlertProgress.Builder progress =
        AlertProgress.newBuilder()
            .setRule(rule.getNumber())
            .setNextEpoch(epoch + 5)
            .addTracks(track);
    replica.apply(
        Command.newBuilder()
            .setAlertsDelivered(AlertsDelivered.newBuilder().addProgress(progress)));
    return track;
  }

  private void restore(Backup backup) throws IOException {
    replica.close();
    replica = new Replica(directory.resolve("restored")).formed(8);
    replica.nowMs += 3_600_000;
    assertThat(replica.request(Command.newBuilder().setRestore(backup)).getCode())
        .isEqualTo(Outcome.Code.DONE);
  }

  private void assertTakesNothing() {
    Snapshot before = replica.state.snapshot();
    replica.run(30);
    assertThat(replica.request(replica.submission("", 1_000)).getCode())
        .isEqualTo(Outcome.Code.NOT_IN_SERVICE);
    assertThat(replica.state.snapshot()).isEqualTo(before);
  }

  private Outcome.Code submitWith(String token) {
    return replica
        .apply(replica.submission("", 1_000).setCaller(replica.administrator().setToken(token)))
        .getCode();
  }

  private void note(String name, String serial, String log) {
    replica.apply(
        Command.newBuilder()
            .setNoteCertificate(
                MemberCertificate.newBuilder().setName(name).setSerial(serial).setLog(log)));
  }

  private void put(Member member) {
    replica.request(Command.newBuilder().setPutMember(MembershipState.saved(member)));
  }

  private static Member member(String name, boolean voter) {
    return new Member(name, name + ":1", name + ":2", name + ":3", "http://" + name, voter);
  }
}
