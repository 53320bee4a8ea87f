package org.highwater.aggregation.cluster;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.time.ClusterTime;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.ReplicatedFrame;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Greeting;
import org.highwater.wire.message.Holding;
import org.highwater.wire.message.LinkState;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.PeerMessage;
import org.highwater.wire.message.StatsBatch;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's links to all the others, apart from the log's. It keeps the {@link
 * MembershipView}, carries the clocks for {@link ClusterTime}, and replicates frames.
 */
public final class PeerMesh implements Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMesh.class);

  /** A coordinator that has stopped is known to be quiet a little before its links are late. */
  private static final int FRESH_MS = TimeBudget.PAUSE_TOLERANCE_MS - TimeBudget.HEARTBEAT_MS;

  /** Statistics take at most an eighth of a paced link. Chosen by judgement. */
  private static final int STATS_SHARE_DIVISOR = 8;

  /** Their samples are thinned to take this part of it, so that most of it is left for reports. */
  private static final int SAMPLES_SHARE_DIVISOR = 32;

  /** What a fleet's samples take an epoch, whatever its size: see journal/deadline.md. */
  private static final int FLEET_SAMPLE_BYTES = 1_300_000;

  /** That leaves admission about a thousand records an epoch. */
  private static final int MAX_SAMPLE_DIVISOR = 32;

  /** On full links repairs may never end, so a start waits no longer for them. By judgement. */
  private static final int REPAIR_WAIT_MS = 10_000;

  /** What the rest of the report path hears from its peers. */
  public interface Listener {
    void onHeartbeat(String peer, PeerHeartbeat heartbeat);

    void onMergeMessage(String peer, MergeMessage message);

    void onStats(List<StatsMessage> stats);

    /** Messages to or from the peer may have been lost. */
    void onReset(String peer);

    /** The peer has lost all that it held. */
    void onRestart(String peer);
  }

  private record Heard(LinkState state, boolean direct, long atMs) {}

  private final String name;
  private final long incarnation;
  private final TimeBudget budget;
  private final Connection.Dialer dialer;
  private final Clock clock;
  private final ReportStore store;
  private final Listener listener;
  private final MajorityTracker majority;
  private final ClusterTime time;
  private final VotersDisks disks;
  private final InboundLink link;
  private final Counter peersLost;
  private final Counter stalls;
  private final Counter exclusions;
  private final Counter spareBytes;
  private final Counter mergeBytes;
  private final Map<String, Peer> peers = new TreeMap<>();
  private final Map<Connection, Identity> inbound = new LinkedHashMap<>();
  private final Map<Connection, Identity> ungreeted = new HashMap<>();
  private final Map<String, Heard> linkStates = new HashMap<>();

  /** By when each ended. */
  private final NavigableMap<Long, Integer> recentStallsMs = new TreeMap<>();

  private Greeting greeting = Greeting.getDefaultInstance();
  private Catalog catalog = Catalog.EMPTY;
  private Placement placement = new Placement(List.of());
  private List<String> excludedAddresses = List.of();
  private int holders;
  private @Nullable Member self;
  private LinkState ownLinks = LinkState.getDefaultInstance();
  private volatile MembershipView view = MembershipView.NONE;
  private long heldDownUntilMs = Long.MIN_VALUE;
  private long starvedUntilMs = Long.MIN_VALUE;
  private long narrowUntilMs = Long.MIN_VALUE;
  private long strainedUntilMs = Long.MIN_VALUE;
  private long stalledMs = Long.MIN_VALUE / 2;
  private long stallingUntilMs = Long.MIN_VALUE;
  private long servingMs = Long.MIN_VALUE / 2;
  private boolean shortOfProcessors;
  private boolean overloaded;
  private boolean linksPaced;
  private int commitAllowanceMs;
  private long inboxWaitMs;
  private long statsNumber;
  private long behindSinceMs = Long.MAX_VALUE;
  private long firstOpenEpoch;
  private long tickedMs;
  private volatile boolean awaitsRepairs = true;

  /**
   * @param incarnation new for each start, and not 0
   */
  public PeerMesh(
      String name,
      long incarnation,
      TimeBudget budget,
      Connection.Dialer dialer,
      Clock clock,
      ReportStore store,
      Listener listener,
      MeterRegistry metrics) {
    this.name = name;
    this.incarnation = incarnation;
    this.budget = budget;
    this.dialer = dialer;
    this.clock = clock;
    this.store = store;
    this.listener = listener;
    link = new InboundLink(budget);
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
    spareBytes =
        Counter.builder("highwater.peer.sent.bytes")
            .description("Spare copies of reports sent to other coordinators")
            .register(metrics);
    Gauge.builder("highwater.view.members", this, mesh -> mesh.view.members().size())
        .description("Coordinators that serve switches and merge, as this one sees it")
        .register(metrics);
    Gauge.builder("highwater.view.congested", this, mesh -> mesh.view.congested() ? 1 : 0)
        .description("1 while more links between coordinators are late than failures can explain")
        .register(metrics);
    Gauge.builder("highwater.link.paced", link, own -> own.isPaced() ? own.bytesPerSecond() : 0)
        .description(
            "What this coordinator's link is taken to carry a second; 0 unless it is paced")
        .baseUnit("bytes")
        .register(metrics);
    mergeBytes =
        Counter.builder("highwater.merge.sent.bytes")
            .description("Declarations, sketches and counts sent to other coordinators")
            .register(metrics);
    tickedMs = clock.monotonicMs();
    majority = new MajorityTracker(clock);
    time = new ClusterTime(name, clock);
    disks = new VotersDisks(name);
  }

  /** Call it before the first catalog is set. The arguments are those of a {@link Greeting}. */
  public void belongTo(String cluster, List<String> predecessors) {
    if (!cluster.equals(greeting.getCluster())
        || !predecessors.equals(greeting.getPredecessorsList())) {
      greeting = Greeting.newBuilder().setCluster(cluster).addAllPredecessors(predecessors).build();
    }
  }

  public Greeting greeting() {
    return greeting;
  }

  public void setCatalog(Catalog next) {
    catalog = next;
    inbound.forEach(this::closeIfUnwelcome);
    for (Peer peer : List.copyOf(peers.values())) {
      Member withOtherVote = peer.member.withVote(!peer.member.voter());
      if (next.members().contains(withOtherVote)) {
        peer.member = withOtherVote;
      } else if (!next.members().contains(peer.member)) {
        peers.remove(peer.member.name());
        peer.disconnect();
        peer.closeInbound();
      }
    }
    self = null;
    for (Member member : next.members()) {
      if (member.name().equals(name)) {
        self = member;
      } else {
        peers.computeIfAbsent(
            member.name(), unused -> new Peer(member, greeting, clock, this::onReset));
      }
    }
    placement = Placement.of(next);
    holders = 1 + Placement.failuresTolerated(next.members());
  }

  private void onReset(Peer peer) {
    long quietSinceMs = clock.monotonicMs() - FRESH_MS;
    linkStates.computeIfPresent(
        peer.member.name(),
        (unused, last) ->
            new Heard(last.state(), last.direct(), Math.min(last.atMs(), quietSinceMs)));
    listener.onReset(peer.member.name());
  }

  /**
   * @param firstOpen the first epoch that lacks an answer
   * @param closing whether the epoch that closed last lacks answers, and can still be on time
   * @param inTouch whether this node's copy of the log is current
   * @param starved whether its workers do not start urgent tasks in time
   */
  public void tick(long firstOpen, boolean closing, boolean inTouch, boolean starved) {
    long now = clock.monotonicMs();
    firstOpenEpoch = firstOpen;
    detectOwnStall(now);
    limitWhatArrives(now);
    LinkState.Builder links = LinkState.newBuilder().setName(name).setIncarnation(incarnation);
    for (Peer peer : peers.values()) {
      peer.keepConnected(dialer, now);
      addLinkState(peer, links, now);
      // Second copies leave the links to the merge, after which most are no longer needed.
      peer.replication.refill(now);
      replicate(peer, closing ? 1 : Replication.KINDS);
    }
    majority.count(self, peers.values(), now);
    disks.count(catalog.members(), this::reaches);
    time.update(catalog, majority.steadyForMs());
    if (awaitsRepairs && majority.isReached()) {
      awaitsRepairs =
          majority.steadyForMs() < REPAIR_WAIT_MS
              && peers.values().stream().anyMatch(peer -> peer.owesRepairs && isAlive(peer, now));
    }
    starvedUntilMs = starved ? now + TimeBudget.HOLD_DOWN_MS : starvedUntilMs;
    // During an election no log is current, and afterwards they do not all catch up at once.
    boolean behindOthers = !inTouch && isAnyPeerInTouch(now);
    behindSinceMs = behindOthers ? Math.min(behindSinceMs, now) : Long.MAX_VALUE;
    boolean behind = behindOthers && now - behindSinceMs > budget.suspicionMs();
    links.setSteadyMs(majority.steadyForMs());
    links.setInTouch(inTouch).setLogBehind(behind).setStarved(asksToBeLeftOut(now));
    strainedUntilMs = starved ? now + TimeBudget.HOLD_DOWN_MS : strainedUntilMs;
    links.setCrowded(link.isCrowded(now)).setStrained(now < strainedUntilMs || link.isCrowded(now));
    links.setStalling(now < stallingUntilMs).setPaced(link.isPaced());
    links.setStallMs(recentStallsMs.values().stream().reduce(0, Math::max));
    ownLinks = links.setHeldDown(now < heldDownUntilMs).build();
    updateView(now);
    servingMs = isServing() ? now : servingMs;
  }

  /** A third coordinator may tell of it before its own connections are up. */
  private boolean isAlive(Peer peer, long now) {
    Heard heard = linkStates.get(peer.member.name());
    return peer.isOpen() || (heard != null && now - heard.atMs() < TimeBudget.SILENCE_MS);
  }

  private void limitWhatArrives(long now) {
    link.tick(
        peers.values().stream().map(peer -> peer.delay).toList(),
        peers.values().stream()
            .anyMatch(
                peer ->
                    peer.copyBytesPerSecond > 0
                        && 2 * peer.copyRate.received.perSecond(now) > peer.copyBytesPerSecond),
        now);
    long allCopies = isBehindSwitches() ? 0 : link.copyBytesPerSecond(now);
    for (Peer peer : peers.values()) {
      long share = allCopies == CopyRate.UNLIMITED ? allCopies : allCopies / peers.size();
      peer.copyBytesPerSecond = Math.min(share, peer.copyRate.bytesPerSecond(peer.delay, now));
    }
    // A narrow link is this node's own fault only if the others could take over its switches.
    if (areTooMany(LinkState::getCrowded, now)) {
      narrowUntilMs = Long.MIN_VALUE;
    } else if (link.isTooNarrow() || holdsUpMerges(now)) {
      narrowUntilMs = now + TimeBudget.HOLD_DOWN_MS;
    }
  }

  /**
   * Whether its merges' messages to every peer trail its heartbeats by more than TCP's slow start
   * explains, while no peer is short of anything.
   */
  private boolean holdsUpMerges(long now) {
    long limitMs = budget.suspicionMs() + 4L * budget.roundTripMs();
    List<Peer> reached = peers.values().stream().filter(peer -> peer.reachable).toList();
    return reached.size() > 1
        && reached.stream()
            .allMatch(peer -> peer.mergeLagMs(link.narrowBytesPerSecond(), now) > limitMs)
        && linkStates.values().stream()
            .noneMatch(
                heard -> heard.state().getStrained() && now - heard.atMs() < TimeBudget.SILENCE_MS);
  }

  private boolean asksToBeLeftOut(long now) {
    return now < Math.max(starvedUntilMs, narrowUntilMs);
  }

  /** Whether more coordinators have lately said so than failures are tolerated. */
  private boolean areTooMany(Predicate<LinkState> statement, long now) {
    long others =
        linkStates.values().stream()
            .filter(heard -> now - heard.atMs() < TimeBudget.HOLD_DOWN_MS)
            .filter(heard -> statement.test(heard.state()))
            .count();
    return others + (statement.test(ownLinks) ? 1 : 0) >= Math.max(2, holders);
  }

  private boolean isAnyPeerInTouch(long now) {
    return linkStates.values().stream()
        .anyMatch(heard -> heard.state().getInTouch() && now - heard.atMs() < FRESH_MS);
  }

  private void detectOwnStall(long now) {
    long gapMs = now - tickedMs;
    if (gapMs > TimeBudget.HEARTBEAT_MS) {
      peers.values().forEach(peer -> peer.delay.excuse(now));
    }
    if (gapMs > TimeBudget.PAUSE_TOLERANCE_MS && gapMs <= TimeBudget.SILENCE_MS) {
      // Anything longer is a pause, and no shortage of processors.
      strainedUntilMs = now + TimeBudget.HOLD_DOWN_MS;
      boolean again = now - stalledMs < TimeBudget.HOLD_DOWN_MS;
      stallingUntilMs = again ? now + TimeBudget.HOLD_DOWN_MS : stallingUntilMs;
      stalledMs = now;
      recentStallsMs.put(now, (int) gapMs);
    }
    if (inboxWaitMs > TimeBudget.SILENCE_MS / 2) {
      // Its switches will soon take it for silent, which is no remedy if the others are as slow.
      stallingUntilMs = now + TimeBudget.HOLD_DOWN_MS;
    }
    recentStallsMs.headMap(now - TimeBudget.HOLD_DOWN_MS).clear();
    if (gapMs > TimeBudget.PAUSE_TOLERANCE_MS / 2) {
      stalls.increment(gapMs > TimeBudget.PAUSE_TOLERANCE_MS ? 1 : 0);
      for (Peer peer : peers.values()) {
        if (peer.quietForMs(tickedMs) <= budget.suspicionMs()) {
          peer.ignoreSilenceUntil(now);
        }
      }
    }
    if (gapMs > TimeBudget.SILENCE_MS) {
      majority.stoodStill(now);
    }
    tickedMs = now;
  }

  private void addLinkState(Peer peer, LinkState.Builder links, long now) {
    String other = peer.member.name();
    if (peer.answers(now) != peer.reachable) {
      peer.reachable = !peer.reachable;
      peersLost.increment(peer.reachable ? 0 : 1);
      LOG.info("{} is {}", other, peer.reachable ? "reachable" : "unreachable");
    }
    if (!peer.reachable) {
      links.addSilent(other);
    }
    if (isLate(peer, now)) {
      links.addLate(other);
      peer.lastLateMs = now;
    }
    if (now - peer.lastLateMs < TimeBudget.HOLD_DOWN_MS) {
      links.addRecentlyLate(other);
    }
  }

  /**
   * A peer that has gone quiet is late at once. One that is only slow is late when it has been far
   * slower than the others for a while, since a burst of reports delays every link for a moment.
   */
  private boolean isLate(Peer peer, long now) {
    long[] others =
        peers.values().stream()
            .filter(other -> other != peer && other.reachable)
            .mapToLong(other -> other.lagMs(now))
            .sorted()
            .toArray();
    long usualMs = others.length == 0 ? 0 : others[others.length / 2];
    // A link on which a queue stands drops packets, whoever sent them.
    int suspicionMs = link.mayHaveDropped(now) ? TimeBudget.SILENCE_MS : budget.suspicionMs();
    if (peer.lagMs(now) <= Math.max(suspicionMs, 2 * usualMs)) {
      peer.promptMs = now;
    }
    return !peer.reachable
        || peer.quietForMs(now) > suspicionMs
        || now - peer.promptMs > TimeBudget.SILENCE_MS - budget.suspicionMs();
  }

  private void replicate(Peer peer, int copies) {
    if (peer.isOpen()
        && self != null
        && !peer.replication.window.isOverdue(peer.lagMs(clock.monotonicMs()))) {
      String own = self.switchAddress();
      String other = peer.member.switchAddress();
      long maxBytes = budget.spareWindowBytes(peers.size());
      spareBytes.increment(
          peer.replication.send(
              store, device -> copyOf(device, own, other), copies, maxBytes, peer::sendSpare));
    }
  }

  /** Which spare copy of a switch's frames a peer is sent, by their addresses for switches. */
  private int copyOf(int device, String own, String other) {
    int rank = placement.rank(device, other);
    int ahead = placement.rank(device, own) < rank ? rank - 1 : rank;
    return rank < holders ? Math.min(ahead, Placement.MAX_FAILURES - 1) : -1;
  }

  private void updateView(long now) {
    List<LinkState> states = new ArrayList<>(List.of(ownLinks));
    List<String> fresh = new ArrayList<>(List.of(name));
    for (Heard heard : linkStates.values()) {
      if (now - heard.atMs() < TimeBudget.SILENCE_MS) {
        states.add(heard.state());
      }
      if (now - heard.atMs() < FRESH_MS) {
        fresh.add(heard.state().getName());
      }
    }
    MembershipView next =
        self == null ? MembershipView.NONE : MembershipView.of(catalog.members(), states, fresh);
    linksPaced = areTooMany(LinkState::getPaced, now);
    if (haveAllJustReturned(states.subList(1, states.size()))) {
      // Its links were late because the others were away, and it may hold what the switches sent.
      heldDownUntilMs = Long.MIN_VALUE;
    } else if (next.blamed().contains(name) && linksRecentlyLate(states) > 1 && !linksPaced) {
      // With only one late link, the fault may as well be at its other end.
      heldDownUntilMs = now + TimeBudget.HOLD_DOWN_MS;
    } else if (next.contains(name)) {
      // If it asked to stay out, it is needed all the same.
      heldDownUntilMs = Long.MIN_VALUE;
    }
    if (!next.members().equals(view.members()) || next.congested() != view.congested()) {
      exclusions.increment(view.contains(name) && !next.contains(name) ? 1 : 0);
      LOG.info(
          "The view is {}{}; this node's late links: {}",
          next.members(),
          next.congested() ? ", congested" : "",
          ownLinks.getLateList());
    }
    view = next;
    List<String> out =
        catalog.members().stream().map(Member::name).filter(each -> !next.contains(each)).toList();
    ownLinks = ownLinks.toBuilder().addAllExcluded(out).build();
    states.set(0, ownLinks);
    shortOfProcessors = areTooMany(LinkState::getStalling, now);
    overloaded =
        shortOfProcessors
            || ((view.congested() || link.isFull()) && areTooMany(LinkState::getStrained, now));
    int stallMs = overloaded ? states.stream().mapToInt(LinkState::getStallMs).max().orElse(0) : 0;
    commitAllowanceMs =
        overloaded || linksPaced
            ? Math.max(TimeBudget.PAUSE_TOLERANCE_MS, Math.min(TimeBudget.SILENCE_MS, stallMs))
            : 0;
    List<Member> byMajority = view.excludedByMajority(catalog.members(), states);
    for (Peer peer : peers.values()) {
      peer.includedMs = byMajority.contains(peer.member) ? peer.includedMs : now;
    }
    List<String> agreed =
        byMajority.stream()
            .filter(member -> !isSpared(member.name(), now))
            .map(Member::switchAddress)
            .toList();
    excludedAddresses = agreed.equals(excludedAddresses) ? excludedAddresses : agreed;
  }

  /** Whether these coordinators lacked a majority, or stood still, until a moment ago. */
  private static boolean haveAllJustReturned(List<LinkState> others) {
    return others.size() > 1
        && others.stream().allMatch(state -> state.getSteadyMs() < TimeBudget.SILENCE_MS);
  }

  /**
   * In an overload everybody is out of the view now and then. Moving its switches, or the lead of
   * the log, would only add to the load, so both wait until it has stayed out. On paced links,
   * where a heartbeat is lost now and then, they wait a little.
   */
  private boolean isSpared(String member, long now) {
    Peer peer = peers.get(member);
    long sinceMs = peer == null ? servingMs : peer.includedMs;
    return now - sinceMs < patienceMs();
  }

  private int patienceMs() {
    return overloaded ? TimeBudget.CONGESTED_SILENCE_MS : linksPaced ? TimeBudget.SILENCE_MS : 0;
  }

  /**
   * How long the log may wait for that leader beyond its usual timeouts. A process that has ended
   * has closed its connections, and is not waited for.
   *
   * @param urgent whether first answers are due. Paced links alone are then no reason to wait for a
   *     leader that a majority has left out of the view
   */
  public int patienceWithLeaderMs(String leader, boolean urgent) {
    Peer peer = peers.get(leader);
    if (urgent && !overloaded && peer != null && peer.includedMs < tickedMs) {
      return 0;
    }
    boolean alive = peer == null ? leader.equals(name) : peer.isOpen();
    return alive && isSpared(leader, clock.monotonicMs())
        ? Math.min(TimeBudget.OVERLOADED_ELECTION_MS, patienceMs())
        : 0;
  }

  private long linksRecentlyLate(List<LinkState> states) {
    return peers.keySet().stream()
        .filter(
            peer ->
                ownLinks.getRecentlyLateList().contains(peer)
                    || states.stream()
                        .filter(state -> state.getName().equals(peer))
                        .anyMatch(state -> state.getRecentlyLateList().contains(name)))
        .count();
  }

  /** Adds what the mesh itself has to say, and sends it to every peer. */
  public void sendHeartbeats(PeerHeartbeat.Builder common) {
    long now = clock.monotonicMs();
    disks.describe(common);
    time.describe(common.setIncarnation(incarnation));
    LinkState own = ownLinks.toBuilder().setSentMs(now).build();
    List<LinkState> relayed = new ArrayList<>();
    // Two coordinators that have lost only each other learn each other's state from a third.
    for (Peer peer : peers.values()) {
      Heard heard = linkStates.get(peer.member.name());
      if (heard != null && heard.direct() && now - heard.atMs() < TimeBudget.SILENCE_MS) {
        relayed.add(heard.state());
      }
    }
    for (Peer peer : peers.values()) {
      common.clearLinks().addLinks(own);
      relayed.stream().filter(state -> isRelayedTo(peer, state)).forEach(common::addLinks);
      peer.sendHeartbeat(common, now);
    }
  }

  /** Those states are most of a heartbeat, so on paced links they go only where they are lacked. */
  private boolean isRelayedTo(Peer peer, LinkState state) {
    Heard receiver = linkStates.get(peer.member.name());
    return !linksPaced
        || receiver == null
        || receiver.state().getLateList().contains(state.getName());
  }

  /** Sends a batch of switches' statistics to every peer. */
  public void sendStats(List<StatsMessage> stats) {
    StatsBatch.Builder batch = StatsBatch.newBuilder().addAllStats(stats);
    byte[] message =
        Messages.control(PeerMessage.newBuilder().setStats(batch).setNumber(++statsNumber).build());
    peers.values().stream().filter(Peer::isOpen).forEach(peer -> peer.sendStats(message));
  }

  /** Whether half of the connected peers have the last batch, so that one slow peer stops none. */
  public boolean areStatsAcknowledged() {
    List<Peer> open = peers.values().stream().filter(Peer::isOpen).toList();
    return 2 * open.stream().filter(peer -> peer.statsAcknowledged == statsNumber).count()
        >= open.size();
  }

  /** Returns false if there is no connection to that peer. */
  public boolean send(String to, MergeMessage message) {
    Peer peer = peers.get(to);
    if (peer == null || !peer.isOpen()) {
      return false;
    }
    mergeBytes.increment(message.getSerializedSize());
    peer.sendMerge(message);
    return true;
  }

  public MembershipView view() {
    return view;
  }

  /** Whether this node is in the view, and so serves switches and takes part in merges. */
  public boolean isServing() {
    return view.contains(name) && majority.isReached();
  }

  /** Whether this node is a member, and has not served for longer than an election explains. */
  public boolean hasStoppedServing() {
    return self != null && clock.monotonicMs() - servingMs > TimeBudget.SILENCE_MS;
  }

  /** Whether switches may have it as their home. */
  public boolean keepsSwitches() {
    return isServing() || isSpared(name, clock.monotonicMs());
  }

  /** Whether it could relieve a slow home, without adding to a shortage. */
  public boolean hasRoomForSwitches() {
    return isServing() && !ownLinks.getStrained() && !overloaded && !view.congested();
  }

  /** Whether links are late because links or processors are short at too many coordinators. */
  public boolean isOverloaded() {
    return overloaded;
  }

  /** Whether that is for lack of processors. */
  public boolean isShortOfProcessors() {
    return shortOfProcessors;
  }

  /** Whether more coordinators' links are paced than failures are tolerated. */
  public boolean areLinksPaced() {
    return linksPaced;
  }

  /**
   * How much longer than usual a commit may take to be read everywhere: a lost packet on paced
   * links, and in an overload the longest that any coordinator has lately stood still.
   */
  public int commitAllowanceMs() {
    return commitAllowanceMs;
  }

  /** How long the switches' messages now wait for this node's thread. */
  public void setInboxWaitMs(long ms) {
    inboxWaitMs = ms;
  }

  /**
   * Whether this node lacks the processor time to take in what its switches send. All that can wait
   * then does: late frames, spare copies and the merges of older epochs.
   */
  public boolean isBehindSwitches() {
    return inboxWaitMs > TimeBudget.PAUSE_TOLERANCE_MS;
  }

  public InboundLink link() {
    return link;
  }

  /** The most bytes of switches' statistics that may be sent to each peer in a second. */
  public long statsBytesPerSecond() {
    return link.isPaced()
        ? link.bytesPerSecond() / STATS_SHARE_DIVISOR / Math.max(1, peers.size())
        : Integer.MAX_VALUE;
  }

  /** Switches are to send one in so many of their samples, so that all fit the link's share. */
  public int sampleDivisor() {
    if (!link.isPaced()) {
      return 0;
    }
    long epochBytes = link.bytesPerSecond() * Epochs.LENGTH_MS / 1_000 / SAMPLES_SHARE_DIVISOR;
    return (int) Math.min(MAX_SAMPLE_DIVISOR, 1 + FLEET_SAMPLE_BYTES / epochBytes);
  }

  /** Whether this node is out of the view for a fault that would also make it a poor leader. */
  public boolean isBlamed() {
    long now = clock.monotonicMs();
    boolean onRequest = asksToBeLeftOut(now) && !view.congested() && !view.contains(name);
    return (view.blamed().contains(name) || onRequest) && !isSpared(name, now);
  }

  /**
   * Where switches reach those that a majority leaves out of the view. A new object means a change.
   */
  public List<String> excludedAddresses() {
    return excludedAddresses;
  }

  /** How many coordinators hold each switch's frames. */
  public int holders() {
    return holders;
  }

  /** How long this node has reached a majority of the voters without standing still itself. */
  public long steadyForMs() {
    return majority.steadyForMs();
  }

  /**
   * How long the cluster has had a majority. A coordinator that joins a working cluster ends no
   * outage, so it takes its peers' word, once their heartbeats have had time to tell it about the
   * switches.
   */
  public long sinceOutageMs() {
    long ownMs = majority.steadyForMs();
    long now = clock.monotonicMs();
    return ownMs < TimeBudget.PAUSE_TOLERANCE_MS
        ? ownMs
        : linkStates.values().stream()
            .filter(
                heard -> now - heard.atMs() < FRESH_MS && view.contains(heard.state().getName()))
            .mapToLong(heard -> heard.state().getSteadyMs())
            .reduce(ownMs, Math::max);
  }

  public VotersDisks disks() {
    return disks;
  }

  public ClusterTime time() {
    return time;
  }

  /** Whether a majority of the voters can merge, with this node or without. Safe for any thread. */
  public boolean hasMajority() {
    return majority.isReached() && !view.members().isEmpty();
  }

  /** Whether peers are still sending what this node held before its start. Safe for any thread. */
  public boolean awaitsRepairs() {
    return awaitsRepairs;
  }

  public boolean reaches(String member) {
    return member.equals(name) || (peers.containsKey(member) && peers.get(member).reachable);
  }

  @Override
  public void opened(Connection connection, Identity identity) {
    if (!closeIfUnwelcome(connection, identity)) {
      ungreeted.put(connection, identity);
    }
  }

  /** A coordinator of another cluster may have a peer's name, and must not displace its links. */
  private void onGreeting(Connection connection, Identity identity, byte[] message) {
    PeerMessage first = Messages.parseControl(message, PeerMessage.parser());
    if (!first.hasGreeting() || !first.getGreeting().getCluster().equals(greeting.getCluster())) {
      connection.close();
    } else if (!closeIfUnwelcome(connection, identity)) {
      inbound.put(connection, identity);
      requireNonNull(peers.get(identity.name())).addInbound(connection);
    }
  }

  private boolean closeIfUnwelcome(Connection connection, Identity identity) {
    boolean unwelcome =
        identity.role() != Identity.Role.COORDINATOR
            || !peers.containsKey(identity.name())
            || catalog.revokedSerials().contains(identity.serial());
    if (unwelcome) {
      connection.close();
    }
    return unwelcome;
  }

  @Override
  public void received(Connection connection, byte[] message) {
    Identity newcomer = ungreeted.remove(connection);
    Peer peer = peerOf(connection);
    if (newcomer != null) {
      onGreeting(connection, newcomer, message);
    } else if (peer == null) {
      connection.close();
    } else if (Messages.isFrame(message)) {
      link.onCopy(message.length, clock.monotonicMs());
      peer.copyRate.received.add(message.length, clock.monotonicMs());
      ReplicatedFrame copy = ReplicatedFrame.read(message);
      store.add(copy.device(), copy.incarnation(), copy.certificate(), copy.frame(), false);
      peer.spareNumber = Math.max(peer.spareNumber, copy.number());
    } else {
      link.onReceived(message.length, false, clock.monotonicMs());
      PeerMessage parsed = Messages.parseControl(message, PeerMessage.parser());
      if (parsed.hasMerge()) {
        peer.mergeNumber = parsed.getNumber();
        listener.onMergeMessage(peer.member.name(), parsed.getMerge());
      } else if (parsed.hasStats()) {
        peer.statsNumber = parsed.getNumber();
        listener.onStats(parsed.getStats().getStatsList());
      } else {
        onHeartbeat(peer, parsed.getHeartbeat());
      }
    }
  }

  private void onHeartbeat(Peer peer, PeerHeartbeat heartbeat) {
    if (heartbeat.getLinksCount() == 0) {
      throw new BadFrameException("a heartbeat without its sender's links");
    }
    long now = clock.monotonicMs();
    disks.hear(peer.member.name(), heartbeat);
    time.hear(peer.member.name(), heartbeat);
    if (peer.onHeartbeat(heartbeat, incarnation, now)) {
      peer.replication.onRestart(store, firstOpenEpoch);
      listener.onRestart(peer.member.name());
    }
    for (LinkState state : heartbeat.getLinksList()) {
      boolean direct = state.getName().equals(peer.member.name());
      Heard known = linkStates.get(state.getName());
      boolean newer = known == null || direct || replaces(state, known, now);
      if (newer && peers.containsKey(state.getName())) {
        linkStates.put(state.getName(), new Heard(state, direct, now));
      }
    }
    for (Holding holding : heartbeat.getHoldingsList()) {
      EpochReports reports = store.epochs().get(holding.getEpoch());
      if (reports != null) {
        holding.getGapsList().forEach(gap -> peer.replication.onGap(reports, gap));
      }
    }
    listener.onHeartbeat(peer.member.name(), heartbeat);
  }

  /**
   * A relayed state may have been overtaken. One that is far older than a state which has ceased to
   * come is from a machine that was put back, with its monotonic clock.
   */
  private static boolean replaces(LinkState relayed, Heard known, long now) {
    long laterMs = relayed.getSentMs() - known.state().getSentMs();
    boolean sameLife =
        known.state().getIncarnation() == relayed.getIncarnation()
            && laterMs > -TimeBudget.HOLD_DOWN_MS;
    return sameLife ? laterMs > 0 : now - known.atMs() > TimeBudget.SILENCE_MS;
  }

  @Override
  public void closed(Connection connection) {
    Peer peer = peerOf(connection);
    ungreeted.remove(connection);
    inbound.remove(connection);
    if (peer != null) {
      peer.closeInbound();
    }
  }

  private @Nullable Peer peerOf(Connection connection) {
    Identity identity = inbound.get(connection);
    Peer peer = identity == null ? null : peers.get(identity.name());
    return peer != null && peer.hasInbound(connection) ? peer : null;
  }
}
