package org.highwater.state.machine;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.highwater.state.alert.AlertQueues;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertQueue;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.message.RaisedAlerts;
import org.highwater.state.message.SavedAlerts;
import org.highwater.state.message.SentAlert;
import org.highwater.state.store.Store;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueuedAlertsTest {
  private static final AlertDestination NOC = AlertDestination.newBuilder().setName("noc").build();
  private static final AlertRule RULE =
      AlertRule.newBuilder().setNumber(1).setDestination("noc").build();

  private Store store;
  private AlertState alerts;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    store = new Store(directory.resolve("store"), new SimpleMeterRegistry());
    alerts =
        new AlertState(SavedAlerts.newBuilder().addDestinations(NOC).addRules(RULE).build(), store);
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  private static void deliver(AlertState to, AlertsDelivered news) {
    to.delivered(news, AlertState.CHANGES_FROM_WIRE_VERSION);
  }

  private static AlertProgress.Builder progress(long position, long raised) {
    return AlertProgress.newBuilder().setRule(1).setPosition(position).setRaised(raised);
  }

  private void raise(AlertProgress.Builder after, String key) {
    QueuedAlert.Builder alert =
        QueuedAlert.newBuilder().setTrack(AlertTrack.newBuilder().setKey(key));
    deliver(
        alerts,
        AlertsDelivered.newBuilder()
            .addRaised(RaisedAlerts.newBuilder().setProgress(after).addAlerts(alert))
            .build());
  }

  @Test
  void aFormerLeadersNewsNeitherQueuesAnAlertAgainNorPassesOverOne() {
    raise(progress(5, 1), "early");
    raise(progress(6, 1), "from the former leader");
    deliver(alerts, AlertsDelivered.newBuilder().addProgress(progress(7, 0)).build());

    assertThat(alerts.progressOf(RULE)).isEqualTo(progress(5, 1).build());
    assertThat(alerts.queueOf(RULE).getAlertsList())
        .extracting(alert -> alert.getTrack().getKey())
        .containsExactly("early");
  }

  @Test
  void aRuleThatHasEndedStaysThroughASnapshotUntilItsAlertsAreAccepted() {
    raise(progress(5, 1).setFinished(true), "last");
    alerts.noteRestart(alerts.destinations());

    AlertState loaded = new AlertState(alerts.save(), store);
    assertThat(loaded.isOwedRestart(NOC)).isTrue();
    assertThat(loaded.queueOf(RULE).getSendable()).isEqualTo(1);
    deliver(loaded, AlertsDelivered.newBuilder().putAccepted(1, 1).build());
    assertThat(loaded.rules()).isEmpty();
  }

  @Test
  void aWebhookThatBecomesAnAlertmanagerKeepsAnEndedAlertUntilThatAcceptsIt() {
    raise(progress(5, 1).setFinished(true), "last");
    alerts.put(NOC.toBuilder().setKind(AlertDestination.Kind.ALERTMANAGER).build());

    AlertState loaded = new AlertState(alerts.save(), store);
    assertThat(loaded.queueOf(RULE).getAlertsList()).hasSize(1);
    deliver(loaded, AlertsDelivered.newBuilder().putAccepted(1, 1).build());
    assertThat(loaded.save().getQueuesList()).isEmpty();
    assertThat(loaded.rules()).isEmpty();
  }

  /** The webhook is down for 300 epochs, and then accepts a request now and then. */
  @Test
  @Tag("slow")
  void aQueueOnDiskOutlastsASnapshotAndKnowsWhatItsWebhookMayHoldAsFiring(@TempDir Path saved)
      throws IOException {
    Random random = new Random(1);
    Map<String, AlertTrack> firing = new LinkedHashMap<>();
    List<QueuedAlert> raised = new ArrayList<>();
    List<QueuedAlert> heard = new ArrayList<>();
    for (int epoch = 1; epoch <= 400 || heard.size() < raised.size(); epoch++) {
      if (epoch <= 400) {
        RaisedAlerts.Builder news = churn(firing, epoch, random);
        raised.addAll(news.getAlertsList());
        news.setProgress(progress(epoch, raised.size()).addAllTracks(firing.values()));
        deliver(alerts, AlertsDelivered.newBuilder().addRaised(news).build());
      }
      if (epoch == 250) {
        assertThat(alerts.queueOf(RULE).getPaged().getCount()).isGreaterThan(20_000);
        store.checkpointTo(saved.resolve("checkpoint"));
        store.loadCheckpoint(saved.resolve("checkpoint"));
        alerts = new AlertState(alerts.save(), store);
      }
      AlertQueue queue = alerts.queueOf(RULE);
      assertThat(AlertQueues.lengthOf(queue)).isEqualTo(raised.size() - heard.size());
      assertThat(AlertQueues.outlineOf(queue)).hasSizeLessThanOrEqualTo(20_000);
      if (epoch > 300 && random.nextBoolean()) {
        List<QueuedAlert> request = queue.getAlertsList().subList(0, queue.getSendable());
        assertThat(alerts.unresolvedOf(RULE).stream().map(SentAlert::getTrack).collect(toSet()))
            .isEqualTo(mayBeFiring(heard, request));
        heard.addAll(request);
        long sequence = request.getLast().getSequence();
        deliver(alerts, AlertsDelivered.newBuilder().putAccepted(1, sequence).build());
      }
    }
    assertThat(heard.stream().map(one -> one.toBuilder().clearSequence().build()).toList())
        .isEqualTo(raised);
  }

  /** Most keys last an epoch or two, and a few for pages on end. */
  private static RaisedAlerts.Builder churn(
      Map<String, AlertTrack> firing, int epoch, Random random) {
    RaisedAlerts.Builder news = RaisedAlerts.newBuilder();
    for (int i = 0; i < 100; i++) {
      String key = "key " + i;
      if (random.nextInt(100) < (i < 5 ? 2 : 95)) {
        AlertTrack ended = firing.remove(key);
        if (ended != null) {
          news.addAlerts(QueuedAlert.newBuilder().setTrack(ended));
        }
        firing.put(
            key, AlertTrack.newBuilder().setKey(key).setSinceEpoch(epoch).setFiring(true).build());
        news.addAlerts(QueuedAlert.newBuilder().setFiring(true).setTrack(firing.get(key)));
      }
    }
    return news;
  }

  private static Set<AlertTrack> mayBeFiring(List<QueuedAlert> heard, List<QueuedAlert> request) {
    Set<AlertTrack> open = new HashSet<>();
    for (QueuedAlert alert : heard) {
      if (!open.remove(alert.getTrack())) {
        open.add(alert.getTrack());
      }
    }
    request.stream().filter(QueuedAlert::getFiring).forEach(one -> open.add(one.getTrack()));
    return open;
  }

  @Test
  void anEarlierReleasesChangeOfKindLeavesNoQueueBehind() {
    raise(progress(5, 1).setFinished(true), "last");
    alerts.putDroppingQueues(NOC.toBuilder().setKind(AlertDestination.Kind.ALERTMANAGER).build());
    assertThat(alerts.save().getQueuesList()).isEmpty();
    assertThat(alerts.rules()).isEmpty();
  }

  @Test
  void mitigateTakesTheNameOfAWebhookOnlyWhileNoEndedAlertWaits() {
    AlertDestination mitigate = NOC.toBuilder().setKind(AlertDestination.Kind.BLACKHOLE).build();
    alerts.requireHearerFor(mitigate);
    raise(progress(5, 1), "over");
    assertThatThrownBy(() -> alerts.requireHearerFor(mitigate)).hasMessageContaining("still wait");
  }

  @Test
  void progressUnderLeasesThatIsSavedAfterTheChangePassesOverNoAlert() {
    alerts.put(NOC.toBuilder().setKind(AlertDestination.Kind.ALERTMANAGER).build());
    long raised = alerts.progressOf(RULE).getRaised();
    alerts.put(NOC);
    deliver(alerts, AlertsDelivered.newBuilder().addProgress(progress(7, raised)).build());
    assertThat(alerts.progressOf(RULE).getPosition()).isZero();
  }

  @Test
  void anAlertmanagerThatBecomesAWebhookIsToldWhatIsFiring() {
    alerts.put(NOC.toBuilder().setKind(AlertDestination.Kind.ALERTMANAGER).build());
    long raised = alerts.progressOf(RULE).getRaised() + 1;
    raise(
        progress(5, raised).addTracks(AlertTrack.newBuilder().setKey("on").setFiring(true)), "on");
    alerts.put(NOC);

    assertThat(alerts.queueOf(RULE).getAlertsList())
        .extracting(alert -> alert.getTrack().getKey())
        .containsExactly("on");
  }
}
