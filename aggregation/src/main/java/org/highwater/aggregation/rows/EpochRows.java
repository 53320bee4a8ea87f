package org.highwater.aggregation.rows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.highwater.aggregation.pages.Pages;
import org.highwater.aggregation.store.Arena;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.StoredFrame;
import org.highwater.aggregation.store.SwitchQuota;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.frame.EpochTrailer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one epoch at one coordinator, and which frames have yet to be decoded. Each frame is
 * decoded into it once, and again if its seal then names other versions of prefix lists. Used by
 * one thread, which runs {@link Task}s on others.
 */
public final class EpochRows {

  /** A task sorts about so many words, which takes a millisecond or two. */
  private static final int SORT_TASK_WORDS = 1 << 18;

  /** How far one contribution has been decoded. */
  private static final class Progress {
    /** What its rows are marked with; -1 until a task has taken a frame. */
    int sender = -1;

    int framesTaken;
    int tasksRunning;
    int reports;
    boolean lostForLackOfRoom;

    /** Null until its seal has come. */
    Schema.@Nullable Reading reading;
  }

  /** Decodes some frames. It touches nothing that the owning thread changes. */
  final class Task {
    private final List<RowWriter.Input> inputs = new ArrayList<>();

    /** Returns false if the pool has no room. */
    boolean run() {
      return new RowWriter(schema, measurements, inputs).writeAll();
    }
  }

  private final EpochReports reports;
  private final Schema schema;
  private final ChunkPool pool;
  private final Arena arena;
  private final Map<Integer, SwitchQuota> quotas = new HashMap<>();

  /** For frames that are decoded again, which must not count twice against one quota. */
  private final Map<Integer, SwitchQuota> secondQuotas = new HashMap<>();

  private final List<MeasurementRows> measurements;
  private final List<Progress> progress = new ArrayList<>();

  /** Contributions that may have frames to decode. One can be here several times. */
  private final Deque<Contribution> queue = new ArrayDeque<>();

  /** Those that left the queue to wait for the disk. */
  private final Deque<Contribution> onDisk = new ArrayDeque<>();

  /** When the decoder last started a task, by the cluster's clock. */
  long lastTaskMs;

  /** When it may next look for rows to sort. */
  long nextSortMs;

  /** Whether some task found the pool full. */
  boolean lackedRoom;

  private boolean awaited;
  private long queuedBytes;
  private int framesQueued;
  private final AtomicInteger senders = new AtomicInteger();

  /** How many merges have acquired it. Sorting gives way to them. */
  private final AtomicInteger merges = new AtomicInteger();

  /** How many of them are for first answers, and began before the next epoch closed. */
  private int urgentMerges;

  private int references = 1;
  private int tasksRunning;

  EpochRows(EpochReports reports, Schema schema, ChunkPool pool) {
    this.reports = reports;
    this.schema = schema;
    this.pool = pool;
    arena = new Arena(pool);
    Pages pages = new Pages(arena);
    measurements =
        IntStream.range(0, schema.size())
            .mapToObj(index -> new MeasurementRows(schema, index, pages))
            .toList();
    reports.arena().retain();
  }

  /** Keeps the frames and the rows in memory until the matching {@link #release}. */
  void retain() {
    references++;
  }

  /** Keeps them for a merge, until {@link #endMerge}. */
  void beginMerge() {
    retain();
    merges.incrementAndGet();
  }

  /**
   * Keeps the priority of the last closed epoch until the caller's {@link #endMerge}. Behind the
   * next epoch's decoding, a merge that overruns might never end, and the memory that it holds
   * would slow that epoch too.
   */
  public void keepUrgent() {
    urgentMerges++;
  }

  /** Of its decoding, and of merging its first answers. */
  public Workers.Priority priority(long currentEpoch) {
    return urgentMerges > 0 && reports.epoch() < currentEpoch
        ? Workers.Priority.LAST_CLOSED_EPOCH
        : Workers.Priority.of(reports.epoch(), currentEpoch);
  }

  /**
   * @param wasUrgent whether that merge called {@link #keepUrgent}
   */
  public void endMerge(boolean wasUrgent) {
    urgentMerges -= wasUrgent ? 1 : 0;
    merges.decrementAndGet();
    release();
  }

  void release() {
    if (--references == 0) {
      arena.release();
      reports.arena().release();
    }
  }

  /** Whether anything but its own tasks holds it, so that decoding more is of any use. */
  boolean isWanted() {
    return references > tasksRunning;
  }

  boolean isMerging() {
    return merges.get() > 0;
  }

  /** Whether its memory has gone back to the pool. */
  public boolean isReleased() {
    return references == 0;
  }

  /**
   * Queues what this coordinator's own switches have sent since the last call.
   *
   * @param deferred switches whose frames wait until a merge asks for them
   */
  void queueOwnFrames(BitSet deferred) {
    List<StoredFrame> own = reports.framesToDecode();
    for (; framesQueued < own.size(); framesQueued++) {
      StoredFrame frame = own.get(framesQueued);
      if (!deferred.get(frame.from().device())) {
        queue.add(frame.from());
        queuedBytes += frame.length();
      }
    }
  }

  /** Has these decoded in this order, ahead of those that no merge has asked for. */
  public void queueFirst(List<Contribution> wanted) {
    for (int i = wanted.size() - 1; i >= 0; i--) {
      queueFirst(wanted.get(i));
    }
  }

  private void queueFirst(Contribution contribution) {
    List<StoredFrame> frames = contribution.frames();
    if (progressOf(contribution).framesTaken < frames.size()) {
      queue.addFirst(contribution);
      awaited = true;
      for (int i = progressOf(contribution).framesTaken; i < frames.size(); i++) {
        queuedBytes += frames.get(i).length();
      }
    }
  }

  void queueThoseReadBack() {
    while (!onDisk.isEmpty()
        && (onDisk.element().isDamaged() || reports.fetch(onDisk.element().frames()))) {
      queueFirst(onDisk.remove());
    }
  }

  /** Whether a merge has asked for some of what is queued. */
  boolean isAwaited() {
    return awaited;
  }

  /** An estimate, since a contribution may be queued twice. */
  long queuedBytes() {
    return queue.isEmpty() ? 0 : Math.max(1, queuedBytes);
  }

  /** Takes about so many bytes of frames from the queue; null if it had none. */
  @Nullable Task takeTask(long bytes) {
    Task task = new Task();
    long taken = 0;
    while (taken < bytes && !queue.isEmpty()) {
      Contribution from = queue.poll();
      Progress done = progressOf(from);
      List<StoredFrame> frames = from.frames();
      if (done.framesTaken < frames.size() && !from.isDamaged()) {
        List<StoredFrame> fresh = List.copyOf(frames.subList(done.framesTaken, frames.size()));
        if (!reports.fetch(fresh)) {
          onDisk.add(from);
          continue;
        }
        Schema.Reading reading = Objects.requireNonNullElse(done.reading, Schema.Reading.USUAL);
        SwitchQuota quota =
            (reading.equals(Schema.Reading.USUAL) ? quotas : secondQuotas)
                .computeIfAbsent(from.quotaNumber(), id -> new SwitchQuota(pool));
        done.sender = done.sender < 0 ? senders.getAndIncrement() : done.sender;
        task.inputs.add(new RowWriter.Input(from, done.sender, fresh, quota, reading));
        done.framesTaken = frames.size();
        done.tasksRunning++;
        taken += fresh.stream().mapToInt(StoredFrame::length).sum();
      }
    }
    queuedBytes = queue.isEmpty() ? 0 : queuedBytes - taken;
    awaited &= !queue.isEmpty();
    tasksRunning += task.inputs.isEmpty() ? 0 : 1;
    return task.inputs.isEmpty() ? null : task;
  }

  /**
   * @param kept false if the task failed, or had no room
   * @return how many contributions it found damaged
   */
  int finish(Task task, boolean kept) {
    tasksRunning--;
    int damaged = 0;
    for (RowWriter.Input input : task.inputs) {
      Progress done = progressOf(input.from);
      done.tasksRunning--;
      done.reports += input.reports;
      done.lostForLackOfRoom |= !kept;

      if (input.damaged && !input.from.isDamaged()) {
        reports.markDamaged(input.from);
        damaged++;
      }
    }

    return damaged;
  }

  /**
   * Returns tasks that sort the rows which are new, unless a merge is under way. That reads
   * unsorted rows in less time.
   */
  List<Runnable> takeSortTasks() {
    if (isMerging()) {
      return List.of();
    }
    List<List<Partition>> tasks = new ArrayList<>();
    long inTask = SORT_TASK_WORDS;
    for (MeasurementRows measurement : measurements) {
      for (Partition partition : measurement.partitionsOf(Buckets.ALL)) {
        if (partition.isWorthSorting()) {
          if (inTask >= SORT_TASK_WORDS) {
            tasks.add(new ArrayList<>());
            inTask = 0;
          }
          tasks.getLast().add(partition);
          inTask += partition.wordsIn(Buckets.ALL);
        }
      }
    }
    return tasks.stream().<Runnable>map(some -> () -> some.forEach(Partition::sort)).toList();
  }

  private Progress progressOf(Contribution contribution) {
    while (progress.size() <= contribution.index()) {
      progress.add(new Progress());
    }
    Progress done = progress.get(contribution.index());
    EpochTrailer seal = contribution.seal();
    if (done.reading == null && seal != null) {
      done.reading = schema.readingOf(seal);
      if (done.framesTaken > 0 && !done.reading.equals(Schema.Reading.USUAL)) {
        // Its rows so far keep their sender, which no merge counts.
        done.sender = -1;
        done.framesTaken = 0;
        queue.add(contribution);
      }
    }
    return done;
  }

  /** Whether some of its frames are queued or being decoded. */
  public boolean isPending(Contribution contribution) {
    Progress done = progressOf(contribution);
    return !contribution.isDamaged()
        && (done.tasksRunning > 0 || done.framesTaken < contribution.frames().size());
  }

  /** Whether it is whole, and every one of its reports is in the rows. */
  public boolean isDecoded(Contribution contribution) {
    return contribution.isWhole()
        && !isPending(contribution)
        && !progressOf(contribution).lostForLackOfRoom;
  }

  /** How many of its reports have been decoded. */
  public int reports(Contribution contribution) {
    return progressOf(contribution).reports;
  }

  /** The number that marks the rows of a contribution that is decoded. */
  int senderOf(Contribution contribution) {
    return progressOf(contribution).sender;
  }

  /** The rows so far of a measurement of the schema. Any thread may call it. */
  public MeasurementRows of(Measurement measurement) {
    return measurements.get(schema.indexOf(measurement.id()));
  }

  /** Every row so far has a sender below this. Any thread may call it. */
  public int senders() {
    return senders.get();
  }

  /** The size of all rows so far. */
  public long words() {
    return measurements.stream().mapToLong(MeasurementRows::words).sum();
  }

  public Schema schema() {
    return schema;
  }

  public EpochReports frames() {
    return reports;
  }
}
