package org.highwater.wire.codec;

/** Bytes from another node that do not follow the format. */
public final class BadFrameException extends RuntimeException {
  public BadFrameException(String problem) {
    super(problem);
  }
}
