package org.highwater.traffic;

/** Damaged input. The message is one line, with the file and the position. */
public final class TraceException extends RuntimeException {
  public TraceException(String source, long offset, String problem) {
    super(source + ": byte " + offset + ": " + problem);
  }
}
