package org.highwater.lab.launch;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.sites.Sites;

/** What {@link Cluster#up} should start. Every setter returns this. */
public final class LabSpec {
  /** The process that joins the sites. It can be pinned, but {@code cluster.json} omits it. */
  public static final String DELAY_LINE = "delay-line";

  final Path directory;
  final SwitchTraffic traffic;
  final Map<String, Long> clockOffsetsMs = new HashMap<>();
  final Map<String, String> coresByProcess = new HashMap<>();
  Roles roles = new Roles(3, 0, true);
  int switchesPerProcess = 1;
  Sites sites = Sites.ONE;
  private boolean isolate;
  boolean lightLoad;
  DeviceSet dead = DeviceSet.EMPTY;
  DeviceSet lagging = DeviceSet.EMPTY;
  int largestHeapMb = Integer.MAX_VALUE;
  double headroom = 2;
  int retentionSeconds = 3600;
  List<String> coordinatorJvmOptions = List.of();
  List<String> switchJvmOptions = List.of();
  Consumer<String> progress = line -> {};

  /** By default: three coordinators, and a process for each switch. */
  public LabSpec(Path directory, SwitchTraffic traffic) {
    this.directory = directory;
    this.traffic = traffic;
  }

  /** So many, which all vote and aggregate. */
  public LabSpec coordinators(int count) {
    return roles(new Roles(count, 0, true));
  }

  public LabSpec roles(Roles roles) {
    this.roles = roles;
    return this;
  }

  public LabSpec switchesPerProcess(int count) {
    switchesPerProcess = atLeast(1, count, "switches per process");
    return this;
  }

  /** Gives each process a network namespace, which {@link Cluster#cut} needs. Needs root. */
  public LabSpec isolate(boolean isolate) {
    this.isolate = isolate;
    return this;
  }

  /** Deals the processes over sites, which isolates them too if there are several. */
  public LabSpec sites(Sites sites) {
    this.sites = sites;
    return this;
  }

  boolean isIsolated() {
    return isolate || sites.areSeveral();
  }

  /** These switches are enrolled and never started. */
  public LabSpec dead(DeviceSet switches) {
    dead = switches;
    return this;
  }

  /** These switches of generated or recorded traffic seal each epoch a minute after its close. */
  public LabSpec lagging(DeviceSet switches) {
    lagging = switches;
    return this;
  }

  /** No coordinator gets a larger heap, whatever the machine could spare. */
  public LabSpec largestHeapMb(int megabytes) {
    largestHeapMb = megabytes;
    return this;
  }

  /** Does without the optimising compiler, which costs more than it saves under a light load. */
  public LabSpec lightLoad() {
    lightLoad = true;
    return this;
  }

  public LabSpec headroom(double headroom) {
    this.headroom = headroom;
    return this;
  }

  public LabSpec retentionSeconds(int seconds) {
    retentionSeconds = seconds;
    return this;
  }

  /** These come after the launcher's own, and so override them. */
  public LabSpec coordinatorJvmOptions(List<String> options) {
    coordinatorJvmOptions = List.copyOf(options);
    return this;
  }

  /** These come after the launcher's own, and so override them. */
  public LabSpec switchJvmOptions(List<String> options) {
    switchJvmOptions = List.copyOf(options);
    return this;
  }

  /** Keeps a process on these cores, such as {@code 0,1,2}, across its restarts too. */
  public LabSpec pin(String process, String cores) {
    coresByProcess.put(process, cores);
    return this;
  }

  /** Sets one process's wall clock ahead, or behind if negative. */
  public LabSpec clockOffset(String process, long offsetMs) {
    clockOffsetsMs.put(process, offsetMs);
    return this;
  }

  /** Is told every few seconds what the launcher is waiting for. */
  public LabSpec progress(Consumer<String> listener) {
    progress = listener;
    return this;
  }

  private static int atLeast(int least, int value, String what) {
    if (value < least) {
      throw new IllegalArgumentException(what + " must be at least " + least);
    }
    return value;
  }
}
