package org.highwater.consensus.supervisor;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the figures in journal/log-transport.md. It runs only when named, as shown there. */
class SpeedBench {
  private static final int TRIALS = Integer.getInteger("log.trials", 12);

  private interface Step {
    void run() throws Exception;
  }

  @TempDir Path directory;

  @Test
  void measure() throws Exception {
    try (Cluster cluster = new Cluster(directory, 3).form()) {
      for (int i = 0; i < 50; i++) {
        burst(cluster);
      }
      Node follower = cluster.others(cluster.leader()).get(0);
      repeat("one small command from a follower", 500, () -> cluster.write(follower, 1, 500));
      repeat("catching up on a follower", 500, () -> follower.ask("count 5000").join());
      repeat("60 commands, 3 MB, from all nodes", 100, () -> burst(cluster));
      failOver(cluster, "killed");
      failOver(cluster, "frozen");
      failOver(cluster, "stopped");
    }
  }

  private static void burst(Cluster cluster) {
    IntStream.range(0, 60)
        .mapToObj(i -> cluster.append(cluster.nodes.get(i % 3), 50_000, Cluster.PATIENCE_MS))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void failOver(Cluster cluster, String fault) throws Exception {
    List<Double> outages = new ArrayList<>();
    List<Double> returns = new ArrayList<>();
    for (int trial = 0; trial < TRIALS; trial++) {
      burst(cluster);
      Node leader = cluster.leader();
      Node writer = cluster.others(leader).get(trial % 2);
      Step strike =
          switch (fault) {
            case "killed" -> leader::kill;
            case "frozen" -> leader::freeze;
            default -> leader::askToStop;
          };
      outages.add(
          time(
              () -> {
                strike.run();
                do {
                  cluster.write(writer, 30, 50_000);
                } while (writer.ask("leader").join().equals(leader.name));
              }));
      if (fault.equals("stopped")) {
        leader.stop();
      }
      returns.add(
          time(
              () -> {
                Step revive = leader.running() ? leader::thaw : leader::start;
                revive.run();
                Cluster.awaitInTouch(cluster.nodes);
              }));
    }
    print("leader " + fault + ", until 1.5 MB more is committed", outages);
    print("  and from its return until it is in touch", returns);
    cluster.assertNothingLost();
  }

  private static void repeat(String what, int times, Step step) throws Exception {
    List<Double> samples = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      samples.add(time(step));
    }
    print(what, samples);
  }

  private static double time(Step step) throws Exception {
    long started = System.nanoTime();
    step.run();
    return (System.nanoTime() - started) / 1e6;
  }

  private static void print(String what, List<Double> samples) {
    List<Double> sorted = samples.stream().sorted().toList();
    int count = sorted.size();
    System.out.printf(
        ">> %s: median %.1f ms, p99 %.1f, worst %.1f (%d)%n",
        what, sorted.get(count / 2), sorted.get(count * 99 / 100), sorted.get(count - 1), count);
  }
}
