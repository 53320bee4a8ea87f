package org.highwater.wire.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into its messages, each of which follows its length, and passes them on as arrays.
 * Each byte is copied once. Netty's own decoder would first gather a message in a buffer that it
 * grows and copies as the records come, which is most of the cost of a merge's large messages.
 */
final class MessageAssembler extends SimpleChannelInboundHandler<ByteBuf> {
  static final int LENGTH_BYTES = Integer.BYTES;

  private final int maxMessageBytes;

  /** Null while a length is being read. */
  private byte @Nullable [] message;

  private long length;

  /** How many bytes it has of the length, or of the message. */
  private int filled;

  MessageAssembler(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    // Nothing after a length that was refused can be told from a message's content.
    while (bytes.isReadable() && !isRefused()) {
      if (message == null) {
        readLength(bytes);
      }
      if (message != null) {
        int part = Math.min(bytes.readableBytes(), message.length - filled);
        bytes.readBytes(message, filled, part);
        filled += part;
        if (filled == message.length) {
          byte[] whole = message;
          message = null;
          length = 0;
          filled = 0;
          context.fireChannelRead(whole);
        }
      }
    }
  }

  private boolean isRefused() {
    return message == null && filled == LENGTH_BYTES;
  }

  private void readLength(ByteBuf bytes) {
    for (; filled < LENGTH_BYTES && bytes.isReadable(); filled++) {
      length = length << Byte.SIZE | bytes.readUnsignedByte();
    }
    if (filled < LENGTH_BYTES) {
      return;
    }
    if (length > maxMessageBytes) {
      throw new TooLongFrameException(
          "a message of " + length + " bytes is over the limit of " + maxMessageBytes);
    }
    message = new byte[(int) length];
    filled = 0;
  }
}
