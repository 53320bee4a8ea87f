package org.highwater.state.model;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.highwater.core.query.QueryIds;

/**
 * The names by which everybody knows the standing queries, as in metrics' labels. Any owner may
 * give a query any name, but a name is public only for the owner who had it first. Another owner's
 * query goes by its id, and takes the name only with an edit after it has become free.
 */
public final class PublicNames {
  private final Map<String, String> ownerByName = new HashMap<>();

  /**
   * @param queries oldest first, which decides among those that were saved before names had holders
   */
  public PublicNames(Collection<StoredQuery> queries) {
    for (StoredQuery query : queries) {
      if (claimsItsName(query)) {
        ownerByName.putIfAbsent(query.name(), query.owner());
      }
    }
  }

  /** The query's name if its owner holds that, and otherwise its id. */
  public String of(StoredQuery query) {
    return claimsItsName(query) && !isHeldByAnother(query.name(), query.owner())
        ? query.name()
        : QueryIds.of(query.number());
  }

  public boolean isHeldByAnother(String name, String owner) {
    return !ownerByName.getOrDefault(name, owner).equals(owner);
  }

  /** A name that reads as an id could pass for another query. */
  private static boolean claimsItsName(StoredQuery query) {
    return query.isStanding()
        && !query.newest().receipt().getNameTaken()
        && !query.name().isEmpty()
        && QueryIds.number(query.name()).isEmpty();
  }
}
