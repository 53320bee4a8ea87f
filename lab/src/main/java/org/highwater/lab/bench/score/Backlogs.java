package org.highwater.lab.bench.score;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.backlog.BacklogWatch;
import org.highwater.lab.bench.drive.Outage;
import org.highwater.lab.history.Entry;
import org.highwater.lab.oracle.CountedReports;

/**
 * What became of a run's late reports, once its epochs were finished. Only the queries that stood
 * to the end count, since nobody follows a cancelled one for that long.
 *
 * @param shareOkFirst of the first answers that had the majority that they need
 * @param shareOkLast of all last revisions
 * @param unfinishedEpochs the measured epochs that {@code first_revisable_epoch} never passed
 * @param mostHeldBytes of reports, at any coordinator and any time
 */
public record Backlogs(
    double shareOkFirst,
    double shareOkLast,
    long unfinishedEpochs,
    long mostHeldBytes,
    BacklogWatch.Memory memory,
    List<Recovery> recoveries,
    List<Epoch> series) {

  /**
   * @param tookMs from the fault's end until every answer of its epochs had every healthy switch;
   *     infinite if one never had
   */
  public record Recovery(String fault, double tookMs) {}

  /**
   * @param lackedInFirst how many of the switches that it was owed some first answer lacked
   * @param lackedInLast the same for the last revisions, which are owed the lagging switch too
   * @param lacking which those are
   * @param wholeAfterMs from the close until every answer had every healthy switch
   */
  public record Epoch(
      long epoch,
      int lackedInFirst,
      int lackedInLast,
      String lacking,
      double shareOkFirst,
      double shareOkLast,
      double wholeAfterMs) {}

  public static Backlogs of(Outcome outcome, DeviceSet lagging, List<Entry.Backlog> readings) {
    List<ExpectedAnswer> standing =
        outcome.dues().stream()
            .filter(due -> due.submission().lastEpoch() == Long.MAX_VALUE && !due.isMissing())
            .filter(due -> due.epoch() >= outcome.firstEpoch())
            .toList();
    NavigableMap<Long, Epoch> series = new TreeMap<>();
    standing.stream()
        .collect(Collectors.groupingBy(ExpectedAnswer::epoch))
        .forEach((epoch, dues) -> series.put(epoch, epoch(outcome, lagging, epoch, dues)));
    List<Recovery> recoveries = new ArrayList<>();
    for (Outage.Span span : outcome.outage().spans()) {
      double wholeMs =
          series
              .subMap(Epochs.at(span.fromMs()) - 1, true, Epochs.at(span.untilMs()), true)
              .values()
              .stream()
              .mapToDouble(each -> Epochs.closeMs(each.epoch()) + each.wholeAfterMs())
              .max()
              .orElse(Double.NaN);
      recoveries.add(new Recovery(span.name(), wholeMs - span.untilMs()));
    }
    long firstUnfinished =
        Math.max(outcome.firstEpoch(), BacklogWatch.firstRevisableEpoch(readings));
    return new Backlogs(
        Outcome.shareOk(
            standing.stream().filter(due -> !outcome.outage().isDownIn(due.epoch())).toList()),
        shareOkLast(standing),
        Math.max(0, outcome.lastEpoch() + 1 - firstUnfinished),
        readings.stream().mapToLong(Entry.Backlog::heldBytes).reduce(0, Math::max),
        BacklogWatch.Memory.atEndOf(readings),
        recoveries,
        List.copyOf(series.values()));
  }

  private static Epoch epoch(
      Outcome outcome, DeviceSet lagging, long epoch, List<ExpectedAnswer> dues) {
    DeviceSet lacking =
        lacked(outcome.healthy().plus(lagging), dues, due -> due.revisions().getLast());
    return new Epoch(
        epoch,
        lacked(outcome.owedIn(epoch), dues, ExpectedAnswer::answer).size(),
        lacking.size(),
        lacking.toString(),
        Outcome.shareOk(dues),
        shareOkLast(dues),
        dues.stream().mapToDouble(due -> wholeAtMs(due, outcome.healthy())).max().orElseThrow()
            - Epochs.closeMs(epoch));
  }

  private static DeviceSet lacked(
      DeviceSet owed, List<ExpectedAnswer> dues, Function<ExpectedAnswer, Answer> revision) {
    return owed.minus(
        dues.stream().map(revision).map(Backlogs::counted).reduce(owed, DeviceSet::intersect));
  }

  private static double wholeAtMs(ExpectedAnswer due, DeviceSet healthy) {
    return due.revisions().stream()
        .filter(revision -> counted(revision).containsAll(healthy))
        .mapToDouble(Answer::publishedAtMs)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static DeviceSet counted(Answer answer) {
    return CountedReports.of(answer).in(answer.epoch());
  }

  private static double shareOkLast(List<ExpectedAnswer> dues) {
    return (double)
            dues.stream()
                .filter(due -> due.revisions().getLast().status() == Answer.Status.OK)
                .count()
        / dues.size();
  }

  /** A run that breaks one of these has lost reports, or would in time. */
  public List<Check> promises() {
    return List.of(
        noneLacks("every living switch is in every epoch's last revision", Epoch::lackedInLast),
        Check.of(
            "first_revisable_epoch moves on",
            unfinishedEpochs == 0,
            "%d epochs unfinished",
            unfinishedEpochs),
        Check.of(
            "the memory for reports stays flat",
            memory.isFlat(),
            "%s; %d at the peak",
            memory,
            mostHeldBytes >> 20));
  }

  public List<Check> criteria() {
    return List.of(
        Check.of(
            "last revisions are as often ok as first answers",
            shareOkLast >= shareOkFirst,
            "%.3f%% against %.3f%%",
            100 * shareOkLast,
            100 * shareOkFirst),
        noneLacks("no current answer lacks a healthy switch", Epoch::lackedInFirst));
  }

  private Check noneLacks(String what, ToDoubleFunction<Epoch> lacked) {
    long poor = series.stream().mapToDouble(lacked).filter(count -> count > 0).count();
    return Check.of(
        what,
        poor == 0 && !series.isEmpty(),
        "%d of %d epochs lack some; the worst lacks %.0f",
        poor,
        series.size(),
        series.stream().mapToDouble(lacked).max().orElse(0));
  }
}
