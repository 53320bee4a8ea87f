package org.highwater.consensus.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.identity.Authority;

/** Log processes on loopback, and the record of what they acknowledged. */
final class Cluster implements AutoCloseable {
  /** Only a hang should exceed this, on any machine. */
  static final long PATIENCE_MS = 60_000;

  private static final AtomicInteger LAST_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(2_000, 9_000));

  final List<Node> nodes = new ArrayList<>();
  private final List<Node> replaced = new ArrayList<>();
  private final Path directory;
  private final Authority authority;
  private final AtomicInteger lastNote = new AtomicInteger();
  private final Map<String, Integer> acknowledged = new ConcurrentHashMap<>();

  Cluster(Path directory, int voters) throws IOException {
    this.directory = directory;
    this.authority = Authority.create(directory.resolve("authority"));
    for (int i = 0; i < voters; i++) {
      newNode(true);
    }
    nodes.forEach(node -> node.members = describe(nodes));
  }

  Cluster form() throws Exception {
    for (Node node : nodes) {
      new BootstrapRequests(node.disk).formCluster();
      node.start();
    }
    awaitInTouch(nodes);
    return this;
  }

  Node newNode(boolean voter) throws IOException {
    String name = "n" + nodes.size();
    Node node =
        new Node(
            name,
            freePort(),
            directory,
            authority.issueCoordinator(name, List.of("localhost"), directory.resolve("tls")));
    node.voter = voter;
    nodes.add(node);
    node.members = describe(nodes);
    return node;
  }

  /**
   * Puts a machine with an empty disk and another address in that one's place. It is not started.
   */
  Node replace(Node old) throws IOException {
    Path machine = Files.createDirectory(directory.resolve("machine-" + replaced.size()));
    Node next = new Node(old.name, freePort(), machine, old.credentials);
    next.voter = old.voter;
    next.snapshotMegabytes = old.snapshotMegabytes;
    replaced.addAll(List.of(old, next));
    nodes.set(nodes.indexOf(old), next);
    next.members = describe(nodes);
    return next;
  }

  /** Starts those that are not running. */
  void startAll() throws IOException {
    for (Node node : nodes) {
      if (!node.running()) {
        node.start();
      }
    }
  }

  /** Restarts each with an operator's order to join that cluster. */
  static void join(List<Node> nodes, String id) throws IOException {
    for (Node node : nodes) {
      node.kill();
      new BootstrapRequests(node.disk).join(id);
      node.start();
    }
  }

  /** Several elections fit in the time that it is given. */
  static void assertSavesNothing(Node node) {
    assertSavesNothing(node, 2_000);
  }

  static void assertSavesNothing(Node node, int withinMs) {
    assertThatThrownBy(node.append("unacknowledged", 0, withinMs)::join)
        .hasMessageContaining("Timeout");
  }

  void renewCertificate(Node node) throws IOException {
    node.credentials =
        authority.issueCoordinator(node.name, List.of("localhost"), directory.resolve("renewed"));
  }

  /** Below the range for outgoing connections, which could take the port while its node is down. */
  static int freePort() {
    while (true) {
      try (ServerSocket socket = new ServerSocket(LAST_PORT.incrementAndGet())) {
        return socket.getLocalPort();
      } catch (IOException taken) {
        // Try another.
      }
    }
  }

  static String describe(List<Node> members) {
    return members.stream()
        .map(node -> node.name + "=" + node.port + "=" + node.voter)
        .collect(Collectors.joining(","));
  }

  List<Node> running() {
    return nodes.stream().filter(Node::running).toList();
  }

  List<Node> others(Node node) {
    return nodes.stream().filter(other -> other != node).toList();
  }

  Node leader() throws Exception {
    List<Node> found = new ArrayList<>();
    await(
        "a leader",
        () -> {
          running().stream().filter(n -> n.ask("leader").join().equals(n.name)).forEach(found::add);
          return !found.isEmpty();
        });
    return found.get(0);
  }

  void want(List<Node> members) {
    running().forEach(node -> node.ask("members " + describe(members)).join());
  }

  CompletableFuture<Integer> append(Node through, int ballastBytes, long timeoutMs) {
    String note = "note-" + lastNote.incrementAndGet();
    return through
        .append(note, ballastBytes, timeoutMs)
        .thenApply(
            place -> {
              acknowledged.put(note, place);
              return place;
            });
  }

  void write(Node through, int count, int ballastBytes) {
    IntStream.range(0, count)
        .mapToObj(i -> append(through, ballastBytes, PATIENCE_MS))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Every acknowledged note is on every running node, at the place that was acknowledged. */
  void assertNothingLost() throws Exception {
    awaitInTouch(running());
    for (Node node : running()) {
      Map<String, Integer> expected = Map.copyOf(acknowledged);
      List<String> notes = node.read();
      expected.forEach(
          (note, place) -> {
            assertThat(notes.size()).as("notes on " + node).isGreaterThanOrEqualTo(place);
            assertThat(notes.get(place - 1)).as("note %d on %s", place, node).isEqualTo(note);
          });
    }
  }

  int acknowledgedCount() {
    return acknowledged.size();
  }

  static void awaitInTouch(List<Node> nodes) throws Exception {
    for (Node node : nodes) {
      try {
        await(node + " to be in touch", () -> node.waitingFor().isEmpty());
      } catch (AssertionError e) {
        throw new AssertionError(node + " is still " + node.waitingFor(), e);
      }
    }
  }

  static void awaitWaitingFor(Node node, String words) throws Exception {
    try {
      await(node + " to wait for " + words, () -> node.waitingFor().contains(words));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + ", but it is " + node.waitingFor(), e);
    }
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MS);
    while (!condition.call()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("gave up waiting for " + what);
      }
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    nodes.forEach(Node::powerOff);
    replaced.forEach(Node::powerOff);
  }
}
