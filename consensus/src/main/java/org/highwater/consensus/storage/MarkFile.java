package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.MachineGeneration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link DurabilityMark} in a file on tmpfs, which is private and locked. A write
 * takes two system calls, and waits for no device. Safe for any thread.
 *
 * <p>Its layout is: length (4 bytes), checksum (4), content. The checksum also covers the boot id
 * and the hypervisor's generation counter, so a mark from another life of the machine is no mark.
 */
public final class MarkFile implements DurabilityMark.Memory, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * Taken at the start, so that a tmpfs which fills later fails no write. A seat needs under 1 kB.
   */
  private static final int RESERVED_BYTES = 16 << 10;

  private final @Nullable RandomAccessFile file;
  private final String bootId;
  private final MachineGeneration machine;

  private MarkFile(@Nullable RandomAccessFile file, String bootId, MachineGeneration machine) {
    this.file = file;
    this.bootId = bootId;
    this.machine = machine;
  }

  /**
   * If that file cannot be trusted with a mark, the result keeps none, and every start is suspect.
   */
  public static MarkFile open(Path path, MachineGeneration machine) {
    try {
      requirePrivateMemory(requireNonNull(path.getParent()));
      String bootId = Files.readString(BOOT_ID);
      return new MarkFile(lock(path), bootId, machine);
    } catch (IOException e) {
      LOG.warn(
          "Cannot keep a durability mark in {}, so each restart of this process will count as a reboot: {}",
          path,
          e.toString());
      return new MarkFile(null, "", machine);
    }
  }

  private static void requirePrivateMemory(Path directory) throws IOException {
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(PRIVATE));
    PosixFileAttributes facts =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!facts.owner().equals(Files.getOwner(Path.of("/proc/self")))
        || facts.permissions().contains(PosixFilePermission.GROUP_WRITE)
        || facts.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
      throw new IOException("another user may write to its directory");
    }
    if (!Files.getFileStore(directory).type().equals("tmpfs")) {
      throw new IOException("it is not on a tmpfs");
    }
  }

  private static RandomAccessFile lock(Path path) throws IOException {
    RandomAccessFile file = LockedFiles.open(path);
    try {
      file.seek(file.length());
      file.write(new byte[(int) Math.max(0, RESERVED_BYTES - file.length())]);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public synchronized Optional<byte[]> read() {
    if (file == null) {
      return Optional.empty();
    }
    try {
      file.seek(0);
      int length = file.readInt();
      int checksum = file.readInt();
      if (length <= 0 || length > file.length() - HEADER_BYTES) {
        return Optional.empty();
      }
      byte[] content = new byte[length];
      file.readFully(content);
      return checksum == checksum(content) ? Optional.of(content) : Optional.empty();
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  @Override
  public synchronized void write(byte[] content) {
    if (file != null) {
      ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + content.length);
      try {
        file.seek(0);
        file.write(out.putInt(content.length).putInt(checksum(content)).put(content).array());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private int checksum(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update((bootId + machine.accepted().orElse(0)).getBytes(UTF_8));
    crc.update(content);
    return (int) crc.getValue();
  }

  /** The mark stays, for the next process. */
  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
