package org.highwater.coordinator.ledger;

/** No majority confirmed in time. The message is for an operator. */
public final class OutOfTouchException extends RuntimeException {
  OutOfTouchException(String message) {
    super(message, null, false, false);
  }
}
