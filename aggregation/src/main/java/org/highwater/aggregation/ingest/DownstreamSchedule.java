package org.highwater.aggregation.ingest;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;

/**
 * When a coordinator speaks to a switch. A message costs far more than its bytes, so there is no
 * heartbeat. A home answers what the switch sends, and speaks unasked once an epoch, with the plan
 * watermark. Each message says when the next is due, so the switch can still tell a silence.
 */
final class DownstreamSchedule {
  /**
   * While a coordinator is out of the view or short of anything, every switch hears this often. In
   * a large fleet it is one switch in each millisecond, or the messages would add to the trouble.
   */
  private static final int TROUBLED_INTERVAL_MS = 1_000;

  /** Messages that are due to all switches are spread over this time. */
  private static final int SPREAD_MS = 200;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final PeerMesh mesh;
  private final PlanSender plan;

  /** When there last was news for all switches, and for those whose home this is. */
  private long newsForAllMs = NEVER;

  private long newsForOwnMs = NEVER;
  private boolean changed;
  private boolean serving;
  private boolean paced;
  private List<String> excluded = List.of();

  DownstreamSchedule(PeerMesh mesh, PlanSender plan) {
    this.mesh = mesh;
    this.plan = plan;
  }

  void onNewPlan() {
    changed = true;
  }

  void onNewsForAll(long now) {
    newsForAllMs = now;
    onNewsForOwn(now);
  }

  void onNewsForOwn(long now) {
    newsForOwnMs = now;
    changed = true;
  }

  /** Whether anything has changed since the last call that can make any switch due. */
  boolean takeChanges(long now) {
    if (excluded != mesh.excludedAddresses()) {
      excluded = mesh.excludedAddresses();
      onNewsForAll(now);
    }
    boolean any = changed || serving != mesh.keepsSwitches() || paced != mesh.link().isPaced();
    changed = false;
    serving = mesh.keepsSwitches();
    paced = mesh.link().isPaced();
    return any;
  }

  void onNewsFor(SwitchSession session, long now) {
    session.dueBy(now + offsetMs(session, SPREAD_MS));
  }

  void answerSoon(SwitchSession session, long now) {
    session.dueBy(now + TimeBudget.ANSWER_MS);
  }

  /** A switch that tells its progress again before it has been answered is a very busy one. */
  void onProgress(SwitchSession session, long now) {
    boolean again = now < session.tuningDueMs;
    session.tuningDueMs = now + TimeBudget.ANSWER_MS;
    session.dueBy(again ? session.spokeMs + TimeBudget.SWITCH_HEARTBEAT_MS : session.tuningDueMs);
  }

  boolean isDue(SwitchSession session, long now) {
    if (session.status == null) {
      return false;
    }
    long newsMs = session.isHome() ? newsForOwnMs : newsForAllMs;
    if (newsMs >= session.spokeMs) {
      session.dueBy(newsMs + 1 + offsetMs(session, SPREAD_MS));
    }
    if (session.isHome() && isAsking(session)) {
      session.dueBy(session.spokeMs + TimeBudget.SWITCH_HEARTBEAT_MS);
    }
    return now >= session.dueMs || plan.isUrgent(session, now) || hasNewsOfView(session);
  }

  /** The session is not due before this, unless something changes or it sends a message. */
  long earliestDueMs(SwitchSession session) {
    return Math.min(session.dueMs, plan.urgentFromMs(session));
  }

  private boolean isAsking(SwitchSession session) {
    return session.lateBytes > 0
        || plan.lacksWholePlan(session)
        || requireNonNull(session.status).getListsWantedCount() > 0;
  }

  /** A switch's home need only say whether it serves. Its standbys say when the home does not. */
  private boolean hasNewsOfView(SwitchSession session) {
    boolean unheard = !session.isHome() && session.toldExcluded != mesh.excludedAddresses();
    return session.toldServing != mesh.keepsSwitches()
        || (unheard && session.toldServing)
        || (session.isHome() && session.toldPaced != mesh.link().isPaced());
  }

  /** Sets the next turn of a session that has been given all that it can have now. */
  void onSpoken(SwitchSession session, long now) {
    session.spokeMs = now;
    int intervalMs = Epochs.LENGTH_MS;
    long clusterMs = mesh.time().nowMs();
    if (session.isHome()
        && (!mesh.isServing() || isAsking(session) || plan.owes(session, clusterMs))) {
      intervalMs = TimeBudget.SWITCH_HEARTBEAT_MS;
    } else if (!mesh.hasRoomForSwitches() || !mesh.excludedAddresses().isEmpty()) {
      intervalMs = Math.clamp(plan.switches(), TROUBLED_INTERVAL_MS, Epochs.LENGTH_MS);
    }
    // Each switch has its own moment, or news for all would put the whole fleet in step.
    session.dueMs =
        now + intervalMs - Math.floorMod(now + offsetMs(session, intervalMs), intervalMs / 5);
    if (session.isHome()) {
      session.dueBy(now + PlanSender.untilWatermarkMs(clusterMs) + offsetMs(session, SPREAD_MS));
      session.dueBy(session.tuningDueMs > now ? session.tuningDueMs : Long.MAX_VALUE);
    }
  }

  private static int offsetMs(SwitchSession session, int withinMs) {
    return Math.floorMod(37L * session.device, withinMs);
  }
}
