package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.highwater.consensus.raft.RaftNode.Progress;
import org.highwater.consensus.raft.RaftNode.Role;
import org.highwater.consensus.supervisor.ProgressRules.Verdict;
import org.junit.jupiter.api.Test;

class ProgressRulesTest {
  private static final int STEP_MS = 25;

  private final ProgressRules rules = new ProgressRules();
  private Role role = Role.LEADER;
  private boolean followed = true;
  private long nowMs;
  private long term = 1;
  private long asked;
  private long quorum;
  private long appended;
  private long synced;
  private long copied;
  private long committed;
  private long applied;
  private int patienceMs;

  @Test
  void anIdleLeaderIsSoundAndSoIsOneThatWorksThroughABacklog() {
    assertThat(idle(60_000)).isEmpty();
    Runnable work =
        () -> {
          applied = committed;
          committed = synced;
          synced = appended;
          copied = appended++;
        };
    assertThat(run(60_000, work)).isEmpty();
    assertThat(rules.commitsNothing()).isFalse();
  }

  @Test
  void aLeaderWithoutAMajorityStepsDownEvenBeforeItsFirstCommit() {
    role = Role.ELECTED;
    followed = false;
    assertThat(idle(600)).isEmpty();
    assertThat(idle(200)).containsExactly(Verdict.NO_MAJORITY);
  }

  @Test
  void itsOwnPauseAndAnOverloadAreAllowedFor() {
    followed = false;
    nowMs += 60_000;
    assertThat(idle(500)).isEmpty();
    patienceMs = 1_000;
    assertThat(idle(1_000)).isEmpty();
  }

  @Test
  void aFrozenLeaderAsksForASuccessorAndStepsDownIfThatFails() {
    copied = ++appended;
    assertThat(idle(800)).containsExactly(Verdict.SLOW);
    assertThat(idle(800)).containsExactly(Verdict.STUCK);
  }

  @Test
  void aLeaderThatAppliesNothingAsksForASuccessorAndStepsDownIfThatFails() {
    committed++;
    assertThat(idle(3_200)).containsExactly(Verdict.SLOW, Verdict.STUCK);
  }

  @Test
  void aDiskThatIsOnlySlowSeldomMovesTheLead() {
    assertThat(run(15_000, () -> synced = copied++)).containsExactly(Verdict.SLOW);
  }

  @Test
  void aLeaderWhoseFollowersWriteNothingKeepsTheLeadButKnowsThatItCommitsNothing() {
    synced = ++appended;
    assertThat(idle(2_000)).isEmpty();
    assertThat(rules.commitsNothing()).isTrue();
    committed++;
    idle(STEP_MS);
    assertThat(rules.commitsNothing()).isFalse();
  }

  @Test
  void aCandidateMustGoOnAsking() {
    role = Role.CANDIDATE;
    assertThat(run(60_000, () -> asked++)).isEmpty();
    assertThat(idle(6_000)).containsExactly(Verdict.NO_ELECTION);
  }

  @Test
  void aFollowerMustSaveItsTerm() {
    role = Role.FOLLOWER;
    assertThat(idle(60_000)).isEmpty();
    term++;
    assertThat(idle(6_000)).containsExactly(Verdict.NO_ELECTION);
  }

  private List<Verdict> idle(int ms) {
    return run(ms, () -> {});
  }

  private List<Verdict> run(int ms, Runnable step) {
    List<Verdict> verdicts = new ArrayList<>();
    for (int i = 0; i < ms / STEP_MS; i++) {
      nowMs += STEP_MS;
      quorum += followed ? 1 : 0;
      step.run();
      Progress progress =
          new Progress(
              role,
              term,
              1,
              asked,
              quorum,
              appended,
              synced,
              committed,
              applied,
              OptionalLong.of(copied),
              patienceMs,
              patienceMs);
      verdicts.add(rules.judge(progress, nowMs));
    }
    verdicts.removeIf(Verdict.SOUND::equals);
    return verdicts;
  }
}
