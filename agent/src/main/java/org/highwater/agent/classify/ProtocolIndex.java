package org.highwater.agent.classify;

import java.util.BitSet;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Range;

/** The row for a protocol and its flags together, as only TCP has any. */
final class ProtocolIndex implements FieldIndex {
  private static final int PROTOCOLS = 256;

  private final FilterSets rows = new FilterSets();

  /** With no flags. */
  private final int[] ofProtocol = new int[PROTOCOLS];

  /** What flags add to TCP's number. It has only as many bits as some filter looks at. */
  private final int[] ofFlags;

  ProtocolIndex(List<Filter> filters) {
    List<List<Range>> constraints = filters.stream().map(Filter::proto).toList();
    BitSet[] protocols = FilterSets.free(constraints, PROTOCOLS);
    for (int filter = 0; filter < filters.size(); filter++) {
      for (Range range : constraints.get(filter)) {
        for (int protocol = range.low(); protocol <= range.high(); protocol++) {
          protocols[protocol].set(filter);
        }
      }
    }
    BitSet withoutFlags = passing(filters, 0);
    for (int protocol = 0; protocol < PROTOCOLS; protocol++) {
      ofProtocol[protocol] = numberOf(protocols[protocol], withoutFlags);
    }
    int used = filters.stream().mapToInt(Filter::flagMask).reduce(1, (a, b) -> a | b);
    ofFlags = new int[2 * Integer.highestOneBit(used)];
    for (int flags = 1; flags < ofFlags.length; flags++) {
      ofFlags[flags] =
          (flags & used) != flags
              ? ofFlags[flags & used]
              : numberOf(protocols[Header.TCP], passing(filters, flags)) - ofProtocol[Header.TCP];
    }
  }

  private int numberOf(BitSet ofProtocol, BitSet ofFlags) {
    BitSet both = (BitSet) ofProtocol.clone();
    both.and(ofFlags);
    return rows.numberOf(both);
  }

  private static BitSet passing(List<Filter> filters, int flags) {
    BitSet row = new BitSet();
    for (int i = 0; i < filters.size(); i++) {
      row.set(i, (flags & filters.get(i).flagMask()) == filters.get(i).flagValue());
    }
    return row;
  }

  @Override
  public FilterSets rows() {
    return rows;
  }

  @Override
  public void lookUp(RecordBatch batch, int from, int to, int[] numbers, int[] rest) {
    for (int row = from; row < to; row++) {
      long header = batch.header[row];
      numbers[row] =
          ofProtocol[Header.proto(header)] + ofFlags[Header.tcpFlags(header) & ofFlags.length - 1];
    }
  }
}
