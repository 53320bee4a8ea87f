package org.highwater.agent.handover;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameHead;
import org.jspecify.annotations.Nullable;

/**
 * One switch's folder of reports, with a file for each epoch. Only the process that holds its lock
 * touches it, so the files that a new holder finds are those of processes that have ended.
 *
 * <p>A file is its frames in order, each after its length and a CRC-32C. That covers the format,
 * the switch, the cluster and the file's name too, so a file of any other origin reads as damaged.
 * A file outlasts its process, and once it is synced a loss of power too.
 */
final class ReportFolder {
  /** Raise it when frames change in a way that a coordinator could misread. */
  private static final int FORMAT = 1;

  private static final int HEAD_BYTES = 2 * Integer.BYTES;
  private static final Pattern NAME = Pattern.compile("(\\d{1,15})-([0-9a-f]{16})");

  /** Twice what the spool leaves free, since a running switch needs the spool more. */
  private static final long RESERVE_BYTES = 2L << 30;

  private static final int RESERVE_ONE_IN = 10;

  /** One report, and the incarnation that measured it. */
  record Name(long epoch, long incarnation) {
    @Override
    public String toString() {
      return epoch + "-" + HexFormat.of().toHexDigits(incarnation);
    }
  }

  private final Path folder;
  private final int switchId;
  private volatile @Nullable FileChannel lock;
  private volatile boolean isClosed;

  ReportFolder(Path folder, int switchId) {
    this.folder = folder;
    this.switchId = switchId;
  }

  boolean isOwned() {
    return lock != null;
  }

  /**
   * Takes the lock, and returns what earlier processes left.
   *
   * @throws IOException also if another process has the folder
   */
  List<Name> own() throws IOException {
    Files.createDirectories(folder);
    FileChannel channel = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    try {
      if (isClosed || channel.tryLock() == null) {
        throw new IOException("another process of this switch is using it");
      }
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e instanceof IOException known ? known : new IOException("it is in use", e);
    }
    lock = channel;
    List<Name> found = new ArrayList<>();
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (name.matches()) {
          found.add(
              new Name(Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16)));
        }
      }
    }
    return found;
  }

  void append(Name name, String cluster, byte[] frame) throws IOException {
    File disk = folder.toFile();
    if (disk.getUsableSpace() < Math.min(RESERVE_BYTES, disk.getTotalSpace() / RESERVE_ONE_IN)) {
      throw new IOException("the disk is nearly full");
    }
    ByteBuffer record = ByteBuffer.allocate(HEAD_BYTES + frame.length);
    record.putInt(frame.length).putInt(checksum(name, cluster, frame)).put(frame);
    Files.write(folder.resolve(name.toString()), record.array(), CREATE, APPEND);
  }

  /** Every frame of a whole report that was made for these clusters, or else none. */
  List<byte[]> read(Name name, List<String> clusters) throws IOException {
    ByteBuffer rest = ByteBuffer.wrap(Files.readAllBytes(folder.resolve(name.toString())));
    List<byte[]> frames = new ArrayList<>();
    while (rest.remaining() > HEAD_BYTES) {
      int length = rest.getInt();
      int checksum = rest.getInt();
      if (length <= 0 || length > rest.remaining()) {
        break;
      }
      byte[] frame = new byte[length];
      rest.get(frame);
      if (clusters.stream().noneMatch(cluster -> checksum == checksum(name, cluster, frame))) {
        break;
      }
      FrameHead head = FrameHead.read(frame);
      if (head.sequence() != frames.size()) {
        break;
      }
      frames.add(frame);
      EpochTrailer seal = head.seal();
      if (seal != null) {
        return seal.isPartial() ? List.of() : frames;
      }
    }
    return List.of();
  }

  void sync(Name name) throws IOException {
    DurableFiles.sync(folder.resolve(name.toString()));
    DurableFiles.sync(folder);
  }

  void delete(Name name) throws IOException {
    Files.deleteIfExists(folder.resolve(name.toString()));
  }

  /** Gives up the lock. Any thread may call it. */
  void close() throws IOException {
    isClosed = true;
    FileChannel held = lock;
    if (held != null) {
      held.close();
    }
  }

  private int checksum(Name name, String cluster, byte[] frame) {
    CRC32C crc = new CRC32C();
    crc.update((FORMAT + " " + switchId + " " + cluster + " " + name).getBytes(UTF_8));
    crc.update(frame);
    return (int) crc.getValue();
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
