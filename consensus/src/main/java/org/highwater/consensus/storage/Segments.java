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
    /** In a write that a crash cut short, and that was therefore never acknowledged. */
    TORN,
    /** In entries that were written whole, and may have been acknowledged, but cannot be read. */
    DAMAGED
  }

  /**
   * What a reading found.
   *
   * @param superseded the segments that Ratis must not see beside the snapshot, in an order in
   *     which a crash amid their deletion does no harm
   */
  record Reading(End end, List<Path> superseded) {}

  /** The sound entries with which a segment begins, and what follows them. */
  private record Scan(long entries, long bytes, End end) {}

  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);

  private Segments() {}

  /**
   * Gives the entries that belong to one log with a snapshot, in order.
   *
   * <p>Beneath the snapshot, those are the entries of its own term, since one leader wrote them
   * all. One of another term may never have been committed. Beyond the snapshot, they are the
   * entries that do not follow from another entry in its place. Ratis begins a segment with each
   * term.
   */
  static Reading read(Path directory, LogPosition snapshot, Consumer<LogEntryProto> reader)
      throws IOException {
    List<Path> files = new ArrayList<>();
    int unproven = 0;
    boolean parted = false;
    long next = -1;
    End end = End.SOUND;
    for (LogSegmentPath segment : list(directory)) {
      long first = firstIndex(segment);
      if (next < 0 ? first > snapshot.index() + 1 : first != next) {
        throw new IOException("entries are missing before " + segment.getPath());
      }
      List<LogEntryProto> entries = new ArrayList<>();
      end = scan(segment, entries::add).end();
      next = first + entries.size();
      files.add(segment.getPath());
      long term = entries.isEmpty() ? snapshot.term() : entries.getLast().getTerm();
      if (first > snapshot.index()) {
        parted |= term < snapshot.term();
      } else if (term != snapshot.term()) {
        parted |= next > snapshot.index() + 1;
        unproven = files.size();
      }
      if (!parted && unproven < files.size()) {
        entries.forEach(reader);
      }
    }
    return new Reading(
        end, parted || next <= snapshot.index() ? files.reversed() : files.subList(0, unproven));
  }

  /** Throws unless a closed segment has all its entries. */
  private static Scan scan(LogSegmentPath segment, Consumer<LogEntryProto> reader)
      throws IOException {
    String[] range = rangeOf(segment);
    AtomicLong entries = new AtomicLong();
    AtomicLong bytes = new AtomicLong(SegmentedRaftLogFormat.getHeaderLength());
    End end = End.SOUND;
    try {
      parse(
          segment,
          entry -> {
            entries.incrementAndGet();
            // Its length, the entry and its checksum.
            bytes.addAndGet(CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES);
            reader.accept(entry);
          });
    } catch (IOException e) {
      if (!isOpen(range) || !isBadEntry(e, segment, entries.get())) {
        throw e;
      }
      end = End.TORN;
    }
    if (isOpen(range)) {
      // Even if Ratis saw no error: it ignores an entry whose length passes the file's end.
      if (!SegmentTail.isTorn(Files.readAllBytes(segment.getPath()), bytes.intValue())) {
        end = End.DAMAGED;
      }
    } else if (firstIndex(segment) + entries.get() != Long.parseLong(range[2]) + 1) {
      throw new IOException(segment.getPath() + " is cut short");
    }
    return new Scan(entries.get(), bytes.get(), end);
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
   * @param mayCut whether a torn write is cut off the open segment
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
    Scan sound = scan(segment, entry -> {});
    if (sound.end() == End.TORN && mayCut) {
      LOG.warn("Cutting a torn write off {}, after {} entries", segment.getPath(), sound.entries());
      try (FileChannel file = FileChannel.open(segment.getPath(), StandardOpenOption.WRITE)) {
        file.truncate(sound.entries() == 0 ? 0 : sound.bytes()).force(true);
      }
    } else if (sound.end() != End.SOUND) {
      throw new IOException(segment.getPath() + " has gone bad since it was checked");
    }
    return sound.entries() == 0 ? -1 : firstIndex(segment) + sound.entries() - 1;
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

  private static long firstIndex(LogSegmentPath segment) {
    String[] range = rangeOf(segment);
    return Long.parseLong(range[isOpen(range) ? 2 : 1]);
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
