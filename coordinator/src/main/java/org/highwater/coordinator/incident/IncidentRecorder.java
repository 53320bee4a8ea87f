package org.highwater.coordinator.incident;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import org.highwater.admission.decision.Admission;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.coordinator.alert.Alerter;
import org.highwater.core.catalog.Fleet;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.submit.CommandSubmitter;
import org.highwater.wire.process.PeriodicTask;
import org.highwater.wire.process.RepeatedFailures;
import org.jspecify.annotations.Nullable;

/**
 * Records incidents while this coordinator leads. It has a thread of its own, so that no alert ever
 * waits for it.
 */
public final class IncidentRecorder implements AutoCloseable {

  /** Follow-ups that are submitted within 2.5 s of a close begin with the next epoch. */
  private static final long POLL_MS = 400;

  private static final Duration SAVE_TIMEOUT = Duration.ofMillis(1_500);

  private final String name;
  private final ClusterState state;
  private final ReplicatedLog log;
  private final Fleet fleet;
  private final Admission admission;
  private final Function<AlertRule, AlertProgress> progressOf;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "incidents"));
  private @Nullable IncidentSession session;

  private IncidentRecorder(
      String name,
      ClusterState state,
      ReplicatedLog log,
      Fleet fleet,
      Admission admission,
      Alerter alerter) {
    this.name = name;
    this.state = state;
    this.log = log;
    this.fleet = fleet;
    this.admission = admission;
    progressOf = alerter::progressOf;
  }

  /**
   * @param name this coordinator's
   */
  public static IncidentRecorder start(
      String name,
      ClusterState state,
      ReplicatedLog log,
      Fleet fleet,
      Admission admission,
      Alerter alerter) {
    IncidentRecorder recorder = new IncidentRecorder(name, state, log, fleet, admission, alerter);
    var unused = PeriodicTask.start(recorder.thread, POLL_MS, recorder::poll);
    return recorder;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void poll() {
    try {
      admission.keepRoomForFollowUps(
          state.alerts().rules().stream().anyMatch(AlertRule::getOnKeys));
      if (log.leader().filter(name::equals).isEmpty()) {
        session = null;
      } else if (log.inTouch()
          && log.recovered()
          && fleet.hasClusterTimePassed()
          && !state.awaitsBegin()
          && !state.isSealed()) {
        if (session == null || !session.isCurrent()) {
          session = new IncidentSession(state, admission, this::apply, fleet.clusterTimeMs());
        }
        session.step(
            KnownAlerts.in(state, progressOf), fleet.clusterTimeMs(), fleet.knowsClusterTime());
      }
    } catch (RuntimeException e) {
      RepeatedFailures.OF_THIS_PROCESS.note("Recording incidents", e);
      session = null;
    }
  }

  private Outcome apply(Command.Builder command) {
    command.setTimestampMs(fleet.clusterTimeMs()).setCaller(CommandSubmitter.TERMS);
    try {
      return Outcome.parseFrom(log.append(command.build().toByteArray(), SAVE_TIMEOUT).join());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
