package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.bench.score.Usage;
import org.highwater.lab.history.AcknowledgedQuery;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;
import org.highwater.lab.history.SavedLists;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Question;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.oracle.Truth;
import org.highwater.lab.traffic.Workload;

/** The terms of a run of real processes, from its list of faults and from the exact oracle. */
final class RecordedTerms implements Terms {
  private final History history;
  private final Conditions conditions;
  private final EnvelopeChecks envelopes;
  private final SavedLists lists;
  private final Oracle oracle;
  private final Set<Long> recounted;

  /**
   * @param mostEpochs how many to count again; if that is not all, those with the most different
   *     sets of contributors come first, and then those with faults
   */
  RecordedTerms(History history, Conditions conditions, EnvelopeChecks envelopes, int mostEpochs) {
    this.history = history;
    this.conditions = conditions;
    this.envelopes = envelopes;
    lists = new SavedLists(history);
    Workload workload = Workload.parse(history.run.workload());
    oracle = new Oracle(Replay.of(workload), lists.contents(), workload.nominalRecords());
    Map<Long, Long> interest = new TreeMap<>();
    history
        .answersByEpoch()
        .forEach(
            (epoch, answers) ->
                interest.put(
                    epoch,
                    2 * answers.stream().map(answer -> answer.contributors).distinct().count()
                        + (conditions.faultsIn(epoch).isEmpty() ? 0 : 1)));
    recounted =
        interest.keySet().stream()
            .sorted(Comparator.comparingLong(epoch -> -requireNonNull(interest.get(epoch))))
            .limit(mostEpochs)
            .collect(Collectors.toSet());
  }

  @Override
  public DeviceSet enrolled() {
    return history.run.enrolled();
  }

  @Override
  public String describe(long epoch) {
    return conditions.describe(epoch);
  }

  @Override
  public List<String> owingDeadline(long epoch) {
    return conditions.owingDeadline(epoch);
  }

  @Override
  public DeviceSet owedInRevisionZero(long epoch) {
    return conditions.hasMajorityThroughout(epoch)
        ? conditions.healthySwitches(epoch)
        : DeviceSet.EMPTY;
  }

  /** A client cannot see a seal. So only a fault of its own excuses a switch, as it does above. */
  @Override
  public DeviceSet slowAndSmall(long epoch, DeviceSet owed) {
    return DeviceSet.EMPTY;
  }

  @Override
  public DeviceSet owedInTheEnd(PublishedAnswer answer) {
    return conditions.switchesThatLoseNothing(
        answer.name.epoch(), history.versionOf(answer).fromEpoch());
  }

  @Override
  public Optional<String> objectionToDegraded(PublishedAnswer answer) {
    return envelopes.objectionToDegraded(answer);
  }

  @Override
  public Set<Long> restartsByList(AcknowledgedQuery query) {
    return query.first().query().threshold().byLabel() == null ? Set.of() : lists.firstEpochs();
  }

  @Override
  public List<Truth> truths(CountedReports reports, List<Oracle.Claim> claims) {
    return recounted.contains(reports.lastEpoch())
        ? oracle.truths(
            reports, claims.stream().map(c -> Question.about(c.query(), c.answer())).toList())
        : List.of();
  }

  @Override
  public List<Usage> usages() {
    return history.replied(Ask.DEVICES).stream()
        .map(
            call ->
                new Usage(
                    call.coordinator() + " at " + call.sentMs(),
                    call.requiredReply().path("counters_peak").asLong(),
                    call.requiredReply().path("upstream_bits_per_second_peak").asLong()))
        .toList();
  }
}
