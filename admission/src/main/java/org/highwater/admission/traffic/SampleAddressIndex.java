package org.highwater.admission.traffic;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.query.Prefix;
import org.highwater.wire.codec.RadixSort;

/** A sample's rows in the order of one of their addresses, so that a prefix is a range of them. */
final class SampleAddressIndex {
  private static final int ROW_BITS = 22;

  /** An entry holds the family, this much of the address, and the row. */
  private static final int LEAD_BITS = 40;

  private final TrafficSample sample;
  private final int address;
  private final long[] entries;

  /** By {@link TrafficSample#SOURCE} or {@link TrafficSample#DESTINATION}. */
  SampleAddressIndex(TrafficSample sample, int address) {
    this.sample = sample;
    this.address = address;
    entries = new long[sample.size];
    for (int row = 0; row < entries.length; row++) {
      boolean v6 = Header.isV6(sample.header[row]);
      entries[row] =
          lead(v6, sample.high(row, address), sample.low(row, address)) << ROW_BITS | row;
    }
    // The sort is stable, and the rows in the lowest bits are in order already.
    new RadixSort().sort(entries, 0, entries.length, ROW_BITS / Byte.SIZE * Byte.SIZE, Long.SIZE);
  }

  /** The rows whose address is in any of the prefixes. */
  BitSet within(List<Prefix> prefixes) {
    BitSet rows = new BitSet(entries.length);
    for (Prefix prefix : prefixes) {
      long first = lead(prefix.v6(), prefix.high(), prefix.low());
      long end = first + (1L << Math.max(0, LEAD_BITS - prefix.length()));
      int found = Arrays.binarySearch(entries, first << ROW_BITS);
      for (int at = found < 0 ? ~found : found;
          at < entries.length && entries[at] >>> ROW_BITS < end;
          at++) {
        int row = (int) entries[at] & (1 << ROW_BITS) - 1;
        if (prefix.length() <= LEAD_BITS
            || prefix.contains(true, sample.high(row, address), sample.low(row, address))) {
          rows.set(row);
        }
      }
    }
    return rows;
  }

  private static long lead(boolean v6, long high, long low) {
    return v6
        ? 1L << LEAD_BITS | high >>> (64 - LEAD_BITS)
        : (low & 0xffff_ffffL) << (LEAD_BITS - 32);
  }
}
