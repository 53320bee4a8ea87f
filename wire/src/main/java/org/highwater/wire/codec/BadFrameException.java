package org.highwater.wire.codec;

import org.jspecify.annotations.Nullable;

/** Bytes from another node that do not follow the format. */
public final class BadFrameException extends RuntimeException {
  public BadFrameException(@Nullable String problem) {
    super(problem);
  }
}
