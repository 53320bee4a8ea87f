package org.highwater.state.machine;

import org.highwater.state.message.Outcome;

/** Rejects a command. It is thrown before the command has changed anything. */
final class CommandRejectedException extends RuntimeException {
  private final transient Outcome outcome;

  CommandRejectedException(Outcome.Code code, String detail) {
    this(Outcome.newBuilder().setCode(code).setDetail(detail).build());
  }

  CommandRejectedException(Outcome outcome) {
    super(outcome.getDetail(), null, false, false);
    this.outcome = outcome;
  }

  Outcome outcome() {
    return outcome;
  }
}
