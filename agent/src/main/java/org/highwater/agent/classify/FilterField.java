package org.highwater.agent.classify;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.core.flow.Header;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;

/**
 * A field that filters can test. The classifier knows fields only through the table here, so a new
 * one is a new row.
 *
 * @param crosses whether filters that test it are kept apart from those that do not, because their
 *     classes would multiply
 * @param indexer makes its index for all of a plan's filters
 */
record FilterField(
    boolean crosses, Predicate<Filter> isTestedBy, Function<List<Filter>, FieldIndex> indexer) {

  private static final List<FilterField> TABLE =
      List.of(
          new FilterField(false, ProtocolIndex::isTestedBy, ProtocolIndex::new),
          new FilterField(false, HighFlagsIndex::isTestedBy, HighFlagsIndex::new),
          listed(false, Filter::srcPort, all -> new PortIndex(all, Header.SRC_PORT_SHIFT)),
          listed(true, Filter::dstPort, all -> new PortIndex(all, Header.DST_PORT_SHIFT)),
          address(Field.SRC_IP),
          address(Field.DST_IP),
          negatedFlags(false),
          negatedFlags(true));

  /**
   * The table's fields, the {@link Field#COLUMNS}, and then each address's label in each prefix
   * list that a filter names.
   */
  static List<FilterField> allFor(List<Filter> filters, Map<String, PrefixList> lists) {
    Stream<FilterField> labels =
        filters.stream()
            .flatMap(filter -> filter.listsRead().stream())
            .map(ListCondition::part)
            .distinct()
            .map(part -> label(part, requireNonNull(lists.get(part.list()))));
    return Stream.of(TABLE.stream(), Field.COLUMNS.stream().map(FilterField::column), labels)
        .flatMap(Function.identity())
        .toList();
  }

  private static FilterField address(Field field) {
    return new FilterField(
        true,
        filter -> !filter.prefixes(field).isEmpty() || !filter.not().prefixes(field).isEmpty(),
        filters -> new AddressIndex(filters, field));
  }

  private static FilterField column(Field field) {
    return listed(
        true,
        filter -> filter.numbers(field),
        all -> new NumberIndex(all, batch -> batch.column(field)));
  }

  /** The few that read high flags have an index of their own, as it has up to 65,536 intervals. */
  private static FilterField negatedFlags(boolean high) {
    Predicate<Filter> tested =
        filter -> filter.not().flagMask() != 0 && filter.not().readsHighFlags() == high;
    return new FilterField(false, tested, filters -> new NegatedFlagsIndex(filters, tested));
  }

  /** A field for which a filter lists values, or none to leave it free. */
  private static <T> FilterField listed(
      boolean crosses,
      Function<Filter, List<T>> values,
      Function<List<List<T>>, FieldIndex> index) {
    return new FilterField(
        crosses,
        filter -> !values.apply(filter).isEmpty(),
        filters -> index.apply(filters.stream().map(values).toList()));
  }

  private static FilterField label(KeyPart part, PrefixList list) {
    return new FilterField(
        true,
        filter -> filter.listsRead().stream().anyMatch(condition -> condition.part().equals(part)),
        filters -> new LabelIndex(filters, part, list));
  }
}
