package org.highwater.language;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.antlr.v4.runtime.Token;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Guesses what a mistyped word was meant to be. */
final class Spelling {
  private static final int QUOTED_CHARS = 40;
  private static final LevenshteinDistance EDITS = new LevenshteinDistance(3);

  private Spelling() {}

  static String lower(Token token) {
    return token.getText().toLowerCase(Locale.ROOT);
  }

  static Optional<String> nearest(String word, Collection<String> known) {
    return known.stream()
        .filter(candidate -> edits(word, candidate) <= Math.min(3, (word.length() + 1) / 3 + 1))
        .filter(candidate -> edits(word, candidate) < candidate.length())
        .min(Comparator.comparingInt(candidate -> edits(word, candidate)));
  }

  private static int edits(String word, String candidate) {
    int edits = EDITS.apply(word.toLowerCase(Locale.ROOT), candidate.toLowerCase(Locale.ROOT));
    return edits < 0 ? Integer.MAX_VALUE : edits;
  }

  static String suggest(String word, Collection<String> known) {
    return nearest(word, known)
        .map(near -> "Did you mean " + near + "?")
        .orElse("Write " + either(List.copyOf(known)) + ".");
  }

  /** {@code a, b or c}. */
  static String either(List<String> choices) {
    int last = choices.size() - 1;
    return last == 0
        ? choices.get(0)
        : String.join(", ", choices.subList(0, last)) + " or " + choices.get(last);
  }

  /** Short, and safe to print on a terminal. */
  static String quote(Token token) {
    if (token.getType() == Token.EOF) {
      return "the end";
    }
    String text = token.getText().replaceAll("\\p{C}", "?");
    return '"'
        + (text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text)
        + '"';
  }
}
