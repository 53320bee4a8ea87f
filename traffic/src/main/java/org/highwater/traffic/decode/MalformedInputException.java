package org.highwater.traffic.decode;

import org.jspecify.annotations.Nullable;

/** Input that breaks its format. It has no stack trace, since a hostile sender can cause many. */
public final class MalformedInputException extends RuntimeException {
  private final long offset;

  public MalformedInputException(long offset, @Nullable String problem) {
    super(problem, null, false, false);
    this.offset = offset;
  }

  /** Bytes from the start of the stream or datagram. */
  public long offset() {
    return offset;
  }

  /** The same damage, for input that itself began at this offset. */
  public MalformedInputException within(long start) {
    return new MalformedInputException(start + offset, getMessage());
  }
}
