package org.highwater.agent.uplink;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.highwater.core.catalog.Receipt;
import org.highwater.core.plan.Budgets;
import org.highwater.core.revocation.Revocations;
import org.highwater.core.time.Clock;
import org.highwater.core.time.EpochSchedule;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.ReceiptCodec;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.RevocationRelay;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a switch's frames to the coordinators. It stays connected to each of the switch's holders,
 * and sends to one of them, its home.
 *
 * <p>A switch leaves when a coordinator says that the home is dismissed, when the connection
 * closes, or when the home has made no progress for as long as a silent peer is given. It then
 * probes its first standby, which answers with the frames that it holds. If the home has not
 * recovered by then, the standby becomes the home, and is sent exactly the rest. A switch that is
 * more than a second behind also asks whether another coordinator holds more of its epoch.
 *
 * <p>It also leaves a home that makes progress but keeps its frames waiting as long, if a standby
 * has room and answers promptly. That tells one narrow link from a general congestion, in which
 * moving would only add load, and from a fault of the switch's own path.
 *
 * <p>Nothing that can wait adds to a failure's cost. While it has a home, a switch dials a lost
 * standby in mid-epoch, at a moment of its own. It moves back to a home that has returned just
 * after a close, when the present one has next to nothing of the open epoch.
 *
 * <p>While no coordinator serves, its home is one that only stores. So an outage of the majority
 * leaves the switch no backlog.
 */
public final class Uplink implements Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);

  /** A disk that takes longer over one write is slower than the uplink. */
  private static final int LONGEST_SPOOL_WAIT_MS = 1_000;

  /** A switch that is still in an epoch this long after its close is catching up. */
  private static final int CATCHING_UP_MS = 1_000;

  /** It keeps an hour of an idle switch's seals, whose bookkeeping the bytes do not count. */
  public static final int MAX_EPOCHS = Epochs.LONGEST_BACKLOG_MS / Epochs.LENGTH_MS;

  /** The longest that it waits on average to dial again, while it has no working home. */
  private static final int REDIAL_MS = 1_500;

  /** A coordinator that returns gets its switches back over this time, after a hold-down. */
  private static final int RETURN_SPREAD_MS = 2 * Epochs.LENGTH_MS;

  /** A connection is kept this long after it was last needed, as a handshake is expensive. */
  private static final int KEEP_SPARE_MS = 30_000;

  /** A handshake is charged when it is dialled, and again if it took a retransmission's time. */
  private static final int SLOW_HANDSHAKE_MS = 200;

  /** What the uplink needs from the rest of the switch. */
  public interface Owner {
    SwitchStatus.Builder status();

    /** From any coordinator: even one without a majority may know a newer plan. */
    void hear(Downstream downstream);

    /** They are exchanged with coordinators of any cluster, since the authority is the same. */
    default Revocations revocations() {
      return Revocations.none();
    }

    /** The revocations may have grown. */
    default void onRevocations() {}

    /** The last one that the switch was given. */
    default List<Receipt> receipts() {
      return List.of();
    }

    /** The switch works for another cluster from now on, and must drop the last one's plan. */
    default void changeCluster(String cluster) {}
  }

  private final int id;
  private final Connection.Dialer dialer;
  private final Clock clock;
  private final SplittableRandom random;
  private final Owner owner;
  private final EventCounters events;
  private final Pacer pacer = new Pacer();
  private final ClusterChoice cluster = new ClusterChoice();
  private final Routes routes;
  private final SendBuffer buffer;
  private final long startedMs;

  /** From 0 to 1: how late it acts within a time that the whole fleet is to be spread over. */
  private final double turn;

  private Sender sender;
  private TimeBudget budget = TimeBudget.DEFAULT;
  private @Nullable Route home;
  private long polledMs;
  private long sealedMs = Long.MIN_VALUE / 2;

  /** Whether its last move was from a home that works. */
  private boolean returned;

  /** Of this incarnation. It keeps them for coordinators that restart, and so forget. */
  private long beganMs;

  private boolean hasRival;

  /** Every holder is told, since one may be the home of the router's other collector. */
  private long incompleteEpoch;

  private final Rivals rivals = new Rivals();

  public Uplink(
      int id,
      List<String> coordinators,
      Connection.Dialer dialer,
      Clock clock,
      SplittableRandom random,
      Owner owner,
      EventCounters events) {
    this.id = id;
    this.dialer = dialer;
    this.clock = clock;
    this.random = random;
    this.owner = owner;
    this.events = events;
    buffer = new SendBuffer(clock, events);
    sender = new Sender(clock, pacer, buffer);
    routes = new Routes(id, coordinators);
    startedMs = clock.monotonicMs();
    polledMs = startedMs;
    beganMs = startedMs;
    turn = random.nextDouble();
  }

  /** Replaces the coordinators that it was started with. Those that it has been told of stay. */
  public void configure(List<String> coordinators) {
    routes.configure(coordinators);
    home = home != null && home.open ? home : null;
  }

  /** Names the switch's site. Without one, it takes the nearest. */
  public void configureSite(Optional<String> site) {
    routes.configureSite(site);
  }

  /** Keeps so much of the send buffer for encoded reports that are in no frame yet. */
  public void setAside(int bytes) {
    buffer.setAside(bytes);
  }

  public void enqueue(long epoch, byte[] frame, boolean sealed) {
    sender.enqueue(epoch, frame, sealed);
    if (sealed) {
      noteSeal();
    }
    if (sealed && epoch == incompleteEpoch) {
      buffer.markPartial(epoch);
    }
    sendFrames(clock.monotonicMs());
  }

  /** Tells that the switch has no whole report of that epoch. */
  public void noteIncomplete(long epoch) {
    incompleteEpoch = epoch;
  }

  void noteSeal() {
    sealedMs = clock.monotonicMs();
  }

  /** Bytes that could still be on time and are waiting for the pacer. */
  public long timelyBytes() {
    return sender.timelyBytes();
  }

  /** The schedule that the coordinators follow. */
  public EpochSchedule schedule() {
    return sender.schedule();
  }

  public long lateBytes() {
    return sender.lateBytes();
  }

  /** Has the send buffer overflow to this spool. Call it before the first frame. */
  public void spoolTo(Spool spool) {
    buffer.spoolTo(spool);
  }

  /** Whether the send buffer has frames of that epoch. */
  public boolean holds(long epoch) {
    return buffer.bytesOf(epoch) > 0;
  }

  /** The one that it works for; empty until one has served it, or given it a plan. */
  public String cluster() {
    return cluster.current();
  }

  /** Those that its cluster carries on from. They are known once its wire version is. */
  public List<String> formerClusters() {
    return cluster.predecessors();
  }

  /** Whether it has a report of that epoch which, as far as it knows, no answer has. */
  public boolean isUnanswered(long epoch) {
    return buffer.isUnanswered(epoch);
  }

  /** That of its cluster; 0 until it is known. */
  public int wireVersion() {
    return cluster.wireVersion();
  }

  /** Whether it was last told that another process may still run as this switch. */
  public boolean hasRival() {
    return hasRival;
  }

  public long spooledBytes() {
    return buffer.spooledBytes();
  }

  /**
   * Whether to make no frames for now, of an epoch that closed so long ago. A switch that catches
   * up, or a listener that releases a minute of epochs at once, can make frames faster than a disk
   * takes them. A disk that has stalled delays them by no more than {@link #LONGEST_SPOOL_WAIT_MS}.
   */
  public boolean waitsForSpool(long sinceCloseMs) {
    return sinceCloseMs >= CATCHING_UP_MS
        && buffer.isSpillingSince(clock.monotonicMs() - LONGEST_SPOOL_WAIT_MS);
  }

  /** Whether a message that no answer needs would hold up no frame, here or at the home. */
  public boolean hasRoomForExtras() {
    return home != null
        && home.serving
        && !home.credit.isPaced()
        && sender.timelyBytes() < Budgets.CLOSING_BYTES;
  }

  /** Sends a message that may be lost, ahead of the frames. False if there is no home or room. */
  public boolean offer(Upstream message) {
    boolean queued =
        home != null
            && home.serving
            && (message.hasStats()
                ? sender.enqueueStats(
                    home,
                    placedAndThinned(message, home.sampleDivisor),
                    message.getStats().getBytes())
                : sendWithStatus(home, message)
                    || sender.enqueueControl(Messages.control(message)));
    sendFrames(clock.monotonicMs());
    return queued;
  }

  /** That saves a message, but only one that leaves at once: a status must not wait in a queue. */
  private boolean sendWithStatus(Route route, Upstream message) {
    long now = clock.monotonicMs();
    Upstream both = message.toBuilder().setStatus(statusFor(route)).build();
    boolean sent = sender.sendControlAtOnce(route, Messages.control(both), now);
    if (sent) {
      route.status = both.getStatus();
      route.statusSentMs = now;
    }
    return sent;
  }

  private byte[] placedAndThinned(Upstream message, int divisor) {
    StatsMessage.Builder stats = TrafficStatsCodec.thin(message.getStats(), divisor).toBuilder();
    routes.sites().stream().findFirst().ifPresent(stats::setSite);
    return Messages.control(message.toBuilder().setStats(stats).build());
  }

  /** Does what is due, and returns the most milliseconds until it should be called again. */
  public long poll() {
    long now = clock.monotonicMs();
    if (now - polledMs > TimeBudget.SILENCE_MS) {
      // This switch stood still, so the silence was not the coordinators'.
      events.count("stalls");
      routes.forEach(route -> route.ignoreSilenceUntil(now));
      cluster.ignoreSilenceUntil(now);
    }
    cluster.moveIfDue(now).ifPresent(this::changeCluster);
    polledMs = now;
    pacer.observe(now);
    routes.measureIfDue(now);
    keepConnections(now);
    boolean framesWait = sendFrames(now);
    if (buffer.pollDisk() || framesWait || pacer.isWatchful()) {
      return 0;
    }
    return now > homeDueMs()
        ? budget.suspicionMs() / 2
        : Math.min(TimeBudget.SWITCH_HEARTBEAT_MS, homeDueMs() - now + 1);
  }

  private void changeCluster(String next) {
    events.count("cluster_changes");
    disconnect();
    owner.changeCluster(next);
    restart();
  }

  /**
   * Of another cluster's message, only the end of its probe is kept, since it may yet turn out to
   * be a successor.
   */
  private Downstream heeded(Route route, Downstream said, long now) {
    route.greeting = said.hasGreeting() ? said.getGreeting() : route.greeting;
    if (said.hasPlan()) {
      cluster.onPlan(route.greeting);
    }
    return cluster.hear(route.greeting, said.getServing(), now)
        ? said
        : Downstream.newBuilder().setProbed(said.getProbed()).build();
  }

  /** After this moment, the home is overdue with an acknowledgement or a promised message. */
  private long homeDueMs() {
    if (home == null || !routes.keepsFrames(home, clock.monotonicMs())) {
      return Long.MIN_VALUE;
    }

    int patienceMs = home.congested ? TimeBudget.CONGESTED_SILENCE_MS : budget.homeSilenceMs();
    return Math.min(sender.waitingSinceMs(), home.expectedMs) + patienceMs;
  }

  private boolean isHomeSlow(long now) {
    return home != null && sender.isHeldUpFor(TimeBudget.SILENCE_MS, now);
  }

  /**
   * Keeps a connection to each holder. Other coordinators have no spare copies, so they make up the
   * number only while the switch has no home that serves.
   */
  private void keepConnections(long now) {
    int working = 0;
    String silentSite = null;
    boolean seeking = now > homeDueMs();
    boolean slow = isHomeSlow(now);
    // A home that had no spare copies needs the whole epoch again, and another may hold more of it.
    boolean behind = sender.timelyBytes() > Budgets.UPLINK_BYTES_PER_SECOND;
    for (Route route : routes) {
      boolean homeless = seeking || (home != null && home.storing);
      if (route.isKept
          || route == home
          || (homeless && working < routes.holders())
          || isNearerThanHome(route)
          || routes.isToBeMeasured(route, now)) {
        route.neededMs = now;
      } else if (!route.open || now - route.neededMs > KEEP_SPARE_MS) {
        route.disconnect();
        continue;
      }
      if (route.hasTimedOut(route == home ? sender.waitingSinceMs() : Long.MAX_VALUE, now)) {
        lose(route, now);
      } else if (route.connection != null && pacer.mustEnd(route.connection, now)) {
        events.count("connections_reset_at_budget");
        lose(route, now);
      }
      if (route.connection == null
          && now >= route.retryAtMs
          && !routes.isAlias(route)
          && (homeless || ((slow || behind) && route.failures <= 1) || mayDialStandby(route, now))
          && pacer.takeForControl(Pacer.HANDSHAKE_BYTES, now)) {
        route.dialedMs = now;
        route.retriesAtOnce = false;
        route.connection = dialer.dial(route.address, this);
      }

      boolean wanted = seeking || (slow && route.mayRelieve(now));
      if (wanted && route != home && routes.mayBeProbed(route, now)) {
        sendStatus(route, true, now);
      } else if (route.open) {
        boolean probe =
            route != home && routes.mayBeProbed(route, now) && (behind || isPreferred(route, now));
        if (isStatusDue(route, probe, now)) {
          sendStatus(route, probe, now);
        }
      }
      // The first standby holds the most, so the next is asked only if that does not answer.
      boolean answering = route != home && route.isAnswering(budget.suspicionMs(), now);
      // A cut between two sites silences all standbys in one, so only the first is waited for.
      seeking &= !answering || route.site.equals(silentSite);
      if (route != home && route.probePending && !answering && !routes.sites().isEmpty()) {
        silentSite = route.site;
      }
      slow &= !answering;
      working += route.isWorking(now) || route.isFirstDialPending(now) ? 1 : 0;
    }
  }

  /** Such a one may be no holder, in a site with more aggregators than a switch has holders. */
  private boolean isNearerThanHome(Route route) {
    return home != null && !route.site.equals(home.site) && routes.prefers(route, home);
  }

  /** Whether the switch has just started, or has no home that serves. */
  private boolean isUnsettled(long now) {
    return home == null || !home.serving || now - startedMs < TimeBudget.HOLD_DOWN_MS;
  }

  /**
   * A fleet's handshakes take seconds of processor time, which a failure has just made scarce. So a
   * connection that was lost is tried again once, and any further dial waits for mid-epoch.
   */
  private boolean mayDialStandby(Route route, long now) {
    int lastMs = Epochs.LENGTH_MS - TimeBudget.UPLINK_WINDOW_MS - StatusSchedule.SHORTEST_MS;
    long sinceTurnMs =
        sinceCloseMs() - schedule().cutoffMs() - (long) (turn * (lastMs - schedule().cutoffMs()));
    return now - startedMs < TimeBudget.HOLD_DOWN_MS
        || route.retriesAtOnce
        || (sinceTurnMs >= 0 && sinceTurnMs < StatusSchedule.SHORTEST_MS);
  }

  private int sinceCloseMs() {
    return Math.floorMod(clock.unixMs(), Epochs.LENGTH_MS);
  }

  private boolean isStatusDue(Route route, boolean probe, long now) {
    long passedMs = now - route.statusSentMs;
    if (StatusSchedule.isDue(route, clock.unixMs(), now)) {
      return true;
    } else if (passedMs < StatusSchedule.SHORTEST_MS) {
      return false;
    } else if (!route.toldSites.equals(routes.sites())) {
      return true;
    } else if (route != home) {
      return probe
          || route.status.getIncompleteEpoch() != incompleteEpoch
          || (passedMs >= StatusSchedule.WATCHFUL_MS
              && (isUnsettled(now) || sender.isHeldUpFor(TimeBudget.SILENCE_MS, now)));
    }
    return passedMs >= TimeBudget.HOME_STATUS_MS
        || isUnsettled(now)
        || (now - route.sentMs >= StatusSchedule.SHORTEST_MS && sender.isAwaited())
        || StatusSchedule.isNews(statusFor(route), route.status);
  }

  /**
   * Whether the switch should move back to it: at once while starting, and else from the first
   * close after the switch's turn has come.
   */
  private boolean isPreferred(Route route, long now) {
    boolean isTime =
        sealedMs - route.healthySinceMs > TimeBudget.HOLD_DOWN_MS + turn * RETURN_SPREAD_MS
            && (route.hasRoom || !route.congested)
            // By then the seal has been copied.
            && now - sealedMs > budget.roundTripMs() + TimeBudget.HEARTBEAT_MS
            && sinceCloseMs() < Epochs.LENGTH_MS - TimeBudget.UPLINK_WINDOW_MS;
    return home != null
        && route.serving
        && routes.prefers(route, home)
        && (isTime || now - startedMs < TimeBudget.HOLD_DOWN_MS);
  }

  private void onProbeAnswer(Route route, Downstream downstream, long now) {
    boolean asked = route.probePending;
    route.probePending = false;
    if (!routes.takesFrames(route, now) || route == home) {
      return;
    }
    // Had the home made progress since the probe left, it would be due later than that.
    boolean relieves =
        isHomeSlow(now)
            && route.mayRelieve(now)
            && now - route.probedMs <= budget.roundTripMs() + TimeBudget.HEARTBEAT_MS
            && !sender.wouldMissTheCutoffWith(downstream);
    if (asked && (route.probedMs > homeDueMs() || relieves)) {
      if (home != null) {
        events.count("failovers");
        LOG.debug(
            "Switch {} leaves {} for {}, {} ms after a close, with {} bytes unacknowledged ({})",
            id,
            home.coordinator(),
            route.coordinator(),
            sinceCloseMs(),
            sender.bytesInFlight(),
            home.connection == null ? "closed" : home.connection.transmission());
        home.abandon(sender.bytesInFlight(), pacer, now);
      }
      moveTo(route, downstream, false, now);
    } else if (sender.bytesSavedBy(downstream) > Budgets.UNACKNOWLEDGED_BYTES) {
      moveTo(route, downstream, false, now);
    } else if (isPreferred(route, now)
        && isCheapToReturn(downstream)
        && !sender.owesARecentEpoch()) {
      // Late frames have no spare copies, so a move would have them sent again.
      moveTo(route, downstream, true, now);
    }
  }

  /** A paced home sends few spare copies, and needs its link for its own switches. */
  private boolean isCheapToReturn(Downstream probeAnswer) {
    return sender.isAllHeldBy(probeAnswer)
        || (home != null
            && home.credit.isPaced()
            && sinceCloseMs() > schedule().cutoffMs()
            && -sender.bytesSavedBy(probeAnswer) < Budgets.UPLINK_BYTES_PER_SECOND);
  }

  private void moveTo(Route route, Downstream probeAnswer, boolean returning, long now) {
    returned = returning;
    Route former = home;
    home = route;
    sender.restart(probeAnswer);
    sendStatus(route, false, now);
    if (former != null && former.open) {
      sendStatus(former, false, now);
    }
  }

  private void lose(Route route, long now) {
    events.count("connections_lost", route.heard ? 1 : 0);
    route.retriesAtOnce = route.heard;
    route.disconnect();
    route.failures++;
    int pause = Math.min(REDIAL_MS, 100 * route.failures);
    route.retryAtMs = now + pause / 2 + random.nextInt(pause);
    home = route == home ? null : home;
  }

  private SwitchStatus.Builder statusFor(Route route) {
    return sender
        .describeBacklog(owner.status())
        .setHome(route == home)
        .setReturning(returned)
        .setIncompleteEpoch(incompleteEpoch)
        .setEpochBytes(route == home ? buffer.largestEpochBytes() : 0);
  }

  private void sendStatus(Route route, boolean probe, long now) {
    SwitchStatus.Builder draft = statusFor(route).setProbe(probe);
    if (!route.serving) {
      owner.receipts().forEach(held -> draft.addReceipts(ReceiptCodec.write(held)));
    }
    if (!route.heard) {
      draft.setRunningMs(now - beganMs).setHasRival(hasRival).addAllRivals(rivals.describe(now));
    }
    if (!route.toldSites.equals(routes.sites())) {
      draft.addAllSites(routes.sites());
    }
    SwitchStatus status = draft.build();
    byte[] bytes = Messages.control(Upstream.newBuilder().setStatus(status).build());
    if (pacer.takeForControl(Pacer.wireBytes(bytes.length), now)) {
      sender.write(route, bytes);
      route.statusSentMs = now;
      route.status = status;
      route.toldSites = routes.sites();
      if (probe) {
        route.probePending = true;
        route.probedMs = now;
        route.expectBy(now + TimeBudget.SWITCH_HEARTBEAT_MS);
      }
    } else {
      // It is then due again at once.
      route.status = SwitchStatus.getDefaultInstance();
    }
  }

  private void exchangeRevocations(Route route, Downstream said, long now) {
    if (said.hasRevocations()) {
      route.revocations.hear(said.getRevocations());
      owner.onRevocations();
    }
    route.revocations.tell(
        news -> {
          byte[] bytes = Messages.control(Upstream.newBuilder().setRevocations(news).build());
          boolean hasRoom = route.open && pacer.takeForControl(Pacer.wireBytes(bytes.length), now);
          if (hasRoom) {
            sender.write(route, bytes);
          }
          return hasRoom;
        });
  }

  /** Says whether frames are waiting. */
  private boolean sendFrames(long now) {
    return home != null && routes.keepsFrames(home, now) && sender.sendTo(home, now);
  }

  @Override
  public void opened(Connection connection, Identity peer) {
    Route route = routes.of(connection);
    if (route != null && peer.role() != Identity.Role.COORDINATOR) {
      lose(route, clock.monotonicMs());
    } else if (route != null) {
      route.open = true;
      route.peer = peer;
      route.revocations = RevocationRelay.toCoordinator(owner.revocations());
      if (clock.monotonicMs() - route.dialedMs > SLOW_HANDSHAKE_MS) {
        pacer.takeAnyway(Pacer.HANDSHAKE_BYTES, clock.monotonicMs());
      }
      routes.measure(clock.monotonicMs());
      sendStatus(route, true, clock.monotonicMs());
    }
  }

  @Override
  public void received(Connection connection, byte[] message) {
    Route route = routes.of(connection);
    if (route == null) {
      return;
    }
    long now = clock.monotonicMs();
    Downstream said = route.withWholeTuning(Messages.parseControl(message, Downstream.parser()));
    Downstream downstream = heeded(route, said, now);
    route.hear(downstream, now);
    hasRival = downstream.getHasRival() || (hasRival && route != home);
    rivals.hear(downstream.getRivalsList(), now);
    routes.forEach(each -> each.serving &= !downstream.getExcludedList().contains(each.address));
    if (route == home) {
      sender.hear(home, downstream, now);
    }
    if (downstream.getProbed()) {
      onProbeAnswer(route, downstream, now);
    }
    if (downstream.getCoordinatorsCount() > 0) {
      routes.setCoordinators(downstream, now);
      if (routes.lacksConfiguredSite()) {
        events.count("configured_site_unknown");
      }
      home = home != null && home.open ? home : null;
    }
    if (downstream.getRoundTripMs() > 0) {
      budget = new TimeBudget(downstream.getRoundTripMs(), budget.linkBitsPerSecond());
      sender.follow(budget.schedule());
    }
    exchangeRevocations(route, said, now);
    owner.hear(downstream);
    if (downstream.getWantsStatus() && route.open) {
      sendStatus(route, false, now);
    }
    if (now > homeDueMs()) {
      keepConnections(now);
    }
    if (owesSignOfLife(route, downstream, now)) {
      sendStatus(route, false, now);
    }
    sendFrames(now);
  }

  /** Other sites soon stop waiting for a site from which they hear nothing after such news. */
  private boolean owesSignOfLife(Route route, Downstream news, long now) {
    return home != null
        && route.open
        && !route.site.equals(home.site)
        && news.getExcludedList().contains(home.address)
        && route.statusSentMs < now;
  }

  @Override
  public void closed(Connection connection) {
    pacer.forget(connection, clock.monotonicMs());
    Route route = routes.of(connection);
    if (route != null) {
      long now = clock.monotonicMs();
      lose(route, now);
      keepConnections(now);
    }
  }

  /** Forgets its frames and connects anew, for a new incarnation. The pacer's budget carries on. */
  public void restart() {
    disconnect();
    beganMs = clock.monotonicMs();
    hasRival = false;
    incompleteEpoch = 0;
    rivals.clear();
    buffer.clear();
    sender = new Sender(clock, pacer, buffer);
    sender.follow(budget.schedule());
  }

  public void close() {
    disconnect();
    buffer.close();
  }

  private void disconnect() {
    routes.forEach(Route::disconnect);
    home = null;
  }
}
