package org.highwater.aggregation.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.Debts;
import org.junit.jupiter.api.Test;

/** Switch 0 is healthy and has its home at "a". The epochs from 50 on are unfinished. */
class OwedReportsTest {
  private static final long UNFINISHED = 50;
  private static final long PRESENT = 100;

  private final OwedReports owed = new OwedReports();
  private BitSet enrolled = switches("0-1");
  private List<String> outOfReach = List.of();

  @Test
  void aSwitchThatIsHeardOwesOnlyWhatTheCoordinatorsLack() {
    owed.hear("b", statement("1", 70, 60), UNFINISHED);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(70);
    assertThat(owed.isComing(70, switches("1"))).isTrue();
    assertThat(owed.isComing(69, switches("1"))).isFalse();
  }

  @Test
  void aSilentSwitchOwesAllThatNoAnswerHadForTheLongestCut() {
    owed.hear("b", statement("1", 70, 60), UNFINISHED);

    work(Epochs.LONGEST_CUT_MS);
    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(60);
    assertThat(owed.isComing(70, switches("1"))).isFalse();

    work(1_000);
    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
  }

  @Test
  void anOverdueSwitchKeepsItsEpochsOpenThoughTheyAreSettled() {
    owed.hear("b", statement("1", 70, 60), UNFINISHED);

    work(Epochs.LONGEST_CLAIM_MS);
    assertThat(owed.firstUnfinished(UNFINISHED, 90)).isEqualTo(60);
    assertThat(owed.mayReturn(switches("1"))).isFalse();

    work(1_000);
    assertThat(owed.firstUnfinished(UNFINISHED, 90)).isEqualTo(90);
  }

  @Test
  void aClaimThatRestartsRenewStaysWithinTenMinutesOfTheSettledEpochs() {
    owed.presume(enrolled, new BitSet(), enrolled, 1_000, true);

    assertThat(owed.firstUnfinished(UNFINISHED, 990)).isEqualTo(870);
  }

  @Test
  void aNodeThatMissedASwitchsLastStatementClaimsWhatTheLogHasNotFinished() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);

    work(50_000);

    assertThat(owed.firstOwed(63)).isEqualTo(63);
  }

  @Test
  void aRestartRenewsNoLongDeadSwitchsHoldOnSeriesButKeepsItsEpochsOpen() {
    owed.presume(enrolled, switches("1"), enrolled, PRESENT, true);

    work(1_000);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
    assertThat(owed.firstUnfinished(UNFINISHED, 90)).isEqualTo(UNFINISHED);
  }

  @Test
  void aSwitchThatMayNeverHaveRunKeepsNoSettledEpochOpen() {
    owed.presume(enrolled, new BitSet(), new BitSet(), PRESENT, true);

    work(Epochs.LONGEST_CUT_MS + 1_000);

    assertThat(owed.firstUnfinished(UNFINISHED, 90)).isEqualTo(90);
  }

  @Test
  void aSecondCutHasItsWholeTimeAgain() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);
    work(80_000);
    owed.hear("b", statement("1", 61, 61), UNFINISHED);

    work(80_000);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(61);
  }

  @Test
  void aSwitchThatIsCutOffWithACoordinatorKeepsItsClaimThroughAFlicker() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);
    work(2_000);
    outOfReach = List.of("b");
    work(200_000);
    outOfReach = List.of();
    work(2_000);
    outOfReach = List.of("b");
    work(200_000);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(60);
  }

  @Test
  void aSwitchThatDiedWellBeforeACoordinatorGetsNoMoreTime() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);
    work(20_000);
    outOfReach = List.of("b");

    work(Epochs.LONGEST_CUT_MS);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
  }

  @Test
  void aSwitchThatDiesWellAfterACoordinatorGetsNoMoreTime() {
    outOfReach = List.of("c");
    work(20_000);
    owed.hear("b", statement("1", 60, 60), UNFINISHED);

    work(Epochs.LONGEST_CUT_MS + 1_000);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
  }

  @Test
  void aRestartedSwitchEndsItsClaimByItsOwnWordAtAnyHome() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);
    work(5_000);

    owed.hear("c", statement("1", 99, 99), UNFINISHED);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(99);
  }

  @Test
  void oneCollectorsWordDoesNotEndTheClaimOfAnotherThatIsHeard() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);
    owed.hear("c", statement("1", 99, 99), UNFINISHED);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(60);
  }

  @Test
  void aRetiredSwitchOwesNothing() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);
    enrolled = switches("0");

    work(1_000);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
  }

  @Test
  void aSwitchThatIsBehindTheFinishedEpochsHoldsUpNoOther() {
    owed.hear("b", statement("1", 40, 40), UNFINISHED);

    work(1_000);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
  }

  @Test
  void aNodeThatHasJustStartedTakesEveryUnheardSwitchToOweEveryUnfinishedEpoch() {
    owed.presume(switches("0-1"), new BitSet(), enrolled, PRESENT, true);

    work(60_000);
    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(UNFINISHED);

    owed.hear("b", statement("1", PRESENT, PRESENT), UNFINISHED);
    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
  }

  @Test
  void beforeTheFirstQueryAnUnheardSwitchOwesNothing() {
    owed.presume(switches("0-1"), new BitSet(), enrolled, PRESENT, false);

    work(1_000);

    assertThat(owed.firstOwed(UNFINISHED)).isEqualTo(PRESENT);
  }

  @Test
  void aSwitchIsOutOfServiceAfterFortySecondsThoughItKeepsItsClaim() {
    owed.hear("b", statement("1", 60, 60), UNFINISHED);

    work(39_600);
    assertThat(owed.inService()).isEqualTo(switches("0-1"));

    work(400);
    assertThat(owed.inService()).isEqualTo(switches("0"));
    assertThat(owed.claimants()).isEqualTo(switches("0-1"));
  }

  private void work(int forMs) {
    for (int ms = 0; ms < forMs; ms += OwedReports.STATEMENT_MS) {
      owed.advance(OwedReports.STATEMENT_MS, outOfReach, enrolled);
      owed.hear("a", statement("0", PRESENT, PRESENT), UNFINISHED);
    }
  }

  private static Debts statement(String ids, long firstUndelivered, long firstUnanswered) {
    return Debts.newBuilder()
        .addGroups(
            Debts.Group.newBuilder()
                .setSwitches(SwitchSets.write(switches(ids)))
                .setFirstUndelivered(firstUndelivered)
                .setFirstUnanswered(firstUnanswered))
        .build();
  }

  private static BitSet switches(String ids) {
    return DeviceSet.parse(ids).toBitSet();
  }
}
