package org.highwater.admission.traffic;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.list.LabelLookup;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Negations;
import org.highwater.core.query.Range;
import org.highwater.core.query.WideRange;

/** Sampled records of all switches, in columns that a filter can run over in microseconds. */
public final class TrafficSample {
  static final int SOURCE = 0;
  static final int DESTINATION = 2;

  private static final int ADDRESS_WORDS = 4;

  /** Each takes at most half a megabyte. */
  private static final int MAX_KEPT_SCANS = 96;

  final int size;

  /** Each row's switch, as an index into the snapshot. */
  final int[] switchOf;

  /** How many rows each switch has. */
  final int[] rowsAt;

  final long[] header;

  /** In the order of {@link Field#COLUMNS}. */
  final int[][] columns;

  final double[] packets;
  final double[] bytes;

  /** A row's words lie together, since a key is read whole. */
  private final long[] addresses;

  private final SampleAddressIndex sources;
  private final SampleAddressIndex destinations;
  private final int[] allRows;

  /** The rows of filters that no index serves. Many queries share such a filter. */
  private final Map<Filter, int[]> scanned = new ConcurrentHashMap<>();

  public TrafficSample(List<List<SampledRecord>> bySwitch) {
    rowsAt = bySwitch.stream().mapToInt(List::size).toArray();
    int rows = Arrays.stream(rowsAt).sum();
    size = rows;
    addresses = new long[ADDRESS_WORDS * rows];
    switchOf = new int[rows];
    header = new long[rows];
    columns = new int[Field.COLUMNS.size()][rows];
    packets = new double[rows];
    bytes = new double[rows];
    int row = 0;
    for (int at = 0; at < rowsAt.length; at++) {
      for (SampledRecord record : bySwitch.get(at)) {
        addresses[ADDRESS_WORDS * row] = record.srcHigh();
        addresses[ADDRESS_WORDS * row + 1] = record.srcLow();
        addresses[ADDRESS_WORDS * row + 2] = record.dstHigh();
        addresses[ADDRESS_WORDS * row + 3] = record.dstLow();
        switchOf[row] = at;
        for (int column = 0; column < record.columns().size(); column++) {
          columns[column][row] = record.columns().get(column);
        }
        packets[row] = (double) record.packets();
        bytes[row] = (double) record.bytes();
        header[row++] = record.header();
      }
    }
    sources = new SampleAddressIndex(this, SOURCE);
    destinations = new SampleAddressIndex(this, DESTINATION);
    allRows = IntStream.range(0, rows).toArray();
  }

  /** The rows of one switch. */
  int[] rowsOf(int at) {
    int first = Arrays.stream(rowsAt, 0, at).sum();
    return IntStream.range(first, first + rowsAt[at]).toArray();
  }

  /** The upper half of a row's {@link #SOURCE} or {@link #DESTINATION}. */
  long high(int row, int address) {
    return addresses[ADDRESS_WORDS * row + address];
  }

  long low(int row, int address) {
    return addresses[ADDRESS_WORDS * row + address + 1];
  }

  /**
   * The rows that pass the filter, in order, at whichever switch: one switch has too few to go by.
   * The caller must not change them.
   */
  public int[] select(Filter filter) {
    return select(filter, Map.of());
  }

  /**
   * @param lists by name, all that the filter uses
   */
  int[] select(Filter filter, Map<String, PrefixList> lists) {
    if (!lists.isEmpty() || !filter.srcIp().isEmpty() || !filter.dstIp().isEmpty()) {
      return findRows(filter, lists);
    }
    if (scanned.size() >= MAX_KEPT_SCANS) {
      scanned.clear();
    }
    return scanned.computeIfAbsent(filter, unused -> findRows(filter, lists));
  }

  private int[] findRows(Filter filter, Map<String, PrefixList> lists) {
    int[] rows = byAddresses(filter);
    rows = keepValues(rows, filter.dstPort(), Header.DST_PORT_SHIFT, 0xffff);
    rows = keepValues(rows, filter.srcPort(), Header.SRC_PORT_SHIFT, 0xffff);
    rows = keepValues(rows, filter.proto(), Header.PROTO_SHIFT, 0xff);
    if (filter.flagMask() != 0 || filter.flagValue() != 0) {
      rows = keepFlags(rows, filter.flagMask(), filter.flagValue());
    }
    for (int column = 0; column < columns.length; column++) {
      rows = keepNumbers(rows, columns[column], filter.numbers(Field.COLUMNS.get(column)));
    }
    for (ListCondition condition : filter.lists()) {
      rows = IntStream.of(rows).filter(holds(condition, lists)).toArray();
    }
    return filter.not().equals(Negations.NONE) ? rows : leaveOut(rows, filter.not(), lists);
  }

  private int[] leaveOut(int[] rows, Negations not, Map<String, PrefixList> lists) {
    BitSet byAddress = sources.within(not.srcIp());
    byAddress.or(destinations.within(not.dstIp()));
    IntPredicate leftOut =
        row -> byAddress.get(row) || not.leavesOutFlags(Header.tcpFlags(header[row]));
    for (ListCondition condition : not.lists()) {
      leftOut = leftOut.or(holds(condition, lists));
    }
    return IntStream.of(rows).filter(leftOut.negate()).toArray();
  }

  /** The number of the label of a row's source or destination. */
  int label(int row, Field field, LabelTable table) {
    int address = field == Field.SRC_IP ? SOURCE : DESTINATION;
    return table.labelOf(Header.isV6(header[row]), high(row, address), low(row, address));
  }

  private IntPredicate holds(ListCondition condition, Map<String, PrefixList> lists) {
    PrefixList list = requireNonNull(lists.get(condition.list()));
    LabelLookup lookup = list.lookup();
    BitSet wanted = lookup.numbersMeantBy(condition.labels());
    if (condition.labels().isEmpty()) {
      wanted.set(1, 1 + list.labelCount());
    }
    LabelTable table = lookup.table();
    return row -> wanted.get(label(row, condition.field(), table));
  }

  /** The ranges are sorted and apart. */
  private static int[] keepNumbers(int[] rows, int[] column, List<WideRange> ranges) {
    if (ranges.isEmpty()) {
      return rows;
    }
    long[] highs = ranges.stream().mapToLong(WideRange::high).toArray();
    return IntStream.of(rows)
        .filter(
            row -> {
              long index = Integer.toUnsignedLong(column[row]);
              int found = Arrays.binarySearch(highs, index);
              return found >= 0 || (~found < highs.length && ranges.get(~found).contains(index));
            })
        .toArray();
  }

  private int[] byAddresses(Filter filter) {
    if (filter.dstIp().isEmpty()) {
      return filter.srcIp().isEmpty() ? allRows : sources.within(filter.srcIp()).stream().toArray();
    }
    BitSet rows = destinations.within(filter.dstIp());
    if (!filter.srcIp().isEmpty()) {
      rows.and(sources.within(filter.srcIp()));
    }
    return rows.stream().toArray();
  }

  private int[] keepValues(int[] rows, List<Range> ranges, int shift, int mask) {
    if (ranges.isEmpty()) {
      return rows;
    }
    long[] allowed = new long[(1 << 16) / Long.SIZE];
    ranges.forEach(range -> set(allowed, range.low(), range.high()));
    int[] kept = new int[rows.length];
    int count = 0;
    for (int row : rows) {
      int value = (int) (header[row] >>> shift) & mask;
      kept[count] = row;
      count += (int) (allowed[value >>> 6] >>> value) & 1;
    }
    return Arrays.copyOf(kept, count);
  }

  private int[] keepFlags(int[] rows, int mask, int value) {
    IntArrayList kept = new IntArrayList();
    for (int row : rows) {
      if ((Header.tcpFlags(header[row]) & mask) == value) {
        kept.add(row);
      }
    }
    return kept.toIntArray();
  }

  private static void set(long[] bits, int first, int last) {
    for (int word = first >>> 6; word <= last >>> 6; word++) {
      long from = word == first >>> 6 ? -1L << first : -1L;
      long upTo = word == last >>> 6 ? -1L >>> (63 - (last & 63)) : -1L;
      bits[word] |= from & upTo;
    }
  }
}
