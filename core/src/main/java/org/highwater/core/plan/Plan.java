package org.highwater.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Everything that switches must measure, for every epoch from {@code validFromEpoch} on.
 *
 * <p>A cancelled query stays in the plan until its answers are past revising, so that a switch that
 * is catching up still measures it. When it leaves, {@code validFromEpoch} rises above its last
 * epoch: the plan holds exactly the queries with {@code lastEpoch >= validFromEpoch}.
 *
 * @param version rises with every change, and is never below the Unix millisecond of that change,
 *     so that a new or restored cluster's plans supersede an earlier cluster's
 * @param baseVersion the version at which this cluster was formed or restored; a switch with an
 *     older plan needs the whole plan, not the changes
 * @param secrets seed the hashes that all switches must agree on
 * @param switches how many are enrolled
 * @param queries an entry for each version, by rising number and then by rising version
 * @param lists every version of a prefix list that holds for any of those epochs, by rising id
 */
public record Plan(
    long version,
    long baseVersion,
    long validFromEpoch,
    HashSecrets secrets,
    int switches,
    List<PlannedQuery> queries,
    List<ListVersion> lists) {
  public static final Plan NONE = new Plan(0, 0, 0, 0, 0, List.of());

  public Plan {
    queries = List.copyOf(queries);
    lists = List.copyOf(lists);
  }

  /** Without prefix lists, and with one secret for all epochs. */
  public Plan(
      long version,
      long baseVersion,
      long validFromEpoch,
      long secret,
      int switches,
      List<PlannedQuery> queries) {
    this(
        version, baseVersion, validFromEpoch, HashSecrets.of(secret), switches, queries, List.of());
  }

  /** The version of a prefix list that holds in an epoch. */
  public Optional<ListVersion> list(String name, long epoch) {
    return lists.stream()
        .filter(list -> list.isActiveIn(epoch) && list.name().equals(name))
        .findFirst();
  }

  /** The versions that hold in an epoch and that some query of that epoch uses. */
  public List<ListVersion> listsUsedIn(long epoch) {
    return lists.stream()
        .filter(list -> list.isActiveIn(epoch))
        .filter(
            list ->
                queries.stream()
                    .anyMatch(query -> query.isActiveIn(epoch) && query.uses(list.name())))
        .toList();
  }

  /**
   * The newest version of a prefix list, which may have yet to take effect, or have been deleted.
   */
  public Optional<ListVersion> newestList(String name) {
    return lists.stream().filter(list -> list.name().equals(name)).reduce((older, newer) -> newer);
  }

  public List<PlannedQuery> activeIn(long epoch) {
    return queries.stream().filter(query -> query.isActiveIn(epoch)).toList();
  }

  /** The newest version of each query that is not cancelled. These hold the reservations. */
  public List<PlannedQuery> standing() {
    List<PlannedQuery> standing = new ArrayList<>(queries.size());
    for (int i = 0; i < queries.size(); i++) {
      PlannedQuery entry = queries.get(i);
      boolean isNewest = i + 1 == queries.size() || queries.get(i + 1).number() != entry.number();
      if (isNewest && entry.lastEpoch() == PlannedQuery.STANDING) {
        standing.add(entry);
      }
    }
    return standing;
  }

  /** The plan against which an edit of this query is priced. Its measurement can still be used. */
  public Plan asIfCancelled(long number) {
    return withQueries(
        queries.stream()
            .map(
                entry ->
                    entry.number() == number
                        ? entry.withEpochs(entry.firstEpoch(), entry.firstEpoch() - 1)
                        : entry)
            .toList());
  }

  /** The same version with other queries, to work out what they would cost. */
  public Plan withQueries(List<PlannedQuery> others) {
    return new Plan(version, baseVersion, validFromEpoch, secrets, switches, others, lists);
  }

  /** The same plan with one more version of a prefix list, which is then its newest. */
  public Plan withList(ListVersion list) {
    return new Plan(
        version,
        baseVersion,
        validFromEpoch,
        secrets,
        switches,
        queries,
        Stream.concat(lists.stream(), Stream.of(list)).toList());
  }

  /** The size of the lists' versions that were added after this version of the plan. */
  public long bytesOfListsAfter(long planVersion) {
    return lists.stream()
        .filter(list -> list.id() > planVersion)
        .mapToLong(ListVersion::bytes)
        .sum();
  }
}
