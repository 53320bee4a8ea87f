package org.highwater.consensus.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.highwater.wire.codec.BadFrameException;

/**
 * One message between two coordinators' logs. Its layout is: kind (1 byte), call (8), history (8),
 * body.
 *
 * @param call pairs a reply with its request
 * @param history the number of the history that the sender belongs to
 */
record LinkMessage(
    MessageKind kind,
    long call,
    long history,
    @SuppressWarnings("ArrayRecordComponent") byte[] body) {
  /** A batch of entries can end with one of the largest size, which is 16 MiB. */
  static final int MAX_BYTES = 32 << 20;

  private static final int HEADER_BYTES = 17;
  private static final MessageKind[] KINDS = MessageKind.values();

  /** Throws {@link BadFrameException} if the bytes are not a message. */
  static LinkMessage decode(byte[] bytes) {
    if (bytes.length < HEADER_BYTES || Byte.toUnsignedInt(bytes[0]) >= KINDS.length) {
      throw new BadFrameException("not a message of the log");
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new LinkMessage(
        KINDS[in.get()],
        in.getLong(),
        in.getLong(),
        Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length);
    return out.put((byte) kind.ordinal()).putLong(call).putLong(history).put(body).array();
  }
}
