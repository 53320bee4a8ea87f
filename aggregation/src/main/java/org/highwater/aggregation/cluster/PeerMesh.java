package org.highwater.aggregation.cluster;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.time.ClusterTime;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Greeting;
import org.highwater.wire.message.Holding;
import org.highwater.wire.message.LinkState;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.PeerMessage;
import org.highwater.wire.message.Software;
import org.highwater.wire.message.StatsBatch;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's links to all the others, apart from the log's. They carry heartbeats for the
 * {@link FailureDetector} and for {@link ClusterTime}, the messages of merges, and {@link
 * SpareCopies}.
 */
public final class PeerMesh implements Connection.Listener {

  /** Links and the view are judged this often, and at once when there is news of them. */
  private static final int JUDGE_EVERY_MS = TimeBudget.HEARTBEAT_MS / 2;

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

  /** Merges are started by the first aggregator of the view, or the next while those fail. */
  private static final int TOLD_AT_ONCE = 5;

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

  private final String name;
  private final long incarnation;

  private final Connection.Dialer dialer;
  private final Clock clock;
  private final ReportStore store;
  private final Listener listener;
  private final MajorityTracker majority;
  private final ClusterTime time;
  private final VotersDisks disks;
  private final RoundTrips roundTrips;
  private final InboundLink link;
  private final Statements statements = new Statements();
  private final LoadMonitor monitor;
  private final FailureDetector detector;
  private final SwitchHolders switchHolders;
  private final SpareCopies copies;
  private final Counter mergeBytes;
  private final Map<String, Peer> peers = new TreeMap<>();
  private final Map<Connection, Identity> inbound = new LinkedHashMap<>();
  private final Map<Connection, Identity> ungreeted = new HashMap<>();
  private final Map<String, Software> software = new ConcurrentHashMap<>();

  private Greeting greeting = Greeting.getDefaultInstance();
  private Catalog catalog = Catalog.EMPTY;
  private long judgeAtMs = Long.MIN_VALUE;
  private boolean hasSites;
  private long statsNumber;
  private long firstOpenEpoch;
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
    this.dialer = dialer;
    this.clock = clock;
    this.store = store;
    this.listener = listener;
    link = new InboundLink(budget);
    majority = new MajorityTracker(clock);
    monitor = new LoadMonitor(link);
    detector =
        new FailureDetector(
            name,
            incarnation,
            budget,
            peers,
            statements,
            link,
            monitor,
            majority,
            clock.monotonicMs(),
            metrics);
    switchHolders = new SwitchHolders(name);
    copies = new SpareCopies(name, switchHolders, budget, store, link, peers.values(), metrics);
    Gauge.builder("highwater.link.paced", link, own -> own.isPaced() ? own.bytesPerSecond() : 0)
        .description(
            "What this coordinator's link is taken to carry a second; 0 unless it is paced")
        .baseUnit("bytes")
        .register(metrics);
    mergeBytes =
        Counter.builder("highwater.merge.sent.bytes")
            .description("Declarations, sketches and counts sent to other coordinators")
            .register(metrics);
    time = new ClusterTime(name, clock);
    disks = new VotersDisks(name);
    roundTrips = new RoundTrips(name);
  }

  /**
   * Call it before the first catalog is set. The arguments are those of a {@link Greeting}. A node
   * whose log has become unreadable names no cluster, but still has the catalog and the reports of
   * its last one. So it goes on greeting as a member of that.
   */
  public void belongTo(String cluster, List<String> predecessors, int wireVersion) {
    if (cluster.isEmpty() && !greeting.getCluster().isEmpty()) {
      return;
    }
    int told = wireVersion > WireVersion.FIRST ? wireVersion : 0;
    if (!cluster.equals(greeting.getCluster())
        || !predecessors.equals(greeting.getPredecessorsList())
        || told != greeting.getWireVersion()) {
      greeting =
          greeting.toBuilder()
              .setCluster(cluster)
              .clearPredecessors()
              .addAllPredecessors(predecessors)
              .setWireVersion(told)
              .build();
    }
  }

  /** Tells what this coordinator runs. Call it before the first catalog is set. */
  public void describeAs(Software own) {
    greeting = greeting.toBuilder().setSoftware(own).build();
    software.put(name, own);
  }

  /** The default instance for a coordinator that has not been heard. Safe for any thread. */
  public Software softwareOf(String member) {
    return software.getOrDefault(member, Software.getDefaultInstance());
  }

  public Greeting greeting() {
    return greeting;
  }

  public void setCatalog(Catalog next) {
    catalog = next;
    hasSites = next.sites().size() > 1;
    judgeAtMs = Long.MIN_VALUE;
    inbound.forEach(this::closeIfUnwelcome);
    for (Peer peer : List.copyOf(peers.values())) {
      Optional<Member> same =
          next.members().stream()
              .filter(each -> each.name().equals(peer.member.name()))
              .filter(each -> each.peerAddress().equals(peer.member.peerAddress()))
              .findAny();
      if (same.isPresent()) {
        peer.member = same.get();
      } else {
        peers.remove(peer.member.name());
        peer.disconnect();
        peer.closeInbound();
      }
    }
    for (Member member : next.members()) {
      if (!member.name().equals(name)) {
        peers.computeIfAbsent(
            member.name(), unused -> new Peer(member, greeting, clock, this::onReset));
      }
    }
    statements.setMembers(next.members());
    detector.setMembers(next.members());
    switchHolders.setCatalog(next);
    copies.setCatalog(next);
  }

  private void onReset(Peer peer) {
    judgeAtMs = Long.MIN_VALUE;
    statements.onReset(peer.member.name(), clock.monotonicMs());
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
    if (isDue()) {
      judgeAtMs = now + JUDGE_EVERY_MS;
      judge(closing, inTouch, starved, now);
    }
    copies.send(closing, now);
  }

  /**
   * Whether it is time for a {@link #tick}. Ask every few milliseconds, since a longer gap counts
   * as a stall.
   */
  public boolean isDue() {
    long now = clock.monotonicMs();
    detector.noteRunning(now);
    return now >= judgeAtMs || detector.isUnsettled(now);
  }

  private void judge(boolean closing, boolean inTouch, boolean starved, long now) {
    link.tick(
        peers.values().stream().map(peer -> peer.delay).toList(), copies.areHeldBack(now), now);
    copies.limitArrivals(isBehindSwitches() ? 0 : link.copyBytesPerSecond(now), now);
    peers.values().forEach(peer -> peer.keepConnected(dialer, now));
    detector.judge(inTouch, starved, isBetweenMerges(closing), now);
    copies.setView(view());
    disks.count(catalog.members(), this::reaches, this::hasCurrentLog);
    time.update(catalog, majority.steadyForMs());
    if (awaitsRepairs && majority.isReached()) {
      awaitsRepairs =
          majority.steadyForMs() < REPAIR_WAIT_MS
              && peers.values().stream().anyMatch(peer -> peer.owesRepairs && isAlive(peer, now));
    }
  }

  /**
   * A coordinator that joins the view has a first merge begin anew, and brings copies and revisions
   * with it. So it joins after one epoch's answers, and well before the next close.
   */
  private boolean isBetweenMerges(boolean closing) {
    long nowMs = time.nowMs();
    return !closing && Epochs.closeMs(Epochs.at(nowMs)) - nowMs > TimeBudget.UPLINK_WINDOW_MS;
  }

  /** A third coordinator may tell of it before its own connections are up. */
  private boolean isAlive(Peer peer, long now) {
    return peer.isOpen() || statements.isHeard(peer.member.name(), now);
  }

  /** Adds what the mesh itself has to say, and sends it to every peer. */
  public void sendHeartbeats(PeerHeartbeat.Builder common) {
    sendHeartbeats(common, List.of());
  }

  /**
   * Sends an extra heartbeat to the aggregators that may have to start a merge. In a close there is
   * such news at every tick, so the others get only the newest, with the next regular heartbeat.
   */
  public void sendHoldings(List<Holding> changes) {
    List<String> aggregators = view().members();
    sendHeartbeats(
        PeerHeartbeat.newBuilder().addAllHoldings(changes),
        aggregators.subList(Math.min(TOLD_AT_ONCE, aggregators.size()), aggregators.size()));
  }

  private void sendHeartbeats(PeerHeartbeat.Builder common, List<String> toldLater) {
    long now = clock.monotonicMs();
    disks.describe(common);
    if (hasSites) {
      roundTrips.describe(peers.values(), now, common);
    }
    time.describe(common.setIncarnation(incarnation));
    LinkState own = statements.own().toBuilder().setSentMs(now).build();
    PeerHeartbeat forAll = common.addLinks(own).build();
    // These are told only once.
    boolean concernsAll = forAll.hasSwitchClocks() || forAll.getRoundTripsMsCount() > 0;
    for (Peer peer : peers.values()) {
      if (!concernsAll && toldLater.contains(peer.member.name())) {
        peer.news.putOff(forAll.getHoldingsList());
      } else {
        PeerHeartbeat.Builder heartbeat = forAll.toBuilder();
        statements.relay(peer.member.name(), areLinksPaced(), now, heartbeat);
        peer.sendHeartbeat(heartbeat, now);
      }
    }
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

  /** Prepares the connection to that peer for the burst of the next merge. */
  public void expectMerge(String with) {
    Peer peer = peers.get(with);
    if (peer != null) {
      peer.expectMerge();
    }
  }

  public MembershipView view() {
    return detector.view();
  }

  /** The aggregators that keep their switches: the view's, and those that are only suspected. */
  public List<String> homes() {
    return catalog.aggregators().stream()
        .map(Member::name)
        .filter(each -> reaches(each) && !detector.isDismissed(each))
        .toList();
  }

  /**
   * Whether that switch falls to this node because the holders that it prefers are out of the view.
   * Its spare copies will then be needed, whether or not it has moved here yet.
   */
  public boolean inherits(int device) {
    return copies.inherits(device, view());
  }

  /** Sends that peer a switch's whole report, ahead of all spare copies. */
  public void sendAhead(String to, EpochReports reports, int device) {
    Peer peer = peers.get(to);
    if (peer != null) {
      peer.replication.sendAhead(reports, reports.wholeContribution(device), Integer.MAX_VALUE);
    }
  }

  /** Holds back the spare copies of earlier epochs, until the next call. */
  public void copyOnlyFrom(long epoch) {
    copies.firstEpoch = epoch;
  }

  public Load load() {
    return monitor.load();
  }

  /**
   * Whether this node is an aggregator in the view, and so serves switches and takes part in
   * merges.
   */
  public boolean isServing() {
    return copies.isAggregator() && detector.isWorking();
  }

  /**
   * Whether this node is an aggregator, and has not served for longer than an election explains.
   */
  public boolean hasStoppedServing() {
    return copies.isAggregator() && detector.hasStoppedWorking(clock.monotonicMs());
  }

  /** Whether this node is in the view, whatever its roles. */
  public boolean isWorking() {
    return detector.isWorking();
  }

  /** Whether switches may have it as their home. */
  public boolean keepsSwitches() {
    return copies.isAggregator() && !detector.isDismissed(name);
  }

  /** Whether it serves, and has lately been short of nothing itself. */
  public boolean hasRoomForSwitches() {
    return isServing() && !LoadMonitor.isShortOfAnything(statements.own());
  }

  /** Whether links are late because links or processors are short at too many coordinators. */
  public boolean isOverloaded() {
    return load().isOverload();
  }

  /** Whether that is for lack of processors. */
  public boolean isShortOfProcessors() {
    return load() == Load.CPU_BOUND;
  }

  /** Whether more coordinators' links are paced than failures are tolerated. */
  public boolean areLinksPaced() {
    return monitor.areLinksPaced();
  }

  /**
   * How much longer than usual a commit may take to be read everywhere: a lost packet on paced
   * links, and in an overload the longest that any coordinator has lately stood still.
   */
  public int commitAllowanceMs() {
    return monitor.commitAllowanceMs();
  }

  /** How long the switches' messages now wait for this node's thread. */
  public void setInboxWaitMs(long ms) {
    monitor.setInboxWaitMs(ms);
  }

  /**
   * Whether this node lacks the processor time to take in what its switches send. All that can wait
   * then does: late frames, spare copies and the merges of older epochs.
   */
  public boolean isBehindSwitches() {
    return monitor.isBehindSwitches();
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

  /**
   * Whether the cluster's load explains that member's lateness. The log's own timeouts are as quick
   * as a suspicion, and would then depose one leader after another.
   */
  public boolean mayBeLateForLoad(String member) {
    return switch (load()) {
      case NORMAL -> false;
      case PACED -> view().contains(member);
      case CONGESTED, CPU_BOUND -> !detector.isDismissed(member);
    };
  }

  /** Whether this node is dismissed for a fault that makes it a poor leader too. */
  public boolean isUnfitToLead() {
    return detector.isUnfitToLead();
  }

  /** Those that a majority leaves out of the view, whether or not they are dismissed. */
  public List<Member> suspected() {
    return detector.suspected();
  }

  /** Where switches reach those that are dismissed. A new object means a change. */
  public List<String> excludedAddresses() {
    return detector.excludedAddresses();
  }

  public SwitchHolders switchHolders() {
    return switchHolders;
  }

  /** One more than the aggregators that may fail. At least so many hold each switch's frames. */
  public int holders() {
    return copies.holders();
  }

  /** How long this node has reached a majority of the voters without standing still itself. */
  public long steadyForMs() {
    return majority.steadyForMs();
  }

  /** The sum of all such times since its start. */
  public long totalSteadyMs() {
    return majority.totalSteadyMs();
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
        : statements.within(Statements.FRESH_MS, now).stream()
            .skip(1)
            .filter(state -> view().contains(state.getName()))
            .mapToLong(LinkState::getSteadyMs)
            .reduce(ownMs, Math::max);
  }

  public RoundTrips roundTrips() {
    return roundTrips;
  }

  public VotersDisks disks() {
    return disks;
  }

  public ClusterTime time() {
    return time;
  }

  /** Whether a majority of the voters works, with this node or without. Safe for any thread. */
  public boolean hasMajority() {
    return majority.isReached() && !view().working().isEmpty();
  }

  /** Whether peers are still sending what this node held before its start. Safe for any thread. */
  public boolean awaitsRepairs() {
    return awaitsRepairs;
  }

  /** By that member's last statement. */
  public boolean hasCurrentLog(String member) {
    return (member.equals(name) ? statements.own() : statements.lastOf(member)).getLog()
        == LinkState.Log.CURRENT;
  }

  /** Whether it is at work at this moment, in the view or not. */
  public boolean isAwake(String member) {
    return member.equals(name)
        || (reaches(member)
            && requireNonNull(peers.get(member)).quietForMs(clock.monotonicMs())
                <= Statements.FRESH_MS);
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
      software.put(identity.name(), first.getGreeting().getSoftware());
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
      copies.receive(peer, message, clock.monotonicMs());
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
        onHeartbeat(peer, peer.news.complete(parsed.getHeartbeat()), connection.waitedMs());
      }
    }
  }

  private void onHeartbeat(Peer peer, PeerHeartbeat heartbeat, int waitedMs) {
    if (heartbeat.getLinksCount() == 0) {
      throw new BadFrameException("a heartbeat without its sender's links");
    }
    long now = clock.monotonicMs();
    disks.hear(peer.member.name(), heartbeat);
    roundTrips.hear(peer.member.name(), heartbeat);
    time.hear(peer.member.name(), heartbeat);
    if (peer.onHeartbeat(heartbeat, incarnation, waitedMs, now)) {
      peer.replication.sendAllAgain(store, firstOpenEpoch);
      listener.onRestart(peer.member.name());
    }
    for (LinkState state : heartbeat.getLinksList()) {
      boolean direct = state.getName().equals(peer.member.name());
      if (peers.containsKey(state.getName()) && statements.hear(state, direct, now)) {
        judgeAtMs = Long.MIN_VALUE;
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
