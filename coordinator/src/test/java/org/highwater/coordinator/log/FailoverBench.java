package org.highwater.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * How long an epoch's answers take to commit when the leader fails just before they are proposed,
 * over links with a round trip. It runs only when named, as root under {@code lab/round-trip},
 * as journal/log-transport.md shows.
 */
class FailoverBench {
  private static final int TRIALS = Integer.getInteger("log.trials", 12);
  private static final int VOTERS = Integer.getInteger("log.voters", 5);
  private static final int EPOCH_BYTES = Integer.getInteger("log.bytes", 2_400_000);
  private static final int COMMAND_BYTES = 50_000;
  private static final int FAULT_MS = Integer.getInteger("log.faultMs", 5_000);
  private static final int REST_MS = Integer.getInteger("log.rest", 5_000);
  private static final int FIRST_GROUP = 7_000;

  /** The view takes about this long to blame a coordinator, which is then asked to yield. */
  private static final int SUSPICION_MS = 300;

  private final Random random = new Random(Long.getLong("log.seed", 1));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Milliseconds until the first small command, and the epoch, committed, and until it was back. */
  private record Trial(long outageMs, long epochMs, long returnMs) {}

  @Test
  void measure() throws Exception {
    assertThat(NetworkInterface.networkInterfaces().filter(each -> !each.getName().matches("lo|delay")))
        .as("interfaces other than loopback")
        .isEmpty();
    try (Cluster cluster = new Cluster(directory, VOTERS)) {
      // Each node has a group of its own, and marks the connections that it takes part in.
      run("nft add table inet loss");
      run("nft 'add chain inet loss out { type filter hook output priority 0; }'");
      run("nft 'add chain inet loss in { type filter hook input priority 0; }'");
      for (int i = 0; i < VOTERS; i++) {
        int group = FIRST_GROUP + i;
        cluster.nodes.get(i).launcher = List.of("setpriv", "--regid=" + group, "--clear-groups");
        run(
            "nft 'add rule inet loss out meta skgid %d ct mark set ct mark | %d'"
                .formatted(group, 1 << i));
      }
      cluster.form();
      cluster.nodes.forEach(node -> cluster.write(node, 300, 5_000));
      for (String fault : System.getProperty("log.faults", "none,kill,pause,100,5,30").split(",")) {
        List<Trial> trials = new ArrayList<>();
        for (int trial = 0; trial < TRIALS; trial++) {
          trials.add(trial(cluster, fault));
        }
        System.out.printf(
            ">> %s: outage %s%n>> %1$s: epoch %s%n>> %1$s: return %s%n",
            fault,
            trials.stream().map(Trial::outageMs).sorted().toList(),
            trials.stream().map(Trial::epochMs).sorted().toList(),
            trials.stream().map(Trial::returnMs).sorted().toList());
      }
      cluster.assertNothingLost();
    }
  }

  /** A number as the fault is the percentage of the leader's packets that are lost. */
  private Trial trial(Cluster cluster, String fault) throws Exception {
    Thread.sleep(REST_MS + random.nextInt(300));
    Node leader = cluster.leader();
    List<Node> writers = cluster.others(leader);
    boolean lossy = fault.matches("\\d+");
    if (lossy) {
      String some = fault.equals("100") ? "" : "numgen random mod 100 < " + fault;
      run(
          "nft 'add rule inet loss in ct mark & %d != 0 %s drop'"
              .formatted(1 << cluster.nodes.indexOf(leader), some));
    } else if (fault.equals("kill")) {
      leader.kill();
    } else if (fault.equals("pause")) {
      leader.freeze();
    }
    long faultNanos = System.nanoTime();
    System.out.println(java.time.LocalTime.now() + " " + fault + " at " + leader);
    CompletableFuture<Long> outage =
        cluster.append(writers.get(0), 100, Cluster.PATIENCE_MS).thenApply(i -> since(faultNanos));
    List<CompletableFuture<Integer>> commands = new ArrayList<>();
    for (int i = 0; i < EPOCH_BYTES / COMMAND_BYTES; i++) {
      commands.add(
          cluster.append(writers.get(i % writers.size()), COMMAND_BYTES, Cluster.PATIENCE_MS));
    }
    CompletableFuture<Long> epoch =
        CompletableFuture.allOf(commands.toArray(CompletableFuture[]::new))
            .thenApply(done -> since(faultNanos));
    while (since(faultNanos) < FAULT_MS || !epoch.isDone()) {
      if (lossy && since(faultNanos) > SUSPICION_MS) {
        leader.ask("yield").join();
      }
      Thread.sleep(10);
    }

    long repairNanos = System.nanoTime();
    run("nft flush chain inet loss in");
    if (fault.equals("kill")) {
      leader.start();
    } else if (fault.equals("pause")) {
      leader.thaw();
    }
    Cluster.awaitInTouch(cluster.nodes);
    leader.ask("count " + Cluster.PATIENCE_MS).join();
    Trial trial = new Trial(outage.join(), epoch.join(), since(repairNanos));
    System.out.println("  " + trial);
    return trial;
  }

  private static long since(long nanos) {
    return (System.nanoTime() - nanos) / 1_000_000;
  }

  private static void run(String command) throws IOException {
    assertThat(new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue())
        .as(command)
        .isZero();
  }
}
