package org.highwater.aggregation.cluster;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.LinkState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides who is out of the view. It judges this coordinator's links, states what it has found, and
 * computes the {@link MembershipView} from everybody's {@link Statements}.
 *
 * <p>To be out of the view is only to be suspected, which keeps a coordinator out of new merges. It
 * keeps its switches and the lead of the log until it is <em>dismissed</em>: its connections have
 * closed, it has asked to be left out, or the suspicion has lasted for a silence. See
 * journal/suspicion.md.
 */
final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  private final String name;
  private final long incarnation;
  private final TimeBudget budget;
  private final Map<String, Peer> peers;
  private final Statements statements;
  private final InboundLink link;
  private final LoadMonitor monitor;
  private final MajorityTracker majority;
  private final Counter peersLost;
  private final Counter stalls;
  private final Counter exclusions;
  private final Counter viewChanges;
  private List<Member> members = List.of();
  private @Nullable Member self;
  private volatile MembershipView view = MembershipView.NONE;
  private List<Member> suspected = List.of();
  private List<String> excludedAddresses = List.of();

  /** What this node asks for, until a hold-down has passed without a reason for it. */
  private LinkState.Absence absence = LinkState.Absence.NO_ABSENCE;

  private long absentUntilMs;
  private long servingMs = Long.MIN_VALUE / 2;
  private long behindSinceMs = Long.MAX_VALUE;
  private long ranMs;

  /** This node's own, as far as it has run to see it. */
  private final Suspicion suspicion = new Suspicion();

  private boolean dismissed = true;

  /**
   * @param peers by name; the caller keeps them up to date
   */
  FailureDetector(
      String name,
      long incarnation,
      TimeBudget budget,
      Map<String, Peer> peers,
      Statements statements,
      InboundLink link,
      LoadMonitor monitor,
      MajorityTracker majority,
      long nowMs,
      MeterRegistry metrics) {
    this.name = name;
    this.incarnation = incarnation;
    this.budget = budget;
    this.peers = peers;
    this.statements = statements;
    this.link = link;
    this.monitor = monitor;
    this.majority = majority;
    ranMs = nowMs;
    peersLost =
        Counter.builder("highwater.peers.lost")
            .description("Times that another coordinator became unreachable")
            .register(metrics);
    stalls =
        Counter.builder("highwater.coordinator.stalls")
            .description("Times that this process was held up, as by a pause or a busy machine")
            .register(metrics);
    exclusions =
        Counter.builder("highwater.view.exclusions")
            .description("Times that this coordinator was left out of the view")
            .register(metrics);
    viewChanges =
        Counter.builder("highwater.view.changes")
            .description("Times that the view gained or lost a coordinator, as this one sees it")
            .register(metrics);
    Gauge.builder("highwater.view.members", this, own -> own.view.members().size())
        .description("Coordinators that serve switches and merge, as this one sees it")
        .register(metrics);
    Gauge.builder("highwater.view.congested", this, own -> own.view.congested() ? 1 : 0)
        .description("1 while more links between coordinators are late than failures can explain")
        .register(metrics);
  }

  void setMembers(List<Member> next) {
    members = next;
    self = next.stream().filter(member -> member.name().equals(name)).findAny().orElse(null);
  }

  /** Call it at every tick. A node that stood still itself blames nobody for the silence. */
  void noteRunning(long now) {
    long gapMs = now - ranMs;
    if (gapMs > TimeBudget.HEARTBEAT_MS) {
      monitor.onStall(gapMs, now);
      stalls.increment(gapMs > TimeBudget.PAUSE_TOLERANCE_MS ? 1 : 0);
      for (Peer peer : peers.values()) {
        peer.delay.excuse(now);
        if (gapMs > TimeBudget.PAUSE_TOLERANCE_MS / 2
            && peer.quietForMs(ranMs) <= budget.suspicionMs()) {
          peer.excuseStall(gapMs, now);
        }
      }
    }
    if (gapMs > TimeBudget.SILENCE_MS) {
      majority.stoodStill(now);
    }
    if (gapMs > Suspicion.CALM_MS) {
      suspicion.noteAway(ranMs, now);
    }
    ranMs = now;
  }

  /** Whether the view may be about to change, so that every tick should judge it. */
  boolean isUnsettled(long now) {
    for (Peer peer : peers.values()) {
      if (peer.reachable ? peer.quietForMs(now) > Statements.FRESH_MS : peer.answers(now)) {
        return true;
      }
    }
    return false;
  }

  /**
   * @param inTouch whether this node's copy of the log is current
   * @param starved whether its workers do not start urgent tasks in time
   * @param mayRejoin whether an absence that has had its time may end now
   */
  void judge(boolean inTouch, boolean starved, boolean mayRejoin, long now) {
    LinkState.Builder own = LinkState.newBuilder().setName(name).setIncarnation(incarnation);
    peers.values().forEach(peer -> judgeLink(peer, own, now));
    majority.count(self, peers.values(), now);
    monitor.describe(starved, now, own);
    reviewAbsence(starved, mayRejoin, now);
    own.setSteadyMs(majority.steadyForMs()).setLog(standingOfLog(inTouch, now)).setAsksFor(absence);
    statements.setOwn(own.build());
    updateView(now);
    servingMs = isWorking() ? now : servingMs;
  }

  private void judgeLink(Peer peer, LinkState.Builder own, long now) {
    String other = peer.member.name();
    if (peer.answers(now) != peer.reachable) {
      peer.reachable = !peer.reachable;
      peersLost.increment(peer.reachable ? 0 : 1);
      LOG.info("{} is {}", other, peer.reachable ? "reachable" : "unreachable");
    }
    if (!peer.reachable) {
      own.addSilent(other);
    }
    boolean late = isLate(peer, now) || isUnaware(peer);
    peer.lateSinceMs = late ? Math.min(peer.lateSinceMs, now) : Long.MAX_VALUE;
    if (late) {
      own.addLate(other);
      peer.lastLateMs = now;
    }
    if (now - peer.lastLateMs < TimeBudget.HOLD_DOWN_MS) {
      own.addRecentlyLate(other);
    }
    if (isTrailing(peer, now)) {
      own.addTrailing(other);
    }
  }

  /**
   * A peer that has gone quiet is late at once. One that is only slow is late when it has been far
   * slower than the others for a while, since a burst of reports delays every link for a moment.
   */
  private boolean isLate(Peer peer, long now) {
    // A link on which a queue stands drops packets, whoever sent them.
    int suspicionMs = link.mayHaveDropped(now) ? TimeBudget.SILENCE_MS : budget.suspicionMs();
    long lagMs = peer.lagMs(now);
    if (lagMs <= suspicionMs || lagMs <= 2 * medianLagMsWithout(peer, now)) {
      peer.promptMs = now;
    }
    // A queue that had drained before its last heartbeat came dropped no later one.
    long quietMs = peer.quietForMs(now);
    return !peer.reachable
        || quietMs > (link.hasQueuedSince(now - quietMs) ? suspicionMs : budget.suspicionMs())
        || now - peer.promptMs > TimeBudget.SILENCE_MS - budget.suspicionMs();
  }

  /**
   * Whether a late peer has yet to hear that it is late, from this node and from the others that
   * found so in the same heartbeat. Its link stays late until then. Otherwise a peer that wakes
   * from a pause would be back in the view for a moment, until it had asked for its hold-down.
   */
  private static boolean isUnaware(Peer peer) {
    return peer.lateSinceMs != Long.MAX_VALUE
        && !peer.hasAcknowledged(peer.lateSinceMs + TimeBudget.HEARTBEAT_MS);
  }

  private long medianLagMsWithout(Peer peer, long now) {
    long[] others =
        peers.values().stream()
            .filter(other -> other != peer && other.reachable)
            .mapToLong(other -> other.lagMs(now))
            .sorted()
            .toArray();
    return others.length == 0 ? 0 : others[others.length / 2];
  }

  /** During an election no log is current, and afterwards they do not all catch up at once. */
  private LinkState.Log standingOfLog(boolean inTouch, long now) {
    boolean behindOthers =
        !inTouch
            && statements.countPeers(
                    state -> state.getLog() == LinkState.Log.CURRENT, Statements.FRESH_MS, now)
                > 0;
    behindSinceMs = behindOthers ? Math.min(behindSinceMs, now) : Long.MAX_VALUE;
    if (behindOthers && now - behindSinceMs > budget.suspicionMs()) {
      return LinkState.Log.BEHIND;
    }
    return inTouch ? LinkState.Log.CURRENT : LinkState.Log.UNSURE;
  }

  private void reviewAbsence(boolean starved, boolean mayRejoin, long now) {
    // A narrow link is this node's own fault only if the others could take over its switches.
    boolean linksShort = statements.areTooMany(LoadMonitor::isShortOfLink, now);
    if (starved || (!linksShort && (link.isTooNarrow() || holdsUpMerges(now)))) {
      askFor(absence == LinkState.Absence.HOLD_DOWN ? absence : LinkState.Absence.RELIEF, now);
    } else if ((now >= absentUntilMs && mayRejoin)
        || (linksShort
            && absence == LinkState.Absence.RELIEF
            && !LoadMonitor.isShortOfProcessors(statements.own()))) {
      absence = LinkState.Absence.NO_ABSENCE;
    }
  }

  private void askFor(LinkState.Absence kind, long now) {
    absence = kind;
    absentUntilMs = now + TimeBudget.HOLD_DOWN_MS;
  }

  /** Whether merges' messages to it trail heartbeats by more than TCP's slow start explains. */
  private boolean isTrailing(Peer peer, long now) {
    return peer.mergeLagMs(link.narrowBytesPerSecond(), now)
        > budget.suspicionMs() + 4L * budget.roundTripMs();
  }

  /**
   * Whether merges' messages trail heartbeats between it and every peer, in either direction, while
   * no peer is short of anything.
   */
  private boolean holdsUpMerges(long now) {
    int trailing = 0;
    for (Peer peer : peers.values()) {
      if (peer.reachable) {
        Predicate<LinkState> complaint =
            state ->
                state.getName().equals(peer.member.name())
                    && state.getTrailingList().contains(name);
        if (!isTrailing(peer, now)
            && statements.countPeers(complaint, TimeBudget.SILENCE_MS, now) == 0) {
          return false;
        }
        trailing++;
      }
    }
    return trailing > 1
        && statements.countPeers(LoadMonitor::isShortOfAnything, TimeBudget.SILENCE_MS, now) == 0;
  }

  private void updateView(long now) {
    List<LinkState> states = statements.within(TimeBudget.SILENCE_MS, now);
    List<String> fresh =
        statements.within(Statements.FRESH_MS, now).stream().map(LinkState::getName).toList();
    MembershipView next =
        self == null ? MembershipView.NONE : MembershipView.of(members, states, fresh);
    Load before = monitor.load();
    monitor.update(statements, next, now);
    boolean isOut = !next.contains(name) || !majority.isReached();
    boolean lasts = outlasts(suspicion, isOut, now);
    dismissed = isOut && (lasts || dismissed || hasLeft(statements.own(), next));
    // A site that returns from a cut still has its switches, whose reports only it can merge.
    boolean isUnsound = lasts && !suspicion.isOneOutage();
    reviewHoldDown(next, states, isUnsound || absence == LinkState.Absence.HOLD_DOWN, now);
    if (absence != statements.own().getAsksFor()) {
      // The heartbeat that ends its peers' complaints must carry the request already.
      statements.setOwn(statements.own().toBuilder().setAsksFor(absence).build());
    }
    if (!next.working().equals(view.working())
        || next.congested() != view.congested()
        || (monitor.load() == Load.NORMAL) != (before == Load.NORMAL)) {
      viewChanges.increment(next.working().equals(view.working()) ? 0 : 1);
      exclusions.increment(view.contains(name) && !next.contains(name) ? 1 : 0);
      LOG.info(
          "The view is {}{}; the load is {}; this node's late links: {}",
          next.working(),
          next.congested() ? ", congested" : "",
          monitor.load(),
          statements.own().getLateList());
    }
    view = next;
    suspected = List.of();
    if (next.working().size() < members.size()) {
      List<String> out =
          members.stream().map(Member::name).filter(each -> !next.contains(each)).toList();
      statements.setOwn(statements.own().toBuilder().addAllExcluded(out).build());
      states.set(0, statements.own());
      suspected = next.excludedByMajority(members, states);
    }
    for (Peer peer : peers.values()) {
      boolean isSuspected = suspected.contains(peer.member);
      peer.dismissed =
          outlasts(peer.suspicion, isSuspected, now)
              || (isSuspected && (peer.dismissed || isGone(peer, states)));
    }
    List<String> agreed =
        suspected.stream()
            .filter(member -> member.aggregator() && isDismissed(member.name()))
            .map(Member::switchAddress)
            .toList();
    excludedAddresses = agreed.equals(excludedAddresses) ? excludedAddresses : agreed;
  }

  private void reviewHoldDown(
      MembershipView next, List<LinkState> states, boolean isUnsound, long now) {
    // Its links were then late because the others were away, and it may hold what the switches
    // sent.
    boolean afterOutage =
        states.size() > 2
            && statements.countPeers(
                    state -> state.getSteadyMs() >= TimeBudget.SILENCE_MS,
                    TimeBudget.SILENCE_MS,
                    now)
                == 0;
    // With only one late link, the fault may as well be at its other end.
    if (!afterOutage
        && next.blamed().contains(name)
        && linksRecentlyLate(name, states) > 1
        && isUnsound
        && !monitor.areLinksPaced()) {
      askFor(LinkState.Absence.HOLD_DOWN, now);
    } else if (absence == LinkState.Absence.HOLD_DOWN && (afterOutage || next.contains(name))) {
      absence = LinkState.Absence.NO_ABSENCE;
    }
  }

  private static int linksRecentlyLate(String member, List<LinkState> states) {
    Set<String> ends = new HashSet<>();
    for (LinkState state : states) {
      if (state.getName().equals(member)) {
        ends.addAll(state.getRecentlyLateList());
      } else if (state.getRecentlyLateList().contains(member)) {
        ends.add(state.getName());
      }
    }
    return ends.size();
  }

  /**
   * Whether that suspicion has lasted for a silence, with the quiet before it began. In an overload
   * everybody is out now and then, so only an unbroken absence counts.
   */
  private boolean outlasts(Suspicion of, boolean isOut, long now) {
    if (isOut) {
      return of.noteOut(now) >= TimeBudget.SILENCE_MS - budget.suspicionMs();
    }
    of.noteIn(now);
    if (monitor.load().isOverload()) {
      of.end();
    }
    return false;
  }

  /** Whether a suspect has closed its connections, has left, or is silent to one in the view. */
  private boolean isGone(Peer peer, List<LinkState> states) {
    String other = peer.member.name();
    return !peer.isOpen()
        || hasLeft(statements.lastOf(other), view)
        || (!view.congested()
            && states.stream()
                .anyMatch(
                    each -> view.contains(each.getName()) && each.getSilentList().contains(other)));
  }

  /** Whether its author asks to be left out, or has lost touch with one that is in the view. */
  private static boolean hasLeft(LinkState state, MembershipView view) {
    return state.getAsksFor() != LinkState.Absence.NO_ABSENCE
        || (!view.congested() && state.getSilentList().stream().anyMatch(view::contains));
  }

  /** Whether it is out of the view, and is to give up its switches. */
  boolean isDismissed(String member) {
    Peer peer = peers.get(member);
    return peer == null ? dismissed : peer.dismissed;
  }

  /** Whether this node is dismissed for a fault that makes it a poor leader too. */
  boolean isUnfitToLead() {
    boolean onRequest = absence == LinkState.Absence.RELIEF && !view.congested();
    return dismissed && (view.blamed().contains(name) || onRequest);
  }

  /** Those that a majority leaves out of the view. */
  List<Member> suspected() {
    return suspected;
  }

  /** Whether this node is in the view, and reaches a majority. */
  boolean isWorking() {
    return view.contains(name) && majority.isReached();
  }

  boolean hasStoppedWorking(long now) {
    return self != null && now - servingMs > TimeBudget.SILENCE_MS;
  }

  /** Safe for any thread. */
  MembershipView view() {
    return view;
  }

  List<String> excludedAddresses() {
    return excludedAddresses;
  }
}
