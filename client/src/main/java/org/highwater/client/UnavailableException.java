package org.highwater.client;

import org.jspecify.annotations.Nullable;

/** No coordinator gave a definite reply in time. A change may or may not have been saved. */
public final class UnavailableException extends HighwaterException {
  UnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
