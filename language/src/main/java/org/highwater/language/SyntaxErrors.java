package org.highwater.language;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.highwater.language.grammar.QueryLanguageParser;

/** Stops at the first syntax error, and says it in an operator's words rather than a parser's. */
final class SyntaxErrors extends BaseErrorListener {
  private static final String VALUE = "a name or value";
  private static final String QUOTED = "a name in quotes";

  @Override
  public void syntaxError(
      Recognizer<?, ?> recognizer,
      Object offending,
      int line,
      int column,
      String message,
      RecognitionException cause) {
    Parser parser = (Parser) recognizer;
    Token found = (Token) offending;
    List<String> expected =
        (cause == null ? parser.getExpectedTokens() : cause.getExpectedTokens())
            .toList().stream()
                .map(SyntaxErrors::describe)
                .sorted()
                .collect(Collectors.toCollection(ArrayList::new));
    // In a condition, a text in quotes is one kind of value.
    expected.removeIf(each -> each.equals(QUOTED) && expected.contains(VALUE));
    throw new QueryTextException(
        "text",
        found,
        "expected " + Spelling.either(expected) + " but found " + Spelling.quote(found),
        habit(found, expected)
            .or(() -> misspeltKeyword(found, expected))
            .orElseGet(() -> example(expected, parser.getRuleInvocationStack())));
  }

  private static String describe(int type) {
    if (type == Token.EOF) {
      return "the end";
    }
    String keyword = QueryLanguageParser.VOCABULARY.getSymbolicName(type);
    return switch (type) {
      case QueryLanguageParser.WORD -> VALUE;
      case QueryLanguageParser.STRING -> QUOTED;
      case QueryLanguageParser.RATE_UNIT -> "a unit such as Gbps";
      default ->
          keyword != null
              ? keyword
              : QueryLanguageParser.VOCABULARY.getLiteralName(type).replace('\'', '"');
    };
  }

  /** What people bring along from SQL and from other filter languages. */
  private static Optional<String> habit(Token found, List<String> expected) {
    boolean followsThreshold = expected.contains("WITHIN") && !expected.contains("HAVING");
    boolean isOtherUnit =
        followsThreshold
            && found.getText().matches("(?i)[kmgt]?(b|[bps]{2,4}|bits?|bytes?|packets?)(/s|/sec)?");
    if (isOtherUnit || found.getType() == QueryLanguageParser.RATE_UNIT) {
      return Optional.of(Amounts.RATE_HINT);
    }
    if (followsThreshold && found.getText().equals(",")) {
      return Optional.of("Write numbers without commas, like 2000 or 0.5%.");
    }
    if (followsThreshold && found.getText().equals("*")) {
      return Optional.of(
          "Arithmetic and baselines are not supported: write one number, rate or share.");
    }
    boolean quoted = found.getType() == QueryLanguageParser.STRING;
    return Optional.ofNullable(
        switch (quoted ? "'" : found.getText().toUpperCase(Locale.ROOT)) {
          case "OR", "|" ->
              "List one field's choices with IN, as in dst_port IN (80, 443);"
                  + " choices across fields take a query each.";
          case "GROUP" -> "Leave out GROUP BY: the fields after SELECT are the key.";
          case "ORDER" -> "Leave it out: an answer lists the largest keys first.";
          case "LIMIT" -> "Put it after WITHIN, as in WITHIN 10% LIMIT 20.";
          case "WITHIN" ->
              "Put LIMIT, KEEP, DELTA, EARLY and NAMED after WITHIN, and WITHIN after the threshold.";
          case "KEEP" -> "Put it after WITHIN, as in WITHIN 10% KEEP 40d.";
          case "AT" ->
              "A floor follows a column's ELSE, as in > dst_ip@customers.limit ELSE 10 Gbps AT LEAST 4 Gbps.";
          case "TOP" -> "Write LIMIT, as in SELECT dst_ip BY SUM(bytes) LIMIT 20.";
          case "OVER" -> "Put it after the threshold, as in > 1 Gbps OVER 1m WITHIN 10%.";
          case "*" ->
              expected.contains("DISTINCT")
                  ? "To count packets, write SUM(packets)."
                  : "Name a field, such as src_ip.";
          case "SUM", "COUNT" ->
              "Put the measure after HAVING or BY: SELECT src_ip BY SUM(bytes) LIMIT 20.";
          case "'", "\"" ->
              expected.contains(VALUE)
                  ? "Write values without quotes."
                  : "Only a query's name takes quotes, single ones: NAMED 'scanners'.";
          default -> null;
        });
  }

  private static Optional<String> misspeltKeyword(Token found, List<String> expected) {
    if (found.getType() != QueryLanguageParser.WORD || !found.getText().matches("[a-zA-Z]+")) {
      return Optional.empty();
    }
    List<String> keywords = expected.stream().filter(word -> word.matches("[A-Z]+")).toList();
    return Spelling.nearest(found.getText(), keywords).map(word -> "Did you mean " + word + "?");
  }

  private static String example(List<String> expected, List<String> rules) {

    if (expected.contains("HAVING")) {
      return "Separate fields with commas and conditions with AND, then add a threshold,"
          + " as in HAVING SUM(bytes) > 1%.";
    }
    if (expected.contains("WITHIN")) {
      return "After the threshold, you may say how accurate the answer must be, as in WITHIN 10%.";
    }
    if (rules.contains("condition")) {
      return "A condition reads like proto = tcp or dst_port IN (53, 8000-8080).";
    }
    if (rules.contains("measure") || expected.contains("\">\"")) {
      return "A threshold reads like SUM(bytes) > 1G or COUNT(DISTINCT dst_ip) > 2000.";
    }
    return "A query reads like SELECT dst_ip/24 HAVING SUM(bytes) > 1% WITHIN 10% NAMED 'big'.";
  }
}
