package org.highwater.wire.codec;

import org.highwater.wire.message.DownstreamOrBuilder;

/**
 * Which epoch each bit stands for, in the masks that tell a switch about the unfinished epochs. Of
 * more than {@link #BITS} epochs, they describe the oldest and the newest.
 */
public final class EpochMasks {
  public static final int BITS = Long.SIZE;
  private static final int OLDEST_BITS = 48;

  private EpochMasks() {}

  public static long epochOf(int bit, long windowStart, long undescribedEpochs) {
    return windowStart + bit + (bit < OLDEST_BITS ? 0 : undescribedEpochs);
  }

  /** False for an epoch that the message does not describe. */
  public static boolean contains(long mask, long epoch, DownstreamOrBuilder message) {
    long bit = epoch - message.getWindowStart();
    if (bit >= OLDEST_BITS) {
      bit -= message.getUndescribedEpochs();
      bit = bit < OLDEST_BITS ? -1 : bit;
    }
    return bit >= 0 && bit < BITS && (mask >>> bit & 1) != 0;
  }
}
