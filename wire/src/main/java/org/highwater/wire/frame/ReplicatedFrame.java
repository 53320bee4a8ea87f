package org.highwater.wire.frame;

import java.nio.ByteBuffer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.Messages;

/**
 * A switch's frame, unchanged, on its way from its home to another of its holders:
 *
 * <pre>
 * byte Messages.FRAME    varint device    8 bytes incarnation    8 bytes certificate
 * varint number    the frame
 * </pre>
 *
 * @param certificate the lowest 64 bits of the serial number with which the switch sent it
 * @param number rises with each copy for that peer, which acknowledges the last that it has
 * @param frame a view of the message that it was read from
 */
public record ReplicatedFrame(
    int device, long incarnation, long certificate, long number, ByteBuffer frame) {
  public static byte[] write(
      int device, long incarnation, long certificate, long number, byte[] frame) {
    byte[] head = head(device, incarnation, certificate, number);
    return ByteBuffer.allocate(head.length + frame.length).put(head).put(frame).array();
  }

  /** All of the message but the frame. */
  public static byte[] head(int device, long incarnation, long certificate, long number) {
    ByteSink head = new ByteSink().oneByte(Messages.FRAME).varint(device);
    return head.fixed(incarnation, 8).fixed(certificate, 8).varint(number).toArray();
  }

  public static ReplicatedFrame read(byte[] message) {
    ByteSource source = new ByteSource(message);
    source.skip(1);
    int device = source.varintUpTo(DeviceSet.ID_LIMIT - 1);
    long incarnation = source.fixed(8);
    long certificate = source.fixed(8);
    long number = source.varint();
    if (source.remaining() > Messages.MAX_UPSTREAM_BYTES) {
      throw new BadFrameException("a copy of a frame that no switch may send");
    }
    return new ReplicatedFrame(
        device,
        incarnation,
        certificate,
        number,
        ByteBuffer.wrap(message, source.position(), source.remaining()));
  }
}
