package org.highwater.lab.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.agent.warmup.WarmUp;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Member;
import org.highwater.lab.sites.DelayLine;
import org.highwater.lab.sites.Sites;
import org.highwater.lab.switches.LabSwitch;
import org.highwater.lab.traffic.Workload;

/** The command lines of a lab's processes, sized to this machine. */
final class JvmCommands {
  private static final String CLOCK_OFFSET = "-Dhighwater.clock.offsetMs=";
  private static final int LARGEST_COORDINATOR_HEAP_MB = 24 * 1024;
  private static final int MANY_SWITCHES = 1_000;
  private static final int THREADS_PER_CORE = 2;

  /** So many records an epoch take about a fortieth of a core in a storm. */
  private static final int OWN_THREAD_RECORDS = 100_000;

  private static final int MOST_THREADS_PER_CORE = 40;

  /** One core's time for a whole warm-up of a switch process, with its compilers. */
  private static final int WARM_UP_CORE_MS = 16_000;

  /** The heap limit of a shared process grows by this for each switch. Chosen by judgement. */
  private static final int HEAP_PER_PACKED_SWITCH_MB = 16;

  /** The agent's manifest names all that it needs, so a switch opens no coordinator's jar. */
  private static final List<String> SWITCH_JARS =
      List.of("highwater-agent-", "slf4j-simple-", "highwater-lab-");

  private final ProcessTable table;
  private final Path lib;
  private int largestHeapMb = LARGEST_COORDINATOR_HEAP_MB;

  JvmCommands(ProcessTable table) throws IOException {
    String property = System.getProperty("highwater.lib");
    if (property == null) {
      throw new IOException("-Dhighwater.lib must name the directory with Highwater's jars");
    }
    this.table = table;
    this.lib = Path.of(property).toRealPath();
  }

  void limitCoordinatorHeaps(int megabytes) {
    largestHeapMb = Math.min(largestHeapMb, megabytes);
  }

  /**
   * @param neighbours how many coordinators share this machine, this one included
   */
  List<String> coordinator(
      String name, Path configuration, int neighbours, int switches, List<String> extraOptions)
      throws IOException {
    long mostMb = Math.min(largestHeapMb, memoryMb() / 2 / neighbours);
    List<String> command = java(name, "coordinator");
    // A heap that has to grow under load collects too often until it has.
    command.add("-Xms" + Math.min(mostMb, 256 + (neighbours == 1 ? 4 : 1) * switches) + "m");
    if (switches >= MANY_SWITCHES) {
      // Pages first touched inside a collection made its pauses ten times as long.
      command.add("-XX:+AlwaysPreTouch");
      // So growing takes seconds. Let it grow for want of room, not because the cores are busy.
      command.add("-XX:GCTimeRatio=2");
      // G1 cannot meet its goal for pauses here, and would collect in nearly every close to try.
      command.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=40"));
    }
    command.add("-Xmx" + mostMb + "m");
    command.addAll(AotCache.optionsBeside(extraOptions, lib));
    command.addAll(extraOptions);
    command.addAll(List.of("-cp", lib + File.separator + "*", "org.highwater.cli.Highwater"));
    command.addAll(List.of("coordinator", "--config", configuration.toString()));
    return command;
  }

  /**
   * @param neighbours how many switch processes share this machine, this one included
   */
  List<String> switches(
      String name,
      List<Integer> ids,
      int neighbours,
      List<Member> members,
      Path tls,
      SwitchTraffic traffic,
      List<String> extraOptions)
      throws IOException {
    int cores = Runtime.getRuntime().availableProcessors();
    // With one thread a core, the epoch would wait for whichever has two busy switches.
    int threads = Math.max(3, THREADS_PER_CORE * cores / neighbours);
    // Generated traffic has a busy switch at every hundredth id, and they are dealt in turn.
    while (threads % 2 == 0 || threads % 5 == 0) {
      threads++;
    }
    if (traffic instanceof SwitchTraffic.Recorded) {
      // Three for each core of the players' quarter. With fewer, two that share a core seal last.
      threads = Math.ceilDiv(3 * cores, 4 * neighbours);
    }
    threads = Math.min(ids.size(), threads);
    int processors = Math.min(cores, threads / THREADS_PER_CORE + 2);
    if (needThreadsOfTheirOwn(traffic, ids.size() * neighbours, cores)) {
      threads = ids.size();
    }
    List<String> command = java(name, ids.size() == 1 ? "switch" : "packed-switches");
    if (ids.size() > 1) {
      long heapMb = 128L + (long) HEAP_PER_PACKED_SWITCH_MB * ids.size();
      if (traffic instanceof SwitchTraffic.Recorded) {
        // Players hold only frames. Coordinators may take half of the memory, and these a quarter.
        heapMb = Math.min(heapMb, memoryMb() / 4 / neighbours);
        // A pause would hold up thousands of seals at once, which no real fleet's can.
        command.addAll(List.of("-XX:-UseG1GC", "-XX:+UseZGC", "-XX:+AlwaysPreTouch"));
        long usualMb = Math.min(heapMb, 128L + ids.size());
        command.addAll(List.of("-Xms" + usualMb + "m", "-XX:SoftMaxHeapSize=" + usualMb + "m"));
      }
      if (ids.size() * neighbours >= MANY_SWITCHES && neighbours > cores) {
        // The warm-up's limit is of elapsed time, in which so many processes would get little done.
        command.add("-D" + WarmUp.BUDGET_PROPERTY + "=" + WARM_UP_CORE_MS * neighbours / cores);
      }
      command.add("-Xmx" + heapMb + "m");
      command.add("-XX:ActiveProcessorCount=" + processors);
    }
    command.addAll(extraOptions);
    command.addAll(List.of("-cp", switchClassPath(ids.size() > 1), LabSwitch.class.getName()));
    command.addAll(List.of("--switches", deviceSet(ids).toString(), "--tls", tls.toString()));
    command.addAll(List.of("--threads", Integer.toString(threads), "--coordinators"));
    command.add(
        members.stream()
            .filter(Member::aggregator)
            .map(Member::switchAddress)
            .collect(Collectors.joining(",")));
    command.addAll(traffic.arguments());
    return command;
  }

  /**
   * A switch never leaves its thread. So where all are busy, some thread has several of the busiest
   * and falls behind on a machine that is half idle. The kernel moves threads to where there is
   * time.
   *
   * @param switches on this machine
   */
  static boolean needThreadsOfTheirOwn(SwitchTraffic traffic, int switches, int cores) {
    return traffic instanceof SwitchTraffic.Generated generated
        && Workload.parse(generated.workload()).nominalRecords() / generated.switches()
            >= OWN_THREAD_RECORDS
        && switches <= MOST_THREADS_PER_CORE * cores;
  }

  List<String> delayLine(String name, Sites sites) throws IOException {
    List<String> command = java(name, "delay-line");
    command.addAll(List.of("-cp", switchClassPath(false), DelayLine.class.getName()));
    command.addAll(DelayLine.arguments(sites));
    return command;
  }

  static List<String> withClockOffset(List<String> command, long offsetMs) {
    List<String> changed = new ArrayList<>(command);
    changed.removeIf(argument -> argument.startsWith(CLOCK_OFFSET));
    if (offsetMs != 0) {
      changed.add(changed.indexOf("-cp"), CLOCK_OFFSET + offsetMs);
    }
    return changed;
  }

  static DeviceSet deviceSet(List<Integer> ids) {
    BitSet bits = new BitSet();
    ids.forEach(bits::set);
    return DeviceSet.copyOf(bits);
  }

  /** The options are those of deploy/jvm, so that the lab measures what is deployed. */
  private List<String> java(String name, String options) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(table.marks(name));
    command.addAll(read("common"));
    command.addAll(read(options));
    if (options.equals("coordinator") && mayRaisePriorities()) {
      command.addAll(read("priorities"));
    }
    return command;
  }

  /** As deploy/bin/highwater finds out. */
  private static boolean mayRaisePriorities() throws IOException {
    Process nice = new ProcessBuilder("sh", "-c", "nice -n -5 nice 2>/dev/null").start();
    try (InputStream out = nice.getInputStream()) {
      return new String(out.readAllBytes(), UTF_8).strip().equals("-5");
    }
  }

  private List<String> read(String options) throws IOException {
    try (InputStream in = getClass().getResourceAsStream("/jvm/" + options + ".options")) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  /** Hundreds of switches to a process need native TLS, or handshakes crowd out measuring. */
  private String switchClassPath(boolean packed) throws IOException {
    List<String> prefixes = new ArrayList<>(SWITCH_JARS);
    if (packed) {
      prefixes.add("netty-tcnative-");
    }
    List<String> jars = new ArrayList<>();
    for (String prefix : prefixes) {
      try (Stream<Path> files = Files.list(lib)) {
        files
            .filter(file -> file.getFileName().toString().startsWith(prefix))
            .forEach(file -> jars.add(file.toString()));
      }
    }
    return String.join(File.pathSeparator, jars);
  }

  private static long memoryMb() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }
}
