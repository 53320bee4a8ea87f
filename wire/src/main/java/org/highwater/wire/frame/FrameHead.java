package org.highwater.wire.frame;

import java.nio.ByteBuffer;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * The start of a {@link Frame}, which is all that a coordinator reads to store it.
 *
 * @param sequence counts a switch's frames of the epoch from 0
 * @param seal null unless this is the epoch's last frame
 */
public record FrameHead(long epoch, int sequence, @Nullable EpochTrailer seal) {
  public static final int MAX_SEQUENCE = Budgets.FRAMES_PER_EPOCH - 1;

  public static FrameHead read(byte[] message) {
    return read(new ByteSource(message));
  }

  /** From the rest of a buffer that has an array. The buffer does not move. */
  public static FrameHead read(ByteBuffer message) {
    return read(sourceOf(message));
  }

  /** Where in such a buffer's array the head ends. */
  public static int endIn(ByteBuffer message) {
    ByteSource source = sourceOf(message);
    read(source);
    return source.position();
  }

  private static ByteSource sourceOf(ByteBuffer message) {
    byte[] bytes = message.array();
    int from = message.arrayOffset() + message.position();
    return new ByteSource(bytes).reset(bytes, from, from + message.remaining());
  }

  static FrameHead read(ByteSource source) {
    source.skip(1);
    long epoch = source.varint();
    int sequenceAndSeal = source.varintUpTo(2 * MAX_SEQUENCE + 1);
    return new FrameHead(
        epoch, sequenceAndSeal / 2, sequenceAndSeal % 2 == 0 ? null : Frame.readSeal(source));
  }
}
