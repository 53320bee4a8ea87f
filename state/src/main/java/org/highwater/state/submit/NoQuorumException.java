package org.highwater.state.submit;

/** No majority confirmed in time. The message is for an operator. */
public final class NoQuorumException extends RuntimeException {
  NoQuorumException(String message) {
    super(message, null, false, false);
  }
}
