package org.highwater.core.plan;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.ColumnValues;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;

/** Each key's own threshold in one epoch, for a query whose threshold is absolute. */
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
    ColumnValues column = list.column(named.column()).orElseThrow();
    int position = named.positionIn(query.key());
    ToIntFunction<String> numbers =
        query.key().get(position).isLabel()
            ? numbersOfLabels(list.labels())
            : numbersOfAddresses(list.table());
    return new KeyThresholds(
        query, key -> column.of(numbers.applyAsInt((String) key.get(position))));
  }

  private static ToIntFunction<String> numbersOfLabels(List<String> labels) {
    return label -> Math.max(LabelTable.NONE, 1 + Collections.binarySearch(labels, label));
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
    return values
        .apply(key)
        .filter(value -> value.suits(query.measure().kind()))
        .map(value -> value.thresholdOf(query))
        .orElse(query.threshold().stated());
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
