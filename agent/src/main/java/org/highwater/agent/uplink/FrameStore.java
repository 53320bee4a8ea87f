package org.highwater.agent.uplink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.highwater.core.plan.Budgets;
import org.jspecify.annotations.Nullable;

/**
 * Holds the bytes of a {@link SendBuffer}'s frames, each in memory or in the {@link Spool}. It has
 * at most one write and one read under way, so a disk that stalls ties up a bounded part of the
 * memory.
 */
final class FrameStore {
  /** Half a second of the uplink, so a disk may take that long over a read. */
  static final int READ_AHEAD_BYTES = Budgets.UPLINK_BYTES_PER_SECOND / 2;

  /** A second of the uplink, so a disk may take that long over a write. */
  private static final int WRITE_BYTES = Budgets.UPLINK_BYTES_PER_SECOND;

  /** One frame. */
  static final class Entry {
    final int length;

    /** Null once it is spooled or released. */
    private byte @Nullable [] bytes;

    /** Null until its write has ended. */
    private Spool.@Nullable Extent extent;

    private boolean isBeingWritten;

    private Entry(byte[] bytes) {
      this.bytes = bytes;
      length = bytes.length;
    }

    /** Whether it takes memory that releasing it would free. */
    boolean isOnlyInMemory() {
      return bytes != null && !isBeingWritten;
    }
  }

  private record Write(
      List<Entry> entries, List<Spool.Extent> extents, CompletableFuture<Void> result) {}

  private record Read(List<Entry> entries, CompletableFuture<List<byte[]>> result) {}

  private final EventCounters events;
  private @Nullable Spool spool;
  private @Nullable Write write;
  private @Nullable Read read;
  private int memoryBytes;

  FrameStore(EventCounters events) {
    this.events = events;
  }

  void spoolTo(Spool spool) {
    this.spool = spool;
  }

  /** Without those that were read back, which take at most {@link #READ_AHEAD_BYTES}. */
  int memoryBytes() {
    return memoryBytes;
  }

  long spooledBytes() {
    return spool == null ? 0 : spool.bytes();
  }

  boolean isWriting() {
    return write != null;
  }

  boolean isReading() {
    return read != null && !read.result().isDone();
  }

  Entry add(byte[] frame) {
    memoryBytes += frame.length;
    return new Entry(frame);
  }

  /** Begins to write the first of these that are in memory. Call it when no write is under way. */
  void spill(Stream<Entry> candidates) {
    if (spool == null) {
      return;
    }
    List<Entry> entries = new ArrayList<>();
    List<Spool.Extent> extents = new ArrayList<>();
    for (Entry entry : firstOf(candidates.filter(Entry::isOnlyInMemory), WRITE_BYTES)) {
      Spool.Extent extent = spool.allocate(entry.length);
      if (extent != null) {
        entry.isBeingWritten = true;
        entries.add(entry);
        extents.add(extent);
      }
    }
    if (!entries.isEmpty()) {
      List<byte[]> frames = entries.stream().map(entry -> requireNonNull(entry.bytes)).toList();
      write = new Write(entries, extents, spool.write(extents, frames));
    }
  }

  /**
   * Frees the memory of a write that has succeeded. The frames of one that has failed stay in
   * memory.
   *
   * @return whether a write has succeeded since the last call
   */
  boolean finishWrite() {
    Write ended = write;
    if (ended == null || !ended.result().isDone()) {
      return false;
    }
    write = null;
    boolean failed = ended.result().isCompletedExceptionally();
    events.count("spool_writes_failed", failed ? 1 : 0);
    List<Spool.Extent> unused = new ArrayList<>();
    for (int i = 0; i < ended.entries().size(); i++) {
      Entry entry = ended.entries().get(i);
      entry.isBeingWritten = false;
      if (failed || entry.bytes == null) {
        unused.add(ended.extents().get(i));
      } else {
        entry.extent = ended.extents().get(i);
        entry.bytes = null;
      }
      memoryBytes -= entry.bytes == null ? entry.length : 0;
    }
    requireNonNull(spool).free(unused);
    return !failed;
  }

  /** The frame's bytes, or null if it is spooled and has not been read back. */
  byte @Nullable [] bytesOf(Entry entry) {
    if (entry.bytes != null) {
      return entry.bytes;
    }
    return read != null
            && read.entries().contains(entry)
            && read.result().isDone()
            && !read.result().isCompletedExceptionally()
        ? read.result().resultNow().get(read.entries().indexOf(entry))
        : null;
  }

  /** Whether the last read was for this frame, and has failed. */
  boolean isUnreadable(Entry entry) {
    return read != null
        && read.result().isCompletedExceptionally()
        && read.entries().contains(entry);
  }

  /** Begins to read back the first of these that are spooled, unless a read is under way. */
  void readAhead(Stream<Entry> wanted) {
    if (!isReading()) {
      List<Entry> entries = firstOf(wanted.filter(each -> each.extent != null), READ_AHEAD_BYTES);
      List<Spool.Extent> extents =
          entries.stream().map(entry -> requireNonNull(entry.extent)).toList();
      read = new Read(entries, requireNonNull(spool).read(extents));
    }
  }

  void release(List<Entry> entries) {
    List<Spool.Extent> extents = new ArrayList<>();
    for (Entry entry : entries) {
      memoryBytes -= entry.isOnlyInMemory() ? entry.length : 0;
      entry.bytes = null;
      if (entry.extent != null) {
        extents.add(entry.extent);
      }
    }
    if (!extents.isEmpty()) {
      requireNonNull(spool).free(extents);
      read = isReading() || spooledBytes() > 0 ? read : null;
    }
  }

  /** Gives back the pages of a write that is under way, for an owner that will not call again. */
  void close() {
    if (write != null) {
      requireNonNull(spool).free(write.extents());
      write = null;
    }
    spool = null;
  }

  /** As many as fit in so many bytes, and at least one. */
  private static List<Entry> firstOf(Stream<Entry> entries, int limitBytes) {
    List<Entry> first = new ArrayList<>();
    int bytes = 0;
    for (var all = entries.iterator(); all.hasNext(); ) {
      Entry entry = all.next();
      bytes += entry.length;
      if (bytes > limitBytes && !first.isEmpty()) {
        break;
      }
      first.add(entry);
    }
    return first;
  }
}
