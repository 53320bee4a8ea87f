package org.highwater.consensus.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/**
 * On the wire: length (4 bytes), kind (1), call (8), era (8), body.
 *
 * @param call pairs a reply with its request
 * @param era the history that the sender belongs to
 */
record LinkMessage(MessageKind kind, long call, long era, byte[] body) {
  private static final int HEADER_BYTES = 17;
  private static final int MAX_BYTES = 32 << 20;
  private static final MessageKind[] KINDS = MessageKind.values();

  static ChannelHandler splitter() {
    return new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, 4, 0, 4);
  }

  /** Whether so much waits to be sent that the other end must have stopped reading. */
  static boolean isUnread(Channel channel) {
    return channel.bytesBeforeWritable() > 4L * MAX_BYTES && channel.isOpen();
  }

  static LinkMessage read(ByteBuf in) {
    MessageKind kind = KINDS[in.readByte()];
    long call = in.readLong();
    long era = in.readLong();
    byte[] body = new byte[in.readableBytes()];
    in.readBytes(body);
    return new LinkMessage(kind, call, era, body);
  }

  ByteBuf encode() {
    ByteBuf header = Unpooled.buffer(4 + HEADER_BYTES);
    header.writeInt(HEADER_BYTES + body.length).writeByte(kind.ordinal());
    header.writeLong(call).writeLong(era);
    return Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(body));
  }
}
