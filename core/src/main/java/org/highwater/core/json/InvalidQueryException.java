package org.highwater.core.json;

/** A query that is malformed. The message starts with the field at fault. */
public class InvalidQueryException extends IllegalArgumentException {
  private final String field;
  private final String problem;

  /**
   * @param field a path such as {@code filter.src_port[1]}, or {@code query} for the whole
   */
  public InvalidQueryException(String field, String problem) {
    super(printable(field + ": " + problem));
    this.field = printable(field);
    this.problem = printable(problem);
  }

  /** Messages quote the input, and end up in logs and on terminals. */
  private static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  public String field() {
    return field;
  }

  /** The message without its field. */
  public String problem() {
    return problem;
  }
}
