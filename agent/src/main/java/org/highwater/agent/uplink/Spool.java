package org.highwater.agent.uplink;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.highwater.core.plan.Budgets;
import org.jspecify.annotations.Nullable;

/**
 * Room on disk for the frames that one switch's {@link SendBuffer} cannot keep in memory. The
 * switch's thread gives out pages of one file, lowest first, and never waits for the disk: another
 * thread reads and writes, in the order in which it was asked.
 */
public final class Spool {
  private static final int PAGE_BYTES = 4_096;

  /** The file. Only the spool's executor calls it. */
  public interface Storage {
    void write(long position, byte[] bytes) throws IOException;

    byte[] read(long position, int length) throws IOException;

    /** Gives back the room beyond that size. */
    void truncate(long size);
  }

  /** Where one frame lies. */
  static final class Extent {
    private final int firstPage;
    private final int length;

    /** Only the executor touches it. */
    private int checksum;

    private Extent(int firstPage, int length) {
      this.firstPage = firstPage;
      this.length = length;
    }

    private long position() {
      return (long) firstPage * PAGE_BYTES;
    }

    private int endPage() {
      return firstPage + pagesFor(length);
    }
  }

  private final Storage storage;
  private final Executor executor;
  private final BitSet usedPages = new BitSet(0);
  private long bytes;

  /**
   * @param executor runs tasks one at a time, in order
   */
  public Spool(Storage storage, Executor executor) {
    this.storage = storage;
    this.executor = executor;
  }

  /** What its frames take. */
  long bytes() {
    return bytes;
  }

  /** Returns null if the spool is at its limit. */
  @Nullable Extent allocate(int length) {
    int first = usedPages.nextClearBit(0);
    for (int used; (used = usedPages.nextSetBit(first)) >= 0 && used - first < pagesFor(length); ) {
      first = usedPages.nextClearBit(used);
    }
    Extent extent = new Extent(first, length);
    if (extent.position() + length > Budgets.SPOOL_BYTES) {
      return null;
    }
    usedPages.set(first, extent.endPage());
    bytes += length;
    return extent;
  }

  void free(List<Extent> extents) {
    int pagesBefore = usedPages.length();
    for (Extent extent : extents) {
      usedPages.clear(extent.firstPage, extent.endPage());
      bytes -= extent.length;
    }
    if (usedPages.length() < pagesBefore) {
      long size = (long) usedPages.length() * PAGE_BYTES;
      executor.execute(() -> storage.truncate(size));
    }
  }

  /** Writes each frame to the extent of the same index. */
  CompletableFuture<Void> write(List<Extent> extents, List<byte[]> frames) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            for (int i = 0; i < frames.size(); i++) {
              extents.get(i).checksum = checksumOf(frames.get(i));
              storage.write(extents.get(i).position(), frames.get(i));
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  /** Fails unless every frame is exactly as it was written. */
  CompletableFuture<List<byte[]>> read(List<Extent> extents) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<byte[]> frames = new ArrayList<>();
          try {
            for (Extent extent : extents) {
              frames.add(storage.read(extent.position(), extent.length));
              if (checksumOf(frames.getLast()) != extent.checksum) {
                throw new IOException("a spooled frame fails its checksum");
              }
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return frames;
        },
        executor);
  }

  private static int pagesFor(int length) {
    return Math.ceilDiv(length, PAGE_BYTES);
  }

  private static int checksumOf(byte[] frame) {
    CRC32C crc = new CRC32C();
    crc.update(frame);
    return (int) crc.getValue();
  }
}
