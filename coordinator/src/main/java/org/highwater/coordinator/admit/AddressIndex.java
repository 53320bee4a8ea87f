package org.highwater.coordinator.admit;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.query.Prefix;

/** A sample's rows in the order of one of their addresses, so that a prefix is a range of them. */
final class AddressIndex {
  private static final int ROW_BITS = 22;

  /** An entry holds the family, this much of the address, and the row. */
  private static final int LEAD_BITS = 40;

  private final SampledRecord[] records;
  private final ToLongFunction<SampledRecord> high;
  private final ToLongFunction<SampledRecord> low;
  private final long[] entries;

  AddressIndex(
      SampledRecord[] records,
      ToLongFunction<SampledRecord> high,
      ToLongFunction<SampledRecord> low) {
    this.records = records;
    this.high = high;
    this.low = low;
    entries = new long[records.length];
    for (int row = 0; row < records.length; row++) {
      SampledRecord record = records[row];
      boolean v6 = Header.isV6(record.header());
      entries[row] = lead(v6, high.applyAsLong(record), low.applyAsLong(record)) << ROW_BITS | row;
    }
    Arrays.sort(entries);
  }

  /** The rows whose address is in any of the prefixes. */
  BitSet within(List<Prefix> prefixes) {
    BitSet rows = new BitSet(records.length);
    for (Prefix prefix : prefixes) {
      long first = lead(prefix.v6(), prefix.high(), prefix.low());
      long end = first + (1L << Math.max(0, LEAD_BITS - prefix.length()));
      int found = Arrays.binarySearch(entries, first << ROW_BITS);
      for (int at = found < 0 ? ~found : found;
          at < entries.length && entries[at] >>> ROW_BITS < end;
          at++) {
        int row = (int) entries[at] & (1 << ROW_BITS) - 1;
        if (prefix.length() <= LEAD_BITS || holds(prefix, records[row])) {
          rows.set(row);
        }
      }
    }
    return rows;
  }

  private boolean holds(Prefix prefix, SampledRecord record) {
    return prefix.contains(true, high.applyAsLong(record), low.applyAsLong(record));
  }

  private static long lead(boolean v6, long high, long low) {
    return v6 ? 1L << LEAD_BITS | high >>> 64 - LEAD_BITS : (low & 0xffff_ffffL) << LEAD_BITS - 32;
  }
}
