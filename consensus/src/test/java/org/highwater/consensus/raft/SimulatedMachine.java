package org.highwater.consensus.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.Recovery;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.core.time.Clock;
import org.jspecify.annotations.Nullable;

/** A machine of a {@link SimulatedCluster}: its disk, its memory, its clock and its process. */
final class SimulatedMachine implements Recovery.Disk, DurabilityMark.Memory {
  /** An entry of the log. No two proposals have the same id. */
  record Entry(long term, long id) {}

  /** All that is on a disk. Each write is durable at once. */
  record Disk(long term, String vote, List<Entry> log, @Nullable SeatTable table) {
    static final Disk EMPTY = new Disk(0, "", List.of(), null);

    LogPosition at(int index) {
      return index == 0 ? LogPosition.NONE : new LogPosition(log.get(index - 1).term(), index);
    }

    LogPosition last() {
      return at(log.size());
    }
  }

  /** A hypervisor's snapshot. */
  record Image(Disk disk, Optional<byte[]> mark, long monotonicMs, long takenMs) {}

  final String name;
  final String address;
  final SimulatedCluster cluster;
  final Clock clock;
  Disk disk;
  private Optional<byte[]> mark = Optional.empty();
  private long bootedMs;
  private @Nullable SimulatedProcess process;
  private boolean paused;
  private final List<Runnable> unread = new ArrayList<>();

  SimulatedMachine(String name, Disk disk, SimulatedCluster cluster) {
    this.name = name;
    this.address = "machine-" + cluster.machines.size();
    this.disk = disk;
    this.cluster = cluster;
    this.clock = Clock.of(() -> cluster.nowMs() - bootedMs);
  }

  /** Wakes its process if that is paused, and starts one if there is none. */
  void start() {
    paused = false;
    unread.forEach(cluster::soon);
    unread.clear();
    if (process == null) {
      process = new SimulatedProcess(this);
      process.start();
    }
  }

  void pause() {
    paused = true;
  }

  void kill() {
    process = null;
  }

  void powerOff() {
    kill();
    mark = Optional.empty();
    bootedMs = cluster.nowMs();
  }

  void restartWith(Disk other) {
    kill();
    disk = other;
    start();
  }

  void rebootWith(Disk other) {
    powerOff();
    restartWith(other);
  }

  Image image() {
    return new Image(disk, mark, clock.monotonicMs(), cluster.nowMs());
  }

  /** A process that resumes from the image's mark stands for the one that ran in it. */
  void putBack(Image image) {
    mark = image.mark();
    bootedMs = cluster.nowMs() - image.monotonicMs();
    restartWith(image.disk());
  }

  /** Has that process do something, once it is awake and unless it has ended. */
  void run(SimulatedProcess owner, Runnable work) {
    if (paused) {
      unread.add(() -> run(owner, work));
    } else if (owner == process) {
      work.run();
    }
  }

  Optional<SimulatedProcess> process() {
    return Optional.ofNullable(process);
  }

  boolean serves() {
    return process != null && process.serves();
  }

  String waitingFor() {
    return process().orElseThrow().waitingFor();
  }

  void vote(long term, String candidate) {
    disk = new Disk(term, candidate, disk.log(), disk.table());
  }

  void store(List<Entry> log) {
    disk = new Disk(disk.term(), disk.vote(), List.copyOf(log), disk.table());
  }

  @Override
  public DiskContents inspect() {
    return disk.log().isEmpty() ? DiskContents.EMPTY : contents();
  }

  DiskContents contents() {
    return new DiskContents(disk.term(), disk.last(), RaftMembers.NONE);
  }

  @Override
  public SeatTable seatTable() {
    return requireNonNull(disk.table());
  }

  @Override
  public void save(SeatTable table) {
    disk = new Disk(disk.term(), disk.vote(), disk.log(), table);
  }

  @Override
  public void reset(ClusterIdentity unused) {
    disk = Disk.EMPTY;
  }

  @Override
  public void enterTerm(long term) {
    vote(term, "(forgotten)");
  }

  @Override
  public Optional<byte[]> read() {
    return mark;
  }

  @Override
  public void write(byte[] content) {
    mark = Optional.of(content);
  }

  @Override
  public String toString() {
    return name + process().map(running -> " (" + running.waitingFor() + ")").orElse(" (down)");
  }
}
