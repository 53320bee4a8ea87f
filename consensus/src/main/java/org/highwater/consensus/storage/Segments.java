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

/** Reads Ratis's log files while Ratis is not running. */
final class Segments {
  private Segments() {}

  /**
   * Gives the entries after a snapshot, in order. Only the open segment may end in a bad entry, as
   * after a kill in mid-write. If that hides real damage the disk is merely old, and recovery
   * assumes that of every disk.
   */
  static void read(Path directory, long snapshotIndex, Consumer<LogEntryProto> reader)
      throws IOException {
    List<LogSegmentPath> segments =
        DurableFiles.children(directory).stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    AtomicLong next = new AtomicLong(-1);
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
            if (entry.getIndex() > snapshotIndex) {
              reader.accept(entry);
            }
          });
      if (!open && next.get() != Long.parseLong(range[2]) + 1) {
        throw new IOException(segment.getPath() + " is cut short");
      }
    }
  }
}
