package org.highwater.wire.codec;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.highwater.wire.message.NestedUpstream;
import org.highwater.wire.message.Upstream;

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

  /** Several times as deep as any part of a switch's message lies in a coordinator's. */
  private static final int SPARE_DEPTH = 8;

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

  /**
   * Parses a switch's message, of which parts will be passed on inside messages to other
   * coordinators. Those parts keep their unknown fields, and a parser allows only so much nesting.
   * So it is parsed at a greater depth than it will ever have, and what a peer would refuse is
   * refused here. The lite runtime can neither drop unknown fields nor lower its limit for them.
   */
  public static Upstream parseUpstream(byte[] message) {
    requireControl(message);
    int[] sizes = new int[SPARE_DEPTH + 1];
    sizes[0] = message.length - 1;
    for (int level = 0; level < SPARE_DEPTH; level++) {
      sizes[level + 1] = 1 + CodedOutputStream.computeUInt32SizeNoTag(sizes[level]) + sizes[level];
    }
    byte[] nested = new byte[sizes[SPARE_DEPTH]];
    CodedOutputStream out = CodedOutputStream.newInstance(nested);
    try {
      for (int level = SPARE_DEPTH - 1; level >= 0; level--) {
        out.writeTag(
            level == 0 ? NestedUpstream.UPSTREAM_FIELD_NUMBER : NestedUpstream.INNER_FIELD_NUMBER,
            WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.writeUInt32NoTag(sizes[level]);
      }
      out.writeRawBytes(message, 1, sizes[0]);
      NestedUpstream parsed = NestedUpstream.parseFrom(nested);
      while (parsed.hasInner()) {
        parsed = parsed.getInner();
      }
      return parsed.getUpstream();
    } catch (IOException e) {
      throw new BadFrameException(e.getMessage());
    }
  }

  private static void requireControl(byte[] message) {
    if (message.length == 0 || message[0] != CONTROL) {
      throw new BadFrameException("unknown kind of message");
    }
  }

  public static <T> T parseControl(byte[] message, Parser<T> parser) {
    requireControl(message);
    try {
      return parser.parseFrom(message, 1, message.length - 1);
    } catch (InvalidProtocolBufferException e) {
      throw new BadFrameException(e.getMessage());
    }
  }
}
