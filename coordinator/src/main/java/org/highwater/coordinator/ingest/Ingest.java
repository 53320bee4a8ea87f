package org.highwater.coordinator.ingest;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.highwater.coordinator.catalog.Catalog;
import org.highwater.coordinator.catalog.Member;
import org.highwater.coordinator.peer.Mesh;
import org.highwater.coordinator.publish.Settlement;
import org.highwater.coordinator.tune.Tuner;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.CensusCodec;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Census;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.PlanUpdate;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;

/** Talks to switches: takes their frames, and gives them plans, tuning and acknowledgements. */
public final class Ingest implements Connection.Listener {
  private static final int HOME_INTERVAL_MS = 250;
  private static final int STANDBY_INTERVAL_MS = 1_000;
  private static final int QUIET_TUNING_INTERVAL_MS = 700;
  private static final int LATE_TUNING_STEP_MS = 1_000;
  private static final int BUSY_RECORDS = 40_000;

  /** A home that has not heard its switch for this long says so, and the switch moves. */
  private static final int UNHEARD_MS = 1_200;

  private static final int DROP_SILENT_MS = 20_000;
  private static final int CONNECTED_MS = 2_000;

  /** A switch is waited for if it was heard this recently and is at most this far behind. */
  private static final int KEEPING_UP_HEARD_MS = 700;

  private static final int KEEPING_UP_BEHIND_MS = 2_000;

  /** Far over the uplink budget, as a stall here makes honest traffic arrive in a lump. */
  private static final int FLOOD_BYTES_PER_SECOND = 20 * Budgets.UPLINK_BYTES_PER_SECOND;

  private final Mesh mesh;
  private final Settlement settlement;
  private final Tuner tuner;
  private final Consumer<Census> censuses;
  private final Clock clock;
  private final LateCredit lateCredit;
  private final MeterRegistry metrics;
  private final Counter receivedBytes;
  private final Map<Connection, Session> sessions = new LinkedHashMap<>();
  private final Map<Integer, Session> byDevice = new HashMap<>();

  /** For the current plan, by the version that a switch holds. */
  private final Map<Long, PlanUpdate> updates = new HashMap<>();

  private Catalog catalog = Catalog.EMPTY;
  private List<String> coordinators = List.of();
  private final Map<Long, ByteString> lateTunings = new HashMap<>();
  private ByteString tuning = ByteString.EMPTY;

  public Ingest(
      Mesh mesh,
      Settlement settlement,
      Tuner tuner,
      Consumer<Census> censuses,
      Clock clock,
      MeterRegistry metrics) {
    this.mesh = mesh;
    this.settlement = settlement;
    this.tuner = tuner;
    this.censuses = censuses;
    this.clock = clock;
    lateCredit = new LateCredit(clock.monotonicMs());
    this.metrics = metrics;
    receivedBytes =
        Counter.builder("highwater.ingest.received.bytes")
            .description("Received from switches")
            .register(metrics);
  }

  public void setCatalog(Catalog next) {
    boolean admissionChanged =
        !next.enrolled().equals(catalog.enrolled())
            || !next.revokedSerials().equals(catalog.revokedSerials());
    catalog = next;
    updates.clear();
    List<String> addresses = next.members().stream().map(Member::switchAddress).toList();
    coordinators = addresses.equals(coordinators) ? coordinators : addresses;
    if (admissionChanged) {
      sessions.values().forEach(session -> refuse(session.connection, session.identity));
    }
  }

  public void setTuning(Tuning next) {
    tuning = next.toByteString();
    lateTunings.clear();
  }

  /** Sends what is due. */
  public void tick() {
    long now = clock.monotonicMs();
    long acknowledged = mesh.acknowledged();
    for (Session session : sessions.values()) {
      if (now - session.heardMs > DROP_SILENT_MS && mesh.steadyForMs() > DROP_SILENT_MS) {
        session.connection.close();
      } else if (now >= session.dueMs && session.status != null) {
        speak(session, acknowledged, now);
      }
    }
  }

  private void speak(Session session, long meshAcknowledged, long now) {
    boolean home = session.isHome();
    int interval = home ? HOME_INTERVAL_MS : STANDBY_INTERVAL_MS;
    session.dueMs = now + interval - Math.floorMod(now + 37L * session.device, interval / 5);
    boolean serving = mesh.hasMajority() && (!home || now - session.heardMs < UNHEARD_MS);
    Downstream.Builder news = Downstream.newBuilder().setServing(serving);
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
      news.setLateCredit(mesh.isCongested() ? 0 : lateCredit.grant(session.lateBytes, now));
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
    Plan plan = catalog.plan();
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

  /** Switches whose home this is, and those of them that are worth waiting for. */
  public void describe(PeerHeartbeat.Builder heartbeat) {
    long now = clock.monotonicMs();
    BitSet connected = new BitSet();
    BitSet keepingUp = new BitSet();
    for (Session session : sessions.values()) {
      if (session.status != null && now - session.heardMs < CONNECTED_MS) {
        long behind = session.status.getBehindMs() - session.clockOffsetMs;
        connected.set(session.device, session.isHome() && session.status.getPlanVersion() > 0);
        keepingUp.set(
            session.device,
            now - session.heardMs < KEEPING_UP_HEARD_MS && behind < KEEPING_UP_BEHIND_MS);
      }
    }
    heartbeat
        .setHasSwitches(true)
        .setSwitches(ByteString.copyFrom(connected.toByteArray()))
        .setKeepingUp(ByteString.copyFrom(keepingUp.toByteArray()));
  }

  @Override
  public void opened(Connection connection, Identity identity) {
    if (!refuse(connection, identity)) {
      Session session = new Session(connection, identity, clock.monotonicMs());
      sessions.put(connection, session);
      Session former = byDevice.put(session.device, session);
      if (former != null) {
        former.connection.close();
      }
    }
  }

  private boolean refuse(Connection connection, Identity identity) {
    String reason = null;
    if (identity.role() != Identity.Role.SWITCH) {
      reason = "not_a_switch";
    } else if (catalog.revokedSerials().contains(identity.serial())) {
      reason = "revoked";
    } else if (catalog != Catalog.EMPTY && !catalog.enrolled().contains(identity.switchId())) {
      reason = "not_enrolled";
    }
    if (reason != null) {
      refusals(metrics, reason).increment();
      connection.close();
    }
    return reason != null;
  }

  @Override
  public void received(Connection connection, byte[] message) {
    Session session = sessions.get(connection);
    if (session == null) {
      return;
    }
    try {
      admit(session, message.length);
      if (Messages.isFrame(message)) {
        takeFrame(session, message);
      } else {
        takeControl(session, Messages.parseControl(message, Upstream.parser()));
      }
    } catch (BadFrameException e) {
      refusals(metrics, "bad_frame").increment();
      throw e;
    }
  }

  private void admit(Session session, int bytes) {
    long now = clock.monotonicMs();
    receivedBytes.increment(bytes);
    session.heardMs = now;
    if (now - session.secondStartMs >= 1_000) {
      session.secondStartMs = now;
      session.bytesInSecond = 0;
    }
    session.bytesInSecond += bytes + 64;
    if (session.bytesInSecond > FLOOD_BYTES_PER_SECOND) {
      throw new BadFrameException("switch " + session.device + " is far over its uplink budget");
    }
  }

  private void takeFrame(Session session, byte[] message) {
    if (session.status == null) {
      throw new BadFrameException("a frame before any status");
    }
    Frame frame = Frame.fromSwitch(message, session.device, session.status.getIncarnation());
    session.unacknowledged.add(mesh.forward(frame, frame.epoch() < settlement.firstOpenEpoch()));
  }

  private void takeControl(Session session, Upstream message) {
    if (message.hasStatus()) {
      takeStatus(session, message.getStatus());
    }
    if (message.hasProgress()) {
      tuner.hearSwitch(message.getProgress());
    }
    if (message.hasCensus()) {
      CensusCodec.check(message.getCensus());
      session.busy = message.getCensus().getRecords() >= BUSY_RECORDS;
      censuses.accept(
          message.getCensus().toBuilder()
              .setDevice(session.device)
              .setClockOffsetMs(session.clockOffsetMs)
              .build());
    }
  }

  private void takeStatus(Session session, SwitchStatus status) {
    boolean news = session.status == null || status.getHome() != session.status.getHome();
    session.status = status;
    session.lateBytes = status.getLateBytes();
    session.clockOffsetMs = status.getUnixMs() - mesh.clusterTimeMs();
    // A status may be older than the plan that was last sent, and must not undo that.
    if (!news && status.getPlanBaseVersion() == session.planBaseVersion) {
      session.planVersion = Math.max(session.planVersion, status.getPlanVersion());
    } else if (news || status.getPlanBaseVersion() == catalog.plan().baseVersion()) {
      session.planVersion = status.getPlanVersion();
      session.planBaseVersion = status.getPlanBaseVersion();
    }
    // An answer may carry the whole plan, so a switch cannot have one for every status it sends.
    if (news && session.heardMs - session.answeredMs >= HOME_INTERVAL_MS / 2) {
      session.answeredMs = session.heardMs;
      speak(session, mesh.acknowledged(), session.heardMs);
    } else if (news) {
      session.dueMs = Math.min(session.dueMs, session.answeredMs + HOME_INTERVAL_MS / 2);
    }
  }

  @Override
  public void closed(Connection connection) {
    Session session = sessions.remove(connection);
    if (session != null) {
      byDevice.remove(session.device, session);
    }
  }

  private static Counter refusals(MeterRegistry metrics, String reason) {
    return Counter.builder("highwater.switches.refused")
        .description("Connections of switches that were closed, by reason")
        .tag("reason", reason)
        .register(metrics);
  }
}
