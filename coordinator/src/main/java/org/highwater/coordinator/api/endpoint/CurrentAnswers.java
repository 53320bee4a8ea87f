package org.highwater.coordinator.api.endpoint;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.SplitAnswer;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.model.SwitchRoster;

/**
 * Picks the answer that best describes each standing query now, for the status, for Prometheus and
 * for {@code answers/latest}.
 *
 * <p>That is the newest one, unless it lacks a switch that the {@link SwitchRoster} calls late. A
 * switch whose exporter is 15 s behind is in no answer younger than that. Then it is the newest
 * answer that has the most of such switches. The choice reads only the replicated state, so it is
 * the same on every coordinator. {@link RecentKeys} has the keys of the answers that it passes
 * over.
 */
final class CurrentAnswers {
  /** A late switch is in an epoch this recent. */
  private static final int RECENT_EPOCHS = Epochs.MAX_REVISABLE_EPOCHS + 2;

  /**
   * One query's current answer.
   *
   * @param head the answer without its keys
   * @param late the contributors that revision 0 lacked
   */
  record Current(PlannedQuery query, Answer head, DeviceSet late, long newestEpoch) {}

  private final Backend backend;
  private List<Current> cached = List.of();
  private long cachedSecond;

  CurrentAnswers(Backend backend) {
    this.backend = backend;
  }

  /**
   * Reads the disk, at most once a second. A query without a kept answer is left out, and so are
   * the follow-ups of incidents.
   */
  synchronized List<Current> all() {
    if (presentSecond() != cachedSecond) {
      Reading reading = new Reading();
      cached =
          backend.state().queries().all().stream()
              .filter(query -> query.isStanding() && !query.isFollowUp())
              .flatMap(query -> reading.of(query.planned()).stream())
              .toList();
      // It is read only now, so that the requests which waited for this result share it.
      cachedSecond = presentSecond();
    }
    return cached;
  }

  private long presentSecond() {
    return backend.fleet().clusterTimeMs() / 1000;
  }

  long count(Answer.Status status) {
    return all().stream().filter(current -> current.head().status() == status).count();
  }

  /** The switches that any current answer lacks. */
  DeviceSet missing() {
    return union(all().stream().map(current -> current.head().missingInLastEpoch()));
  }

  /** The switches that came in a revision of any current answer. */
  DeviceSet late() {
    return union(all().stream().map(Current::late));
  }

  private static DeviceSet union(Stream<DeviceSet> sets) {
    return sets.reduce(DeviceSet.EMPTY, DeviceSet::plus);
  }

  /** Reads the disk. Empty if the query has no kept answer. */
  Optional<Current> of(PlannedQuery query) {
    return new Reading().of(query);
  }

  /** Reads the state for some queries, and works out once what they have in common. */
  private final class Reading {
    private final AnswerState stored = backend.state().answers();
    private final List<RosterEntry> late = stored.roster.late();
    private final AnswerJson.HeadReader heads = new AnswerJson.HeadReader();
    private final Map<Long, DeviceSet> awaitedByEpoch = new HashMap<>();

    Optional<Current> of(PlannedQuery query) {
      // After an outage, other queries may have far newer answers than this one has yet.
      long newestEpoch =
          stored
              .newestEpochOf(query.number(), query.firstEpoch(), query.lastEpoch())
              .orElse(Math.min(stored.highestEpoch(), query.lastEpoch()));
      long epoch = late.isEmpty() ? newestEpoch : fullestEpoch(query.number(), newestEpoch);
      return Optional.ofNullable(stored.readLatestSplit(query.number(), epoch))
          .map(heads::read)
          .map(answer -> new Current(query, answer, lateIn(answer), newestEpoch));
    }

    /** A late switch that is in none of these answers takes no part in the query. */
    private long fullestEpoch(long query, long newestEpoch) {
      Map<Long, DeviceSet> contributors = new HashMap<>();
      for (long epoch = newestEpoch; epoch >= newestEpoch - RECENT_EPOCHS; epoch--) {
        Published answer = backend.state().latest(query, epoch);
        if (answer != null) {
          contributors.put(epoch, answer.contributors());
        }
      }
      DeviceSet takingPart = union(contributors.values().stream());
      return contributors.entrySet().stream()
          .min(
              Comparator.<Map.Entry<Long, DeviceSet>>comparingInt(
                      one ->
                          awaitedIn(one.getKey())
                              .intersect(takingPart)
                              .minus(one.getValue())
                              .size())
                  .thenComparingLong(one -> -one.getKey()))
          .map(Map.Entry::getKey)
          .orElse(newestEpoch);
    }

    private DeviceSet awaitedIn(long epoch) {
      return awaitedByEpoch.computeIfAbsent(
          epoch,
          _ -> {
            BitSet ids = new BitSet();
            late.forEach(entry -> ids.set(entry.getDevice(), entry.getLateFromEpoch() <= epoch));
            return DeviceSet.copyOf(ids);
          });
    }

    private DeviceSet lateIn(Answer answer) {
      SplitAnswer first =
          answer.revision() == 0 ? null : stored.readSplit(answer.query(), answer.epoch(), 0);
      return first == null
          ? DeviceSet.EMPTY
          : answer.contributorsOfLastEpoch().minus(heads.read(first).contributorsOfLastEpoch());
    }
  }
}
