package org.highwater.consensus.supervisor;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * How long an epoch's answers take to commit when the leader fails before they are proposed, over
 * links with a round trip. It runs only when named, as root under {@code lab/round-trip}, as
 * journal/log-elections.md shows.
 */
class FailoverBench {
  private static final int TRIALS = Integer.getInteger("log.trials", 12);
  private static final int VOTERS = Integer.getInteger("log.voters", 5);
  private static final int EPOCH_BYTES = Integer.getInteger("log.bytes", 2_400_000);
  private static final int COMMAND_BYTES = 50_000;
  private static final int FAULT_MS = Integer.getInteger("log.faultMs", 5_000);
  private static final int REST_MS = Integer.getInteger("log.rest", 10_000);

  /** From the fault until the answers are proposed. */
  private static final int PROPOSE_AFTER_MS = Integer.getInteger("log.after", 0);

  /** The view takes about this long to exclude a coordinator, which is then asked to yield. */
  private static final int SUSPICION_MS = Integer.getInteger("log.suspicion", 300);

  private final Random random = new Random(Long.getLong("log.seed", 1));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /**
   * @param outageMs from the fault until a small command is committed
   * @param epochMs from the proposal of the answers until all are committed
   * @param returnMs from the end of the fault until the old leader has caught up
   */
  private record Trial(long outageMs, long epochMs, long returnMs) {}

  @Test
  void measure() throws Exception {
    try (Cluster cluster = new Cluster(directory, VOTERS)) {
      PacketLoss loss = new PacketLoss(cluster.nodes);
      cluster.form();
      cluster.nodes.forEach(node -> cluster.write(node, 300, 5_000));
      for (String fault : System.getProperty("log.faults", "none,kill,pause,100,5,30").split(",")) {
        List<Trial> trials = new ArrayList<>();
        for (int trial = 0; trial < TRIALS; trial++) {
          trials.add(trial(cluster, loss, fault));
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
  private Trial trial(Cluster cluster, PacketLoss loss, String fault) throws Exception {
    Thread.sleep(REST_MS + random.nextInt(300));
    Node leader = cluster.leader();
    List<Node> writers = cluster.others(leader);
    boolean lossy = fault.matches("\\d+");
    if (lossy) {
      loss.start(leader, Integer.parseInt(fault));
    } else if (fault.equals("kill")) {
      leader.kill();
    } else if (fault.equals("pause")) {
      leader.freeze();
    }
    long faultNanos = System.nanoTime();
    System.out.println(Instant.now() + " " + fault + " at " + leader);
    CompletableFuture<Long> outage =
        cluster
            .append(writers.get(0), 100, Cluster.PATIENCE_MS)
            .thenApply(i -> msSince(faultNanos));
    CompletableFuture<Long> epoch = null;
    while (epoch == null || !epoch.isDone() || msSince(faultNanos) < FAULT_MS) {
      if (epoch == null && msSince(faultNanos) >= PROPOSE_AFTER_MS) {
        epoch = proposeEpoch(cluster, writers);
      }
      if (lossy && msSince(faultNanos) > SUSPICION_MS) {
        leader.ask("yield").join();
      }
      Thread.sleep(10);
    }

    long repairNanos = System.nanoTime();
    loss.stop();
    if (fault.equals("kill")) {
      leader.start();
    } else if (fault.equals("pause")) {
      leader.thaw();
    }
    Cluster.awaitInTouch(cluster.nodes);
    leader.ask("count " + Cluster.PATIENCE_MS).join();
    Trial trial = new Trial(outage.join(), epoch.join(), msSince(repairNanos));
    System.out.println("  " + trial);
    return trial;
  }

  private static CompletableFuture<Long> proposeEpoch(Cluster cluster, List<Node> writers) {
    long startNanos = System.nanoTime();
    CompletableFuture<?>[] commands = new CompletableFuture<?>[EPOCH_BYTES / COMMAND_BYTES];
    for (int i = 0; i < commands.length; i++) {
      commands[i] =
          cluster.append(writers.get(i % writers.size()), COMMAND_BYTES, Cluster.PATIENCE_MS);
    }
    return CompletableFuture.allOf(commands).thenApply(done -> msSince(startNanos));
  }

  private static long msSince(long nanos) {
    return (System.nanoTime() - nanos) / 1_000_000;
  }
}
