package org.highwater.cli.query;

import java.util.UUID;
import java.util.function.Function;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.ProblemException;
import org.highwater.client.UnavailableException;
import org.jspecify.annotations.Nullable;

/** Sends a new query or an edit, and tells the operator what to do next if it is not saved. */
final class Saving {
  private Saving() {}

  /**
   * @param key the operator's idempotency key; null for a fresh one
   */
  static <T> T once(@Nullable String key, Output output, Function<String, T> request) {
    String used = key == null ? UUID.randomUUID().toString() : key;
    try {
      return request.apply(used);
    } catch (UnavailableException e) {
      output.note("It may have been saved. To try again safely, add --idempotency-key " + used);
      throw e;
    } catch (ProblemException e) {
      if (output.isJson()) {
        throw e;
      }
      throw new CommandException(ExitCodes.of(e), e.getMessage() + Verdicts.offers(e.problem()));
    }
  }
}
