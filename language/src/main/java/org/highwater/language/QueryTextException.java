package org.highwater.language;

import org.antlr.v4.runtime.Token;
import org.highwater.core.json.InvalidQueryException;

/** A mistake in query text, with its place and a way to fix it. The message holds all three. */
public final class QueryTextException extends InvalidQueryException {
  private static final int EXCERPT_REACH = 60;

  private final int line;
  private final int column;
  private final int length;
  private final String mistake;
  private final String suggestion;

  QueryTextException(String field, Token at, String mistake, String suggestion) {
    super(field, place(at) + ": " + mistake + ". " + suggestion);
    this.line = at.getLine();
    this.column = at.getCharPositionInLine() + 1;
    this.length = Math.max(1, at.getStopIndex() - at.getStartIndex() + 1);
    this.mistake = mistake;
    this.suggestion = suggestion;
  }

  private static String place(Token at) {
    return (at.getLine() > 1 ? "line " + at.getLine() + ", " : "")
        + "column "
        + (at.getCharPositionInLine() + 1);
  }

  /** From 1. */
  public int line() {
    return line;
  }

  /** From 1, in code points. */
  public int column() {
    return column;
  }

  /** Of the word at fault, in code points. */
  public int length() {
    return length;
  }

  public String mistake() {
    return mistake;
  }

  /** A whole sentence. */
  public String suggestion() {
    return suggestion;
  }

  /** Two lines for a terminal: the place in {@code text}, and carets under the word at fault. */
  public String excerpt(String text) {
    int[] source =
        text.split("\n", -1)[line - 1]
            .codePoints()
            .map(c -> Character.isISOControl(c) ? ' ' : c)
            .toArray();
    int from = Math.max(0, column - 1 - EXCERPT_REACH);
    int to = Math.min(source.length, column - 1 + EXCERPT_REACH);
    return new String(source, from, to - from)
        + "\n"
        + " ".repeat(column - 1 - from)
        + "^".repeat(Math.min(length, EXCERPT_REACH));
  }
}
