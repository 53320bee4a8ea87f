package org.highwater.language;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Negations;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.query.Range;
import org.highwater.core.query.Threshold;

/** Writes a query as one line of text. */
final class Printer {
  private Printer() {}

  static String print(QueryRequest request) {
    Query query = request.draft();
    String measure = measure(query.measure());
    StringBuilder text = new StringBuilder("SELECT ");
    if (query.key().isEmpty()) {
      text.append(measure);
    } else {
      text.append(fields(query.key())).append(request.leavesThreshold() ? " BY " + measure : "");
    }
    List<String> conditions = conditions(query.filter());
    if (!conditions.isEmpty()) {
      text.append(" WHERE ").append(String.join(" AND ", conditions));
    }
    if (!request.leavesThreshold()) {
      text.append(" HAVING ").append(measure).append(" > ").append(threshold(query));
    }
    if (query.hasWindow()) {
      text.append(" OVER ").append(Amounts.duration(query.windowSeconds()));
    }
    if (!request.leavesEpsilon()) {
      text.append(" WITHIN ").append(Amounts.percent(query.epsilon()));
    }
    if (query.delta() != Query.DEFAULT_DELTA) {
      text.append(" DELTA ").append(Amounts.plain(query.delta()));
    }
    if (query.hasLimit()) {
      text.append(" LIMIT ").append(query.limit());
    }
    if (query.isKept()) {
      text.append(" KEEP ").append(query.keepDays()).append('d');
    }
    if (query.early()) {
      text.append(" EARLY");
    }
    if (!query.name().isEmpty()) {
      text.append(" NAMED ").append(quoted(query.name()));
    }
    return text.toString();
  }

  private static String quoted(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  static String key(List<KeyPart> fields, List<?> parts, Map<Integer, String> deviceNames) {
    List<String> words = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      String part = parts.get(i).toString();
      if (fields.get(i).field() == Field.PROTO) {
        part = protocol(Integer.parseInt(part));
      } else if (fields.get(i).field() == Field.DEVICE) {
        String name = deviceNames.get(Integer.parseInt(part));
        part = name == null ? part : part + " (" + name + ")";
      }
      words.add(part);
    }
    return words.isEmpty() ? KeyText.TOTAL : String.join(" ", words);
  }

  private static String fields(List<KeyPart> parts) {
    return parts.stream().map(KeyPart::toString).collect(Collectors.joining(", "));
  }

  private static String measure(Measure measure) {
    return switch (measure.kind()) {
      case BYTES -> "SUM(bytes)";
      case PACKETS -> "SUM(packets)";
      case DISTINCT -> "COUNT(DISTINCT " + fields(measure.items()) + ")";
    };
  }

  private static String threshold(Query query) {
    return switch (query.threshold()) {
      case Threshold.Share share -> Amounts.percent(share.value()) + " OF " + share.of();
      case Threshold.Absolute absolute ->
          (absolute.byLabel() == null ? "" : absolute.byLabel() + " ELSE ")
              + amount(query, absolute.stated())
              + (absolute.atLeast() == 0 ? "" : " AT LEAST " + amount(query, absolute.atLeast()));
    };
  }

  private static String amount(Query query, double value) {
    return Amounts.threshold(value, query.measure().kind(), query.windowEpochs());
  }

  private static List<String> conditions(Filter filter) {
    List<String> conditions = new ArrayList<>();
    Field.NUMBERS.stream()
        .filter(field -> !field.isInPacket())
        .forEach(field -> addNumbers(conditions, filter, field));
    addOneOf(conditions, "proto", filter.proto(), Printer::protocols, false);
    addAddresses(conditions, filter::prefixes, filter.lists(), false);
    Negations not = filter.not();
    addAddresses(conditions, not::prefixes, not.lists(), true);
    addNumbers(conditions, filter, Field.SRC_PORT);
    addNumbers(conditions, filter, Field.DST_PORT);
    if (filter.flagMask() != 0 || filter.flagValue() != 0) {
      conditions.add("tcp_flags " + flags(filter.flagMask(), filter.flagValue(), false));
    }
    if (not.flagMask() != 0) {
      conditions.add("tcp_flags " + flags(not.flagMask(), not.flagValue(), true));
    }
    return conditions;
  }

  private static void addNumbers(List<String> conditions, Filter filter, Field field) {
    addOneOf(
        conditions,
        field.label(),
        filter.numbers(field),
        range -> range(range.low(), range.high()),
        false);
  }

  private static void addAddresses(
      List<String> conditions,
      Function<Field, List<Prefix>> prefixes,
      List<ListCondition> lists,
      boolean negated) {
    for (Field address : List.of(Field.SRC_IP, Field.DST_IP)) {
      addOneOf(conditions, address.label(), prefixes.apply(address), Printer::prefix, negated);
    }
    for (ListCondition condition : lists) {
      List<String> labels = condition.labels().stream().map(Printer::quoted).toList();
      conditions.add(
          labels.isEmpty()
              ? condition.field().label() + (negated ? " NOT" : "") + " IN @" + condition.list()
              : condition.part() + oneOf(String.join(", ", labels), labels.size() == 1, negated));
    }
  }

  private static String oneOf(String list, boolean isOneValue, boolean negated) {
    return isOneValue
        ? (negated ? " != " : " = ") + list
        : (negated ? " NOT" : "") + " IN (" + list + ")";
  }

  private static <T> void addOneOf(
      List<String> conditions,
      String field,
      List<T> values,
      Function<T, String> printer,
      boolean negated) {
    String list = values.stream().map(printer).collect(Collectors.joining(", "));
    if (!values.isEmpty()) {
      boolean isOneValue = values.size() == 1 && !list.contains("-") && !list.contains("/");
      conditions.add(field + oneOf(list, isOneValue, negated));
    }
  }

  private static String prefix(Prefix prefix) {
    return prefix.length() == (prefix.v6() ? 128 : 32) ? prefix.addressText() : prefix.toString();
  }

  private static String range(Range range) {
    return range(range.low(), range.high());
  }

  private static String range(long low, long high) {
    return low + (low == high ? "" : "-" + high);
  }

  static String protocol(int number) {
    return protocols(new Range(number, number));
  }

  private static String protocols(Range range) {
    return Vocabulary.PROTOCOLS.entrySet().stream()
        .filter(known -> range.equals(new Range(known.getValue(), known.getValue())))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(range(range));
  }

  private static String flags(int mask, int value, boolean negated) {
    if (mask >= 1 << Vocabulary.FLAGS.size() || (value & ~mask) != 0) {
      return "& " + mask + (negated ? " != " : " = ") + value;
    }
    List<String> names = new ArrayList<>();
    for (int bit = 0; bit < Vocabulary.FLAGS.size(); bit++) {
      if ((mask >> bit & 1) != 0) {
        names.add(((value >> bit & 1) == 0 ? "NOT " : "") + Vocabulary.FLAGS.get(bit));
      }
    }
    return (negated ? "NOT " : "") + "HAS (" + String.join(", ", names) + ")";
  }
}
