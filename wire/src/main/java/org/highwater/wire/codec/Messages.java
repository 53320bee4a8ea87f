package org.highwater.wire.codec;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;

/** A message on any connection is a length, one byte for its kind, and its body. */
public final class Messages {
  /** A Protocol Buffers message, whose type follows from the direction. */
  public static final byte CONTROL = 1;

  /** A frame of reports. */
  public static final byte FRAME = 2;

  /** Part of a frame, from a switch. */
  public static final byte FRAGMENT = 3;

  /** Why a coordinator hangs up on a switch, in UTF-8. */
  public static final byte REFUSAL = 16;

  /** A switch's renewed certificate, in PEM form. */
  public static final byte CERTIFICATE = 17;

  /** The most that a switch may send at once. */
  public static final int MAX_UPSTREAM_BYTES = 65_536;

  /** The most that a coordinator may. */
  public static final int MAX_BYTES = 16 << 20;

  private Messages() {}

  public static byte[] control(MessageLite message) {
    byte[] bytes = new byte[1 + message.getSerializedSize()];
    bytes[0] = CONTROL;
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, 1, bytes.length - 1));
    } catch (IOException e) {
      throw new AssertionError("the array has room for it", e);
    }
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
