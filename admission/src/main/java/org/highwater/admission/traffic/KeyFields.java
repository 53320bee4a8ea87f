package org.highwater.admission.traffic;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Budgets;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.WideRange;
import org.highwater.wire.frame.KeyLayout;

/** The fields that a key, or a pair of key and item, is made of. */
public final class KeyFields {
  static final KeyFields ADDRESS_PAIR =
      new KeyFields(List.of(KeyPart.whole(Field.SRC_IP), KeyPart.whole(Field.DST_IP)));

  private final List<KeyPart> parts;
  private final KeyLayout layout;
  private final Map<String, PrefixList> lists;

  private final Map<KeyPart, LabelTable> tables = new LinkedHashMap<>();

  /** The places among the {@link Field#COLUMNS} of those that it has. */
  private final int[] columns;

  private final boolean byDevice;

  /** How many values the parts beyond the header can have together. */
  private double wideDomain = 1;

  /** As one switch sees it, and taking no account of labels. */
  public KeyFields(List<KeyPart> parts) {
    this(parts, Map.of(), 1);
  }

  /**
   * @param lists by name
   * @param switches 1 for the keys at one switch, where the device is always the same
   */
  KeyFields(List<KeyPart> parts, Map<String, PrefixList> lists, int switches) {
    columns =
        parts.stream()
            .mapToInt(part -> Field.COLUMNS.indexOf(part.field()))
            .filter(place -> place >= 0)
            .distinct()
            .toArray();
    byDevice = switches > 1 && parts.contains(KeyPart.whole(Field.DEVICE));
    wideDomain *= Math.scalb(1.0, Integer.SIZE * columns.length) * (byDevice ? switches : 1);
    for (KeyPart part : parts) {
      PrefixList list = lists.get(part.list());
      if (list != null) {
        tables.put(part, list.table());
        // A whole address has only one label.
        wideDomain *=
            parts.contains(KeyPart.whole(part.field())) ? 1 : Math.max(1, list.labelCount());
      }
    }
    this.parts = parts;
    this.lists = lists;
    layout = new KeyLayout(parts);
  }

  /** Equal for records with the same key, and otherwise all but never. */
  long fingerprint(TrafficSample sample, int row) {
    long hash = sample.header[row] & layout.headerMask;
    if (layout.isWide()) {
      for (int column : columns) {
        hash = absorb(hash, sample.columns[column][row]);
      }
      hash = absorb(hash, byDevice ? sample.switchOf[row] : 0);
      for (var table : tables.entrySet()) {
        hash = absorb(hash, sample.label(row, table.getKey().field(), table.getValue()));
      }
    }
    long srcLow = sample.low(row, TrafficSample.SOURCE);
    long dstLow = sample.low(row, TrafficSample.DESTINATION);
    if (!Header.isV6(sample.header[row] & layout.headerMask)) {
      return absorb(hash, (srcLow << 32 | dstLow) & layout.v4Mask);
    }
    hash = absorb(hash, sample.high(row, TrafficSample.SOURCE) & layout.srcHighMask);
    hash = absorb(hash, srcLow & layout.srcLowMask);
    hash = absorb(hash, sample.high(row, TrafficSample.DESTINATION) & layout.dstHighMask);
    return absorb(hash, dstLow & layout.dstLowMask);
  }

  private static long absorb(long hash, long word) {
    return Hashing.mix(hash ^ 0xa0761d6478bd642fL, word ^ 0xe7037ed1a0b428dbL);
  }

  /** On the wire, on average. */
  public double bytes(double v6Share) {
    return (1 - v6Share) * layout.bytes(false) + v6Share * layout.bytes(true);
  }

  /** The words that a report of such a key is decoded into, on average. */
  public double words(double v6Share, boolean wideValue) {
    boolean hasAddress = (layout.headerMask & Header.V6) != 0;
    return (1 - v6Share) * Budgets.wordsOfReport(layout.bytes(false), false, wideValue)
        + v6Share * Budgets.wordsOfReport(layout.bytes(hasAddress), hasAddress, wideValue);
  }

  /** How many values there can be at most. */
  public double domain(double v6Share) {
    boolean hasAddress = (layout.headerMask & Header.V6) != 0;
    int fixedBits = Long.bitCount(layout.headerMask & ~Header.V6);
    int v6Bits = parts.stream().mapToInt(KeyPart::v6Length).sum();
    double v4 = Math.scalb(1.0, fixedBits + Long.bitCount(layout.v4Mask));
    return wideDomain * (hasAddress && v6Share > 0 ? v4 + Math.scalb(1.0, fixedBits + v6Bits) : v4);
  }

  /** How many values can pass the filter at most, in both families. */
  double domainWithin(Filter filter) {
    double v4 = 1;
    double v6 = (layout.headerMask & Header.V6) != 0 ? 1 : 0;
    for (KeyPart part : parts) {
      v4 *= part.isInHeader() ? values(part, filter, false) : 1;
      v6 *= part.isInHeader() ? values(part, filter, true) : 1;
    }
    return Math.min(domain(1), wideDomain * (v4 + v6));
  }

  private double values(KeyPart part, Filter filter, boolean v6) {
    int length = v6 ? part.v6Length() : part.v4Length();
    Field field = part.field();
    return field.isAddress()
        ? Math.min(networks(filter.prefixes(field), length, v6), listed(field, filter, v6))
        : numbers(filter.numbers(field), field.max() + 1.0);
  }

  /** The addresses of the smallest list that the filter wants this address to be in. */
  private double listed(Field address, Filter filter, boolean v6) {
    return filter.lists().stream()
        .filter(condition -> condition.field() == address)
        .flatMap(condition -> Stream.ofNullable(lists.get(condition.list())))
        .mapToDouble(list -> list.addresses(v6))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static double networks(List<Prefix> allowed, int length, boolean v6) {
    return allowed.isEmpty()
        ? Math.scalb(1.0, length)
        : allowed.stream()
            .filter(prefix -> prefix.v6() == v6)
            .mapToDouble(prefix -> Math.scalb(1.0, Math.max(0, length - prefix.length())))
            .sum();
  }

  private static double numbers(List<WideRange> allowed, double all) {
    return allowed.isEmpty()
        ? all
        : allowed.stream().mapToDouble(range -> range.high() - range.low() + 1.0).sum();
  }

  /** Whether a switch has at most one such key for each pair of addresses. */
  boolean isAddressesOnly() {
    return parts.stream()
        .allMatch(part -> part.field().isAddress() || part.field() == Field.DEVICE);
  }
}
