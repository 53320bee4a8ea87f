package org.highwater.traffic.pcap;

import org.highwater.traffic.pcap.FrameDecoder.Drops;
import org.jspecify.annotations.Nullable;

/** What one interface of a pcapng section has declared of its drops. */
final class DropCounts {
  // As its last statistics block had them.
  private long atCard;
  private long inKernel;
  private long statisticsMs;

  private long lastPacketMs;
  private long accountedMs;

  /** It has declared all of its drops before this time; 0 if it has given no count. */
  long accountedMs() {
    return accountedMs;
  }

  /** Takes a packet, and its count of the drops since the one before, or -1 if it has none. */
  @Nullable Drops packet(long timeMs, long count) {
    Drops drops = count <= 0 ? null : new Drops(lastPacketMs, timeMs, 0, plausible(count));
    lastPacketMs = timeMs;
    accountedMs = count < 0 || statisticsMs > 0 ? accountedMs : timeMs;
    return drops;
  }

  /** Takes a statistics block, whose counts are totals. One that it lacks is -1. */
  Drops statistics(long timeMs, long cardTotal, long kernelTotal) {
    Drops drops =
        new Drops(
            statisticsMs,
            Math.max(timeMs, lastPacketMs),
            rise(atCard, cardTotal),
            rise(inKernel, kernelTotal));
    atCard = cardTotal < 0 ? atCard : cardTotal;
    inKernel = kernelTotal < 0 ? inKernel : kernelTotal;
    // A writer may leave the block's time out.
    statisticsMs = timeMs > 0 ? timeMs : lastPacketMs;
    accountedMs = statisticsMs;
    return drops;
  }

  /** A total that falls has begun again from 0. */
  private static long rise(long before, long total) {
    return plausible(total < before ? total : total - before);
  }

  /** No bound is of use beyond this, and their bytes still fit in a long. */
  private static long plausible(long frames) {
    return Math.clamp(frames, 0, 1L << 44);
  }
}
