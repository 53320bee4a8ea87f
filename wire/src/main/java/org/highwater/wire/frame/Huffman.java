package org.highwater.wire.frame;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.jspecify.annotations.Nullable;

/** Huffman coding of bytes, by zlib: a raw DEFLATE stream without matches, after its length. */
final class Huffman {
  /**
   * A shorter stream shares the next one's code, as a table of its own would cost more than it
   * saves. From 40 to 150 gives the same size on the lab's traffic, and fewer tables decode faster.
   */
  private static final int MIN_SYMBOLS = 150;

  private @Nullable Deflater deflater;
  private @Nullable Inflater inflater;
  private byte[] buffer = {};

  /** Appends the length, and the symbols of all streams. */
  void encode(ByteSink sink, ByteSink[] streams) {
    if (deflater == null) {
      deflater = new Deflater(Deflater.BEST_SPEED, true);
      deflater.setStrategy(Deflater.HUFFMAN_ONLY);
      // The first call only applies the strategy.
      deflater.deflate(new byte[16]);
    }
    // What does not shrink is stored as it is, after a few bytes.
    int most = Arrays.stream(streams).mapToInt(stream -> stream.size() + 32).sum();
    buffer = buffer.length < most ? new byte[2 * most] : buffer;
    deflater.reset();
    int length = 0;
    for (int i = 0; i < streams.length; i++) {
      deflater.setInput(streams[i].array(), 0, streams[i].size());
      boolean isLast = i == streams.length - 1;
      if (isLast) {
        deflater.finish();
      }
      boolean endsCode = !isLast && streams[i].size() >= MIN_SYMBOLS;
      int flush = endsCode ? Deflater.SYNC_FLUSH : Deflater.NO_FLUSH;
      length += deflater.deflate(buffer, length, buffer.length - length, flush);
    }
    if (!deflater.finished()) {
      throw new IllegalStateException("the symbols grew by more than DEFLATE allows");
    }
    sink.varint(length).append(buffer, 0, length);
  }

  /** Fills the first {@code count} symbols. */
  void decode(ByteSource source, int count, byte[] symbols) {
    if (inflater == null) {
      inflater = new Inflater(true);
    }
    int length = source.varintUpTo(source.remaining());
    inflater.reset();
    inflater.setInput(source.array(), source.skip(length), length);
    try {
      if (inflater.inflate(symbols, 0, count) < count) {
        throw new BadFrameException("fewer symbols than stated");
      }
    } catch (DataFormatException e) {
      throw new BadFrameException("bad symbols: " + e.getMessage());
    }
  }
}
