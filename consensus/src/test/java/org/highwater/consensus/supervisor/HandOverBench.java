package org.highwater.consensus.supervisor;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * How long appends wait while a leader that loses packets hands over the lead. It runs only when
 * named, as root in a network namespace of its own, as journal/log-elections.md shows.
 */
class HandOverBench {
  private static final int TRIALS = Integer.getInteger("log.trials", 12);

  /** The view takes about this long to blame a lossy coordinator. */
  private static final int BEFORE_MS = 300;

  /** With less between elections, {@code ElectionBackoff} slows them down. */
  private static final int REST_MS = Integer.getInteger("log.rest", 12_000);

  @TempDir Path directory;

  @Test
  void measure() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3)) {
      PacketLoss loss = new PacketLoss(cluster.nodes);
      cluster.form();
      cluster.nodes.forEach(node -> cluster.write(node, 500, 5_000));
      for (String each : System.getProperty("log.loss", "0,5,30").split(",")) {
        int percent = Integer.parseInt(each);
        List<Long> waits = new ArrayList<>();
        for (int trial = 0; trial < TRIALS; trial++) {
          waits.add(longestWaitMs(cluster, loss, percent));
        }
        waits.sort(null);
        System.out.printf(
            ">> %d%% loss, the longest wait of each trial in ms: %s%n", percent, waits);
      }
      cluster.assertNothingLost();
    }
  }

  /** Both followers append every 20 ms. Waits count from the request to give up the lead. */
  private static long longestWaitMs(Cluster cluster, PacketLoss loss, int percent)
      throws Exception {
    Cluster.awaitInTouch(cluster.nodes);
    cluster.nodes.forEach(node -> cluster.write(node, 1, 10));
    Node leader = cluster.leader();
    List<Node> writers = cluster.others(leader);
    if (percent > 0) {
      loss.start(leader, percent);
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
    loss.stop();
    Thread.sleep(REST_MS);
    return longest;
  }
}
