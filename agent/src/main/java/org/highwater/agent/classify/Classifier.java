package org.highwater.agent.classify;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Filter;

/**
 * Finds every filter that each record of a batch matches.
 *
 * <p>Each field's values fall into classes, and a class has a row with one bit for each filter that
 * it satisfies; a record matches the AND of its six rows (Lakshman and Stiliadis). The work goes a
 * word of 64 filters at a time, down the whole batch, and reads only the fields that those filters
 * constrain. No branch depends on what matched. Immutable.
 */
public final class Classifier {
  private static final int FIELDS = 6;

  /** Receives matches, at most a batch's worth at a time, each as {@code filter << 8 | row}. */
  public interface Sink {
    void matched(int[] hits, int count);
  }

  /** Working space for one caller. It holds nothing between calls. */
  public static final class Scratch {
    private final int[][] rowsOfField = new int[FIELDS][RecordBatch.CAPACITY];
    private final long[] bits = new long[RecordBatch.CAPACITY];
    private final int[] rows = new int[RecordBatch.CAPACITY + 1];
    private final int[] hits = new int[RecordBatch.CAPACITY];
  }

  private final AddressIndex src;
  private final AddressIndex dst;
  private final ValueIndex srcPort;
  private final ValueIndex dstPort;
  private final ValueIndex proto;
  private final ValueIndex flags;
  private final long[] table;

  /** For each word, the fields that some filter in it constrains; at least one. */
  private final int[][] fieldsOfWord;

  /** Filters that constrain the same fields should be neighbours in the list. */
  public Classifier(List<Filter> filters) {
    RowTable rows = new RowTable(filters.size());
    src = new AddressIndex(filters.stream().map(Filter::srcIp).toList(), rows);
    dst = new AddressIndex(filters.stream().map(Filter::dstIp).toList(), rows);
    srcPort = ValueIndex.ofRanges(filters.stream().map(Filter::srcPort).toList(), 1 << 16, rows);
    dstPort = ValueIndex.ofRanges(filters.stream().map(Filter::dstPort).toList(), 1 << 16, rows);
    proto = ValueIndex.ofRanges(filters.stream().map(Filter::proto).toList(), 1 << 8, rows);
    flags = ValueIndex.ofFlags(filters, rows);
    table = rows.build();
    int[] used = new int[rows.words()];
    for (int filter = 0; filter < filters.size(); filter++) {
      used[filter / Long.SIZE] |= constrainedFields(filters.get(filter));
    }
    fieldsOfWord = new int[used.length][];
    Arrays.setAll(
        fieldsOfWord,
        word -> BitSet.valueOf(new long[] {Math.max(1, used[word])}).stream().toArray());
  }

  /** A bit for each field, in the order of {@link #lookUp}. */
  public static int constrainedFields(Filter filter) {
    return (filter.srcPort().isEmpty() ? 0 : 1)
        | (filter.dstPort().isEmpty() ? 0 : 2)
        | (filter.proto().isEmpty() ? 0 : 4)
        | (filter.flagMask() == 0 && filter.flagValue() == 0 ? 0 : 8)
        | (filter.srcIp().isEmpty() ? 0 : 16)
        | (filter.dstIp().isEmpty() ? 0 : 32);
  }

  public void classify(RecordBatch batch, int from, int to, Scratch scratch, Sink sink) {
    if (fieldsOfWord.length > 0) {
      lookUp(batch, from, to, scratch);
    }
    for (int word = 0; word < fieldsOfWord.length; word++) {
      Arrays.fill(scratch.bits, from, to, -1L);
      for (int field : fieldsOfWord[word]) {
        and(scratch.rowsOfField[field], word, scratch.bits, from, to);
      }
      for (int left = withBits(scratch, from, to); left > 0; ) {
        int count = left;
        left = takeLowestBits(scratch, word, count);
        sink.matched(scratch.hits, count);
      }
    }
  }

  private void lookUp(RecordBatch batch, int from, int to, Scratch scratch) {
    int[][] of = scratch.rowsOfField;
    srcPort.lookUp(batch.header, Header.SRC_PORT_SHIFT, from, to, of[0]);
    dstPort.lookUp(batch.header, Header.DST_PORT_SHIFT, from, to, of[1]);
    proto.lookUp(batch.header, Header.PROTO_SHIFT, from, to, of[2]);
    flags.lookUp(batch.header, Header.FLAGS_SHIFT, from, to, of[3]);
    src.lookUp(batch.header, batch.srcHigh, batch.srcLow, from, to, of[4], scratch.rows);
    dst.lookUp(batch.header, batch.dstHigh, batch.dstLow, from, to, of[5], scratch.rows);
  }

  private void and(int[] rowOfRecord, int word, long[] bits, int from, int to) {
    for (int row = from; row < to; row++) {
      bits[row] &= table[rowOfRecord[row] + word];
    }
  }

  private static int withBits(Scratch scratch, int from, int to) {
    int count = 0;
    for (int row = from; row < to; row++) {
      scratch.rows[count] = row;
      count += isNotZero(scratch.bits[row]);
    }
    return count;
  }

  /** Makes a hit of each listed row's lowest bit, and returns how many rows have more. */
  private static int takeLowestBits(Scratch scratch, int word, int count) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int row = scratch.rows[i];
      long bits = scratch.bits[row];
      scratch.hits[i] = word * Long.SIZE + Long.numberOfTrailingZeros(bits) << 8 | row;
      bits &= bits - 1;
      scratch.bits[row] = bits;
      scratch.rows[left] = row;
      left += isNotZero(bits);
    }
    return left;
  }

  private static int isNotZero(long bits) {
    return (int) ((bits | -bits) >>> 63);
  }
}
