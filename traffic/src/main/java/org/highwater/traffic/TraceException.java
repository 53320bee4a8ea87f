package org.highwater.traffic;

import org.jspecify.annotations.Nullable;

/** Damaged input. The message is one line, with the file and the position. */
public final class TraceException extends RuntimeException {
  public TraceException(String source, long offset, @Nullable String problem) {
    super(source + ": byte " + offset + ": " + problem);
  }
}
