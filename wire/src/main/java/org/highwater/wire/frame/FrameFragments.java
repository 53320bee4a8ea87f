package org.highwater.wire.frame;

import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.Messages;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a frame into fragments, and puts those of one connection together again. A switch sends
 * fragments when its pacer has room for only part of a frame. Whole frames alone would leave up to
 * a sixth of a full uplink unused.
 *
 * <p>A fragment is its kind, the frame's length and the fragment's offset as varints, and its
 * bytes. The fragments of a frame come in order, and an offset of 0 discards an unfinished frame.
 */
public final class FrameFragments {
  /** The kind, and two varints of up to 3 bytes. */
  public static final int MAX_HEADER_BYTES = 7;

  /** Null between frames, since a coordinator has thousands of connections. */
  private @Nullable ByteSink received;

  /** The message that carries so many bytes of the frame, from that offset. */
  public static byte[] cut(byte[] frame, int offset, int bytes) {
    return new ByteSink()
        .oneByte(Messages.FRAGMENT)
        .varint(frame.length)
        .varint(offset)
        .append(frame, offset, bytes)
        .toArray();
  }

  /** Returns the message that this one completes, or null. Any other kind is complete as it is. */
  public byte @Nullable [] reassemble(byte[] message) {
    if (message.length == 0 || message[0] != Messages.FRAGMENT) {
      return message;
    }
    ByteSource source = new ByteSource(message);
    source.skip(1);
    int length = source.varintUpTo(Messages.MAX_UPSTREAM_BYTES);
    int offset = source.varintUpTo(length);
    ByteSink frame = offset == 0 ? new ByteSink() : received;
    if (frame == null || frame.size() != offset || offset + source.remaining() > length) {
      throw new BadFrameException("a fragment does not continue its frame");
    }
    frame.append(message, source.position(), source.remaining());
    received = frame.size() < length ? frame : null;
    return received == null ? frame.toArray() : null;
  }
}
