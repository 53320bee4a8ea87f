package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * How long appends wait while a leader that loses packets hands over the lead. It runs only when
 * named, as root in a network namespace of its own, as journal/log-transport.md shows.
 */
class HandOverBench {
  private static final int TRIALS = Integer.getInteger("log.trials", 12);
  private static final int FIRST_GROUP = 7_000;

  /** The view takes about this long to blame a lossy coordinator. */
  private static final int BEFORE_MS = 300;

  /** With less between elections, {@code ElectionBackoff} slows them down. */
  private static final int REST_MS = Integer.getInteger("log.rest", 12_000);

  @TempDir Path directory;

  @Test
  void measure() throws Exception {
    assertThat(NetworkInterface.networkInterfaces().filter(each -> !each.getName().equals("lo")))
        .as("interfaces other than loopback")
        .isEmpty();
    try (Cluster cluster = new Cluster(directory, 3)) {
      // Each node has a group of its own, and marks the connections that it takes part in.
      nft("add table inet loss");
      nft("add chain inet loss out { type filter hook output priority 0; }");
      nft("add chain inet loss in { type filter hook input priority 0; }");
      for (int i = 0; i < 3; i++) {
        int group = FIRST_GROUP + i;
        cluster.nodes.get(i).launcher = List.of("setpriv", "--regid=" + group, "--clear-groups");
        nft(
            "add rule inet loss out meta skgid %d ct mark set ct mark | %d"
                .formatted(group, 1 << i));
      }
      cluster.form();
      cluster.nodes.forEach(node -> cluster.write(node, 500, 5_000));
      for (String loss : System.getProperty("log.loss", "0,5,30").split(",")) {
        int percent = Integer.parseInt(loss);
        List<Long> waits = new ArrayList<>();
        for (int trial = 0; trial < TRIALS; trial++) {
          waits.add(longestWaitMs(cluster, percent));
        }
        waits.sort(null);
        System.out.printf(
            ">> %d%% loss, the longest wait of each trial in ms: %s%n", percent, waits);
      }
      cluster.assertNothingLost();
    }
  }

  /** Both followers append every 20 ms. Waits count from the request to give up the lead. */
  private static long longestWaitMs(Cluster cluster, int percent) throws Exception {
    Cluster.awaitInTouch(cluster.nodes);
    cluster.nodes.forEach(node -> cluster.write(node, 1, 10));
    Node leader = cluster.leader();
    List<Node> writers = cluster.others(leader);
    if (percent > 0) {
      nft(
          "add rule inet loss in ct mark & %d != 0 numgen random mod 100 < %d drop"
              .formatted(1 << cluster.nodes.indexOf(leader), percent));
    }
    long askedNanos = System.nanoTime() + BEFORE_MS * 1_000_000L;
    List<CompletableFuture<Long>> waits = new ArrayList<>();
    do {
      long fromNanos = Math.max(askedNanos, System.nanoTime());
      if (fromNanos > askedNanos) {
        leader.ask("yield").join();
      }
      for (Node writer : writers) {
        waits.add(
            cluster
                .append(writer, 5_000, Cluster.PATIENCE_MS)
                .thenApply(place -> (System.nanoTime() - fromNanos) / 1_000_000));
      }
      Thread.sleep(20);
    } while (writers.stream().anyMatch(node -> node.ask("leader").join().equals(leader.name)));
    long longest = waits.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
    nft("flush chain inet loss in");
    Thread.sleep(REST_MS);
    return longest;
  }

  private static void nft(String command) throws IOException {
    assertThat(new ProcessBuilder("nft", command).start().onExit().join().exitValue())
        .as(command)
        .isZero();
  }
}
