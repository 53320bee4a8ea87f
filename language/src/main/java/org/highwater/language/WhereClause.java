package org.highwater.language;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.FilterJson;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.NumberSet;
import org.highwater.language.grammar.QueryLanguageParser.BetweenContext;
import org.highwater.language.grammar.QueryLanguageParser.ComparisonContext;
import org.highwater.language.grammar.QueryLanguageParser.ConditionContext;
import org.highwater.language.grammar.QueryLanguageParser.FlagContext;
import org.highwater.language.grammar.QueryLanguageParser.MaskedFlagsContext;
import org.highwater.language.grammar.QueryLanguageParser.NamedFlagsContext;
import org.highwater.language.grammar.QueryLanguageParser.OneOfContext;
import org.highwater.language.grammar.QueryLanguageParser.TestContext;
import org.highwater.language.grammar.QueryLanguageParser.ValueContext;

/** Turns conditions into a filter in JSON. Conditions on one numeric field are intersected. */
final class WhereClause {
  private final ObjectNode filter = JsonNodeFactory.instance.objectNode();

  /**
   * By numeric field. A condition only adds to what is excluded, so it takes time in proportion to
   * its own length, however long the earlier ones were.
   */
  private final Map<String, NumberSet> excluded = new HashMap<>();

  private final DeviceNames names;

  @SuppressWarnings("NullAway.Init")
  private String field;

  private WhereClause(DeviceNames names) {
    this.names = names;
  }

  static ObjectNode toJson(List<ConditionContext> conditions, DeviceNames names) {
    WhereClause clause = new WhereClause(names);
    conditions.forEach(clause::add);
    clause.excluded.forEach(
        (field, set) -> {
          ArrayNode ranges = clause.filter.putArray(field);
          set.complement(Field.labelled(field).max())
              .forEachRange((low, high) -> ranges.addArray().add(low).add(high));
        });
    return clause.filter;
  }

  private void add(ConditionContext condition) {
    field = Vocabulary.fieldText(condition.field);
    Vocabulary.requireField(
        field.split("@", 2)[0], Vocabulary.FILTER_FIELDS, "filter", condition.field);
    // Prefixes and labels that are left out simply add up.
    boolean addsUp = isNegated(condition.test()) && !field.equals("tcp_flags");
    if (!addsUp && sideOf(condition.test()).has(field)) {
      throw mistake(
          condition.field,
          field + " has a condition already",
          field.equals("tcp_flags")
              ? "Join them, as in tcp_flags HAS (syn, NOT ack)."
              : "To match any of several "
                  + (field.contains("@") ? "labels" : "prefixes")
                  + ", write "
                  + field
                  + " IN (a, b).");
    }
    if (field.contains("@")) {
      addLabels(condition);
      return;
    }
    switch (field) {
      case "src_ip", "dst_ip" -> addPrefixes(condition.test());
      case "tcp_flags" -> addFlags(condition.test());
      default -> addNumbers(condition, Field.labelled(field).max());
    }
  }

  private ObjectNode sideOf(TestContext test) {
    return isNegated(test) ? filter.withObjectProperty("not") : filter;
  }

  private void addPrefixes(TestContext test) {
    if (!(test instanceof OneOfContext oneOf)) {
      throw mistake(
          test.start,
          "an address can only be matched against prefixes",
          "List those that you want, as in " + field + " IN (192.0.2.0/24, 2001:db8::/32).");
    }
    ArrayNode prefixes = sideOf(test).withArrayProperty(field);
    for (ValueContext value : oneOf.values().value()) {
      requireUnquoted(value);
      if (value.getText().startsWith("@")) {
        if (!value.getText().matches("@" + PrefixList.NAME)
            || (oneOf.values().value().size() > 1 && !isNegated(test))) {
          throw mistake(
              value.start,
              "expected the name of one prefix list, and nothing beside it",
              "Write " + field + " IN @customers.");
        }
      } else if (Prefixes.parse(value.getText()).isEmpty()) {
        throw mistake(
            value.start,
            Spelling.quote(value.start)
                + (value.high == null ? " is not an address or prefix" : " starts a range"),
            "Write a prefix like 192.0.2.0/24 or 2001:db8::/32.");
      }
      prefixes.add(value.getText());
    }
  }

  private void addLabels(ConditionContext condition) {
    String example = "Write dst_ip@customers = 'acme', or dst_ip@customers IN ('acme', 'globex').";
    if (!field.matches("(src_ip|dst_ip)@" + PrefixList.NAME)) {
      throw mistake(
          condition.field, "expected an address, @ and the name of a prefix list", example);
    }
    if (!(condition.test() instanceof OneOfContext oneOf)) {
      throw mistake(condition.test().start, "a label can only be matched with = or IN", example);
    }
    ArrayNode labels = sideOf(oneOf).withArrayProperty(field);
    for (ValueContext value : oneOf.values().value()) {
      if (value.STRING() == null || !PrefixList.isLabel(Spelling.unquote(value.start))) {
        throw mistake(value.start, "expected a label in single quotes", example);
      }
      labels.add(Spelling.unquote(value.start));
    }
  }

  private void requireUnquoted(ValueContext value) {
    if (value.STRING() != null) {
      throw mistake(
          value.start,
          "only labels and the names of switches take quotes",
          "Write values without quotes.");
    }
  }

  private void addFlags(TestContext test) {
    int mask = 0;
    int value = 0;
    if (test instanceof MaskedFlagsContext masked) {
      mask = (int) number(masked.mask, FilterJson.MAX_FLAGS);
      value = (int) number(masked.bits, FilterJson.MAX_FLAGS);
    } else if (test instanceof NamedFlagsContext named) {
      for (FlagContext flag : named.flag()) {
        int bit = flagBit(flag.stop);
        if ((mask & bit) != 0) {
          throw mistake(flag.stop, "this flag is named twice", "Leave one out.");
        }
        mask |= bit;
        value |= flag.NOT() == null ? bit : 0;
      }
    } else {
      throw mistake(
          test.start,
          "flags are tested with HAS or with a mask",
          "Write tcp_flags HAS (syn, NOT ack), or tcp_flags & 18 = 2.");
    }
    sideOf(test).putObject(field).put("mask", mask).put("value", value);
  }

  private int flagBit(Token name) {
    int index = Vocabulary.FLAGS.indexOf(Spelling.lower(name));
    if (index < 0) {
      throw mistake(
          name,
          Spelling.quote(name) + " is not a TCP flag",
          Spelling.suggest(name.getText(), Vocabulary.FLAGS));
    }
    return 1 << index;
  }

  private void addNumbers(ConditionContext condition, long max) {
    NumberSet leftOut = excluded.computeIfAbsent(field, first -> new NumberSet());
    matching(condition.test(), max).complement(max).forEachRange(leftOut::add);
    if (leftOut.covers(max)) {
      throw mistake(
          condition.field,
          "no " + field + " can match",
          "To match any of several values, write " + field + " IN (a, b).");
    }
  }

  private NumberSet matching(TestContext test, long max) {
    NumberSet set = new NumberSet();
    if (test instanceof OneOfContext oneOf) {
      for (ValueContext value : oneOf.values().value()) {
        if (field.equals("device") && value.STRING() != null) {
          int id = idOf(value.start);
          set.add(id, id);
          continue;
        }
        requireUnquoted(value);
        addRange(set, value.low, value.high == null ? value.low : value.high, max);
      }
      if (isNegated(oneOf)) {
        return set.complement(max);
      }
    } else if (test instanceof BetweenContext between) {
      addRange(set, between.low, between.high, max);
    } else if (test instanceof ComparisonContext comparison) {
      long limit = number(comparison.stop, max);
      switch (comparison.op.getText()) {
        case "<" -> set.add(0, limit - 1);
        case "<=" -> set.add(0, limit);
        case ">" -> set.add(limit + 1, max);
        default -> set.add(limit, max);
      }
    } else {
      throw mistake(test.start, "only tcp_flags has flags", "Compare it with =, IN or BETWEEN.");
    }
    return set;
  }

  private int idOf(Token name) {
    return names
        .idOf(Spelling.unquote(name))
        .orElseThrow(
            () ->
                mistake(
                    name,
                    "no switch is known by this name",
                    "'highwater devices' lists the names. Without a cluster to ask, write the id."));
  }

  private void addRange(NumberSet set, Token from, Token to, long max) {
    long low = number(from, max);
    long high = number(to, max);
    if (low > high) {
      throw mistake(from, "a range runs from low to high", "Put " + high + " first.");
    }
    set.add(low, high);
  }

  private long number(Token token, long max) {
    String word = Spelling.lower(token);
    boolean isProto = field.equals("proto");
    long value = isProto ? Vocabulary.PROTOCOLS.getOrDefault(word, -1) : -1;
    if (word.matches("[0-9]{1,10}")) {
      value = Long.parseLong(word);
    } else if (word.matches("0x[0-9a-f]{1,8}")) {
      value = Long.decode(word);
    }
    if (value < 0 || value > max) {
      throw mistake(
          token,
          Spelling.quote(token) + " is not a value of " + field,
          field.equals("device") && word.matches(DeviceNames.NAME)
              ? "Put a switch's name in single quotes, as in device = 'fra-edge-1'."
              : isProto && Character.isLetter(word.charAt(0))
                  ? Spelling.suggest(word, Vocabulary.PROTOCOLS.keySet())
                  : "Write a whole number from 0 to " + max + ", or a range like 20-25.");
    }
    return value;
  }

  private static boolean isNegated(TestContext test) {
    return switch (test) {
      case OneOfContext oneOf ->
          oneOf.NOT() != null || (oneOf.op != null && !oneOf.op.getText().equals("="));
      case NamedFlagsContext named -> named.NOT() != null;
      case MaskedFlagsContext masked -> !masked.op.getText().equals("=");
      default -> false;
    };
  }

  private QueryTextException mistake(Token at, String mistake, String suggestion) {
    return new QueryTextException("filter." + field, at, mistake, suggestion);
  }
}
