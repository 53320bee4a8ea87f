package org.highwater.coordinator.monitor;

import com.sun.management.ThreadMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Brings G1's next young collection forward, if it would otherwise come within an epoch. With
 * thousands of switches one takes 30 to 60 ms, and is likeliest at a close, where the most is
 * allocated and where every answer waits for whichever coordinator is stopped.
 *
 * <p>Java has no call for a young collection alone. {@link System#gc} also marks the whole heap, at
 * several times the cost. So this uses up the rest of the eden. journal/coordinator-cpu.md has the
 * measurements. Used by one thread.
 */
final class YoungGeneration {
  /** With less allocated in an epoch, collections are rare and brief. Chosen by judgement. */
  private static final long LEAST_EPOCH_BYTES = 128 << 20;

  /** Under half of G1's smallest region, or it would be allocated outside the eden. */
  private static final int FILLER_BYTES = 256 << 10;

  private final MemoryPoolMXBean eden;
  private final GarbageCollectorMXBean collector;
  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private long allocatedBytes = threads.getTotalThreadAllocatedBytes();

  /** Is never read. It keeps the compiler from dropping the allocations. */
  @SuppressWarnings("UnusedVariable")
  private volatile byte @Nullable [] filler;

  private YoungGeneration(MemoryPoolMXBean eden, GarbageCollectorMXBean collector) {
    this.eden = eden;
    this.collector = collector;
  }

  /** Empty under another collector. */
  static Optional<YoungGeneration> ofG1() {
    Optional<GarbageCollectorMXBean> collector =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(each -> each.getName().equals("G1 Young Generation"))
            .findAny();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(each -> each.getName().equals("G1 Eden Space"))
        .findAny()
        .flatMap(eden -> collector.map(found -> new YoungGeneration(eden, found)));
  }

  /** Call it once an epoch, when a pause does no harm. */
  void collectIfDue() {
    if (isDue(threads.getTotalThreadAllocatedBytes() - allocatedBytes, eden.getUsage())) {
      collect();
    }
    allocatedBytes = threads.getTotalThreadAllocatedBytes();
  }

  /** An eden that is nearly empty, or that an epoch fills twice over, would gain nothing. */
  static boolean isDue(long lastEpochBytes, MemoryUsage eden) {
    return lastEpochBytes >= LEAST_EPOCH_BYTES
        && lastEpochBytes > eden.getCommitted() - eden.getUsed()
        && lastEpochBytes < 2 * eden.getCommitted()
        && eden.getUsed() > eden.getCommitted() / 4;
  }

  /** It gives up once it has allocated twice the eden's size. */
  void collect() {
    long before = collector.getCollectionCount();
    long leftBytes = 2 * eden.getUsage().getCommitted();
    for (; leftBytes > 0 && collector.getCollectionCount() == before; leftBytes -= FILLER_BYTES) {
      filler = new byte[FILLER_BYTES];
    }
    filler = null;
  }
}
