package org.highwater.lab.launch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Starts, finds and stops the processes of one lab directory. Anyone may restart one from its
 * command, so they are recognised by two marks on that command and never by a remembered pid.
 */
final class ProcessTable {
  private static final String NAME_MARK = "-Dhighwater.process=";
  private static final Duration GRACE = Duration.ofSeconds(5);
  private static final Duration KILL_WAIT = Duration.ofSeconds(60);
  private static final boolean HAS_SETSID = Programs.isInstalled("setsid");

  private final String labMark;

  /**
   * @param directory a real path
   */
  ProcessTable(Path directory) {
    labMark = "-Dhighwater.lab=" + directory;
  }

  List<String> marks(String name) {
    return List.of(labMark, NAME_MARK + name);
  }

  /** In a session of its own, so that it outlives the caller and misses the caller's signals. */
  static Process start(List<String> command, Path log) throws IOException {
    List<String> detached = new ArrayList<>(command);
    detached.add(0, HAS_SETSID ? "setsid" : "nohup");
    Files.createDirectories(log.getParent());
    ProcessBuilder builder =
        new ProcessBuilder(detached)
            .directory(requireNonNull(log.getParent()).toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    // Each further arena keeps its own copy of the compiler's peak.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    return builder.start();
  }

  /** By name; paused ones too. */
  Map<String, ProcessHandle> running() {
    Map<String, ProcessHandle> found = new TreeMap<>();
    all().forEach(process -> nameOf(process).ifPresent(name -> found.put(name, process)));
    return found;
  }

  Optional<ProcessHandle> find(String name, long likelyPid) {
    return ProcessHandle.of(likelyPid)
        .filter(process -> nameOf(process).filter(name::equals).isPresent())
        .or(() -> Optional.ofNullable(running().get(name)));
  }

  /** Returns how many there were. */
  int stopAll() throws IOException {
    int stopped = 0;
    for (List<ProcessHandle> left = all(); !left.isEmpty(); left = all()) {
      stop(left);
      stopped += left.size();
    }
    return stopped;
  }

  /** Asks them to end, and kills those that will not. */
  static void stop(Collection<ProcessHandle> processes) throws IOException {
    processes.forEach(ProcessHandle::destroy);
    signal("CONT", processes);
    if (!awaitEnd(processes, GRACE)) {
      kill(processes);
    }
  }

  static void kill(Collection<ProcessHandle> processes) throws IOException {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!awaitEnd(processes, KILL_WAIT)) {
      throw new IOException("killed processes do not end: " + processes);
    }
  }

  static void signal(String signal, Collection<ProcessHandle> processes) throws IOException {
    StringBuilder script = new StringBuilder();
    for (ProcessHandle process : processes) {
      script.append("kill -s " + signal + " " + process.pid() + " || true\n");
    }
    Programs.run(script.toString(), "sh");
  }

  /** In bytes; 0 if it has ended, or the system does not say. */
  static long residentBytes(ProcessHandle process) {
    return status(process, "VmRSS") << 10;
  }

  static long peakResidentBytes(ProcessHandle process) {
    return status(process, "VmHWM") << 10;
  }

  private List<ProcessHandle> all() {
    return ProcessHandle.allProcesses().filter(process -> nameOf(process).isPresent()).toList();
  }

  private Optional<String> nameOf(ProcessHandle process) {
    String line = process.info().commandLine().orElse("");
    String marks = " " + labMark + " " + NAME_MARK;
    int at = line.indexOf(marks);
    return at < 0
        ? Optional.empty()
        : Optional.of(line.substring(at + marks.length()).split(" ", 2)[0]);
  }

  private static boolean awaitEnd(Collection<ProcessHandle> processes, Duration limit)
      throws IOException {
    long deadline = System.nanoTime() + limit.toNanos();
    for (ProcessHandle process : processes) {
      while (!hasEnded(process)) {
        if (System.nanoTime() - deadline > 0) {
          return false;
        }
        Programs.sleepThroughInterrupts(10);
      }
    }
    return true;
  }

  /**
   * A zombie with no other thread counts as ended: whoever restarted it may never reap it. Having
   * no memory is not enough, because a dying process frees its memory before it closes its ports.
   */
  private static boolean hasEnded(ProcessHandle process) {
    return !process.isAlive()
        || (status(process, "Threads") == 1 && statusText(process, "State").startsWith("Z"));
  }

  private static long status(ProcessHandle process, String field) {
    return Long.parseLong("0" + statusText(process, field).replaceAll("\\D", ""));
  }

  /** Empty if the process has ended, or the system does not say. */
  private static String statusText(ProcessHandle process, String field) {
    try {
      for (String line :
          Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), ISO_8859_1)) {
        if (line.startsWith(field + ":")) {
          return line.substring(field.length() + 1).trim();
        }
      }
      return "";
    } catch (IOException ended) {
      return "";
    }
  }
}
