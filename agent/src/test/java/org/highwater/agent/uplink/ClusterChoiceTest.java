package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.wire.message.Greeting;
import org.junit.jupiter.api.Test;

class ClusterChoiceTest {
  private static final Greeting OLD = Greeting.newBuilder().setCluster("old").build();
  private static final Greeting NEW = Greeting.newBuilder().setCluster("new").build();

  private final ClusterChoice choice = new ClusterChoice();

  @Test
  void aSwitchStaysWithAClusterThatServesIt() {
    for (long now = 0; now < 60_000; now += 1_000) {
      assertThat(choice.hear(OLD, true, now)).isTrue();
      assertThat(choice.hear(NEW, true, now)).isFalse();
      assertThat(choice.moveIfDue(now)).isEmpty();
    }
  }

  @Test
  void aSwitchLeavesAClusterThatHasLongCeasedToServeItOnlyForOneThatDoes() {
    choice.hear(OLD, true, 0);
    choice.hear(NEW, true, ClusterChoice.PATIENCE_MS);
    assertThat(choice.moveIfDue(ClusterChoice.PATIENCE_MS)).isEmpty();
    choice.hear(NEW, false, 60_000);
    assertThat(choice.moveIfDue(60_000)).isEmpty();

    assertThat(choice.hear(OLD, false, 61_000)).isTrue();
    choice.hear(NEW, true, 61_000);

    assertThat(choice.moveIfDue(61_000)).contains("new");
    assertThat(choice.hear(OLD, true, 62_000)).isFalse();
  }

  @Test
  void itsOwnPauseIsNoReasonToLeave() {
    choice.hear(OLD, true, 0);
    choice.hear(NEW, true, 60_000);
    choice.ignoreSilenceUntil(60_000);

    assertThat(choice.moveIfDue(60_000)).isEmpty();
  }

  @Test
  void aSwitchCarriesOnWithTheSuccessorOfASealedCluster() {
    choice.hear(OLD, true, 0);

    assertThat(
            choice.hear(
                NEW.toBuilder().addPredecessors("old").addPredecessors("missed").build(),
                true,
                60_000))
        .isTrue();
    assertThat(choice.moveIfDue(60_000)).as("it keeps its plan and its reports").isEmpty();
    assertThat(choice.hear(OLD, true, 60_000)).isFalse();
  }

  @Test
  void aSwitchNeverLeavesItsClusterForCoordinatorsThatNameNone() {
    choice.hear(OLD, true, 0);
    choice.hear(Greeting.getDefaultInstance(), true, 60_000);

    assertThat(choice.moveIfDue(60_000)).isEmpty();
    assertThat(choice.current()).isEqualTo("old");
  }
}
