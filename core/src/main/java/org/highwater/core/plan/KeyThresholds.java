package org.highwater.core.plan;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.ColumnValues;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.jspecify.annotations.Nullable;

/**
 * Each key's own threshold in one epoch, for a query whose threshold is absolute. A label that has
 * left the list keeps its last limit for as long as the query's window holds its traffic.
 */
public final class KeyThresholds {
  private final Query query;
  private final Function<List<?>, Optional<ColumnValue>> values;

  private KeyThresholds(Query query, Function<List<?>, Optional<ColumnValue>> values) {
    this.query = query;
    this.values = values;
  }

  /**
   * Decodes the column, so it is made once for many keys. The plan must have its lists' contents.
   */
  public static KeyThresholds in(Plan plan, long epoch, Query query) {
    ListColumn named = query.threshold().byLabel();
    PrefixList list =
        named == null
            ? null
            : plan.list(named.list(), epoch).map(ListVersion::content).orElse(null);
    if (named == null || list == null || !list.columnNames().contains(named.column())) {
      return new KeyThresholds(query, key -> Optional.empty());
    }
    int position = named.positionIn(query.key());
    if (query.key().get(position).isLabel()) {
      List<LabelLimits> newestFirst =
          versionsInWindow(plan, epoch, named, query)
              .map(version -> new LabelLimits(requireNonNull(version.content()), named.column()))
              .toList();
      return new KeyThresholds(query, key -> lastLimit((String) key.get(position), newestFirst));
    }
    ColumnValues column = list.column(named.column()).orElseThrow();
    ToIntFunction<String> numbers = numbersOfAddresses(list.table());
    return new KeyThresholds(
        query, key -> column.of(numbers.applyAsInt((String) key.get(position))));
  }

  /** The column by which a query judges labels that its window may hold after they have left. */
  public static Optional<ListColumn> windowedColumn(Query query) {
    return Optional.ofNullable(query.threshold().byLabel())
        .filter(column -> query.hasWindow())
        .filter(column -> query.key().get(column.positionIn(query.key())).isLabel());
  }

  private static Stream<ListVersion> versionsInWindow(
      Plan plan, long epoch, ListColumn column, Query query) {
    ListVersion now = plan.list(column.list(), epoch).orElseThrow();
    return Stream.concat(
        Stream.of(now),
        now
            .predecessorsAmong(
                Stream.concat(plan.lists().stream(), plan.superseded().lists().stream()))
            .stream()
            .filter(earlier -> earlier.lastEpoch() > epoch - query.windowEpochs()));
  }

  /** By the newest version that has the label. */
  private static Optional<ColumnValue> lastLimit(String label, List<LabelLimits> newestFirst) {
    for (LabelLimits version : newestFirst) {
      int number = version.numberOf(label);
      if (number != LabelTable.NONE) {
        return version.valueOf(number);
      }
    }
    return Optional.empty();
  }

  /** One version's column, which is decoded only if a key needs it. */
  private static final class LabelLimits {
    private final PrefixList list;
    private final String column;
    private @Nullable List<String> labels;
    private @Nullable ColumnValues values;

    LabelLimits(PrefixList list, String column) {
      this.list = list;
      this.column = column;
    }

    synchronized int numberOf(String label) {
      if (labels == null) {
        labels = list.labels();
        values = list.column(column).orElse(null);
      }
      return Math.max(LabelTable.NONE, 1 + Collections.binarySearch(labels, label));
    }

    synchronized Optional<ColumnValue> valueOf(int number) {
      return values == null ? Optional.empty() : values.of(number);
    }
  }

  private static ToIntFunction<String> numbersOfAddresses(LabelTable table) {
    return text -> {
      Prefix address = Prefixes.parse(text).orElseThrow();
      return table.labelOf(address.v6(), address.high(), address.low());
    };
  }

  /**
   * @param key as an answer shows it, with labels as text
   */
  public double of(List<?> key) {
    double limit =
        values
            .apply(key)
            .filter(value -> value.suits(query.measure().kind()))
            .map(value -> value.thresholdOf(query))
            .orElse(query.threshold().stated());
    return Math.max(limit, query.threshold().atLeast());
  }

  /** The least threshold that any key has by this content of the list, which decides the price. */
  public static double leastIn(PrefixList list, Query query) {
    double least =
        list.leastValues(requireNonNull(query.threshold().byLabel()).column()).stream()
            .filter(value -> value.suits(query.measure().kind()))
            .mapToDouble(value -> value.thresholdOf(query))
            .reduce(query.threshold().stated(), Math::min);
    return Math.max(least, query.threshold().atLeast());
  }

  /**
   * Why this content of the list that the query's threshold names cannot serve it; empty if it can.
   */
  public static Optional<String> mismatch(Query query, PrefixList list) {
    ListColumn named = requireNonNull(query.threshold().byLabel());
    if (!list.columnNames().contains(named.column())) {
      return Optional.of(
          "the prefix list "
              + named.list()
              + " has no column "
              + named.column()
              + (list.columnNames().isEmpty()
                  ? ""
                  : ", only " + String.join(", ", list.columnNames())));
    }
    return list.leastValues(named.column()).stream()
        .filter(value -> !value.suits(query.measure().kind()))
        .findFirst()
        .map(
            value ->
                "the column %s of %s has a rate in %s a second, and the query counts %s"
                    .formatted(
                        named.column(),
                        named.list(),
                        value.unit() == ColumnValue.Unit.BITS_PER_SECOND ? "bits" : "packets",
                        query.measure().isDistinct()
                            ? "distinct values"
                            : query.measure().kind().name().toLowerCase(Locale.ROOT)));
  }
}
