package org.highwater.cli.exit;

import org.jspecify.annotations.Nullable;

/** An expected failure: its message is shown as one line, and the command exits with its code. */
public final class CommandException extends RuntimeException {
  private final int exitCode;

  public CommandException(String message) {
    this(1, message);
  }

  public CommandException(int exitCode, @Nullable String message) {
    super(message);
    this.exitCode = exitCode;
  }

  public int exitCode() {
    return exitCode;
  }
}
