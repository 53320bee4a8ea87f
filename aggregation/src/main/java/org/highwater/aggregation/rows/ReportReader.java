package org.highwater.aggregation.rows;

import org.highwater.core.flow.Header;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.KeyLayout;

/** A cursor over the reports of one measurement's blocks. The rest of merging knows no layout. */
abstract sealed class ReportReader permits SumReader, PairReader {
  static final int MAX_KEY_WORDS = Schema.keyWords(KeyLayout.MAX_BYTES);

  /** The packed key, eight bytes to a word from its low end. Only {@link #words} of them count. */
  final long[] key = new long[MAX_KEY_WORDS];

  int words;
  boolean v6;

  /** The most that the report can add to its key. It is below 2^62. */
  long amount;

  @SuppressWarnings("NullAway.Init")
  ByteSource source;

  int keyBytes;

  private final KeyLayout layout;
  private int v4Left;

  ReportReader(KeyLayout layout) {
    this.layout = layout;
  }

  void open(Block block) {
    source = block.reports();
    v4Left = block.v4Reports();
    begin(false);
  }

  /** Moves to the next report; false at the block's end. */
  abstract boolean next();

  /** Whether a report follows, whose family and key length are then set. */
  final boolean hasMore() {
    if (v4Left-- > 0) {
      return true;
    }
    if (source.remaining() == 0) {
      return false;
    }
    if (!v6) {
      if ((layout.headerMask & Header.V6) == 0) {
        throw new BadFrameException("IPv6 reports for a key without addresses");
      }
      begin(true);
    }
    return true;
  }

  void begin(boolean isV6) {
    v6 = isV6;
    keyBytes = layout.bytes(isV6);
    words = Schema.keyWords(keyBytes);
  }
}
