package org.highwater.state.model;

import java.util.Locale;
import java.util.Optional;
import org.highwater.state.message.Token;

/** What one owner's standing queries add up to. */
public record QuotaUse(int queries, double share) {
  public Optional<String> violation(Token token, double addedShare) {
    if (queries >= token.getMaxQueries()) {
      return Optional.of(
          token.getOwner() + " may have at most " + token.getMaxQueries() + " standing queries");
    }
    if (share + addedShare > token.getMaxShare()) {
      return Optional.of(
          String.format(
              Locale.ROOT,
              "%s may reserve %.2f%% of the fleet and has reserved %.2f%%; this query needs %.2f%%",
              token.getOwner(),
              100 * token.getMaxShare(),
              100 * share,
              100 * addedShare));
    }
    return Optional.empty();
  }
}
