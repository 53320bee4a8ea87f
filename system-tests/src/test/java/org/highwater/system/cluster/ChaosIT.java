package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import org.highwater.lab.chaos.Chaos;
import org.highwater.lab.chaos.FaultKind;
import org.highwater.lab.check.Checker;
import org.highwater.lab.check.Promise;
import org.highwater.lab.check.Verdict;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short chaos run, small enough for two cores. */
class ChaosIT {
  @TempDir Path directory;

  @Test
  @Tag("timed")
  void everyPromiseHoldsThroughPausesAndALostDisk() throws Exception {
    List<FaultKind> kinds =
        List.of(FaultKind.PAUSE_LEADER, FaultKind.PAUSE_SWITCH, FaultKind.EMPTY_DISK);
    Workload traffic = Workload.of(Profile.DEMO, 1).withSwitches(5).withLoad(0.25);
    Chaos chaos =
        new Chaos(directory, 1, 3, traffic, 4, 25, kinds, kinds.size(), false, false, false);

    Verdict verdict = Checker.check(chaos.run(line -> {}), Integer.MAX_VALUE);

    assertThat(verdict.passed()).as(verdict.report()).isTrue();
  }

  @Test
  void aForcedStartLosesOnlyWhatItsDiskLacked() throws Exception {
    assertSavedStateHoldsThrough(FaultKind.FORCED_START);
  }

  @Test
  void aRevokedCoordinatorThatStillRunsChangesNothing() throws Exception {
    assertSavedStateHoldsThrough(FaultKind.REVOKED_COORDINATOR);
  }

  @Test
  void aReplacedMachineThatWakesLosesNothing() throws Exception {
    assertSavedStateHoldsThrough(FaultKind.REPLACED_MACHINE_WAKES);
  }

  private void assertSavedStateHoldsThrough(FaultKind kind) throws Exception {
    Workload traffic = Workload.of(Profile.DEMO, 1).withSwitches(2).withLoad(0.25);
    Chaos chaos = new Chaos(directory, 1, 3, traffic, 2, 25, List.of(kind), 1, false, false, false);

    Verdict verdict = Checker.check(chaos.run(line -> {}), Integer.MAX_VALUE);

    assertThat(verdict.broken())
        .as(verdict.report())
        .doesNotContainKeys(
            Promise.QUERY_KEPT,
            Promise.EVERY_EPOCH,
            Promise.CLUSTER,
            Promise.SUSPENDED,
            Promise.FINAL,
            Promise.NO_FALSE_404,
            Promise.STREAM,
            Promise.BOUND,
            Promise.RECOVERY);
  }

  @Test
  void anIsolatedSwitchIsMeasuredAtItsInterface() throws Exception {
    String needs = "[ $(id -u) = 0 ] && command -v ip && command -v nft && command -v tcpdump";
    assumeTrue(
        new ProcessBuilder("sh", "-c", needs).start().waitFor() == 0
            || "true".equals(System.getenv("CI")),
        "needs root, iproute2, nftables and tcpdump");
    Workload traffic = Workload.of(Profile.DEMO, 1).withSwitches(2).withLoad(0.25);
    Chaos chaos = new Chaos(directory, 1, 3, traffic, 1, 25, List.of(), 0, true, false, false);

    Verdict verdict = Checker.check(chaos.run(line -> {}), Integer.MAX_VALUE);

    assertThat(verdict.broken()).as(verdict.report()).doesNotContainKey(Promise.BUDGETS);
    assertThat(verdict.report())
        .containsPattern("fullest second on an interface had [1-9][0-9]{3,} bytes");
  }

  @Test
  @Tag("timed")
  void everyPromiseHoldsWhileAnAttackerFloodsTheApiAndMisusesASwitchsKey() throws Exception {
    List<FaultKind> kinds = List.of(FaultKind.PAUSE_SWITCH);
    Workload traffic = Workload.of(Profile.DEMO, 1).withSwitches(5).withLoad(0.25);
    Chaos chaos = new Chaos(directory, 1, 3, traffic, 4, 25, kinds, 1, false, false, true);

    Verdict verdict = Checker.check(chaos.run(line -> {}), Integer.MAX_VALUE);

    assertThat(verdict.passed()).as(verdict.report()).isTrue();
    assertThat(verdict.report())
        .doesNotContainPattern("untested +5? (SAMPLES|FALSE_CLAIMS|TOKEN_FIRST|REVOCATION|WIRE_V)");
  }
}
