package org.highwater.aggregation.ingest;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.codec.PlanCompression;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.PlanUpdate;

/** Brings each switch's plan up to date, and tells it for which epochs that plan is whole. */
final class PlanSender {
  /**
   * No query is added to an epoch that starts sooner than this. A query's notice is 2.5 s, of which
   * its commit takes some, and a log that has lost touch takes up to a second to say so.
   */
  private static final int CLOSED_AHEAD_MS = 1_200;

  /** From one aggregator. With their replies, these take about half of its thread. */
  private static final int URGENT_MESSAGES_PER_MS = 16;

  /** Updates are cached up to this size. A switch can claim any version, and each has its own. */
  private static final int MAX_CACHED_BYTES = 8 << 20;

  private static final int CACHE_ENTRY_BYTES = 256;

  /** A switch that restarts or loses a connection needs a plan again, but not more often. */
  private static final int REPEAT_EVERY_MS = 1_000;

  private static final int REPEATS_AT_ONCE = 5;

  /** What one switch, or one of its two collectors, has been sent over all its connections. */
  private static final class Sent {
    long planVersion;
    long repeatsPaidUntilMs = Long.MIN_VALUE / 2;

    boolean isHeldBack(long heldVersion, long now) {
      return heldVersion < planVersion && repeatsPaidUntilMs > now;
    }

    void note(long heldVersion, long version, long now) {
      if (heldVersion < planVersion) {
        long earliestMs = now - (long) REPEATS_AT_ONCE * REPEAT_EVERY_MS;
        repeatsPaidUntilMs = Math.max(repeatsPaidUntilMs, earliestMs) + REPEAT_EVERY_MS;
      }
      planVersion = version;
    }
  }

  /** For the current plan, by the version that a switch holds. */
  private final Map<Long, PlanUpdate> updates = new HashMap<>();

  private final Int2ObjectMap<Sent> sentBySlot = new Int2ObjectOpenHashMap<>();
  private final PrefixListSender lists = new PrefixListSender();
  private final PlanWindow window = new PlanWindow();
  private long cachedBytes;
  private Plan plan = Plan.NONE;

  /** The least time between two urgent messages to one switch. */
  private int roundMs;

  private long lastAddedVersion;
  private long listsChangedVersion;
  private long wholeThroughEpoch;

  /** Updates from this version and earlier ones are large, and are not encoded to find that out. */
  private long largeThroughVersion;

  void set(Catalog catalog) {
    Plan next = catalog.plan();
    if (!starts(plan).containsAll(starts(next))) {
      listsChangedVersion = next.version();
    }
    plan = next;
    roundMs = next.switches() / Math.max(1, catalog.aggregators().size()) / URGENT_MESSAGES_PER_MS;
    updates.clear();
    cachedBytes = 0;
    largeThroughVersion = 0;
    lists.set(next);
    lastAddedVersion =
        next.queries().stream()
            .mapToLong(PlannedQuery::addedVersion)
            .reduce(Math.max(listsChangedVersion, next.secrets().newest().version()), Math::max);
  }

  private static List<List<Long>> starts(Plan plan) {
    return plan.lists().stream().map(list -> List.of(list.id(), list.firstEpoch())).toList();
  }

  /** The version that a switch has, or the present one if it lacks nothing that was added. */
  long confirmedVersion(long baseVersion, long heldVersion) {
    if (baseVersion != plan.baseVersion()) {
      return Math.min(heldVersion, plan.baseVersion() - 1);
    }
    return heldVersion >= lastAddedVersion ? plan.version() : heldVersion;
  }

  /** How long it is until the watermark moves on. */
  static int untilWatermarkMs(long clusterTimeMs) {
    return Epochs.LENGTH_MS - Math.floorMod(clusterTimeMs + CLOSED_AHEAD_MS, Epochs.LENGTH_MS);
  }

  /** Whether the switch has yet to be sent a change, or a watermark whose time has come. */
  boolean owes(SwitchSession session, long clusterTimeMs) {
    return session.planVersion < plan.version()
        || session.planWholeThroughEpoch < Epochs.at(clusterTimeMs + CLOSED_AHEAD_MS);
  }

  int switches() {
    return plan.switches();
  }

  boolean lacksWholePlan(SwitchSession session) {
    return session.planBaseVersion != plan.baseVersion() || session.planVersion == 0;
  }

  void advanceWatermark(long clusterTimeMs) {
    wholeThroughEpoch = Epochs.at(clusterTimeMs + CLOSED_AHEAD_MS);
  }

  /**
   * A new query, list or secret leaves at once, as the coordinators may fail in the next moment. In
   * a large fleet only the first of a run does, so that admitting hundreds costs no more messages.
   */
  boolean isUrgent(SwitchSession session, long now) {
    return now >= urgentFromMs(session) && !sentTo(session).isHeldBack(session.planVersion, now);
  }

  long urgentFromMs(SwitchSession session) {
    if (session.wantsNewList) {
      return Long.MIN_VALUE;
    }
    return session.isHome() && hasNewQueryFor(session)
        ? session.newQueryMs + roundMs
        : Long.MAX_VALUE;
  }

  private boolean hasNewQueryFor(SwitchSession session) {
    return session.planBaseVersion == plan.baseVersion() && session.planVersion < lastAddedVersion;
  }

  /**
   * Once anything has failed, any coordinator sends changes, with or without a majority: what it
   * has applied is committed, and it may be the only one left that knows. Until then they are left
   * to the home, since three copies for 20,000 switches would fill the links when many queries
   * change. Only the home sends a whole plan. One that does not serve may have missed a restore, so
   * it replaces no other plan, but it does start a switch that has none.
   *
   * @param allServing whether every coordinator is in the view
   */
  void addTo(
      SwitchSession session,
      boolean serving,
      boolean allServing,
      long now,
      Downstream.Builder news) {
    long held = session.planBaseVersion == plan.baseVersion() ? session.planVersion : 0;
    Sent sent = sentTo(session);
    session.wantsNewList = false;
    boolean sendsWhole = session.isHome() && (serving || session.planVersion == 0);
    boolean leftToHome = held == 0 ? !sendsWhole : allServing && !session.isHome();
    if (leftToHome || sent.isHeldBack(held, now)) {
      return;
    }
    if (held < plan.version()) {
      if (!window.hasRoomFor(session, now) && !needsOnlyItsShare(session, held)) {
        // It waits for its next turn, and so does the watermark.
        session.newQueryMs = now + TimeBudget.SWITCH_HEARTBEAT_MS;
        return;
      }
      if (hasNewQueryFor(session)) {
        session.newQueryMs = now;
        session.owesStatus = session.isHome();
        news.setWantsStatus(session.isHome());
      }
      news.setPlan(updateSince(held));
      window.add(session, news.getPlan(), now);
      sent.note(held, plan.version(), now);
      session.planVersion = plan.version();
      session.planBaseVersion = plan.baseVersion();
    }
    if (session.isHome()) {
      lists.addTo(
          requireNonNull(session.status).getListsWantedList(), session.listsSent, now, news);
    }
    if (session.planWholeThroughEpoch < wholeThroughEpoch) {
      session.planWholeThroughEpoch = wholeThroughEpoch;
      news.setPlanWatermarkEpoch(wholeThroughEpoch);
    }
  }

  /**
   * A switch that has confirmed all that it was sent may have an even share of the window though
   * that is full. Or it would lack a new query, and wait for its watermark, while others restart.
   */
  private boolean needsOnlyItsShare(SwitchSession session, long held) {
    if (held <= largeThroughVersion || requireNonNull(session.status).getPlanVersion() != held) {
      return false;
    }
    if (updateSince(held).getSerializedSize() > PlanWindow.BYTES / Math.max(1, plan.switches())) {
      largeThroughVersion = held;
      return false;
    }
    return true;
  }

  private Sent sentTo(SwitchSession session) {
    return sentBySlot.computeIfAbsent(Incarnations.slotOf(session.identity), first -> new Sent());
  }

  private PlanUpdate updateSince(long heldVersion) {
    PlanUpdate update = updates.get(heldVersion);
    if (update == null) {
      if (cachedBytes > MAX_CACHED_BYTES) {
        updates.clear();
        cachedBytes = 0;
      }
      update = PlanCompression.compress(PlanCodec.update(plan, plan.baseVersion(), heldVersion));
      updates.put(heldVersion, update);
      cachedBytes += CACHE_ENTRY_BYTES + update.getSerializedSize();
    }
    return update;
  }
}
