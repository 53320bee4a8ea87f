package org.highwater.coordinator.alert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.Query;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.message.SavedRoster;
import org.highwater.state.model.SwitchRoster;

/** A query's answers, in memory. */
final class PublishedAnswers implements RevisionFollower.Answers {
  final SwitchRoster roster = new SwitchRoster(SavedRoster.getDefaultInstance());
  private final Map<List<Long>, Answer> answers = new HashMap<>();
  private final LongFunction<Query> versionAt;

  PublishedAnswers(LongFunction<Query> versionAt) {
    this.versionAt = versionAt;
  }

  @Override
  public SwitchRoster roster() {
    return roster;
  }

  /** Puts a switch on the roster, from the first epoch on. */
  void enter(RosterEntry.Builder entry) {
    roster.apply(RosterChange.newBuilder().addEntries(entry).build(), 0);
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
