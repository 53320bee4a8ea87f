package org.highwater.traffic.pcap;

import org.highwater.traffic.packet.LinkType;

/**
 * An interface of a pcapng section, with its clock.
 *
 * @param ticksPerSecond a power of 10 or of 2
 */
record CaptureInterface(LinkType link, boolean edge, long ticksPerSecond, long offsetSeconds) {
  private static final long MAX_SECONDS = 1L << 48;

  /** Of an if_tsresol option, or 0 if there would be more than a long holds. */
  static long ticksPerSecond(int resolution) {
    int exponent = resolution & 0x7f;
    if (resolution >= 0x80) {
      return exponent > 62 ? 0 : 1L << exponent;
    }
    long ticks = exponent > 18 ? 0 : 1;
    for (int i = 0; i < exponent; i++) {
      ticks *= 10;
    }
    return ticks;
  }

  /** Cut to milliseconds; negative if before 1970 or absurdly late. */
  long timeMs(long unsignedTicks) {
    long seconds =
        unsignedTicks >= 0
            ? unsignedTicks / ticksPerSecond
            : Long.divideUnsigned(unsignedTicks, ticksPerSecond);
    if (seconds < 0
        || seconds > MAX_SECONDS
        || offsetSeconds > MAX_SECONDS
        || offsetSeconds < -MAX_SECONDS) {
      return -1;
    }
    return (seconds + offsetSeconds) * 1000 + millis(unsignedTicks - seconds * ticksPerSecond);
  }

  private long millis(long ticks) {
    if (ticksPerSecond % 1000 == 0) {
      return ticks / (ticksPerSecond / 1000);
    }
    int bits = Long.numberOfTrailingZeros(ticksPerSecond);
    return bits < 53
        ? ticks * 1000 / ticksPerSecond
        : Math.multiplyHigh(ticks, 1000) << (64 - bits) | (ticks * 1000) >>> bits;
  }
}
