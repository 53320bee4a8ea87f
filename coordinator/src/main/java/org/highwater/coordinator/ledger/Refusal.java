package org.highwater.coordinator.ledger;

import org.highwater.coordinator.ledger.message.Outcome;

/** A book's "no", thrown before it has changed anything. */
final class Refusal extends RuntimeException {
  private final Outcome.Code code;

  Refusal(Outcome.Code code, String detail) {
    super(detail, null, false, false);
    this.code = code;
  }

  Outcome outcome() {
    return Outcome.newBuilder().setCode(code).setDetail(getMessage()).build();
  }
}
