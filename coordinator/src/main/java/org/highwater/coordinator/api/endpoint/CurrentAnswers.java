package org.highwater.coordinator.api.endpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.core.answer.Answer;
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
 * <p>That is the newest one, unless switches have lately been arriving in revisions. A switch whose
 * exporter is 15 s behind is in no answer younger than that, so the newest answer would always lack
 * it. Then it is the latest revision of the newest epoch that is as old as those revisions were.
 */
final class CurrentAnswers {

  /** One epoch's revision comes a little sooner or later than the last one's did. */
  private static final int JITTER_MS = 1_000;

  /**
   * One query's current answer.
   *
   * @param head the answer without its keys
   * @param late the contributors that revision 0 lacked
   */
  record Current(PlannedQuery query, Answer head, DeviceSet late) {}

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
    long nowMs = backend.fleet().clusterTimeMs();
    // After an outage, other queries may have far newer answers than this one has yet.
    long newestEpoch =
        stored
            .newestEpochOf(query.number(), query.firstEpoch(), query.lastEpoch())
            .orElse(Math.min(stored.highestEpoch(), query.lastEpoch()));
    List<Answer> newestFirst = new ArrayList<>();
    long delayMs = 0;
    for (int age = 0; age < recentEpochs(); age++) {
      SplitAnswer json = stored.readLatestSplit(query.number(), newestEpoch - age);
      if (json != null) {
        Answer answer = heads.read(json);
        newestFirst.add(answer);
        if (answer.revision() > 0) {
          delayMs = Math.max(delayMs, ageMs(answer, answer.publishedAtMs()) + JITTER_MS);
        }
        if (answer.missingInLastEpoch().isEmpty()
            || (newestFirst.size() == 1 && !isAnyRevised(query, newestEpoch))) {
          break;
        }
      }
    }
    long leastAgeMs = delayMs;
    return newestFirst.stream()
        .filter(one -> leastAgeMs == 0 || ageMs(one, nowMs) >= leastAgeMs)
        .findFirst()
        .or(() -> newestFirst.stream().reduce((newer, older) -> older))
        .map(answer -> new Current(query, answer, lateIn(answer, heads)));
  }

  private int recentEpochs() {
    return backend.fleet().revisableEpochs() + 2;
  }

  /** Spares reading many answers of every query for as long as a switch is simply down. */
  private boolean isAnyRevised(PlannedQuery query, long newestEpoch) {
    AnswerState stored = backend.state().answers();
    return LongStream.range(0, recentEpochs())
        .anyMatch(age -> stored.readSplit(query.number(), newestEpoch - age, 1) != null);
  }

  private DeviceSet lateIn(Answer answer, AnswerJson.HeadReader heads) {
    SplitAnswer first =
        answer.revision() == 0
            ? null
            : backend.state().answers().readSplit(answer.query(), answer.epoch(), 0);
    return first == null
        ? DeviceSet.EMPTY
        : inLastEpoch(answer).minus(inLastEpoch(heads.read(first)));
  }

  private static DeviceSet inLastEpoch(Answer answer) {
    return answer.contributors().minus(answer.missingInLastEpoch());
  }

  private static long ageMs(Answer answer, long atMs) {
    return atMs - Epochs.closeMs(answer.epoch());
  }
}
