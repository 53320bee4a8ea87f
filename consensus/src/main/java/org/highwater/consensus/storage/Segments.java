package org.highwater.consensus.storage;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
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
  /** How the segments end. */
  enum End {
    SOUND,
    BAD_ENTRY,
    /** Before the snapshot, or in an earlier term, so that none of them is needed. */
    SUPERSEDED
  }

  private Segments() {}

  /**
   * Gives the entries after a snapshot, in order. Only the open segment may end in a bad entry, as
   * after a kill in mid-write. If that hides real damage the disk is merely old, and recovery
   * assumes that of every disk.
   */
  static End read(Path directory, LogPosition snapshot, Consumer<LogEntryProto> reader)
      throws IOException {
    List<LogSegmentPath> segments = list(directory);
    long snapshotIndex = snapshot.index();
    AtomicLong next = new AtomicLong(-1);
    AtomicLong lastTerm = new AtomicLong(snapshot.term());
    boolean badEntry = false;
    for (LogSegmentPath segment : segments) {
      String[] range = segment.getPath().getFileName().toString().split("[_-]");
      boolean open = range[1].equals("inprogress");
      long first = Long.parseLong(range[open ? 2 : 1]);
      if (next.get() < 0 ? first > snapshotIndex + 1 : first != next.get()) {
        throw new IOException("entries are missing before " + segment.getPath());
      }
      next.set(first);
      try {
        parse(
            segment,
            entry -> {
              next.set(entry.getIndex() + 1);
              lastTerm.set(entry.getTerm());
              if (entry.getIndex() > snapshotIndex && entry.getTerm() >= snapshot.term()) {
                reader.accept(entry);
              }
            });
      } catch (IOException e) {
        if (!open || !isBadEntry(e, segment, next.get() - first)) {
          throw e;
        }
        badEntry = true;
      }
      if (!open && next.get() != Long.parseLong(range[2]) + 1) {
        throw new IOException(segment.getPath() + " is cut short");
      }
    }
    if (!segments.isEmpty() && (next.get() <= snapshotIndex || lastTerm.get() < snapshot.term())) {
      return End.SUPERSEDED;
    }
    return badEntry ? End.BAD_ENTRY : End.SOUND;
  }

  /**
   * Ratis reports a bad entry and an error in reading alike. Only the first may cost entries, so
   * the whole file must be readable, and fail at the same entry again.
   */
  private static boolean isBadEntry(IOException failure, LogSegmentPath segment, long soundEntries)
      throws IOException {
    if (failure instanceof FileNotFoundException || failure instanceof FileSystemException) {
      return false;
    }
    Files.copy(segment.getPath(), OutputStream.nullOutputStream());
    AtomicLong entries = new AtomicLong();
    try {
      parse(segment, entry -> entries.incrementAndGet());
      return false;
    } catch (IOException again) {
      return entries.get() == soundEntries;
    }
  }

  private static void parse(LogSegmentPath segment, Consumer<LogEntryProto> reader)
      throws IOException {
    LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        SizeInBytes.valueOf(LogDisk.MAX_ENTRY_BYTES),
        CorruptionPolicy.EXCEPTION,
        null,
        reader);
  }

  /** Throws unless every file has a size, and the newest segment can be read to its end. */
  static void requireReadable(Path directory) throws IOException {
    List<LogSegmentPath> segments = list(directory);
    if (!segments.isEmpty()) {
      Files.copy(segments.get(segments.size() - 1).getPath(), OutputStream.nullOutputStream());
    }
  }

  /** The oldest goes first, so that a crash leaves no gap between those that remain. */
  static void deleteAll(Path directory) throws IOException {
    for (LogSegmentPath segment : list(directory)) {
      DurableFiles.delete(segment.getPath());
    }
  }

  private static List<LogSegmentPath> list(Path directory) throws IOException {
    List<Path> files = DurableFiles.children(directory);
    for (Path file : files) {
      // This throws where Ratis would take the size to be 0, and delete the file as empty.
      Files.size(file);
    }
    return files.stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }
}
