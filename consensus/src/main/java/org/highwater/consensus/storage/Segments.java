package org.highwater.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.highwater.consensus.recovery.LogPosition;

/** Reads Ratis's log files while Ratis is not running. */
final class Segments {
  private Segments() {}

  /**
   * Gives the entries after a snapshot, in order. Only the open segment may end in a bad entry, as
   * after a kill in mid-write. If that hides real damage the disk is merely old, and recovery
   * assumes that of every disk.
   *
   * @return whether there are segments and the snapshot supersedes them all, as they end before it
   *     or in an earlier term
   */
  static boolean read(Path directory, LogPosition snapshot, Consumer<LogEntryProto> reader)
      throws IOException {
    List<LogSegmentPath> segments = list(directory);
    long snapshotIndex = snapshot.index();
    AtomicLong next = new AtomicLong(-1);
    AtomicLong lastTerm = new AtomicLong(snapshot.term());
    for (LogSegmentPath segment : segments) {
      String[] range = segment.getPath().getFileName().toString().split("[_-]");
      boolean open = range[1].equals("inprogress");
      long first = Long.parseLong(range[open ? 2 : 1]);
      if (next.get() < 0 ? first > snapshotIndex + 1 : first != next.get()) {
        throw new IOException("entries are missing before " + segment.getPath());
      }
      next.set(first);
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          SizeInBytes.valueOf(LogDisk.MAX_ENTRY_BYTES),
          open ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
          null,
          entry -> {
            next.set(entry.getIndex() + 1);
            lastTerm.set(entry.getTerm());
            if (entry.getIndex() > snapshotIndex && entry.getTerm() >= snapshot.term()) {
              reader.accept(entry);
            }
          });
      if (!open && next.get() != Long.parseLong(range[2]) + 1) {
        throw new IOException(segment.getPath() + " is cut short");
      }
    }
    return !segments.isEmpty() && (next.get() <= snapshotIndex || lastTerm.get() < snapshot.term());
  }

  /** The oldest goes first, so that a crash leaves no gap between those that remain. */
  static void deleteAll(Path directory) throws IOException {
    for (LogSegmentPath segment : list(directory)) {
      DurableFiles.delete(segment.getPath());
    }
  }

  private static List<LogSegmentPath> list(Path directory) throws IOException {
    return DurableFiles.children(directory).stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }
}
