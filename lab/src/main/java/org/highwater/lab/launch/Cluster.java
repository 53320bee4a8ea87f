package org.highwater.lab.launch;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.traffic.Workload;

/**
 * A cluster of real processes on this machine, and the faults that it can be put through. Its
 * processes outlive this JVM unless it is closed. They are addressed by name, such as {@code
 * coordinator-0}; a switch process is named after its lowest id. Thread-safe.
 */
public final class Cluster implements Closeable {
  private final LabDirectory directory;
  private final ProcessTable table;
  private final Set<Integer> throttled = ConcurrentHashMap.newKeySet();
  private volatile ClusterFile file;

  private Cluster(LabDirectory directory, ClusterFile file) {
    this.directory = directory;
    this.table = new ProcessTable(directory.root());
    this.file = file;
  }

  /** Starts a new cluster, and returns when every switch is connected. A failure leaves nothing. */
  public static Cluster up(LabSpec spec) throws IOException {
    LabDirectory directory = LabDirectory.create(spec.directory);
    if (!new ProcessTable(directory.root()).running().isEmpty()) {
      throw new IOException(directory.root() + ": a cluster is already up; run 'lab down' first");
    }
    down(directory.root());
    directory.clear();
    try {
      ClusterFile file = new Launch(spec, directory, PortBlock.claim(directory.root())).run();
      file.write(directory.root());
      return new Cluster(directory, file);
    } catch (IOException | RuntimeException failure) {
      down(directory.root());
      throw failure;
    }
  }

  /** A cluster that was started earlier, by anyone. */
  public static Cluster open(Path path) throws IOException {
    LabDirectory directory = LabDirectory.at(path);
    return new Cluster(directory, ClusterFile.read(directory.root()));
  }

  /** Stops whatever runs for this directory and keeps its files. Returns how many processes. */
  public static int down(Path path) throws IOException {
    Path root = LabDirectory.at(path).root();
    int stopped = new ProcessTable(root).stopAll();
    LabDirectory.at(path).deleteMarks();
    Optional<PortBlock> slot = PortBlock.of(root);
    if (slot.isPresent()) {
      new IsolatedNetwork(slot.get()).delete();
      slot.get().release();
    }
    return stopped;
  }

  /** Stops whatever runs for this directory, and deletes it with everything in it. */
  public static void erase(Path path) throws IOException {
    down(path);
    LabDirectory.deleteTree(path);
  }

  public Path directory() {
    return directory.root();
  }

  /** An administrator's. */
  public String token() {
    return file.token();
  }

  /** Replaces that token, here and in {@code cluster.json}, as after founding a new cluster. */
  public synchronized void useToken(String token) throws IOException {
    file = new ClusterFile(token, file.workload(), file.processes());
    file.write(directory());
  }

  /** A coordinator's configuration file. */
  public Path configuration(String name) {
    return directory.configuration(name);
  }

  /** Empty if the switches replay traces. */
  public Optional<Workload> workload() {
    return Optional.ofNullable(file.workload()).map(Workload::parse);
  }

  public List<URI> apis() {
    return coordinators().stream().map(process -> URI.create(process.api())).toList();
  }

  public List<LabProcess> processes() {
    return file.processes();
  }

  public List<LabProcess> coordinators() {
    return processes().stream().filter(LabProcess::isCoordinator).toList();
  }

  public List<LabProcess> switchProcesses() {
    return processes().stream().filter(process -> !process.isCoordinator()).toList();
  }

  public LabProcess process(String name) {
    return processes().stream()
        .filter(process -> process.name().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(directory() + " has no process " + name));
  }

  /** The names of all processes in the same site as this one. */
  public List<String> siteOf(String name) {
    String site = process(name).site();
    return processes().stream()
        .filter(process -> Objects.equals(process.site(), site))
        .map(LabProcess::name)
        .toList();
  }

  /** The switches that run in these processes. */
  public DeviceSet switchesOf(Collection<String> names) {
    return JvmCommands.deviceSet(
        names.stream()
            .flatMap(
                name ->
                    Objects.requireNonNullElse(process(name).switches(), List.<Integer>of())
                        .stream())
            .toList());
  }

  /** Empty unless it is running or paused. */
  public Optional<ProcessHandle> handle(String name) {
    return table.find(name, process(name).pid());
  }

  /** Since it last started; zero if it is not running. */
  public Duration cpuTime(String name) {
    return handle(name).flatMap(process -> process.info().totalCpuDuration()).orElse(Duration.ZERO);
  }

  /** Zero if it is not running. */
  public long residentBytes(String name) {
    return handle(name).map(ProcessTable::residentBytes).orElse(0L);
  }

  /** The most since it last started; zero if it is not running. */
  public long peakResidentBytes(String name) {
    return handle(name).map(ProcessTable::peakResidentBytes).orElse(0L);
  }

  /** SIGKILL to all at once. Returns when they have ended. */
  public void kill(String... names) throws IOException {
    ProcessTable.kill(handles(names));
  }

  /** Kills coordinators and deletes their marks, so that their next start is as after a reboot. */
  public void powerOff(String... names) throws IOException {
    kill(names);
    for (String name : names) {
      Files.delete(mark(name));
    }
  }

  /** The file in memory that holds a coordinator's durability mark. */
  public Path mark(String name) {
    return directory.mark(name);
  }

  /** SIGTERM. Returns when they have ended. */
  public void stop(String... names) throws IOException {
    ProcessTable.stop(handles(names));
  }

  public void pause(String... names) throws IOException {
    ProcessTable.signal("STOP", handles(names));
  }

  public void resume(String... names) throws IOException {
    ProcessTable.signal("CONT", handles(names));
  }

  /** Runs their commands again, killing any that still run. Does not wait until they serve. */
  public synchronized void restart(String... names) throws IOException {
    kill(names);
    for (String name : names) {
      LabProcess process = process(name);
      replace(process.withPid(ProcessTable.start(process.command(), Path.of(process.log())).pid()));
    }
    file.write(directory());
  }

  /** Sets how far a process's wall clock is ahead from its next {@link #restart} on. */
  public synchronized void setClockOffset(String name, long offsetMs) {
    LabProcess process = process(name);
    replace(process.withCommand(JvmCommands.withClockOffset(process.command(), offsetMs)));
  }

  /** Kills a coordinator and empties its disk. */
  public void wipe(String name) throws IOException {
    if (!process(name).isCoordinator()) {
      throw new IllegalArgumentException(name + " has no disk");
    }
    kill(name);
    LabDirectory.deleteTree(directory.data(name));
    Files.createDirectories(directory.data(name));
  }

  /**
   * Cuts these processes off from the rest, on top of earlier cuts. Every API stays reachable.
   *
   * @param oneWay lose only what the side sends, so that it still hears the rest
   */
  public void cut(Collection<String> side, boolean oneWay) throws IOException {
    List<String> rest =
        processes().stream().map(LabProcess::name).filter(name -> !side.contains(name)).toList();
    cut(side, rest, oneWay);
  }

  /** Cuts two groups off from each other only. */
  public void cut(Collection<String> side, Collection<String> otherSide, boolean oneWay)
      throws IOException {
    isolatedNetwork().cut(addresses(side), addresses(otherSide), oneWay);
  }

  /** Drops this share of the packets between these processes and the rest, until a heal. */
  public void losePackets(Collection<String> side, int percent) throws IOException {
    List<String> rest =
        processes().stream().map(LabProcess::name).filter(name -> !side.contains(name)).toList();
    isolatedNetwork().lose(addresses(side), addresses(rest), percent);
  }

  /** Slows the link to a process, for its clients too, until this object heals it. */
  public void throttle(String name, int kilobitsPerSecond) throws IOException {
    int index = processes().indexOf(process(name));
    isolatedNetwork().throttle(index, kilobitsPerSecond);
    throttled.add(index);
  }

  /** Ends every cut. */
  public void heal() throws IOException {
    Optional<IsolatedNetwork> network = network();
    if (network.isPresent()) {
      network.get().heal();
      for (int index : throttled) {
        network.get().unthrottle(index);
      }
      throttled.clear();
    }
  }

  /** Waits until every coordinator is ready and sees every switch connected. */
  public void awaitHealthy() throws IOException {
    awaitCoordinators();
    startup().awaitSwitches(switchProcesses());
  }

  /** Returns when every coordinator is ready. */
  public void awaitCoordinators() throws IOException {
    startup().awaitCoordinators();
  }

  private Startup startup() {
    return new Startup(
        coordinators().stream()
            .map(process -> new ApiProbe(requireNonNull(process.api()), token()))
            .toList(),
        line -> {});
  }

  @Override
  public void close() throws IOException {
    down(directory());
  }

  private IsolatedNetwork isolatedNetwork() throws IOException {
    return network()
        .orElseThrow(() -> new IOException(directory() + ": a cut needs 'lab up --isolate'"));
  }

  private Optional<IsolatedNetwork> network() {
    return PortBlock.of(directory()).map(IsolatedNetwork::new).filter(IsolatedNetwork::exists);
  }

  private List<String> addresses(Collection<String> names) {
    return names.stream().map(name -> process(name).address()).distinct().toList();
  }

  private List<ProcessHandle> handles(String... names) {
    List<ProcessHandle> handles = new ArrayList<>();
    for (String name : names) {
      handle(name).ifPresent(handles::add);
    }
    return handles;
  }

  private void replace(LabProcess changed) {
    List<LabProcess> all = new ArrayList<>(processes());
    all.replaceAll(process -> process.name().equals(changed.name()) ? changed : process);
    file = new ClusterFile(token(), file.workload(), List.copyOf(all));
  }
}
