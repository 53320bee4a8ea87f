package org.highwater.core.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;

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
    List<ListVersion> lists,
    Superseded superseded) {

  public static final Plan NONE = new Plan(0, 0, 0, 0, 0, List.of());

  public Plan {
    queries = List.copyOf(queries);
    lists = List.copyOf(lists);
  }

  /** With nothing superseded, as a switch has it. */
  public Plan(
      long version,
      long baseVersion,
      long validFromEpoch,
      HashSecrets secrets,
      int switches,
      List<PlannedQuery> queries,
      List<ListVersion> lists) {
    this(version, baseVersion, validFromEpoch, secrets, switches, queries, lists, Superseded.NONE);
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

  /** The version of a prefix list that has one of these ids, even if it is superseded. */
  public Optional<ListVersion> listAmong(String name, List<Long> ids) {
    return Stream.concat(lists.stream(), superseded.lists().stream())
        .filter(list -> list.name().equals(name) && ids.contains(list.id()))
        .findFirst();
  }

  /** Oldest first, with the superseded ones. */
  public List<PlannedQuery> versionsOf(long number) {
    return Stream.concat(superseded.queries().stream(), queries.stream())
        .filter(entry -> entry.number() == number)
        .toList();
  }

  /** The query's newest version that a switch with this version of the plan has. */
  public Optional<PlannedQuery> versionAsOf(long number, long planVersion) {
    return versionsOf(number).stream()
        .filter(each -> each.addedVersion() <= planVersion)
        .reduce((older, newer) -> newer);
  }

  /**
   * The epoch's queries as they are measured by switches that have missed an edit: one entry for
   * each earlier measurement that differs only in its duplicate filter, or in its switches. A
   * window has none, since its panes cannot mix measurements.
   */
  public List<PlannedQuery> asMeasuredEarlier(long epoch) {
    Map<Long, PlannedQuery> edited = new HashMap<>();
    activeIn(epoch).stream()
        .filter(each -> each.queryVersion() > 1 && !each.query().hasWindow())
        .forEach(each -> edited.put(each.number(), each));
    List<PlannedQuery> found = new ArrayList<>();
    Set<List<Long>> seen = new HashSet<>();
    for (PlannedQuery had :
        Stream.concat(superseded.queries().stream(), queries.stream()).toList()) {
      PlannedQuery now = edited.get(had.number());
      Measurement earlier = had.measurement();
      if (now != null
          && had.queryVersion() < now.queryVersion()
          && earlier.id() != now.measurement().id()
          && seen.add(List.of(had.number(), earlier.id()))
          && earlier.filter().onAnyDevice().equals(now.measurement().filter().onAnyDevice())) {
        // No plan measures this version in that way, so no report is current for it.
        found.add(now.withMeasurement(earlier).measuredSince(Long.MAX_VALUE));
      }
    }
    return found;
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

  /** Each {@linkplain #atLeastThreshold at its least threshold} in that epoch. */
  public List<PlannedQuery> activeIn(long epoch) {
    return entriesIn(epoch).map(query -> atLeastThreshold(query, epoch)).toList();
  }

  /**
   * The same entries as they are saved, for a caller that needs no threshold. It reads none of
   * their queries, which would be two more cache misses for each.
   */
  public Stream<PlannedQuery> entriesIn(long epoch) {
    return queries.stream().filter(query -> query.isActiveIn(epoch));
  }

  /** The entry with its query at its least threshold. */
  public PlannedQuery atLeastThreshold(PlannedQuery entry, long epoch) {
    return entry.query().threshold().byLabel() == null
        ? entry
        : entry.withQuery(atLeastThreshold(entry.query(), epoch, entry.number(), entry.entryId()));
  }

  /**
   * Whether the entry's window, if it began with that epoch, could hold a label whose last limit is
   * lower than the entry is counted at. That is so for a while after an edit has taken up a column.
   */
  public boolean ignoresLimitSince(PlannedQuery entry, long epoch, long sinceEpoch) {
    return KeyThresholds.windowedColumn(entry.query()).stream()
        .flatMap(
            column ->
                list(column.list(), epoch).stream()
                    .flatMap(list -> list.formerLimits().stream())
                    .filter(limit -> limit.column().equals(column.column())))
        .anyMatch(
            limit ->
                limit.lastEpoch() >= sinceEpoch && limit.exemptEntries().contains(entry.entryId()));
  }

  /**
   * The query as it is counted in an epoch: a threshold by label is lowered to the least that any
   * key has then, or had earlier in its window. The epoch {@link PlannedQuery#STANDING} stands for
   * the lists' newest versions.
   */
  public Query atLeastThreshold(Query query, long epoch) {
    return atLeastThreshold(query, epoch, 0, 0);
  }

  /**
   * @param number the query's, or 0 to take it to be older than any version of its list
   */
  private Query atLeastThreshold(Query query, long epoch, long number, long entryId) {
    if (!(query.threshold() instanceof Threshold.Absolute absolute) || absolute.byLabel() == null) {
      return query;
    }
    ListColumn column = absolute.byLabel();
    long since =
        KeyThresholds.windowedColumn(query).isPresent() ? epoch - query.windowEpochs() + 1 : epoch;
    double least =
        list(column.list(), epoch).stream()
            .flatMap(list -> list.leastValues(column.column(), since, number, entryId))
            .filter(value -> value.suits(query.measure().kind()))
            .mapToDouble(value -> value.thresholdOf(query))
            .reduce(absolute.stated(), Math::min);
    double own = Math.max(least, absolute.atLeast());
    // The accuracy of a series is promised by the threshold that its answers state.
    return query.withThreshold(
        absolute.countedAt(query.isKept() ? Math.min(own, absolute.stated()) : own));
  }

  /**
   * The newest version of each query that is not cancelled, at its least threshold. These hold the
   * reservations.
   */
  public List<PlannedQuery> standing() {
    List<PlannedQuery> standing = new ArrayList<>(queries.size());
    for (int i = 0; i < queries.size(); i++) {
      PlannedQuery entry = queries.get(i);
      boolean isNewest = i + 1 == queries.size() || queries.get(i + 1).number() != entry.number();
      if (isNewest && entry.lastEpoch() == PlannedQuery.STANDING) {
        standing.add(atLeastThreshold(entry, PlannedQuery.STANDING));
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
    return new Plan(
        version, baseVersion, validFromEpoch, secrets, switches, others, lists, superseded);
  }

  /** The same plan, as if a prefix list were to have this content after that epoch. */
  public Plan withNextList(String name, PrefixList content, long lastEpoch) {
    Stream<ListVersion> older =
        lists.stream()
            .map(
                each ->
                    each.isStanding() && each.name().equals(name)
                        ? each.endingWith(lastEpoch)
                        : each);
    ListVersion next =
        new ListVersion(0, name, 0, lastEpoch + 1, PlannedQuery.STANDING, 0, content);
    return withLists(Stream.concat(older, Stream.of(next)).toList());
  }

  /** The same plan with this in place of the newest version of a prefix list. */
  public Plan withList(ListVersion list) {
    Stream<ListVersion> older =
        lists.stream().filter(each -> !(each.isStanding() && each.name().equals(list.name())));
    return withLists(Stream.concat(older, Stream.of(list)).toList());
  }

  public Plan withLists(List<ListVersion> others) {
    return new Plan(
        version, baseVersion, validFromEpoch, secrets, switches, queries, others, superseded);
  }

  /** The size of the lists' versions that were added after this version of the plan. */
  public long bytesOfListsAfter(long planVersion) {
    return lists.stream()
        .filter(list -> list.id() > planVersion)
        .mapToLong(ListVersion::bytes)
        .sum();
  }
}
