package org.highwater.wire.codec;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A message on any connection is a length, one byte for its kind, and its body. */
public final class Messages {
  /** A Protocol Buffers message, whose type follows from the direction. */
  public static final byte CONTROL = 1;

  /** A frame of reports. */
  public static final byte FRAME = 2;

  /** Part of a frame, from a switch. */
  public static final byte FRAGMENT = 3;

  /** The most that a switch may send at once. */
  public static final int MAX_UPSTREAM_BYTES = 65_536;

  /** The most that a coordinator may. */
  public static final int MAX_BYTES = 16 << 20;

  private Messages() {}

  public static byte[] control(MessageLite message) {
    byte[] body = message.toByteArray();
    byte[] bytes = new byte[1 + body.length];
    bytes[0] = CONTROL;
    System.arraycopy(body, 0, bytes, 1, body.length);
    return bytes;
  }

  public static boolean isFrame(byte[] message) {
    return message.length > 0 && message[0] == FRAME;
  }

  public static <T> T parseControl(byte[] message, Parser<T> parser) {
    if (message.length == 0 || message[0] != CONTROL) {
      throw new BadFrameException("unknown kind of message");
    }
    try {
      return parser.parseFrom(message, 1, message.length - 1);
    } catch (InvalidProtocolBufferException e) {
      throw new BadFrameException(e.getMessage());
    }
  }
}
