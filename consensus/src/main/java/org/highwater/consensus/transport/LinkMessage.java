package org.highwater.consensus.transport;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.highwater.consensus.seats.CrashVector;
import org.highwater.wire.codec.BadFrameException;

/**
 * One message between two coordinators' logs. Its layout is: kind (1 byte), call (8), the two times
 * (16), crash vector, body.
 *
 * @param call pairs a reply with its request
 * @param sentMs on the sender's monotonic clock
 * @param echoMs the last such time that the sender had received on this connection
 */
record LinkMessage(
    MessageKind kind,
    long call,
    long sentMs,
    long echoMs,
    CrashVector vector,
    @SuppressWarnings("ArrayRecordComponent") byte[] body) {
  /** A batch of entries can end with one of the largest size, which is 16 MiB. */
  static final int MAX_BYTES = 32 << 20;

  private static final int HEADER_BYTES = 25;
  private static final MessageKind[] KINDS = MessageKind.values();

  /** Throws {@link BadFrameException} if the bytes are not a message. */
  static LinkMessage decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      return new LinkMessage(
          KINDS[in.get()],
          in.getLong(),
          in.getLong(),
          in.getLong(),
          CrashVector.decode(in),
          Arrays.copyOfRange(bytes, in.position(), bytes.length));
    } catch (BufferUnderflowException | IndexOutOfBoundsException malformed) {
      throw new BadFrameException("not a message of the log");
    }
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + vector.bytes() + body.length);
    vector.encode(out.put((byte) kind.ordinal()).putLong(call).putLong(sentMs).putLong(echoMs));
    return out.put(body).array();
  }
}
