package org.highwater.aggregation.ingest;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet.Delivery;
import org.highwater.core.list.ListLimits;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.message.PeerHeartbeat;

/**
 * How much of the plan has reached the whole fleet. Each home tells the least that its switches
 * have confirmed, and a version is delivered once such homes cover every switch that lately had
 * one. A switch that is away or does not confirm is waited for only so long. That time stands still
 * in an outage of the coordinators, which is no fault of the switch, and none runs out while
 * switches keep coming back from one.
 */
public final class PlanDelivery {
  /** Long enough for a switch to change homes, and shorter than a client's first attempt. */
  private static final int PATIENCE_MS = TimeBudget.EXPIRY_MS;

  /** After an outage the patience is stretched to this, in which switches connect again. */
  private static final int RECONNECT_MS = 2_500;

  /** Half of what {@link PlanWindow} lets one aggregator send. */
  private static final int PLAN_BYTES_PER_MS = 80_000;

  private record Due(long version, long atMs) {}

  private record Seen(BitSet switches, long fromMs) {}

  private record Home(BitSet switches, Delivery confirmed) {}

  /** The newest version that has had its time, and those that have not. */
  private static final class Overdue {
    final Deque<Due> later = new ArrayDeque<>();
    long version;

    /** The time that a delivered version has left keeps no later one waiting. */
    void advanceTo(long nowMs, long deliveredVersion) {
      for (Due due : later) {
        if (due.atMs() <= nowMs) {
          version = due.version();
        } else if (due.version() > deliveredVersion) {
          break;
        }
      }
      later.removeIf(due -> due.version() <= version);
    }
  }

  private final Overdue plans = new Overdue();
  private final Overdue lists = new Overdue();
  private final Deque<Seen> seen = new ArrayDeque<>();
  private final Map<String, Home> homes = new HashMap<>();
  private Catalog catalog = Catalog.EMPTY;
  private long tickedMs;

  /** False just after the whole cluster has started, when every switch may yet connect. */
  private boolean knowsWhoIsThere;

  /** Counts only the time in which this node runs, and has a majority. */
  private long servedMs;

  /** Those that have been heard since the last outage, until they stop coming. */
  private final BitSet returned = new BitSet();

  private boolean isReturning;
  private int returnedCount;
  private long lastReturnMs = Long.MIN_VALUE / 2;

  private volatile Delivery delivered = Delivery.NONE;

  /** Safe for any thread. */
  public Delivery delivered() {
    return delivered;
  }

  /** How long it may take to send every switch the queries added after this version of the plan. */
  public static long queriesSendingMs(Catalog catalog, long sinceVersion) {
    long bytes =
        catalog.plan().queries().stream()
            .filter(query -> query.addedVersion() > sinceVersion)
            .mapToLong(query -> PlanCodec.encode(query).size())
            .sum();
    return bytes
        * catalog.plan().switches()
        / PLAN_BYTES_PER_MS
        / Math.max(1, catalog.aggregators().size());
  }

  void setCatalog(Catalog next) {
    Plan plan = next.plan();
    if (plan.version() != catalog.plan().version()) {
      long bytes = plan.bytesOfListsAfter(delivered.listsVersion());
      long sendingMs = ListLimits.sendingMs(bytes, plan.switches(), next.aggregators().size());
      long dueMs = servedMs + PATIENCE_MS + queriesSendingMs(next, delivered.planVersion());
      plans.later.add(new Due(plan.version(), dueMs));
      lists.later.add(new Due(plan.version(), dueMs + sendingMs));
    }
    catalog = next;
  }

  /** Takes any coordinator's word for its switches, this one's too. */
  public void hear(String coordinator, BitSet switches, PeerHeartbeat heartbeat) {
    Delivery confirmed = new Delivery(heartbeat.getPlanDelivered(), heartbeat.getListsDelivered());
    homes.put(coordinator, new Home(switches, confirmed));
    if (seen.isEmpty() || servedMs - seen.getLast().fromMs() >= TimeBudget.SWITCH_HEARTBEAT_MS) {
      seen.add(new Seen(new BitSet(), servedMs));
    }
    seen.getLast().switches().or(switches);
    returned.or(switches);
  }

  /**
   * @param sinceOutageMs how long the cluster has had a majority, which may be longer than this
   *     node has run
   */
  public void tick(long nowMs, boolean hasMajority, long sinceOutageMs) {
    boolean steady = sinceOutageMs >= RECONNECT_MS;
    long passedMs = hasMajority ? Math.min(nowMs - tickedMs, TimeBudget.PAUSE_TOLERANCE_MS) : 0;
    servedMs += steady ? passedMs : (passedMs * PATIENCE_MS + RECONNECT_MS / 2) / RECONNECT_MS;
    tickedMs = nowMs;
    if (!areSwitchesReturning(nowMs, sinceOutageMs)) {
      knowsWhoIsThere |= (hasMajority && steady) || servedMs >= PATIENCE_MS;
      plans.advanceTo(servedMs, delivered.planVersion());
      lists.advanceTo(servedMs, delivered.listsVersion());
      while (seen.size() > 1 && servedMs - seen.element().fromMs() > PATIENCE_MS) {
        seen.remove();
      }
    }
    if (!isWhole(delivered)) {
      BitSet awaited = knowsWhoIsThere ? new BitSet() : catalog.enrolled().toBitSet();
      seen.forEach(each -> awaited.or(each.switches()));
      awaited.and(catalog.enrolled().toBitSet());
      delivered =
          new Delivery(
              Math.max(plans.version, confirmedBy(awaited, Delivery::planVersion)),
              Math.max(lists.version, confirmedBy(awaited, Delivery::listsVersion)));
    }
  }

  /** A large fleet takes far longer than {@link #RECONNECT_MS} to return to cold coordinators. */
  private boolean areSwitchesReturning(long nowMs, long sinceOutageMs) {
    if (sinceOutageMs < TimeBudget.PAUSE_TOLERANCE_MS) {
      isReturning = true;
      returned.clear();
      returnedCount = 0;
    }
    if (isReturning && returned.cardinality() > returnedCount) {
      returnedCount = returned.cardinality();
      lastReturnMs = nowMs;
    }
    boolean hasOneJustCome = nowMs - lastReturnMs < TimeBudget.SILENCE_MS;
    isReturning &= hasOneJustCome || sinceOutageMs < RECONNECT_MS;
    return isReturning
        && hasOneJustCome
        && sinceOutageMs >= RECONNECT_MS - TimeBudget.PAUSE_TOLERANCE_MS;
  }

  private long confirmedBy(BitSet switches, ToLongFunction<Delivery> part) {
    ToLongFunction<Home> confirmed = home -> part.applyAsLong(home.confirmed());
    BitSet rest = (BitSet) switches.clone();
    long version = catalog.plan().version();
    for (Home home :
        homes.values().stream().sorted(Comparator.comparingLong(confirmed).reversed()).toList()) {
      if (rest.intersects(home.switches())) {
        rest.andNot(home.switches());
        version = Math.min(version, confirmed.applyAsLong(home));
      }
    }
    return rest.isEmpty() ? version : 0;
  }

  boolean isWhole(Delivery delivery) {
    return Math.min(delivery.planVersion(), delivery.listsVersion()) >= catalog.plan().version();
  }

  /** The lesser of what some switches have and what one more has, unless its time is up. */
  Delivery least(Delivery ofOthers, long planVersion, long listsVersion) {
    boolean lacksPlan = planVersion < ofOthers.planVersion() && planVersion >= plans.version;
    boolean lacksList = listsVersion < ofOthers.listsVersion() && listsVersion >= lists.version;
    return lacksPlan || lacksList
        ? new Delivery(
            lacksPlan ? planVersion : ofOthers.planVersion(),
            lacksList && planVersion >= plans.version ? listsVersion : ofOthers.listsVersion())
        : ofOthers;
  }
}
