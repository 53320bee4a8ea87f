package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.consensus.supervisor.RatisLog;
import org.highwater.core.answer.Answer;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.identity.Authority;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times the way from a merge to 200 clients, through three real logs in one process. Not part of
 * the build: {@code mvn test -pl coordinator -am -Dtest=AnswerPathBench
 * -Dsurefire.failIfNoSpecifiedTests=false [-Dqueries=2000] [-Dkeys=50]}.
 */
class AnswerPathBench {
  private static final int QUERIES = Integer.getInteger("queries", 500);
  private static final int KEYS = Integer.getInteger("keys", 50);
  private static final int BURSTS = Integer.getInteger("bursts", 40);
  private static final int WARM_BURSTS = 10;
  private static final int GROUPS = 60;
  private static final int CLIENTS = 200;

  @TempDir Path directory;
  private final List<Node> nodes = new ArrayList<>();
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ExecutorService proposers = Executors.newFixedThreadPool(6);

  @Test
  void run() throws Exception {
    try {
      startCluster();
      publishAndFollow(submitAll());
    } finally {
      threads.shutdownNow();
      proposers.shutdownNow();
      while (!opened.isEmpty()) {
        opened.pop().close();
      }
    }
  }

  private long submitAll() {
    long started = System.nanoTime();
    long[] waits = new long[QUERIES];
    together(
            8,
            threads,
            client -> {
              for (int i = client; i < QUERIES; i += 8) {
                long sent = System.nanoTime();
                assertThat(nodes.get(client % 3).submit().status()).isEqualTo(201);
                waits[i] = System.nanoTime() - sent;
              }
            })
        .join();
    System.out.printf(
        "%d submissions from 8 clients: %d ms; each %s%n",
        QUERIES, (System.nanoTime() - started) / 1_000_000, summary(waits));
    return nodes.get(0).get("/v1/queries/q-1").number("first_epoch");
  }

  private void publishAndFollow(long firstEpoch) throws Exception {
    List<Follower> followers = new ArrayList<>();
    for (int client = 0; client < CLIENTS; client++) {
      String ids =
          numbers(client, CLIENTS).mapToObj(n -> "q-" + n).collect(Collectors.joining(","));
      followers.add(new Follower(nodes.get(client % 3), Node.ADMIN, "query=" + ids, null));
      opened.push(followers.get(client));
    }
    long[] waits = new long[BURSTS];
    for (int burst = -WARM_BURSTS; burst < BURSTS; burst++) {
      long epoch = firstEpoch + WARM_BURSTS + burst;
      List<List<Answer>> groups =
          IntStream.range(0, GROUPS)
              .mapToObj(
                  group ->
                      numbers(group, GROUPS)
                          .mapToObj(n -> Samples.answer(n, epoch, 0, "0-14", KEYS))
                          .toList())
              .toList();
      CompletableFuture<Void> read =
          together(
              CLIENTS,
              threads,
              client -> {
                try {
                  followers.get(client).take((int) numbers(client, CLIENTS).count());
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      Thread.sleep(300);
      long started = System.nanoTime();
      together(
          GROUPS,
          proposers,
          group ->
              nodes
                  .get(group % 3)
                  .proposals
                  .propose(groups.get(group), nodes.get(group % 3).proposals.catalog()));
      read.get(1, TimeUnit.MINUTES);
      waits[Math.max(0, burst)] = System.nanoTime() - started;
    }
    double sent =
        nodes.stream()
            .mapToDouble(node -> node.backend.metrics().counter("highwater.proposals.sent").count())
            .sum();
    long commands =
        nodes.stream()
            .mapToLong(node -> node.backend.metrics().timer("highwater.proposals.commit").count())
            .sum();
    int bursts = BURSTS + WARM_BURSTS;
    System.out.printf(
        "%d answers of %d bytes, as %.0f kB in %d commands: until the last client has read, %s%n",
        QUERIES,
        nodes.get(0).get("/v1/queries/q-1/answers/" + firstEpoch).raw().body().length(),
        sent / bursts / 1000,
        commands / bursts,
        summary(waits));
  }

  private void startCluster() throws Exception {
    Authority authority = Authority.create(directory.resolve("authority"));
    List<Member> members = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      try (ServerSocket free = new ServerSocket(0)) {
        members.add(new Member(name, "127.0.0.1:" + free.getLocalPort(), "h:1", "h:2", "", true));
      }
    }
    StillFleet fleet = new StillFleet();
    for (Member member : members) {
      Path data = directory.resolve(member.name() + "-log");
      new BootstrapRequests(data).formCluster();
      LogSettings settings =
          new LogSettings(
              member.name(),
              data,
              Optional.empty(),
              members,
              authority.issueCoordinator(member.name(), List.of(), directory),
              serial -> false);
      Node node =
          new Node(
              directory,
              member.name(),
              (state, metrics) -> RatisLog.start(settings, state, metrics, Clock.SYSTEM),
              fleet,
              TwoNodes.PLAIN,
              AdmissionSettings.withHeadroom(2));
      nodes.add(node);
      opened.push(node);
      opened.push((RatisLog) node.backend.log());
    }
    while (!nodes.stream().allMatch(node -> node.backend.isReady())) {
      nodes.get(0).periodicCommands.run();
      Thread.sleep(100);
    }
  }

  private static IntStream numbers(int part, int parts) {
    return IntStream.rangeClosed(1, QUERIES).filter(number -> number % parts == part);
  }

  private static CompletableFuture<Void> together(int count, ExecutorService on, IntConsumer task) {
    return CompletableFuture.allOf(
        IntStream.range(0, count)
            .mapToObj(i -> CompletableFuture.runAsync(() -> task.accept(i), on))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static String summary(long[] nanos) {
    Arrays.sort(nanos);
    return String.format(
        "median %.1f ms, p99 %.1f ms, worst %.1f ms",
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6,
        nanos[nanos.length - 1] / 1e6);
  }
}
