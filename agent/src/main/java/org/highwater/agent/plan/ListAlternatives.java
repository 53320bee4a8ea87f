package org.highwater.agent.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.list.ListLimits;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.ListReading;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.plan.Reservation;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;

/**
 * The second measurements of a switch that holds a pending version of a prefix list, in an epoch
 * with which that version could begin. Coordinators may have fixed its first epoch, and failed to
 * say so. So the switch measures by both versions, and the merge takes the one that holds ({@link
 * ListReading}). A switch that hears its coordinators in time has none.
 */
final class ListAlternatives {

  private final List<PlannedQuery> queries = new ArrayList<>();
  private final List<Long> sealedIds = new ArrayList<>();

  /** Those in force by their names, and the pending ones by {@link #nameOf}. */
  private final Map<String, PrefixList> contents = new HashMap<>();

  private Set<Long> measurements = Set.of();
  private Set<KeyPart> lookUps = Set.of();

  /**
   * @param own the queries that the switch runs
   * @param inForce the versions that those use, with their contents
   * @param pending from {@link #pendingIn}, with their contents
   */
  ListAlternatives(List<PlannedQuery> own, List<ListVersion> inForce, List<ListVersion> pending) {
    Map<String, ListVersion> versions = new HashMap<>();
    for (ListVersion list : inForce) {
      versions.put(list.name(), list);
      contents.put(list.name(), requireNonNull(list.content()));
      sealedIds.add(list.id());
    }
    take(own);
    // The log starts pending versions in the order of their ids.
    for (ListVersion next : pending) {
      versions.put(next.name(), next);
      contents.put(nameOf(next), requireNonNull(next.content()));
      own.stream()
          .filter(each -> each.measurement().filter().listNames().contains(next.name()))
          .collect(
              Collectors.groupingBy(
                  each -> each.measurement().filter().listNames(),
                  LinkedHashMap::new,
                  Collectors.toList()))
          .forEach((names, users) -> add(users, names, versions));
    }
  }

  /** The pending versions that could begin with this epoch, by rising id. */
  static List<ListVersion> pendingIn(Plan plan, long epoch) {
    return plan.lists().stream()
        .filter(list -> list.isPending() && list.firstEpoch() - ListVersion.PENDING <= epoch)
        .toList();
  }

  /** Adds one alternative, unless the classifier or the seal has no room for it. */
  private void add(
      List<PlannedQuery> users, List<String> names, Map<String, ListVersion> versions) {
    List<PlannedQuery> seconds = users.stream().map(each -> second(each, versions)).toList();
    if (sealedIds.size() < ListLimits.MAX_LISTS + ListLimits.MAX_ALTERNATIVES
        && measurementsWith(seconds).size() <= Budgets.MEASUREMENTS
        && lookUpsWith(seconds).size() <= 2 * ListLimits.MAX_LISTS) {
      take(
          reservationsFitWith(seconds)
              ? seconds
              : seconds.stream().map(ListAlternatives::unreserved).toList());
      sealedIds.add(ListReading.idOfAlternative(names.stream().map(versions::get).toList()));
    }
  }

  private void take(List<PlannedQuery> more) {
    measurements = measurementsWith(more);
    lookUps = lookUpsWith(more);
    queries.addAll(more);
  }

  private Set<Long> measurementsWith(List<PlannedQuery> more) {
    Set<Long> all = new HashSet<>(measurements);
    more.forEach(each -> all.add(each.measurement().id()));
    return all;
  }

  private Set<KeyPart> lookUpsWith(List<PlannedQuery> more) {
    Set<KeyPart> all = new HashSet<>(lookUps);
    more.forEach(
        each -> each.measurement().filter().listsRead().forEach(read -> all.add(read.part())));
    return all;
  }

  private boolean reservationsFitWith(List<PlannedQuery> more) {
    Collection<Reservation> all =
        Stream.concat(queries.stream(), more.stream())
            .collect(
                Collectors.toMap(
                    each -> each.measurement().id(),
                    each -> each.envelope().reserved(),
                    Reservation::max))
            .values();
    return all.stream().mapToLong(Reservation::counters).sum() <= Budgets.COUNTERS
        && all.stream().mapToLong(Reservation::uplinkBytes).sum() <= Budgets.REPORT_BYTES_PER_EPOCH;
  }

  /** Any traffic is beyond its envelope, so a switch that runs short degrades it first. */
  private static PlannedQuery unreserved(PlannedQuery second) {
    Envelope envelope = second.envelope();
    return second.withEnvelope(
        envelope.loweredTo(envelope.total(), 1).withReservation(0, 0, 0), second.changedVersion());
  }

  private PlannedQuery second(PlannedQuery first, Map<String, ListVersion> versions) {
    UnaryOperator<String> names = name -> nameOf(requireNonNull(versions.get(name)));
    UnaryOperator<List<KeyPart>> renamed =
        parts -> parts.stream().map(part -> part.withListRenamed(names)).toList();
    Measurement of = first.measurement();

    Plan begun =
        Plan.NONE.withLists(versions.values().stream().map(list -> list.startingWith(0)).toList());
    return first
        .withQuery(begun.atLeastThreshold(first.query(), 0).withEarly(false))
        .withEnvelope(first.envelope().withEarlyForAlerts(false), first.changedVersion())
        .withMeasurement(
            new Measurement(
                ListReading.idInAlternative(of, sealedIds.size()),
                of.filter().withListsRenamed(names),
                renamed.apply(of.key()),
                new Measure(of.measure().kind(), renamed.apply(of.measure().items())),
                of.exactPairs(),
                of.lossyFilter()));
  }

  /** No list's own name has this sign. */
  private static String nameOf(ListVersion list) {
    return list.isPending() ? list.name() + "#" + list.id() : list.name();
  }

  /**
   * @param levelOf the sampling level that one of the switch's own distinct counts needs
   */
  CompiledPlan compile(ToIntFunction<PlannedQuery> levelOf, int switches) {
    Map<Long, PlannedQuery> firsts = new HashMap<>();
    queries.forEach(each -> firsts.putIfAbsent(each.entryId(), each));
    return new CompiledPlan(
        queries,
        each ->
            levelOf.applyAsInt(requireNonNull(firsts.get(each.entryId())).withQuery(each.query())),
        switches,
        contents,
        List.copyOf(sealedIds));
  }
}
