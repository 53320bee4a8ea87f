package org.highwater.client;

/** A request that did not succeed. */
public abstract sealed class HighwaterException extends RuntimeException
    permits ProblemException, UnavailableException {
  HighwaterException(String message, Throwable cause) {
    super(message, cause);
  }
}
