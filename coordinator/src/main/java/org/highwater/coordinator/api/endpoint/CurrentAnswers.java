package org.highwater.coordinator.api.endpoint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.SplitAnswer;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;

/**
 * Picks the answer that best describes each standing query now, for the status, for Prometheus and
 * for {@code answers/latest}.
 *
 * <p>That is the newest one, unless it lacks a switch that is steadily late. A switch whose
 * exporter is 15 s behind is in no answer younger than that. Then it is the newest answer that has
 * such switches, or that the log has finalized without them. Once they are overdue, that answer
 * gives way to one that shows more. The choice reads no clock, so it is the same on every
 * coordinator.
 */
final class CurrentAnswers {
  /**
   * A steadily late switch is in an epoch this recent. Its revisions may come in bursts as long.
   */
  private static final int RECENT_EPOCHS = Epochs.MAX_REVISABLE_EPOCHS + 2;

  /**
   * One query's current answer.
   *
   * @param head the answer without its keys
   * @param late the contributors that revision 0 lacked
   * @param newest the head of its newest answer
   */
  record Current(PlannedQuery query, Answer head, DeviceSet late, Answer newest) {}

  private final Backend backend;
  private final KeyRises rises = new KeyRises(this::keysOf);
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
    long nowMs = backend.fleet().clusterTimeMs();
    if (nowMs / 1000 != cachedSecond) {
      AnswerJson.HeadReader heads = new AnswerJson.HeadReader();
      cached =
          backend.state().queries().all().stream()
              .filter(query -> query.isStanding() && !query.isFollowUp())
              .flatMap(query -> of(query.planned(), heads).stream())
              .toList();
      cachedSecond = nowMs / 1000;
    }
    return cached;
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
    return of(query, new AnswerJson.HeadReader());
  }

  private Optional<Current> of(PlannedQuery query, AnswerJson.HeadReader heads) {
    AnswerState stored = backend.state().answers();
    // After an outage, other queries may have far newer answers than this one has yet.
    long newestEpoch =
        stored
            .newestEpochOf(query.number(), query.firstEpoch(), query.lastEpoch())
            .orElse(Math.min(stored.highestEpoch(), query.lastEpoch()));
    List<Answer> newestFirst = new ArrayList<>();
    DeviceSet steadilyLate = DeviceSet.EMPTY;
    DeviceSet unexplained = DeviceSet.EMPTY;
    for (int age = 0; age < 2 * RECENT_EPOCHS; age++) {
      SplitAnswer json = stored.readLatestSplit(query.number(), newestEpoch - age);
      if (json == null) {
        continue;
      }
      Answer answer = heads.read(json);
      newestFirst.add(answer);
      if (newestFirst.size() == 1) {
        unexplained = answer.missingInLastEpoch().minus(answer.leftOut());
      } else {
        DeviceSet present = unexplained.intersect(answer.contributorsOfLastEpoch());
        DeviceSet late =
            answer.late() || present.isEmpty() ? present : present.intersect(lateIn(answer, heads));
        if (showsLatenessUpTo(newestEpoch, answer)) {
          steadilyLate = steadilyLate.plus(late);
        }
        unexplained = unexplained.minus(present.minus(late)).minus(steadilyLate);
      }
      if (unexplained.isEmpty() || (newestFirst.size() == 1 && !isAnyRevised(query, newestEpoch))) {
        break;
      }
    }
    DeviceSet awaited = steadilyLate;
    long finalizedBelow = stored.finalizedBelowEpoch();
    return newestFirst.stream()
        .min(
            Comparator.<Answer>comparingInt(
                    one ->
                        one.epoch() < finalizedBelow
                            ? 0
                            : one.missingInLastEpoch().intersect(awaited).size())
                .thenComparingLong(one -> -one.epoch()))
        .map(
            fullest ->
                new Overdue(query.number(), awaited, heads)
                    .currentFrom(fullest, newestFirst.getFirst().epoch()))
        .map(answer -> new Current(query, answer, lateIn(answer, heads), newestFirst.getFirst()));
  }

  /** Decides when one query's current answer gives up on the switches that it awaits. */
  private final class Overdue {
    private final long query;
    private final DeviceSet awaited;
    private final AnswerJson.HeadReader heads;
    private final Map<Long, Optional<Answer>> latest = new HashMap<>();

    Overdue(long query, DeviceSet awaited, AnswerJson.HeadReader heads) {
      this.query = query;
      this.awaited = awaited;
      this.heads = heads;
    }

    /**
     * Overdue revisions may come after all. So the choice is also made as it was just before each
     * of the last revisions, and the newest of them all stays current.
     */
    Answer currentFrom(Answer fullest, long newestEpoch) {
      Answer current = choose(fullest, newestEpoch);
      Answer next = fullest;
      for (int age = 1; age < RECENT_EPOCHS; age++) {
        long newestThen = Math.min(newestEpoch, Epochs.at(next.publishedAtMs()) - 1);
        if (newestThen <= current.epoch()) {
          break;
        }
        Answer earlier = at(fullest.epoch() - age).filter(this::hasAwaited).orElse(null);
        if (earlier != null) {
          Answer then = choose(earlier, newestThen);
          current = then.epoch() > current.epoch() ? then : current;
          next = earlier;
        }
      }
      return current;
    }

    private Answer choose(Answer fullest, long newestEpoch) {
      List<Answer> overdue =
          LongStream.rangeClosed(fullest.epoch() + 1, lastOverdueEpoch(fullest, newestEpoch))
              .mapToObj(this::at)
              .flatMap(Optional::stream)
              .toList();
      return overdue.isEmpty() || (hasAwaited(fullest) && !rises.anyShowsMore(overdue, fullest))
          ? fullest
          : overdue.getLast();
    }

    /** The last that has waited an epoch longer than any recent revision took. */
    private long lastOverdueEpoch(Answer fullest, long newestEpoch) {
      long last = newestEpoch;
      for (int age = 0; age < RECENT_EPOCHS && last > fullest.epoch(); age++) {
        long delayMs =
            at(fullest.epoch() - age)
                .map(one -> one.publishedAtMs() - Epochs.closeMs(one.epoch()))
                .orElse(0L);
        last = Math.min(last, newestEpoch - 2 - Math.floorDiv(delayMs, Epochs.LENGTH_MS));
      }
      return last;
    }

    private boolean hasAwaited(Answer answer) {
      return answer.missingInLastEpoch().intersect(awaited).isEmpty();
    }

    private Optional<Answer> at(long epoch) {
      return latest.computeIfAbsent(
          epoch,
          unread ->
              Optional.ofNullable(backend.state().answers().readLatestSplit(query, epoch))
                  .map(heads::read));
    }
  }

  private List<ListedKey> keysOf(Answer head) {
    return whole(head).map(Answer::keys).orElse(List.of());
  }

  /** With its keys. Empty if it has just expired. */
  Optional<Answer> whole(Answer head) {
    return Optional.ofNullable(
            backend.state().answers().read(head.query(), head.epoch(), head.revision()))
        .map(AnswerJson::parse);
  }

  /**
   * Whether the switches that this revision added were running when the epoch closed, and their
   * next reports are not overdue. One that was only paused is on time for the next close.
   */
  private static boolean showsLatenessUpTo(long epoch, Answer revision) {
    long delayMs = revision.publishedAtMs() - Epochs.closeMs(revision.epoch());
    long sinceMs = Epochs.closeMs(epoch) - revision.publishedAtMs();
    // A router's delay varies, as with the wait for its options. A second's delay is no router's.
    long patienceMs =
        delayMs > Epochs.LENGTH_MS ? Epochs.LATE_EXPORT_MS : delayMs + Epochs.LENGTH_MS;
    return revision.revision() > 0 && sinceMs > 0 && sinceMs <= patienceMs;
  }

  /** Spares reading many answers of every query for as long as a switch is simply down. */
  private boolean isAnyRevised(PlannedQuery query, long newestEpoch) {
    AnswerState stored = backend.state().answers();
    return LongStream.range(0, RECENT_EPOCHS)
        .anyMatch(age -> stored.readSplit(query.number(), newestEpoch - age, 1) != null);
  }

  private DeviceSet lateIn(Answer answer, AnswerJson.HeadReader heads) {
    SplitAnswer first =
        answer.revision() == 0
            ? null
            : backend.state().answers().readSplit(answer.query(), answer.epoch(), 0);
    return first == null
        ? DeviceSet.EMPTY
        : answer.contributorsOfLastEpoch().minus(heads.read(first).contributorsOfLastEpoch());
  }
}
