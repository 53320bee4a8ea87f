package org.highwater.state.model;

import org.highwater.state.message.Token;

/** What one owner's standing queries add up to. */
public record QuotaUse(int queries, double share) {
  public Allowance forNewQuery(Token token) {
    return new Allowance(token, token.getOwner(), queries >= token.getMaxQueries(), share, 0);
  }

  public Allowance forEdit(Token token, StoredQuery edited) {
    double replaced = edited.newest().receipt().getShare();
    return new Allowance(token, edited.owner(), false, Math.max(0, share - replaced), replaced);
  }
}
