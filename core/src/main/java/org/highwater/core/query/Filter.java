package org.highwater.core.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;

/**
 * Which records a query looks at. An empty list leaves its field free, and so does a flag mask of 0
 * with a value of 0.
 *
 * @param device the ids of the switches where the traffic entered
 * @param columns the values of those {@link Field#COLUMNS} that it names
 * @param lists all of which must hold; at most one for each address and list, in {@link
 *     ListCondition#ORDER}
 */
public record Filter(
    List<Prefix> srcIp,
    List<Prefix> dstIp,
    List<Range> srcPort,
    List<Range> dstPort,
    List<Range> proto,
    int flagMask,
    int flagValue,
    List<Range> device,
    Map<Field, List<WideRange>> columns,
    List<ListCondition> lists,
    Negations not) {
  public static final Filter ALL =
      new Filter(List.of(), List.of(), List.of(), List.of(), List.of(), 0, 0);

  public Filter {
    srcIp = List.copyOf(srcIp);
    dstIp = List.copyOf(dstIp);
    srcPort = List.copyOf(srcPort);
    dstPort = List.copyOf(dstPort);
    proto = List.copyOf(proto);
    device = List.copyOf(device);
    columns = Map.copyOf(columns);
    lists = List.copyOf(lists);
  }

  /** On a packet's own fields alone. */
  public Filter(
      List<Prefix> srcIp,
      List<Prefix> dstIp,
      List<Range> srcPort,
      List<Range> dstPort,
      List<Range> proto,
      int flagMask,
      int flagValue) {
    this(
        srcIp,
        dstIp,
        srcPort,
        dstPort,
        proto,
        flagMask,
        flagValue,
        List.of(),
        Map.of(),
        List.of(),
        Negations.NONE);
  }

  /**
   * @param numbers gives the values of each of the {@link Field#NUMBERS}
   */
  public static Filter of(
      List<Prefix> srcIp,
      List<Prefix> dstIp,
      Function<Field, List<WideRange>> numbers,
      int flagMask,
      int flagValue,
      List<ListCondition> lists,
      Negations not) {
    Function<Field, List<Range>> narrow =
        field -> numbers.apply(field).stream().map(WideRange::narrow).toList();
    Map<Field, List<WideRange>> columns = new EnumMap<>(Field.class);
    Field.COLUMNS.forEach(field -> columns.put(field, List.copyOf(numbers.apply(field))));
    columns.values().removeIf(List::isEmpty);
    return new Filter(
        srcIp,
        dstIp,
        narrow.apply(Field.SRC_PORT),
        narrow.apply(Field.DST_PORT),
        narrow.apply(Field.PROTO),
        flagMask,
        flagValue,
        narrow.apply(Field.DEVICE),
        columns,
        lists,
        not);
  }

  public List<Prefix> prefixes(Field address) {
    return address == Field.SRC_IP ? srcIp : dstIp;
  }

  /** The values of one of the {@link Field#NUMBERS}, sorted and apart. */
  public List<WideRange> numbers(Field field) {
    return switch (field) {
      case SRC_PORT -> wide(srcPort);
      case DST_PORT -> wide(dstPort);
      case PROTO -> wide(proto);
      case DEVICE -> wide(device);
      default -> columns.getOrDefault(field, List.of());
    };
  }

  private static List<WideRange> wide(List<Range> ranges) {
    return ranges.isEmpty() ? List.of() : ranges.stream().map(WideRange::of).toList();
  }

  /** How many prefixes and ranges it has. */
  public int values() {
    int values =
        srcIp.size()
            + dstIp.size()
            + not.srcIp().size()
            + not.dstIp().size()
            + srcPort.size()
            + dstPort.size()
            + proto.size()
            + device.size();
    for (List<WideRange> ranges : columns.values()) {
      values += ranges.size();
    }
    return values;
  }

  public boolean readsFlags() {
    return flagMask != 0 || not.flagMask() != 0;
  }

  /** Its conditions on prefix lists, the negated ones too. */
  public List<ListCondition> listsRead() {
    return not.lists().isEmpty()
        ? lists
        : Stream.concat(lists.stream(), not.lists().stream()).toList();
  }

  /** Whether their sources or numbers show that no record passes both. Lists are not looked up. */
  public boolean excludes(Filter other) {
    return areApart(srcIp, other.srcIp, (one, two) -> one.covers(two) || two.covers(one))
        || Field.NUMBERS.stream()
            .anyMatch(
                field ->
                    areApart(
                        numbers(field),
                        other.numbers(field),
                        (one, two) -> one.contains(two.low()) || two.contains(one.low())));
  }

  private static <T> boolean areApart(List<T> some, List<T> others, BiPredicate<T, T> overlap) {
    return !some.isEmpty()
        && !others.isEmpty()
        && some.stream().noneMatch(one -> others.stream().anyMatch(two -> overlap.test(one, two)));
  }

  /** Whether any traffic of this switch can pass. */
  public boolean includesDevice(int id) {
    for (Range range : device) {
      if (range.contains(id)) {
        return true;
      }
    }
    return device.isEmpty();
  }

  /** The same filter at other switches, or at all of them if the list is empty. */
  public Filter withDevice(List<Range> ids) {
    return new Filter(
        srcIp, dstIp, srcPort, dstPort, proto, flagMask, flagValue, ids, columns, lists, not);
  }

  /** What is left to test at a switch that the filter includes. */
  public Filter onAnyDevice() {
    return device.isEmpty() ? this : withDevice(List.of());
  }

  /** The same filter without these switches; empty if that leaves none. */
  public Optional<Filter> withoutDevices(DeviceSet leftOut) {
    BitSet ids = new BitSet();
    if (device.isEmpty()) {
      ids.set(0, DeviceSet.ID_LIMIT);
    }
    device.forEach(range -> ids.set(range.low(), range.high() + 1));
    ids.andNot(leftOut.toBitSet());
    List<Range> ranges = new ArrayList<>();
    for (int low = ids.nextSetBit(0); low >= 0; low = ids.nextSetBit(ids.nextClearBit(low))) {
      ranges.add(new Range(low, ids.nextClearBit(low) - 1));
    }
    return ranges.isEmpty()
        ? Optional.empty()
        : Optional.of(leftOut.isEmpty() ? this : withDevice(ranges));
  }

  /** The same filter, less the traffic that has no label for one of these parts. */
  public Filter withLabelsOf(List<KeyPart> parts) {
    List<ListCondition> all = new ArrayList<>(lists);
    for (KeyPart part : parts) {
      if (part.isLabel() && all.stream().noneMatch(condition -> condition.part().equals(part))) {
        all.add(new ListCondition(part.field(), part.list(), List.of()));
      }
    }
    all.sort(ListCondition.ORDER);
    return all.size() == lists.size()
        ? this
        : new Filter(
            srcIp, dstIp, srcPort, dstPort, proto, flagMask, flagValue, device, columns, all, not);
  }

  public Filter withListsRenamed(UnaryOperator<String> names) {
    UnaryOperator<List<ListCondition>> renamed =
        conditions ->
            conditions.stream()
                .map(
                    each ->
                        new ListCondition(each.field(), names.apply(each.list()), each.labels()))
                .sorted(ListCondition.ORDER)
                .toList();
    return new Filter(
        srcIp,
        dstIp,
        srcPort,
        dstPort,
        proto,
        flagMask,
        flagValue,
        device,
        columns,
        renamed.apply(lists),
        new Negations(
            not.srcIp(), not.dstIp(), not.flagMask(), not.flagValue(), renamed.apply(not.lists())));
  }

  /** The prefix lists that it needs, each once. */
  public List<String> listNames() {
    List<ListCondition> read = listsRead();
    return read.isEmpty()
        ? List.of()
        : read.stream().map(ListCondition::list).distinct().sorted().toList();
  }
}
