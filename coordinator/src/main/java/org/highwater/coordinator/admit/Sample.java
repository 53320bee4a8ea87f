package org.highwater.coordinator.admit;

import java.util.Arrays;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;

/** Sampled records of all switches, in columns that a filter can run over in microseconds. */
final class Sample {
  /** Addresses are first told apart by this many leading bits. */
  private static final int LEAD_BITS = 16;

  final SampledRecord[] records;

  /** Each row's switch, as an index into the survey. */
  final int[] switchOf;

  /** How many rows each switch has. */
  final int[] rowsAt;

  private final char[] srcLead;
  private final char[] dstLead;
  private final long[] header;

  Sample(List<List<SampledRecord>> bySwitch) {
    rowsAt = bySwitch.stream().mapToInt(List::size).toArray();
    int rows = Arrays.stream(rowsAt).sum();
    records = new SampledRecord[rows];
    switchOf = new int[rows];
    srcLead = new char[rows];
    dstLead = new char[rows];
    header = new long[rows];
    int row = 0;
    for (int at = 0; at < rowsAt.length; at++) {
      for (SampledRecord record : bySwitch.get(at)) {
        boolean v6 = Header.isV6(record.header());
        records[row] = record;
        switchOf[row] = at;
        srcLead[row] = lead(v6, record.srcHigh(), record.srcLow());
        dstLead[row] = lead(v6, record.dstHigh(), record.dstLow());
        header[row++] = record.header();
      }
    }
  }

  /** The rows that pass the filter, in order. */
  int[] select(Filter filter) {
    int[] rows = new int[records.length];
    Arrays.setAll(rows, row -> row);
    int size = rows.length;
    size = keepAddresses(rows, size, filter.dstIp(), false);
    size = keepAddresses(rows, size, filter.srcIp(), true);
    size = keepValues(rows, size, filter.dstPort(), Header.DST_PORT_SHIFT, 0xffff);
    size = keepValues(rows, size, filter.srcPort(), Header.SRC_PORT_SHIFT, 0xffff);
    size = keepValues(rows, size, filter.proto(), Header.PROTO_SHIFT, 0xff);
    if (filter.flagMask() != 0 || filter.flagValue() != 0) {
      size = keepFlags(rows, size, filter.flagMask(), filter.flagValue());
    }
    return Arrays.copyOf(rows, size);
  }

  private int keepAddresses(int[] rows, int size, List<Prefix> prefixes, boolean source) {
    if (prefixes.isEmpty()) {
      return size;
    }
    long[] leads = new long[(1 << LEAD_BITS) / Long.SIZE];
    for (Prefix prefix : prefixes) {
      int first = lead(prefix.v6(), prefix.high(), prefix.low());
      set(leads, first, first + (1 << Math.max(0, LEAD_BITS - prefix.length())) - 1);
    }
    PrefixSet exact = new PrefixSet(prefixes);
    char[] column = source ? srcLead : dstLead;
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int row = rows[i];
      if ((leads[column[row] >>> 6] >>> column[row] & 1) != 0) {
        SampledRecord record = records[row];
        long high = source ? record.srcHigh() : record.dstHigh();
        long low = source ? record.srcLow() : record.dstLow();
        if (exact.contains(Header.isV6(header[row]), high, low)) {
          rows[kept++] = row;
        }
      }
    }
    return kept;
  }

  private int keepValues(int[] rows, int size, List<Range> ranges, int shift, int mask) {
    if (ranges.isEmpty()) {
      return size;
    }
    long[] allowed = new long[(1 << 16) / Long.SIZE];
    ranges.forEach(range -> set(allowed, range.low(), range.high()));
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int value = (int) (header[rows[i]] >>> shift) & mask;
      rows[kept] = rows[i];
      kept += (int) (allowed[value >>> 6] >>> value & 1);
    }
    return kept;
  }

  private int keepFlags(int[] rows, int size, int mask, int value) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      rows[kept] = rows[i];
      kept += (Header.tcpFlags(header[rows[i]]) & mask) == value ? 1 : 0;
    }
    return kept;
  }

  private static void set(long[] bits, int first, int last) {
    for (int word = first >>> 6; word <= last >>> 6; word++) {
      long from = word == first >>> 6 ? -1L << first : -1L;
      long upTo = word == last >>> 6 ? -1L >>> (63 - (last & 63)) : -1L;
      bits[word] |= from & upTo;
    }
  }

  private static char lead(boolean v6, long high, long low) {
    return (char) (v6 ? high >>> (64 - LEAD_BITS) : low >>> (32 - LEAD_BITS));
  }
}
