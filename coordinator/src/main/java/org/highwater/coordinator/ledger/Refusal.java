package org.highwater.coordinator.ledger;

import org.highwater.coordinator.ledger.message.Outcome;

/** A book's "no", thrown before it has changed anything. */
final class Refusal extends RuntimeException {
  private final transient Outcome outcome;

  Refusal(Outcome.Code code, String detail) {
    this(Outcome.newBuilder().setCode(code).setDetail(detail).build());
  }

  Refusal(Outcome outcome) {
    super(outcome.getDetail(), null, false, false);
    this.outcome = outcome;
  }

  Outcome outcome() {
    return outcome;
  }
}
