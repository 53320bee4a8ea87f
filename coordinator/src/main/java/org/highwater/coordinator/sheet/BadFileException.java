package org.highwater.coordinator.sheet;

/** A mistake in a file that a person wrote. Its message names the file, the place and the cause. */
public final class BadFileException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private final String problem;

  BadFileException(String file, String problem) {
    super(file + ": " + problem);
    this.problem = problem;
  }

  /** The message without the file's name. */
  public String problem() {
    return problem;
  }
}
