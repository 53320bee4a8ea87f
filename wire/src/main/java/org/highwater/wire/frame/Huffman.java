package org.highwater.wire.frame;

import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.jspecify.annotations.Nullable;

/** Huffman coding of bytes, by zlib: a raw DEFLATE stream without matches, after its length. */
final class Huffman {
  private @Nullable Deflater deflater;
  private @Nullable Inflater inflater;
  private byte[] buffer = {};

  /** Each part gets a code of its own. */
  void encode(ByteSink sink, ByteSink first, ByteSink second) {
    if (deflater == null) {
      deflater = new Deflater(Deflater.BEST_SPEED, true);
      deflater.setStrategy(Deflater.HUFFMAN_ONLY);
      // The first call only applies the strategy.
      deflater.deflate(new byte[16]);
    }
    // What does not shrink is stored as it is, after a few bytes.
    reserve(first.size() + second.size() + 64);
    deflater.reset();
    deflater.setInput(first.array(), 0, first.size());
    int length = deflater.deflate(buffer, 0, buffer.length, Deflater.SYNC_FLUSH);
    deflater.setInput(second.array(), 0, second.size());
    deflater.finish();
    length += deflater.deflate(buffer, length, buffer.length - length);
    if (!deflater.finished()) {
      throw new IllegalStateException("the symbols grew by more than DEFLATE allows");
    }
    sink.varint(length).append(buffer, 0, length);
  }

  /** The first {@code count} bytes of the result, which is valid until the next call. */
  byte[] decode(ByteSource source, int count) {
    if (inflater == null) {
      inflater = new Inflater(true);
    }
    int length = source.varintUpTo(source.remaining());
    reserve(count);
    inflater.reset();
    inflater.setInput(source.array(), source.skip(length), length);
    try {
      if (inflater.inflate(buffer, 0, count) < count) {
        throw new BadFrameException("fewer symbols than stated");
      }
    } catch (DataFormatException e) {
      throw new BadFrameException("bad symbols: " + e.getMessage());
    }
    return buffer;
  }

  private void reserve(int count) {
    if (buffer.length < count) {
      buffer = new byte[2 * count];
    }
  }
}
