package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.core.list.VisibleText;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.language.KeyText;

/** The key that {@code --key} names. A mistyped one must not seem to have been quiet. */
public final class WantedKey {
  private final Query query;
  private final String text;

  /** Whether the text could be split into the key's parts. */
  private final boolean isSplit;

  private final List<Predicate<Object>> parts = new ArrayList<>();

  private final List<String> doubts = new ArrayList<>();

  public WantedKey(HighwaterClient client, Query query, String text) {
    this.query = query;
    this.text = text;
    Optional<List<Object>> parsed = KeyText.parse(query, text);
    isSplit = parsed.isPresent();
    for (Object value : parsed.orElse(List.of())) {
      KeyPart part = query.key().get(parts.size());
      List<String> labels = part.isLabel() ? labels(client, part.list()) : List.of();
      if (!part.isLabel() || labels.contains(value.toString())) {
        parts.add(value::equals);
      } else {
        parts.add(listed -> looksAlike(value, listed));
        if (labels.stream().noneMatch(parts.getLast())) {
          doubts.add("the list %s has no label \"%s\"".formatted(part.list(), value));
        }
      }
    }
    // Only the listed keys can show where one label of a table's row ends and the next begins.
    if (!isSplit && query.key().stream().filter(KeyPart::isLabel).count() < 2) {
      throw malformed();
    }
  }

  /**
   * @param shown the key as a table shows it
   */
  boolean matches(List<Object> key, String shown) {
    // A comma in a label may have split the text in the wrong place.
    boolean isUnclear = !isSplit || !doubts.isEmpty();
    return (isUnclear ? looksAlike(text, shown) : text.equals(shown))
        || (isSplit && IntStream.range(0, key.size()).allMatch(i -> parts.get(i).test(key.get(i))));
  }

  /** For when no answer listed it. Throws unless one could have. */
  public void requirePossible() {
    if (!isSplit) {
      throw malformed();
    } else if (!doubts.isEmpty()) {
      throw new CommandException(
          ExitCodes.NOT_FOUND, doubts.getFirst() + ", and no answer of that time lists the key");
    }
  }

  private CommandException malformed() {
    return QuerySources.malformed("--key " + KeyText.expectedBy(query));
  }

  private static boolean looksAlike(Object one, Object other) {
    return VisibleText.of(one.toString()).equals(VisibleText.of(other.toString()));
  }

  /** None if the list has been removed, as a cancelled query's may be. */
  public static List<String> labels(HighwaterClient client, String list) {
    try {
      JsonNode reply = client.call(Request.get("/v1/lists/" + Request.escape(list)));
      return reply.path("entries").valueStream().map(JsonNode::asText).toList();
    } catch (ProblemException e) {
      if (ExitCodes.of(e) != ExitCodes.NOT_FOUND) {
        throw e;
      }
      return List.of();
    }
  }
}
