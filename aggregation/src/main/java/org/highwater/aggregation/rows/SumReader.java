package org.highwater.aggregation.rows;

import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.KeyLayout;

/** Reads a sum's reports: a key, and exactly how much to add to it. */
final class SumReader extends ReportReader {
  @SuppressWarnings("NullAway.Init")
  private Block block;

  private int report;

  SumReader(KeyLayout layout) {
    super(layout);
  }

  @Override
  void open(Block next) {
    super.open(next);
    block = next;
    report = 0;
  }

  @Override
  boolean next() {
    if (!hasMore()) {
      return false;
    }
    int at = source.skip(keyBytes);
    key[0] = ByteSource.fixedAt(source.array(), at, Math.min(8, keyBytes));
    for (int done = 8; done < keyBytes; done += 8) {
      key[done / 8] = ByteSource.fixedAt(source.array(), at + done, Math.min(8, keyBytes - done));
    }
    long count = block.count(report++);
    long quantum = block.scale();
    amount = count * quantum;
    // One that wrapped around would take from what other switches reported for the key.
    if ((Math.multiplyHigh(count, quantum) | amount >>> 62) != 0) {
      throw new BadFrameException("a report of 2^62 or more");
    }
    return true;
  }
}
