package org.highwater.agent.uplink;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Spool}'s file, which exists only while it holds a frame. It is unlinked as soon as it is
 * open and is never synced, since its frames belong to one incarnation of the switch. So a crash
 * leaves nothing behind, and two processes with one folder never meet.
 */
public final class SpoolFile implements Spool.Storage {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolFile.class);

  /** Others on the disk keep this much, or a twentieth of a small disk. Chosen by judgement. */
  private static final long RESERVE_BYTES = 1L << 30;

  private static final int RESERVE_ONE_IN = 20;

  /** One thread serves all of a process's switches, and runs only while one of them spools. */
  private static final Executor THREAD =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new DefaultThreadFactory("spool", true));

  private final Path folder;
  private final Consumer<String> warnings;
  private @Nullable FileChannel file;
  private boolean hasWarned;

  SpoolFile(Path folder) {
    this(folder, LOG::warn);
  }

  SpoolFile(Path folder, Consumer<String> warnings) {
    this.warnings = warnings;
    this.folder = folder.toAbsolutePath();
  }

  /** Returns a spool for one switch. It touches the folder only when that switch overflows. */
  public static Spool in(Path folder) {
    return new Spool(new SpoolFile(folder), THREAD);
  }

  @Override
  public void write(long position, byte[] bytes) throws IOException {
    try {
      if (file == null) {
        Path name = Files.createTempFile(folder, "switch-", ".spool");
        file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE);
      }
      File disk = folder.toFile();
      boolean grows = position + bytes.length > file.size();
      if (grows
          && disk.getUsableSpace()
              < Math.min(RESERVE_BYTES, disk.getTotalSpace() / RESERVE_ONE_IN)) {
        throw new IOException("the disk is nearly full");
      }
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest, position + rest.position());
      }
      // The next fault is news once the disk has given more room.
      hasWarned &= !grows;
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        warnings.accept(
            "Cannot spool reports in %s, so an outage may lose them: %s".formatted(folder, e));
      }
      throw e;
    }
  }

  @Override
  public byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
      if (file == null || file.read(rest, position + rest.position()) < 0) {
        throw new EOFException("the spool ends before a frame does");
      }
    }
    return bytes;
  }

  @Override
  public void truncate(long size) {
    FileChannel open = file;
    try {
      if (open != null && size == 0) {
        file = null;
        open.close();
      } else if (open != null) {
        open.truncate(size);
      }
    } catch (IOException e) {
      LOG.warn("Cannot shorten the spool in {}: {}", folder, e.toString());
    }
  }
}
