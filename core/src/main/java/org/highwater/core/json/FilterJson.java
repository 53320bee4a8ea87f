package org.highwater.core.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Negations;
import org.highwater.core.query.NumberSet;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.WideRange;

/**
 * A query's filter in JSON. Values are sorted and merged as they are read, so that two spellings of
 * one filter are equal objects and their queries can share a measurement. For the same reason,
 * numbers under {@code not} are taken out of their field's ranges.
 */
public final class FilterJson {
  /** Every switch holds every filter, so a filter's size is bounded. Chosen by judgement. */
  private static final int MAX_VALUES = 4096;

  public static final int MAX_FLAGS = 65_535;

  /** What a filter can test, besides labels. */
  public static final List<String> FIELDS =
      Stream.concat(Field.labels().stream(), Stream.of("tcp_flags")).toList();

  private static final List<Field> ADDRESSES = List.of(Field.SRC_IP, Field.DST_IP);
  private static final Pattern LABELLED =
      Pattern.compile("(src_ip|dst_ip)@(" + PrefixList.NAME + ")");

  private record Flags(int mask, int value) {
    static final Flags ANY = new Flags(0, 0);

    /** No record has them. An empty list of values cannot say that, as it leaves its field free. */
    static final Flags IMPOSSIBLE = new Flags(0, 1);
  }

  /** The filter itself, or what it has under {@code not}. */
  private final JsonNode fields;

  private final String path;
  private final DeviceNames names;

  private FilterJson(JsonNode fields, String path, DeviceNames names, String... moreFields) {
    this.fields = fields;
    this.path = path;
    this.names = names;
    if (!Checks.isAbsent(fields)) {
      List<String> known = new ArrayList<>(FIELDS);
      known.addAll(List.of(moreFields));
      fields.properties().stream()
          .map(Map.Entry::getKey)
          .filter(LABELLED.asMatchPredicate())
          .forEach(known::add);
      Checks.object(fields, path, known);
    }
  }

  public static Filter parse(JsonNode filter, DeviceNames names) {
    if (Checks.isAbsent(filter)) {
      return Filter.ALL;
    }
    return new FilterJson(filter, "filter", names, "not")
        .less(new FilterJson(filter.path("not"), "filter.not", names));
  }

  private Filter less(FilterJson not) {
    Flags flags = flags();
    boolean passesNothing = not.has("tcp_flags") && not.flags().equals(Flags.ANY);
    Map<Field, List<WideRange>> numbers = new EnumMap<>(Field.class);
    for (Field field : Field.NUMBERS) {
      if (has(field.label()) || not.has(field.label())) {
        List<WideRange> left = numbersLess(not, field);
        passesNothing |= left.isEmpty();
        // To name a routing field asks that records have it, even if every value passes.
        if (field.isRouting() || !left.equals(List.of(new WideRange(0, field.max())))) {
          numbers.put(field, left);
        }
      }
    }
    ADDRESSES.forEach(this::requireListAlone);
    flags = passesNothing ? Flags.IMPOSSIBLE : flags;
    return Filter.of(
        wantedPrefixes(Field.SRC_IP),
        wantedPrefixes(Field.DST_IP),
        field -> numbers.getOrDefault(field, List.of()),
        flags.mask,
        flags.value,
        joined(labelConditions(), wholeLists()),
        not.asNegations());
  }

  private Negations asNegations() {
    Flags flags = flags();
    return new Negations(
        prefixes(Field.SRC_IP),
        prefixes(Field.DST_IP),
        flags.mask,
        flags.mask == 0 ? 0 : flags.value,
        joined(wholeLists(), labelConditions()));
  }

  private boolean has(String field) {
    return fields.hasNonNull(field);
  }

  private <T> List<T> values(String field, BiFunction<JsonNode, String, T> value) {
    return has(field)
        ? Checks.list(fields.get(field), path + "." + field, MAX_VALUES, value)
        : List.of();
  }

  private Flags flags() {
    if (!has("tcp_flags")) {
      return Flags.ANY;
    }
    JsonNode flags = fields.get("tcp_flags");
    Checks.object(flags, path + ".tcp_flags", List.of("mask", "value"));
    return new Flags(
        (int) Checks.whole(flags.get("mask"), path + ".tcp_flags.mask", MAX_FLAGS),
        (int) Checks.whole(flags.get("value"), path + ".tcp_flags.value", MAX_FLAGS));
  }

  private List<WideRange> numbersLess(FilterJson not, Field field) {
    NumberSet allowed = not.numbers(field).complement(field.max());
    List<WideRange> left =
        (has(field.label()) ? allowed.intersection(numbers(field), field.max()) : allowed).ranges();
    if (left.size() > MAX_VALUES) {
      throw new InvalidQueryException(
          not.path + "." + field.label(),
          "leaves " + left.size() + " ranges, and may leave " + MAX_VALUES);
    }
    return left;
  }

  private NumberSet numbers(Field field) {
    return NumberSet.of(values(field.label(), (node, at) -> range(node, at, field)));
  }

  private WideRange range(JsonNode node, String at, Field field) {
    if (!node.isArray()) {
      long value =
          field == Field.DEVICE && node.isTextual()
              ? deviceId(node, at)
              : Checks.whole(node, at, field.max());
      return new WideRange(value, value);
    }
    if (node.size() != 2) {
      throw new InvalidQueryException(at, "a range is [low, high], not " + Checks.quote(node));
    }
    WideRange range =
        new WideRange(
            Checks.whole(node.get(0), at, field.max()), Checks.whole(node.get(1), at, field.max()));
    if (range.low() > range.high()) {
      throw new InvalidQueryException(
          at, "a range runs from low to high, not from " + range.low() + " to " + range.high());
    }
    return range;
  }

  private int deviceId(JsonNode name, String at) {
    return names
        .idOf(name.textValue())
        .orElseThrow(
            () ->
                new InvalidQueryException(
                    at, "no switch is known by the name " + Checks.quote(name)));
  }

  /** Prefixes, and names of lists with their {@code @}. One name needs no brackets. */
  private List<String> addressTexts(Field address) {
    JsonNode values = fields.path(address.label());
    return values.isTextual() && namesList(values.textValue())
        ? List.of(values.textValue())
        : values(address.label(), Checks::text);
  }

  private static boolean namesList(String text) {
    return text.startsWith("@") && text.substring(1).matches(PrefixList.NAME);
  }

  /** Only under {@code not} may a list stand beside other values, since each then counts alone. */
  private void requireListAlone(Field address) {
    List<String> texts = addressTexts(address);
    for (int i = 0; texts.size() > 1 && i < texts.size(); i++) {
      if (namesList(texts.get(i))) {
        throw new InvalidQueryException(
            pathOf(address, i), "a prefix list must be the field's only value");
      }
    }
  }

  private String pathOf(Field field, int place) {
    return path + "." + field.label() + "[" + place + "]";
  }

  private List<Prefix> wantedPrefixes(Field address) {
    List<Prefix> prefixes = prefixes(address);
    return Prefixes.coverAll(prefixes) ? List.of() : prefixes;
  }

  private List<Prefix> prefixes(Field address) {
    List<String> texts = addressTexts(address);
    List<Prefix> prefixes = new ArrayList<>();
    for (int i = 0; i < texts.size(); i++) {
      if (!namesList(texts.get(i))) {
        prefixes.add(prefix(fields.get(address.label()).get(i), pathOf(address, i)));
      }
    }
    return Prefixes.canonical(prefixes);
  }

  private static Prefix prefix(JsonNode node, String at) {
    return Prefixes.parse(node.textValue())
        .orElseThrow(
            () ->
                new InvalidQueryException(
                    at,
                    Checks.quote(node)
                        + " is not an address or prefix such as 192.0.2.0/24 or 2001:db8::/32"));
  }

  /** From {@code "dst_ip@customers": ["acme"]}. */
  private List<ListCondition> labelConditions() {
    List<ListCondition> conditions = new ArrayList<>();
    for (var property : fields.properties()) {
      Matcher labelled = LABELLED.matcher(property.getKey());
      if (labelled.matches() && has(property.getKey())) {
        List<String> labels = values(property.getKey(), FilterJson::label);
        conditions.add(
            new ListCondition(
                Field.labelled(labelled.group(1)),
                labelled.group(2),
                labels.stream().distinct().sorted().toList()));
      }
    }
    return conditions;
  }

  /** From {@code "dst_ip": ["@customers"]}. */
  private List<ListCondition> wholeLists() {
    return ADDRESSES.stream()
        .flatMap(
            address ->
                addressTexts(address).stream()
                    .filter(FilterJson::namesList)
                    .map(text -> new ListCondition(address, text.substring(1), List.of())))
        .toList();
  }

  /** One for each address and list. Where both have one, the first's is kept, as it passes less. */
  private static List<ListCondition> joined(List<ListCondition> first, List<ListCondition> second) {
    Set<ListCondition> conditions = new TreeSet<>(ListCondition.ORDER);
    conditions.addAll(first);
    conditions.addAll(second);
    return List.copyOf(conditions);
  }

  private static String label(JsonNode node, String at) {
    if (!PrefixList.isLabel(Checks.text(node, at))) {
      throw new InvalidQueryException(at, Checks.quote(node) + " cannot be a label");
    }
    return node.textValue();
  }

  public static ObjectNode write(Filter filter) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    addPrefixes(json, filter::prefixes);
    for (Field field : Field.NUMBERS) {
      filter.numbers(field).forEach(range -> add(json.withArrayProperty(field.label()), range));
    }
    addListsAndFlags(json, filter.lists(), new Flags(filter.flagMask(), filter.flagValue()));
    Negations not = filter.not();
    if (!not.equals(Negations.NONE)) {
      ObjectNode negated = json.putObject("not");
      addPrefixes(negated, not::prefixes);
      addListsAndFlags(negated, not.lists(), new Flags(not.flagMask(), not.flagValue()));
    }
    return json;
  }

  private static void addPrefixes(ObjectNode json, Function<Field, List<Prefix>> prefixes) {
    for (Field address : ADDRESSES) {
      prefixes
          .apply(address)
          .forEach(prefix -> json.withArrayProperty(address.label()).add(prefix.toString()));
    }
  }

  private static void addListsAndFlags(ObjectNode json, List<ListCondition> lists, Flags flags) {
    for (ListCondition condition : lists) {
      if (condition.labels().isEmpty()) {
        json.withArrayProperty(condition.field().label()).add("@" + condition.list());
      } else {
        condition.labels().forEach(json.putArray(condition.part().toString())::add);
      }
    }
    if (!flags.equals(Flags.ANY)) {
      json.putObject("tcp_flags").put("mask", flags.mask).put("value", flags.value);
    }
  }

  private static void add(ArrayNode values, WideRange range) {
    if (range.low() == range.high()) {
      values.add(number(range.low()));
    } else {
      values.addArray().add(number(range.low())).add(number(range.high()));
    }
  }

  /** The kind of node that parsing would give, so that trees compare equal. */
  private static JsonNode number(long value) {
    return value == (int) value ? IntNode.valueOf((int) value) : LongNode.valueOf(value);
  }
}
