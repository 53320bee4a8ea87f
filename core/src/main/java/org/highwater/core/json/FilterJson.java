package org.highwater.core.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.InterfaceRange;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;

/**
 * A query's filter in JSON. Values are sorted and merged as they are read, so that two spellings of
 * one filter are equal objects and their queries can share a measurement.
 */
public final class FilterJson {
  /** Every switch holds every filter, so a filter's size is bounded. Chosen by judgement. */
  private static final int MAX_VALUES = 4096;

  private static final int MAX_PORT = 65_535;
  private static final int MAX_PROTO = 255;
  private static final int MAX_FLAGS = 65_535;
  private static final List<String> FIELDS =
      List.of("src_ip", "dst_ip", "src_port", "dst_port", "proto", "tcp_flags", "device", "in_if");
  private static final Pattern LABELLED =
      Pattern.compile("(src_ip|dst_ip)@(" + PrefixList.NAME + ")");

  private record Ends(long low, long high) {}

  private FilterJson() {}

  public static Filter parse(JsonNode filter, DeviceNames names) {
    if (Checks.isAbsent(filter)) {
      return Filter.ALL;
    }
    List<String> known = new ArrayList<>(FIELDS);
    filter.properties().stream()
        .map(Map.Entry::getKey)
        .filter(LABELLED.asMatchPredicate())
        .forEach(known::add);
    Checks.object(filter, "filter", known);
    int mask = 0;
    int value = 0;
    JsonNode flags = filter.get("tcp_flags");
    if (!Checks.isAbsent(flags)) {
      Checks.object(flags, "filter.tcp_flags", List.of("mask", "value"));
      mask = (int) Checks.whole(flags.get("mask"), "filter.tcp_flags.mask", MAX_FLAGS);
      value = (int) Checks.whole(flags.get("value"), "filter.tcp_flags.value", MAX_FLAGS);
    }
    return new Filter(
        prefixes(filter, "src_ip"),
        prefixes(filter, "dst_ip"),
        ranges(filter, "src_port", MAX_PORT),
        ranges(filter, "dst_port", MAX_PORT),
        ranges(filter, "proto", MAX_PROTO),
        mask,
        value,
        ranges(withDeviceIds(filter, names), "device", DeviceSet.ID_LIMIT - 1),
        merged(filter, "in_if", InterfaceRange.MAX_INDEX).stream()
            .map(ends -> new InterfaceRange(ends.low, ends.high))
            .toList(),
        lists(filter));
  }

  private static JsonNode withDeviceIds(JsonNode filter, DeviceNames names) {
    if (!filter.path("device").isArray()) {
      return filter;
    }
    ObjectNode resolved = JsonNodeFactory.instance.objectNode();
    ArrayNode ids = resolved.putArray("device");
    for (JsonNode value : filter.get("device")) {
      String path = "filter.device[" + ids.size() + "]";
      ids.add(
          value.isTextual()
              ? number(
                  names
                      .idOf(value.textValue())
                      .orElseThrow(
                          () ->
                              new InvalidQueryException(
                                  path, "no switch is known by the name " + Checks.quote(value))))
              : value);
    }
    return resolved;
  }

  private static List<Prefix> prefixes(JsonNode filter, String field) {
    if (Checks.isAbsent(filter.get(field)) || listNamedBy(filter, field).isPresent()) {
      return List.of();
    }
    return Prefixes.canonical(
        Checks.list(filter.get(field), "filter." + field, MAX_VALUES, FilterJson::prefix));
  }

  private static Prefix prefix(JsonNode node, String path) {
    if (Checks.text(node, path).matches("@" + PrefixList.NAME)) {
      throw new InvalidQueryException(path, "a prefix list must be the field's only value");
    }
    return Prefixes.parse(Checks.text(node, path))
        .orElseThrow(
            () ->
                new InvalidQueryException(
                    path,
                    Checks.quote(node)
                        + " is not an address or prefix such as 192.0.2.0/24 or 2001:db8::/32"));
  }

  private static List<Range> ranges(JsonNode filter, String field, int max) {
    return merged(filter, field, max).stream()
        .map(ends -> new Range((int) ends.low, (int) ends.high))
        .toList();
  }

  private static List<Ends> merged(JsonNode filter, String field, long max) {
    if (Checks.isAbsent(filter.get(field))) {
      return List.of();
    }
    List<Ends> ranges =
        Checks.list(
            filter.get(field), "filter." + field, MAX_VALUES, (n, path) -> range(n, path, max));
    ranges.sort(Comparator.comparingLong(Ends::low));
    List<Ends> merged = new ArrayList<>();
    for (Ends next : ranges) {
      int last = merged.size() - 1;
      if (last >= 0 && next.low <= merged.get(last).high + 1) {
        Ends before = merged.get(last);
        merged.set(last, new Ends(before.low, Math.max(before.high, next.high)));
      } else {
        merged.add(next);
      }
    }
    return merged.get(0).equals(new Ends(0, max)) ? List.of() : merged;
  }

  private static Ends range(JsonNode node, String path, long max) {
    if (!node.isArray()) {
      long value = Checks.whole(node, path, max);
      return new Ends(value, value);
    }
    if (node.size() != 2) {
      throw new InvalidQueryException(path, "a range is [low, high], not " + Checks.quote(node));
    }
    Ends range =
        new Ends(Checks.whole(node.get(0), path, max), Checks.whole(node.get(1), path, max));
    if (range.low > range.high) {
      throw new InvalidQueryException(
          path, "a range runs from low to high, not from " + range.low + " to " + range.high);
    }
    return range;
  }

  /** From {@code "dst_ip": ["@customers"]} and from {@code "dst_ip@customers": ["acme"]}. */
  private static List<ListCondition> lists(JsonNode filter) {
    Set<ListCondition> conditions = new TreeSet<>(ListCondition.ORDER);
    for (var property : filter.properties()) {
      Matcher labelled = LABELLED.matcher(property.getKey());
      if (labelled.matches() && !Checks.isAbsent(property.getValue())) {
        List<String> labels =
            Checks.list(
                property.getValue(), "filter." + property.getKey(), MAX_VALUES, FilterJson::label);
        conditions.add(
            new ListCondition(
                Field.valueOf(labelled.group(1).toUpperCase(Locale.ROOT)),
                labelled.group(2),
                labels.stream().distinct().sorted().toList()));
      }
    }
    // A condition on labels implies this one, and stays.
    for (Field field : List.of(Field.SRC_IP, Field.DST_IP)) {
      listNamedBy(filter, field.label())
          .ifPresent(list -> conditions.add(new ListCondition(field, list, List.of())));
    }
    return List.copyOf(conditions);
  }

  private static Optional<String> listNamedBy(JsonNode filter, String field) {
    JsonNode values = filter.path(field);
    JsonNode only = values.isArray() && values.size() == 1 ? values.get(0) : values;
    return Optional.ofNullable(only.textValue())
        .filter(text -> text.matches("@" + PrefixList.NAME))
        .map(text -> text.substring(1));
  }

  private static String label(JsonNode node, String path) {
    if (!PrefixList.isLabel(Checks.text(node, path))) {
      throw new InvalidQueryException(path, Checks.quote(node) + " cannot be a label");
    }
    return node.textValue();
  }

  public static ObjectNode write(Filter filter) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    filter.srcIp().forEach(prefix -> json.withArrayProperty("src_ip").add(prefix.toString()));
    filter.dstIp().forEach(prefix -> json.withArrayProperty("dst_ip").add(prefix.toString()));
    filter.srcPort().forEach(range -> add(json.withArrayProperty("src_port"), range));
    filter.dstPort().forEach(range -> add(json.withArrayProperty("dst_port"), range));
    filter.proto().forEach(range -> add(json.withArrayProperty("proto"), range));
    filter.device().forEach(range -> add(json.withArrayProperty("device"), range));
    filter.inIf().forEach(range -> add(json.withArrayProperty("in_if"), range.low(), range.high()));
    for (ListCondition condition : filter.lists()) {
      if (condition.labels().isEmpty()) {
        json.putArray(condition.field().label()).add("@" + condition.list());
      } else {
        condition.labels().forEach(json.putArray(condition.part().toString())::add);
      }
    }
    if (filter.flagMask() != 0 || filter.flagValue() != 0) {
      json.putObject("tcp_flags").put("mask", filter.flagMask()).put("value", filter.flagValue());
    }
    return json;
  }

  private static void add(ArrayNode values, Range range) {
    add(values, range.low(), range.high());
  }

  private static void add(ArrayNode values, long low, long high) {
    if (low == high) {
      values.add(number(low));
    } else {
      values.addArray().add(number(low)).add(number(high));
    }
  }

  /** The kind of node that parsing would give, so that trees compare equal. */
  private static JsonNode number(long value) {
    return value == (int) value ? IntNode.valueOf((int) value) : LongNode.valueOf(value);
  }
}
