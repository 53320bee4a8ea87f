package org.highwater.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.SeatTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One letter is one coordinator. The first that answers is the one that asks. */
class RollCallTest {
  private static final ClusterIdentity THREE = new ClusterIdentity(3, List.of("a", "b", "c"));
  private static final ClusterIdentity FIVE =
      new ClusterIdentity(5, List.of("a", "b", "c", "d", "e"));

  /** That of the statuses which are made next. */
  private ClusterIdentity cluster = THREE;

  @ParameterizedTest
  @EnumSource(DiskCondition.class)
  void twoCaughtUpVotersAdmitAnyDisk(DiskCondition condition) {
    assertAdmits(
        9, status("a", Stage.CLAIMING, condition, 2, 0), caughtUp("b", 9), caughtUp("c", 8));
  }

  @Test
  void withASeatUnheardItFollowsButDoesNotVote() {
    cluster = FIVE;
    assertThat(decide(starting("a", 2), caughtUp("b", 9), caughtUp("c", 9), caughtUp("d", 9)))
        .isEqualTo(new StartDecision.Admit(FIVE, 9, LogPosition.BEYOND, RaftMembers.NONE, false));
  }

  @Test
  void oneCaughtUpVoterIsNotEnoughEvenWithNonVoters() {
    assertWaits(
        "c, which may hold",
        decide(starting("a", 9), caughtUp("b", 9), caughtUp("x", 9), caughtUp("y", 9)));
  }

  @Test
  void aWholeClusterElectsOnlyItsNewestLog() {
    assertAdmits(7, starting("a", 2), starting("b", 7), empty("c", false));
  }

  @Test
  void mostDisksLostIsForTheOperatorUnlessTheClusterIsNew() {
    assertWaits(
        "a majority of disks lost", decide(starting("a", 9), empty("b", false), empty("c", false)));
    assertThat(
            decide(
                status("a", Stage.ASKING, DiskCondition.NEW, 1, 0),
                empty("b", false),
                empty("c", false)))
        .isEqualTo(new StartDecision.Admit(THREE, 1, entry(1), RaftMembers.NONE, true));
  }

  @Test
  void anothersDisplacedDiskCompletesNoRollCall() {
    NodeStatus displaced = status("c", Stage.ASKING, DiskCondition.DISPLACED, 9, 0);
    assertWaits(
        "the disk of c has been replaced", decide(starting("a", 9), caughtUp("b", 9), displaced));
    assertWaits(
        "the disk of c has been replaced", decide(displaced, starting("a", 9), caughtUp("b", 9)));
  }

  @Test
  void whatOnlyANonVoterHasIsGivenUpUnlessItWasSaved() {
    assertAdmits(
        7,
        starting("a", 7),
        starting("b", 7),
        starting("c", 7),
        status("x", Stage.ASKING, DiskCondition.WHOLE, 8, 7));
    assertWaits(
        "which x knows to be saved",
        decide(starting("a", 7), starting("b", 7), starting("c", 7), caughtUp("x", 8)));
  }

  @Test
  void everyWaitNamesTheNewestLogThoughANonVoterHasIt() {
    NodeStatus a = starting("a", 7);
    NodeStatus x = status("x", Stage.ASKING, DiskCondition.WHOLE, 8, 8);
    String newest = "on x, up to entry 8 of term 8";

    assertWaits(newest, decide(a, x));
    assertWaits(newest, decide(x, a, empty("b", false), empty("c", false)));
    assertWaits(newest, decide(a, starting("b", 7), starting("c", 7), x));
  }

  /** O-301. */
  @Test
  void aWaitNamesTheNewestLogThoughItsDiskIsDamaged() {
    NodeStatus a = starting("a", 7);
    assertWaits(
        "on b, up to entry 8 of term 8, though its disk is damaged",
        decide(a, empty("b", false, new NodeStatus.Salvage(THREE, entry(8), entry(7)))));
    assertWaits(
        "on a, up to",
        decide(a, empty("b", false, new NodeStatus.Salvage(FIVE, entry(8), entry(7)))));
  }

  /** O-501. */
  @Test
  void aDamagedDiskStillTellsWhatWasSaved() {
    NodeStatus a = starting("a", 7);
    NodeStatus c = starting("c", 7);
    assertWaits(
        "which b knows to be saved",
        decide(a, c, empty("b", false, new NodeStatus.Salvage(THREE, entry(5), entry(8)))));
    assertThat(decide(a, c, empty("b", false, new NodeStatus.Salvage(THREE, entry(8), entry(7)))))
        .isInstanceOf(StartDecision.Admit.class);
  }

  @Test
  void aDiskOfAnotherClusterCountsForNothing() {
    NodeStatus a = starting("a", 2);
    NodeStatus b = starting("b", 2);
    cluster = new ClusterIdentity(4, THREE.seats());
    assertWaits("the disk of c belongs to", decide(a, b, caughtUp("c", 9)));
  }

  @Test
  void emptyDisksFormAClusterOnlyByOrderAndAllTogether() {
    assertWaits(
        "a cluster to join", choose(empty("a", false), empty("b", false), empty("c", false)));
    assertWaits("takes all of its voters", choose(empty("a", true), empty("b", true)));
    assertWaits("a to form", choose(empty("b", true), empty("a", true), empty("c", false)));
    assertWaits(
        "a majority of disks lost", choose(empty("a", true), empty("b", true), starting("c", 9)));
    assertThat(choose(empty("a", true), empty("b", true), empty("c", false)))
        .isEqualTo(new StartDecision.FormCluster());
  }

  @Test
  void anEmptyDiskEntersAClusterOfOtherSeatsOnlyByOrder() {
    cluster = new ClusterIdentity(1, List.of("c"));
    List<NodeStatus> answers = List.of(empty("a", false), caughtUp("c", 9));
    assertWaits("an operator to say", choose(answers.toArray(NodeStatus[]::new)));
    assertWaits(
        "told to join", ClusterChoice.decide("a", Set.of("c"), OptionalLong.of(2), answers));
    assertThat(ClusterChoice.decide("a", Set.copyOf(THREE.seats()), OptionalLong.of(1), answers))
        .isInstanceOf(StartDecision.Admit.class);
  }

  private static StartDecision choose(NodeStatus... answers) {
    return ClusterChoice.decide(
        answers[0].name(), Set.copyOf(THREE.seats()), OptionalLong.empty(), List.of(answers));
  }

  private static StartDecision decide(NodeStatus... answers) {
    return RollCall.decide(answers[0].cluster(), List.of(answers));
  }

  private static void assertAdmits(int newest, NodeStatus... answers) {
    assertThat(decide(answers))
        .isInstanceOfSatisfying(
            StartDecision.Admit.class,
            admit -> assertThat(admit.minLog()).isEqualTo(entry(newest)));
  }

  private static void assertWaits(String words, StartDecision decision) {
    assertThat(decision)
        .isInstanceOfSatisfying(
            StartDecision.Wait.class, wait -> assertThat(wait.reason()).contains(words));
  }

  private NodeStatus starting(String name, int last) {
    return status(name, Stage.CLAIMING, DiskCondition.WHOLE, last, 0);
  }

  private NodeStatus caughtUp(String name, int last) {
    return status(name, Stage.CAUGHT_UP, DiskCondition.WHOLE, last, last);
  }

  private NodeStatus status(
      String name, Stage stage, DiskCondition condition, int last, int saved) {
    return new NodeStatus(
        SeatTable.first(cluster, name, condition, Map.of()),
        stage,
        new DiskContents(last, entry(last), RaftMembers.NONE),
        entry(saved),
        false,
        Set.of(),
        false,
        null,
        Witnesses.Testimony.NO_OBJECTION);
  }

  private static NodeStatus empty(String name, boolean forming) {
    return empty(name, forming, null);
  }

  private static NodeStatus empty(String name, boolean forming, NodeStatus.Salvage salvage) {
    return new NodeStatus(
        SeatTable.blank(ClusterIdentity.NONE, name),
        Stage.ASKING,
        DiskContents.EMPTY,
        LogPosition.NONE,
        false,
        Set.of(),
        forming,
        salvage,
        null);
  }

  /** Each entry has a term of its own. */
  private static LogPosition entry(int index) {
    return new LogPosition(index, index);
  }
}
