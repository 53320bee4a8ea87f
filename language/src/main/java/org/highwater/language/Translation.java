package org.highwater.language;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.language.grammar.QueryLanguageParser;
import org.highwater.language.grammar.QueryLanguageParser.AmountContext;
import org.highwater.language.grammar.QueryLanguageParser.DistinctContext;
import org.highwater.language.grammar.QueryLanguageParser.MeasureContext;
import org.highwater.language.grammar.QueryLanguageParser.QueryContext;
import org.highwater.language.grammar.QueryLanguageParser.WordsContext;

/**
 * Turns one parsed query into JSON and has {@link QueryJson} validate that, so the two forms cannot
 * come to accept different queries. It remembers which word gave each field, to point back at it.
 */
final class Translation {
  private record Origin(Token token, String suggestion) {}

  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final Map<String, Origin> origins = new HashMap<>();

  private Translation() {}

  static Query toQuery(QueryContext query, DeviceNames names) {
    Translation translation = new Translation();
    translation.add(query, names);
    try {
      return QueryJson.parse(translation.json);
    } catch (InvalidQueryException e) {
      // Only a list that is too long has no word of its own.
      Origin origin =
          translation.origins.getOrDefault(e.field(), new Origin(query.start, "Shorten the list."));
      throw new QueryTextException(e.field(), origin.token(), e.problem(), origin.suggestion());
    }
  }

  private void add(QueryContext query, DeviceNames names) {
    addFields(json.putArray("key"), "key", query.key);
    if (query.source != null) {
      oneOf(query.source, "text", List.of("traffic"));
    }
    json.set("filter", WhereClause.toJson(query.condition(), names));
    addMeasure(query.measure());
    addThreshold(query.threshold, query.basis);
    json.put("epsilon", amount(query.epsilon, "epsilon", "Write a percentage, as in WITHIN 10%."));
    if (query.delta != null) {
      json.put("delta", amount(query.delta, "delta", "Write a small chance, as in DELTA 1e-6."));
    }
    if (query.name != null) {
      json.put("name", Spelling.unquote(query.name));
      origins.put("name", new Origin(query.name, "Choose a short, plain name."));
    }
  }

  private void addFields(ArrayNode list, String path, WordsContext words) {
    for (TerminalNode word : words.WORD()) {
      Token token = word.getSymbol();
      String part = Vocabulary.fieldText(token);
      String at = path + "[" + list.size() + "]";
      Vocabulary.requireField(part.split("[/@]", 2)[0], Vocabulary.KEY_FIELDS, at, token);
      origins.put(at, new Origin(token, "Name each field once, like proto, src_ip or dst_ip/24."));
      list.add(part);
    }
  }

  private void addMeasure(MeasureContext measure) {
    if (measure instanceof DistinctContext distinct) {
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
    ObjectNode threshold = json.putObject("threshold");
    if (amount.percent == null) {
      JsonNode measure = json.get("measure");
      Measure.Kind kind =
          measure.isObject()
              ? Measure.Kind.DISTINCT
              : Measure.Kind.valueOf(measure.asText().toUpperCase(Locale.ROOT));
      origins.put("threshold.absolute", new Origin(amount.start, "Write a count like 2000."));
      threshold.put("absolute", Amounts.parseThreshold(amount, kind, "threshold.absolute"));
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
