package org.highwater.coordinator.alert;

import org.highwater.core.answer.Answer;
import org.highwater.core.query.Query;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;

/** The alerter's own decisions on one rule, for the tests of other packages. */
public final class FollowedRule {
  private final PublishedAnswers published;
  private final RevisionFollower follower;

  public FollowedRule(AlertRule rule, Query query) {
    published = new PublishedAnswers(epoch -> query);
    AlertProgress start = AlertProgress.newBuilder().setNextEpoch(rule.getFirstEpoch()).build();
    follower = new RevisionFollower(rule, query, start, rule.getLastEpoch(), published);
  }

  /** In the order of publication. */
  public void accept(Answer answer) {
    published.add(answer);
    var unused = follower.accept(answer);
  }

  public AlertProgress progress() {
    return follower.progress().build();
  }
}
