package org.highwater.coordinator.ingest;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.coordinator.catalog.Catalog;
import org.highwater.coordinator.catalog.Member;
import org.highwater.coordinator.peer.Mesh;
import org.highwater.coordinator.publish.Settlement;
import org.highwater.coordinator.tune.Tuner;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.PlanUpdate;
import org.highwater.wire.message.Tuning;

/** What a coordinator tells its switches: plans, tuning, acknowledgements and what is settled. */
final class Briefing {
  static final int HOME_INTERVAL_MS = 250;

  private static final int STANDBY_INTERVAL_MS = 1_000;
  private static final int QUIET_TUNING_INTERVAL_MS = 700;
  private static final int LATE_TUNING_STEP_MS = 1_000;

  /** A home that has not heard its switch for this long says so, and the switch moves. */
  private static final int UNHEARD_MS = 1_200;

  /** A switch that was away for longer has nothing left that a merger could use. */
  private static final int LONG_MAJORITY_MS = 60_000;

  private final Mesh mesh;
  private final Settlement settlement;
  private final Tuner tuner;
  private final Lag lag;
  private final LateCredit lateCredit;

  /** For the current plan, by the version that a switch holds. */
  private final Map<Long, PlanUpdate> updates = new HashMap<>();

  private final Map<Long, ByteString> lateTunings = new HashMap<>();
  private Plan plan = Catalog.EMPTY.plan();
  private List<String> coordinators = List.of();
  private ByteString tuning = ByteString.EMPTY;

  Briefing(Mesh mesh, Settlement settlement, Tuner tuner, Lag lag, long nowMs) {
    this.mesh = mesh;
    this.settlement = settlement;
    this.tuner = tuner;
    this.lag = lag;
    lateCredit = new LateCredit(nowMs);
  }

  void setCatalog(Catalog next) {
    plan = next.plan();
    updates.clear();
    List<String> addresses = next.members().stream().map(Member::switchAddress).toList();
    coordinators = addresses.equals(coordinators) ? coordinators : addresses;
  }

  void setTuning(Tuning next) {
    tuning = next.toByteString();
    lateTunings.clear();
  }

  void speak(Session session, long meshAcknowledged, long now) {
    boolean home = session.isHome();
    int interval = home ? HOME_INTERVAL_MS : STANDBY_INTERVAL_MS;
    session.dueMs = now + interval - Math.floorMod(now + 37L * session.device, interval / 5);
    boolean serving = mesh.hasMajority() && (!home || lag.silenceMs(session, now) < UNHEARD_MS);
    Downstream.Builder news =
        Downstream.newBuilder().setServing(serving).setStrained(lag.isStrained(now));
    if (serving) {
      while (!session.unacknowledged.isEmpty()
          && session.unacknowledged.peek() <= meshAcknowledged) {
        session.unacknowledged.poll();
        session.acknowledged++;
      }
      addPlan(session, news);
      if (session.toldCoordinators != coordinators) {
        session.toldCoordinators = coordinators;
        news.addAllCoordinators(coordinators);
      }
    }
    if (serving && home) {
      settlement.describe(session.device, news);
      long majorityForMs = mesh.majorityForMs();
      news.setMajorityForMs(majorityForMs < LONG_MAJORITY_MS ? 1 + (int) majorityForMs : 0);
      news.setLateCredit(
          mesh.isCongested() ? 0 : lateCredit.grant(session.lateBytes, lag.isBehind(now), now));
      session.lateBytes -= news.getLateCredit();
      if (session.busy || now - session.tunedMs >= QUIET_TUNING_INTERVAL_MS || closeIsNear()) {
        session.tunedMs = now;
        news.setTuning(tuningFor(session));
      }
    }
    session.connection.send(Messages.control(news.setAcknowledged(session.acknowledged).build()));
  }

  private ByteString tuningFor(Session session) {
    long behindMs =
        Math.min(session.status.getBehindMs() - session.clockOffsetMs, 2L * Epochs.LATE_REPORT_MS);
    long now = mesh.clusterTimeMs();
    if (behindMs < LATE_TUNING_STEP_MS || Epochs.at(now - behindMs) == Epochs.at(now)) {
      return tuning;
    }
    long reachedMs =
        (now - behindMs) / LATE_TUNING_STEP_MS * LATE_TUNING_STEP_MS + LATE_TUNING_STEP_MS / 2;
    return lateTunings.computeIfAbsent(reachedMs, at -> tuner.lateTuning(at).toByteString());
  }

  /** The last tuning before the close sets the quanta of most reports. */
  private boolean closeIsNear() {
    return Math.floorMod(mesh.clusterTimeMs(), Epochs.LENGTH_MS) > Epochs.LENGTH_MS - 400;
  }

  /** A standby sends the changes too, as the home may be cut off from the log's leader. */
  private void addPlan(Session session, Downstream.Builder news) {
    boolean sameCluster = session.planBaseVersion == plan.baseVersion();
    long held = sameCluster ? session.planVersion : 0;
    if (held < plan.version() && (session.isHome() || held > 0)) {
      news.setPlan(
          updates.computeIfAbsent(
              held, since -> PlanCodec.update(plan, plan.baseVersion(), since)));
      session.planVersion = plan.version();
      session.planBaseVersion = plan.baseVersion();
    }
  }
}
