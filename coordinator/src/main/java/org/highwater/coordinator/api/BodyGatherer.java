package org.highwater.coordinator.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.vertx.core.http.HttpServerOptions;
import org.jspecify.annotations.Nullable;

/**
 * Joins the pieces of a body that arrive in one read, and moves them to the heap.
 *
 * <p>A chunk of one byte takes six on the wire and over 200 on the heap, so one round of reads
 * could fill the heap before any connection was closed. And Vert.x never frees the direct buffers
 * that it has queued for a connection that then closes.
 */
final class BodyGatherer extends ChannelInboundHandlerAdapter {
  /** The decoder's own largest piece. Vert.x stops reading by the number of pieces that wait. */
  private static final int FULL_BYTES = HttpServerOptions.DEFAULT_MAX_CHUNK_SIZE;

  /**
   * Within {@link #FULL_BYTES}, so chunks of 16 bytes pass. Parsing chunks of one byte kept
   * operators waiting for over 2 s.
   */
  private static final int MAX_PIECES = FULL_BYTES / 16;

  private final Runnable onTooManyPieces;
  private @Nullable ByteBuf gathered;
  private int pieces;

  BodyGatherer(Runnable onTooManyPieces) {
    this.onTooManyPieces = onTooManyPieces;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!(message instanceof HttpContent piece) || !piece.content().isReadable()) {
      passOn(context);
      context.fireChannelRead(message);
    } else if (piece instanceof LastHttpContent || piece.decoderResult().isFailure()) {
      HttpContent copy = piece.replace(Unpooled.copiedBuffer(piece.content()));
      copy.setDecoderResult(piece.decoderResult());
      piece.release();
      passOn(context);
      context.fireChannelRead(copy);
    } else {
      gathered = gathered == null ? Unpooled.buffer(piece.content().readableBytes()) : gathered;
      gathered.writeBytes(piece.content());
      piece.release();
      if (gathered.readableBytes() >= FULL_BYTES) {
        passOn(context);
      } else if (++pieces == MAX_PIECES) {
        onTooManyPieces.run();
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    passOn(context);
    context.fireChannelReadComplete();
  }

  private void passOn(ChannelHandlerContext context) {
    ByteBuf bytes = gathered;
    gathered = null;
    pieces = 0;
    if (bytes != null) {
      context.fireChannelRead(new DefaultHttpContent(bytes));
    }
  }
}
