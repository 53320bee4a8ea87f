package org.highwater.client;

import org.jspecify.annotations.Nullable;

/** A request that did not succeed. */
public abstract sealed class HighwaterException extends RuntimeException
    permits ProblemException, UnavailableException {
  HighwaterException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
