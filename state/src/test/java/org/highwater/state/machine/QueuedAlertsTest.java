package org.highwater.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.message.RaisedAlerts;
import org.highwater.state.message.SavedAlerts;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class QueuedAlertsTest {
  private static final AlertDestination NOC = AlertDestination.newBuilder().setName("noc").build();
  private static final AlertRule RULE =
      AlertRule.newBuilder().setNumber(1).setDestination("noc").build();

  private final AlertState alerts =
      new AlertState(SavedAlerts.newBuilder().addDestinations(NOC).addRules(RULE).build());

  private static AlertProgress.Builder progress(long position, long raised) {
    return AlertProgress.newBuilder().setRule(1).setPosition(position).setRaised(raised);
  }

  private void raise(AlertProgress.Builder after, String key) {
    QueuedAlert.Builder alert =
        QueuedAlert.newBuilder().setTrack(AlertTrack.newBuilder().setKey(key));
    alerts.delivered(
        AlertsDelivered.newBuilder()
            .addRaised(RaisedAlerts.newBuilder().setProgress(after).addAlerts(alert))
            .build());
  }

  @Test
  void aFormerLeadersNewsNeitherQueuesAnAlertAgainNorPassesOverOne() {
    raise(progress(5, 1), "early");
    raise(progress(6, 1), "from the former leader");
    alerts.delivered(AlertsDelivered.newBuilder().addProgress(progress(7, 0)).build());

    assertThat(alerts.progressOf(RULE)).isEqualTo(progress(5, 1).build());
    assertThat(alerts.queueOf(RULE).getAlertsList())
        .extracting(alert -> alert.getTrack().getKey())
        .containsExactly("early");
  }

  @Test
  void aRuleThatHasEndedStaysThroughASnapshotUntilItsAlertsAreAccepted() {
    raise(progress(5, 1).setFinished(true), "last");
    alerts.noteRestart(alerts.destinations());

    AlertState loaded = new AlertState(alerts.save());
    assertThat(loaded.isOwedRestart(NOC)).isTrue();
    assertThat(loaded.queueOf(RULE).getSendable()).isEqualTo(1);
    loaded.delivered(AlertsDelivered.newBuilder().putAccepted(1, 1).build());
    assertThat(loaded.rules()).isEmpty();
  }

  @Test
  void aWebhookThatBecomesAnAlertmanagerLeavesNoQueueBehind() {
    raise(progress(5, 1).setFinished(true), "last");
    alerts.put(NOC.toBuilder().setKind(AlertDestination.Kind.ALERTMANAGER).build());
    assertThat(alerts.save().getQueuesList()).isEmpty();
    assertThat(alerts.rules()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "C-4208: a destination that becomes a webhook is not told what is firing",
      withExceptions = AssertionError.class)
  void anAlertmanagerThatBecomesAWebhookIsToldWhatIsFiring() {
    alerts.put(NOC.toBuilder().setKind(AlertDestination.Kind.ALERTMANAGER).build());
    raise(progress(5, 1).addTracks(AlertTrack.newBuilder().setKey("on").setFiring(true)), "on");
    alerts.put(NOC);

    assertThat(alerts.queueOf(RULE).getAlertsList())
        .extracting(alert -> alert.getTrack().getKey())
        .containsExactly("on");
  }
}
