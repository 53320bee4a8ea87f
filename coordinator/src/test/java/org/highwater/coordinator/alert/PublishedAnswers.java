package org.highwater.coordinator.alert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.Query;

/** A query's answers, in memory. */
final class PublishedAnswers implements RevisionFollower.Answers {
  PeakTraffic peaks = new PeakTraffic();
  final Map<Integer, TrafficStats> stats = new HashMap<>();
  private final Map<List<Long>, Answer> answers = new HashMap<>();
  private final LongFunction<Query> versionAt;

  PublishedAnswers(LongFunction<Query> versionAt) {
    this.versionAt = versionAt;
  }

  @Override
  public TrafficStats statsOf(int device) {
    return stats.get(device);
  }

  @Override
  public PeakTraffic peaks() {
    return peaks;
  }

  void add(Answer answer) {
    answers.put(List.of(answer.epoch(), (long) answer.revision()), answer);
  }

  @Override
  public Answer read(long epoch, int revision) {
    return answers.get(List.of(epoch, (long) revision));
  }

  @Override
  public Coverage coverage(long epoch, int revision) {
    Answer answer = read(epoch, revision);
    return answer == null ? null : Coverage.of(answer, versionAt.apply(epoch));
  }
}
