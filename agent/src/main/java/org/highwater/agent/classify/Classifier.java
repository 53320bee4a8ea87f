package org.highwater.agent.classify;

import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Filter;

/**
 * Finds every filter that a record matches, in time that hardly depends on how many there are.
 *
 * <p>Each field's values fall into classes, and a class has a row with one bit for each filter that
 * it satisfies; a record matches the AND of its six rows (Lakshman and Stiliadis). A row starts
 * with a summary of which of its words are not zero (Baboescu and Varghese), so that most are never
 * read. Immutable.
 */
public final class Classifier {
  private final int words;
  private final AddressIndex src;
  private final AddressIndex dst;
  private final ValueIndex srcPort;
  private final ValueIndex dstPort;
  private final ValueIndex proto;
  private final ValueIndex flags;
  private final long[] rows;

  /** Filters that constrain the same address fields should be neighbours in the list. */
  public Classifier(List<Filter> filters) {
    RowTable table = new RowTable(filters.size());
    src = new AddressIndex(filters.stream().map(Filter::srcIp).toList(), table);
    dst = new AddressIndex(filters.stream().map(Filter::dstIp).toList(), table);
    srcPort = ValueIndex.ofRanges(filters.stream().map(Filter::srcPort).toList(), 1 << 16, table);
    dstPort = ValueIndex.ofRanges(filters.stream().map(Filter::dstPort).toList(), 1 << 16, table);
    proto = ValueIndex.ofRanges(filters.stream().map(Filter::proto).toList(), 1 << 8, table);
    flags = ValueIndex.ofFlags(filters, table);
    words = table.words();
    rows = table.build();
  }

  /** Writes the indexes of the filters that the record matches, and returns how many. */
  public int match(RecordBatch batch, int row, int[] matches) {
    long header = batch.header[row];
    int a;
    int b;
    if (Header.isV6(header)) {
      a = src.rowOfV6(batch.srcHigh[row], batch.srcLow[row]);
      b = dst.rowOfV6(batch.dstHigh[row], batch.dstLow[row]);
    } else {
      a = src.rowOfV4(batch.srcLow[row]);
      b = dst.rowOfV4(batch.dstLow[row]);
    }
    int c = srcPort.rowOf(Header.srcPort(header));
    int d = dstPort.rowOf(Header.dstPort(header));
    int e = proto.rowOf(Header.proto(header));
    int f = flags.rowOf(Header.tcpFlags(header));
    int count = 0;
    for (long some = and(a, b, c, d, e, f, 0); some != 0; some &= some - 1) {
      for (int word = Long.numberOfTrailingZeros(some); word < words; word += Long.SIZE) {
        for (long bits = and(a, b, c, d, e, f, word + 1); bits != 0; bits &= bits - 1) {
          matches[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
      }
    }
    return count;
  }

  private long and(int a, int b, int c, int d, int e, int f, int at) {
    long[] all = rows;
    return all[a + at] & all[b + at] & all[c + at] & all[d + at] & all[e + at] & all[f + at];
  }
}
