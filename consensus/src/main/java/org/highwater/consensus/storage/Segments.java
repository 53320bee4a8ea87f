package org.highwater.consensus.storage;

import static java.util.Objects.requireNonNull;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.wire.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads Ratis's log files while Ratis is not running. */
final class Segments {
  /** How the segments end. */
  enum End {
    SOUND,
    BAD_ENTRY,
    /** Before the snapshot, or in an earlier term, so that none of them is needed. */
    SUPERSEDED
  }

  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);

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
      String[] range = rangeOf(segment);
      boolean open = isOpen(range);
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

  /**
   * Gives each segment a second name in another directory, since Ratis deletes one whose size it
   * cannot read. Returns the index of each one's last entry.
   *
   * @param mayCut whether a bad entry in the open segment is cut off, with all that follows it
   */
  static List<Long> keep(Path directory, Path kept, boolean mayCut) throws IOException {
    List<Long> lastIndexes = new ArrayList<>();
    List<LogSegmentPath> segments = list(directory);
    if (segments.isEmpty()) {
      return lastIndexes;
    }
    Files.createDirectory(kept);
    for (LogSegmentPath segment : segments) {
      String[] range = rangeOf(segment);
      long last = isOpen(range) ? lastSoundIndex(segment, mayCut) : Long.parseLong(range[2]);
      if (last >= 0) {
        linkOrCopy(segment.getPath(), kept.resolve(segment.getPath().getFileName()));
        lastIndexes.add(last);
      }
    }
    DurableFiles.sync(kept);
    DurableFiles.sync(requireNonNull(kept.getParent()));
    return lastIndexes;
  }

  /** A copy that a crash cut short is never put back, since Ratis has then deleted nothing. */
  private static void linkOrCopy(Path file, Path second) throws IOException {
    try {
      Files.createLink(second, file);
    } catch (FileSystemException | UnsupportedOperationException noLinks) {
      DurableFiles.sync(Files.copy(file, second));
    }
  }

  /** Returns -1 if the open segment has no sound entry. */
  private static long lastSoundIndex(LogSegmentPath segment, boolean mayCut) throws IOException {
    AtomicLong last = new AtomicLong(-1);
    AtomicLong entries = new AtomicLong();
    AtomicLong bytes = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
    try {
      parse(
          segment,
          entry -> {
            last.set(entry.getIndex());
            entries.incrementAndGet();
            // Its length, the entry and its checksum.
            bytes.addAndGet(CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES);
          });
    } catch (IOException e) {
      if (!mayCut || !isBadEntry(e, segment, entries.get())) {
        throw e;
      }
      LOG.warn("Cutting a bad entry off {}, after {} sound ones", segment.getPath(), entries);
      try (FileChannel file = FileChannel.open(segment.getPath(), StandardOpenOption.WRITE)) {
        file.truncate(entries.get() == 0 ? 0 : bytes.get()).force(true);
      }
    }
    return last.get();
  }

  /** Puts back the kept segments that have been deleted, and drops the second names. */
  static void putBack(Path directory, Path kept) throws IOException {
    for (Path file : DurableFiles.children(kept)) {
      Path first = directory.resolve(file.getFileName());
      try {
        // Only its success shows that the second name is not the last.
        Files.readAttributes(first, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      } catch (NoSuchFileException deleted) {
        DurableFiles.move(file, first);
        LOG.warn("Put back {}, which was deleted after an error in reading it", file.getFileName());
      }
      Files.deleteIfExists(file);
    }
    if (Files.deleteIfExists(kept)) {
      DurableFiles.sync(requireNonNull(kept.getParent()));
    }
  }

  private static String[] rangeOf(LogSegmentPath segment) {
    return segment.getPath().getFileName().toString().split("[_-]");
  }

  private static boolean isOpen(String[] range) {
    return range[1].equals("inprogress");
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
