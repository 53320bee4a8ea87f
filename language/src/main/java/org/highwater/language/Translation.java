package org.highwater.language;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Measure;
import org.highwater.core.time.Epochs;
import org.highwater.language.grammar.QueryLanguageParser;
import org.highwater.language.grammar.QueryLanguageParser.AggregateContext;
import org.highwater.language.grammar.QueryLanguageParser.AmountContext;
import org.highwater.language.grammar.QueryLanguageParser.DurationContext;
import org.highwater.language.grammar.QueryLanguageParser.OptionContext;
import org.highwater.language.grammar.QueryLanguageParser.QueryContext;
import org.highwater.language.grammar.QueryLanguageParser.RankingContext;
import org.highwater.language.grammar.QueryLanguageParser.WordsContext;

/**
 * Turns one parsed query into JSON and has {@link QueryJson} validate that, so the two forms cannot
 * come to accept different queries. It remembers which word gave each field, to point back at it.
 */
final class Translation {
  private static final Pattern DAYS = Pattern.compile("(?i)([0-9]{1,9})(d|days?)");
  private static final String COLUMN_HINT =
      "Write SELECT dst_ip HAVING SUM(bytes) > dst_ip@customers.limit ELSE 10 Gbps.";

  private static final String FLOOR_HINT = "Write a number or a rate, as in AT LEAST 4 Gbps.";
  private static final String EPSILON_HINT = "Write a percentage, as in WITHIN 10%.";

  private record Origin(Token token, String suggestion) {}

  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final Map<String, Origin> origins = new HashMap<>();

  private Translation() {}

  /**
   * @param reader a method of {@link QueryJson}
   */
  static <T> T read(
      QueryContext query, DeviceNames names, BiFunction<JsonNode, DeviceNames, T> reader) {
    Translation translation = new Translation();
    translation.add(query, names);
    try {
      return reader.apply(translation.json, DeviceNames.NONE);
    } catch (InvalidQueryException e) {
      // Only a list that is too long has no word of its own.
      Origin origin =
          translation.origins.getOrDefault(e.field(), new Origin(query.start, "Shorten the list."));
      throw new QueryTextException(e.field(), origin.token(), e.problem(), origin.suggestion());
    }
  }

  private void add(QueryContext query, DeviceNames names) {
    ArrayNode key = json.putArray("key");
    if (query.key != null) {
      addFields(key, "key", query.key);
    }
    if (query.source != null) {
      oneOf(query.source, "text", List.of("traffic"));
    }
    json.set("filter", WhereClause.toJson(query.condition(), names));
    addMeasure(query);
    if (query.duration() != null) {
      json.put("window_seconds", Amounts.parseSeconds(query.duration()));
      origins.put("window_seconds", new Origin(query.duration().start, Amounts.WINDOW_HINT));
    }
    origins.put(
        "threshold", new Origin(query.end, "Add one, as in HAVING COUNT(DISTINCT dst_ip) > 2000."));
    if (query.threshold != null) {
      addThreshold(query.otherwise == null ? query.threshold : query.otherwise, query.basis);
    }
    if (query.otherwise != null) {
      addColumn(query.threshold);
    }
    if (query.floor != null) {
      addFloor(query.floor);
    }
    origins.put("epsilon", new Origin(query.end, EPSILON_HINT));
    if (query.epsilon != null) {
      json.put("epsilon", amount(query.epsilon, "epsilon", EPSILON_HINT));
    }
    query.option().forEach(this::addOption);
  }

  private void addOption(OptionContext option) {
    String field =
        option.NAMED() != null
            ? "name"
            : option.KEEP() != null ? "keep_days" : Spelling.lower(option.start);
    if (json.has(field)) {
      throw new QueryTextException(
          field, option.start, Spelling.quote(option.start) + " is given twice", "Leave one out.");
    }
    if (option.DELTA() != null) {
      json.put(field, amount(option.amount(), field, "Write a small chance, as in DELTA 1e-6."));
    } else if (option.LIMIT() != null) {
      double limit =
          amount(option.amount(), field, "Write LIMIT 20, with one threshold for all keys.");
      json.set(field, limit == (int) limit ? json.numberNode((int) limit) : json.numberNode(limit));
    } else if (option.KEEP() != null) {
      addDays(option.duration());
    } else if (option.EARLY() != null) {
      json.put(field, true);
      origins.put(
          field,
          new Origin(
              option.start, "Leave it out, or write a threshold like SUM(bytes) > 10 Gbps."));
    } else {
      json.put(field, Spelling.unquote(option.stop));
      origins.put(field, new Origin(option.stop, "Choose a short, plain name."));
    }
  }

  private void addDays(DurationContext duration) {
    String hint = "Write whole days after a sum without OVER, as in KEEP 40d.";
    Matcher days = DAYS.matcher(duration.getText());
    if (!days.matches()) {
      throw new QueryTextException(
          "keep_days",
          duration.start,
          Spelling.quote(duration.start) + " is not a number of days",
          hint);
    }
    json.put("keep_days", Integer.parseInt(days.group(1)));
    origins.put("keep_days", new Origin(duration.start, hint));
  }

  private void addColumn(AmountContext column) {
    String unit = column.getText().substring(column.start.getText().length());
    json.withObjectProperty("threshold").put("by_label", Vocabulary.fieldText(column.start) + unit);
    origins.put("threshold.by_label", new Origin(column.start, COLUMN_HINT));
  }

  private void addFloor(AmountContext floor) {
    if (floor.percent != null) {
      throw new QueryTextException(
          "threshold.at_least", floor.start, "a floor cannot be a share", FLOOR_HINT);
    }
    addAmount("at_least", floor, FLOOR_HINT);
  }

  /** Adds a field of the threshold that is a number or a rate. */
  private void addAmount(String field, AmountContext amount, String suggestion) {
    String path = "threshold." + field;
    JsonNode measure = json.get("measure");
    Measure.Kind kind =
        measure.isObject()
            ? Measure.Kind.DISTINCT
            : Measure.Kind.valueOf(measure.asText().toUpperCase(Locale.ROOT));
    origins.put(path, new Origin(amount.start, suggestion));
    int windowEpochs = Math.max(1, json.path("window_seconds").asInt() / (Epochs.LENGTH_MS / 1000));
    json.withObjectProperty("threshold")
        .put(field, Amounts.parseThreshold(amount, kind, windowEpochs, path));
  }

  private void addFields(ArrayNode list, String path, WordsContext words) {
    for (TerminalNode word : words.WORD()) {
      Token token = word.getSymbol();
      String part = Vocabulary.fieldText(token);
      String at = path + "[" + list.size() + "]";
      Vocabulary.requireField(part.split("[/@]", 2)[0], Vocabulary.KEY_FIELDS, at, token);
      origins.put(
          at,
          new Origin(
              token,
              part.contains("..")
                  ? "Write SELECT dst_ip/16..32 HAVING SUM(bytes) > 10 Gbps."
                  : "Name each field once, like proto, src_ip or dst_ip/24."));
      list.add(part);
    }
  }

  /** The measure may be named after SELECT, BY and HAVING, and must be the same everywhere. */
  private void addMeasure(QueryContext query) {
    List<ParserRuleContext> named =
        Stream.<ParserRuleContext>concat(
                Stream.ofNullable(query.aggregate()),
                Stream.concat(
                        query.ranking().stream().map(RankingContext::measure),
                        Stream.ofNullable(query.measure()))
                    .map(measure -> measure.aggregate() == null ? measure : measure.aggregate()))
            .toList();
    if (named.isEmpty()) {
      throw new QueryTextException(
          "measure",
          query.key.stop,
          "the query does not say what to count",
          "Add BY SUM(bytes), or a threshold as in HAVING SUM(bytes) > 1%.");
    }
    for (ParserRuleContext measure : named) {
      JsonNode earlier = json.get("measure");
      addMeasure(measure);
      if (earlier != null && !earlier.equals(json.get("measure"))) {
        throw new QueryTextException(
            "measure",
            measure.start,
            "a query has only one measure",
            "Write the same one in both places, or add a second query.");
      }
    }
  }

  private void addMeasure(ParserRuleContext measure) {
    if (measure instanceof AggregateContext distinct && distinct.words() != null) {
      addFields(
          json.putObject("measure").putArray("distinct"), "measure.distinct", distinct.words());
    } else {
      Token summed = measure.getToken(QueryLanguageParser.WORD, 0).getSymbol();
      if (Spelling.lower(summed).matches("[kmgt]?bits?|(bit|packet)?_?rate|bandwidth")) {
        throw new QueryTextException(
            "measure", summed, "only bytes and packets are summed", Amounts.RATE_HINT);
      }
      json.put("measure", oneOf(summed, "measure", List.of("bytes", "packets")));
    }
  }

  private void addThreshold(AmountContext amount, Token basis) {
    if (amount.getText().contains("@")) {
      throw new QueryTextException(
          "threshold.absolute",
          amount.start,
          "a column needs ELSE and a threshold for the keys that it lacks",
          COLUMN_HINT);
    }
    ObjectNode threshold = json.putObject("threshold");
    if (amount.percent == null) {
      addAmount("absolute", amount, "Write a count like 2000.");
    } else {
      String suggestion =
          json.get("measure").isObject()
              ? "Write a count like 2000."
              : "Write a share above 0% and below 100%.";
      threshold.put("share", amount(amount, "threshold.share", suggestion));
    }
    if (basis != null) {
      threshold.put("of", oneOf(basis, "threshold.of", List.of("total", "matched")));
      origins.put(
          "threshold.of", new Origin(amount.start, "Write a percentage, as in 1% OF total."));
    }
  }

  private double amount(AmountContext amount, String path, String suggestion) {
    origins.put(path, new Origin(amount.start, suggestion));
    return Amounts.parse(amount, path);
  }

  private static String oneOf(Token token, String path, List<String> known) {
    String word = Spelling.lower(token);
    if (!known.contains(word)) {
      throw new QueryTextException(
          path,
          token,
          "expected " + Spelling.either(known) + " but found " + Spelling.quote(token),
          Spelling.suggest(word, known));
    }
    return word;
  }
}
