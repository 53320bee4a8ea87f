package org.highwater.language;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;

/**
 * Jazzer's target; {@code language/fuzz} runs it. Any bytes, read as JSON and as text, give either
 * a short error or a query that survives both round trips.
 */
public final class QueryFuzzer {
  private static final int LONGEST_MESSAGE = 600;

  private QueryFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Query query = null;
    try {
      query = QueryJson.parse(input);
    } catch (InvalidQueryException e) {
      checkMessage(e);
    }
    String text = new String(input, UTF_8);
    try {
      query = QueryText.parse(text);
    } catch (QueryTextException e) {
      checkMessage(e);
      e.excerpt(text);
    }
    if (query != null) {
      checkRoundTrips(query);
    }
  }

  static void checkRoundTrips(Query query) {
    String text = QueryText.print(query);
    String json = QueryJson.write(query).toString();
    check(QueryText.parse(text).equals(query), "changed by printing as " + text);
    check(QueryJson.parse(json.getBytes(UTF_8)).equals(query), "changed by writing as " + json);
  }

  /** Messages go to terminals and logs, so must not carry the input's escape sequences. */
  private static void checkMessage(InvalidQueryException e) {
    String message = e.getMessage();
    check(message.length() <= LONGEST_MESSAGE, "too long: " + message);
    check(message.chars().noneMatch(Character::isISOControl), "control character: " + message);
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
