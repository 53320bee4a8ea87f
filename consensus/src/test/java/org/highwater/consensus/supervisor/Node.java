package org.highwater.consensus.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.highwater.consensus.LogSettings;
import org.highwater.core.time.Clock;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Credentials;

/** A test's handle on one {@link NodeMain} and its disk. */
final class Node {
  final String name;
  final int port;
  final Path disk;
  private final Path output;
  private final AtomicLong lastCall = new AtomicLong();
  private volatile Run run;
  volatile boolean voter = true;
  String members;
  Credentials credentials;

  /** Ballast in each snapshot that the node takes. */
  int snapshotMegabytes;

  /** A command that runs the process, such as one that sets its group. */
  List<String> launcher = List.of();

  private record Run(Process process, PrintStream in, Map<Long, CompletableFuture<String>> calls) {}

  Node(String name, int port, Path directory, Credentials credentials) {
    this.name = name;
    this.port = port;
    this.disk = directory.resolve(name);
    this.output = directory.resolve(name + ".log");
    this.credentials = credentials;
  }

  void start() throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx512m",
            "-XX:+UseSerialGC",
            // A JVM's own warnings go to the standard output, which here carries the replies.
            "-Xlog:disable",
            "-Xlog:all=warning:stderr",
            "-XX:TieredStopAtLevel=" + Integer.getInteger("log.jit", 1),
            "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=info",
            "-Dlog.snapshotMegabytes=" + snapshotMegabytes,
            "-cp",
            System.getProperty("java.class.path"),
            NodeMain.class.getName(),
            name,
            disk.toString(),
            members,
            credentials.authority().toString(),
            credentials.certificate().toString(),
            credentials.key().toString()));
    Process process =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(output.toFile()))
            .start();
    PrintStream in = new PrintStream(process.getOutputStream(), true, UTF_8);
    Run started = new Run(process, in, new ConcurrentHashMap<>());
    Thread reader = new Thread(() -> readReplies(started), name + "-replies");
    reader.setDaemon(true);
    reader.start();
    run = started;
  }

  private static void readReplies(Run run) {
    try (BufferedReader out = run.process().inputReader(UTF_8)) {
      for (String line; (line = out.readLine()) != null; ) {
        String[] parts = line.split(" ", 3);
        CompletableFuture<String> call = run.calls().remove(Long.parseLong(parts[0]));
        if (parts[1].equals("ok")) {
          call.complete(parts[2]);
        } else {
          call.completeExceptionally(new IOException(parts[2]));
        }
      }
    } catch (IOException | RuntimeException killedInMidLine) {
      // Its open calls fail below.
    }
    run.calls().values().forEach(call -> call.completeExceptionally(new IOException("it ended")));
  }

  CompletableFuture<String> ask(String request) {
    Run current = run;
    if (current == null) {
      return CompletableFuture.failedFuture(new IOException(name + " is not running"));
    }
    long call = lastCall.incrementAndGet();
    CompletableFuture<String> reply = new CompletableFuture<>();
    current.calls().put(call, reply);
    current.in().println(call + " " + request);
    return reply.orTimeout(Cluster.PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  /** Completes with the note's place in the state, from 1. */
  CompletableFuture<Integer> append(String note, int ballastBytes, long timeoutMs) {
    return ask("append " + note + " " + ballastBytes + " " + timeoutMs).thenApply(Integer::valueOf);
  }

  List<String> read() {
    String notes = ask("read " + Cluster.PATIENCE_MS).join();
    return notes.isEmpty() ? List.of() : List.of(notes.split(","));
  }

  String waitingFor() {
    return ask("waiting").join();
  }

  boolean running() {
    return run != null;
  }

  void kill() {
    Run ending = run;
    run = null;
    if (ending != null) {
      ending.process().toHandle().destroyForcibly();
      ending.process().onExit().join();
    }
  }

  /** Ends the process and the machine's memory, so that the next start is a reboot. */
  void powerOff() {
    kill();
    try {
      Files.deleteIfExists(mark());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path mark() {
    return LogSettings.markFile(LogSettings.defaultMarkDir(), name, disk);
  }

  /** Sets the monotonic clock of its process back by so much. */
  void loseTime(long ms) throws IOException {
    NodeMain.lostMs(disk).putLong(0, ms);
  }

  String cluster() {
    return ask("cluster").join();
  }

  Founding founding() {
    return new Founding(
        new LogSettings(
            name, disk, Optional.empty(), NodeMain.members(members), credentials, serial -> false),
        new RecordingState(),
        Clock.SYSTEM);
  }

  String recover() throws IOException {
    return founding().fromLog(id -> {});
  }

  String restore(Path backup) throws IOException {
    return founding().fromSaved(backup, id -> {});
  }

  void askToStop() {
    run.in().close();
  }

  void stop() {
    Run ending = run;
    ending.in().close();
    ending.process().onExit().orTimeout(Cluster.PATIENCE_MS, TimeUnit.MILLISECONDS).join();
    run = null;
  }

  void freeze() throws IOException {
    signal("STOP");
  }

  void thaw() throws IOException {
    signal("CONT");
  }

  private void signal(String signal) throws IOException {
    String command = "kill -" + signal + " " + run.process().pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue())
        .isZero();
  }

  long logBytes() {
    try {
      return DurableFiles.tree(disk).stream()
          .filter(file -> file.getFileName().toString().startsWith("log_"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    } catch (IOException | UncheckedIOException purgedMeanwhile) {
      return Long.MAX_VALUE;
    }
  }

  Path copyDisk() throws IOException {
    Path copy = disk.resolveSibling(name + "-copy-" + lastCall.incrementAndGet());
    for (Path path : DurableFiles.tree(disk)) {
      Files.copy(path, copy.resolve(disk.relativize(path).toString()));
    }
    return copy;
  }

  void swapDisk(Path copy) throws IOException {
    wipe();
    Files.move(copy, disk);
  }

  void wipe() throws IOException {
    DurableFiles.delete(disk);
  }

  /** The last of its log's files whose name matches. */
  Path file(String pattern) throws IOException {
    return DurableFiles.tree(disk.resolve("log")).stream()
        .filter(path -> path.getFileName().toString().matches(pattern))
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  String output() throws IOException {
    return Files.readString(output);
  }

  @Override
  public String toString() {
    return name;
  }
}
