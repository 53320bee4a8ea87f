package org.highwater.consensus.supervisor;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.recovery.MachineGeneration;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.Recovery;
import org.highwater.consensus.recovery.StartDecision;
import org.highwater.consensus.recovery.Witnesses;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.transport.MessageKind;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives this node's {@link Recovery}, and keeps a Raft server running while it is admitted. One
 * thread calls {@link #step} over and over; others only read.
 */
final class RaftSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(RaftSupervisor.class);

  // The limits and times here were chosen by hand, not measured.

  /** Ratis is stopped before the disk is so full that it cannot write its next segment. */
  private static final long STOP_BELOW_BYTES = 2 << 20;

  private static final long START_ABOVE_BYTES = 8 << 20;

  /** A new leader's first commit takes several syncs, and a barrier that is given up is wasted. */
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(15);

  private static final int POLL_GAP_MS = 100;
  private static final int POLL_GAP_IN_TOUCH_MS = 1_000;
  private static final int SHORTAGE_SHOWN_MS = 2_000;

  /** A disk that could not be read may have had a passing error, so it is read again this often. */
  private static final int INSPECTION_GAP_MS = 10_000;

  private final NodeContext context;
  private final MachineGeneration machine;
  private final String name;
  private final PeerAddresses peers;

  /** The id of the cluster that an operator has told this node to join. */
  private final OptionalLong ordered;

  private final Recovery recovery;
  private final Polls polls;
  private final LeaderRequests requests;
  private final AtomicBoolean yieldWanted = new AtomicBoolean();
  private final AtomicReference<String> wantedLeader = new AtomicReference<>("");

  private volatile @Nullable RaftNode node;

  /** What the disk holds while Raft starts. It can talk to nobody before {@link #node} is set. */
  private volatile Optional<DiskContents> starting = Optional.empty();

  private volatile RaftMembers wanted = RaftMembers.NONE;
  private volatile String waitReason = "this disk to be checked";

  /** The run in which this process last applied an entry that it had proposed. */
  private volatile Run servingRun = Run.NONE;

  private @Nullable CompletableFuture<Polls.Poll> poll;
  private List<NodeStatus> lastReplies = List.of();
  private long polledMs;
  private long inspectedMs;
  private String lacksRoom = "";
  private long lacksRoomUntilMs;

  @SuppressWarnings("NullAway.Init")
  private RaftMaintenance maintenance;

  @SuppressWarnings("NullAway.Init")
  private Watchdog watchdog;

  private @Nullable CompletableFuture<?> barrier;

  RaftSupervisor(NodeContext context, MachineGeneration machine, Witnesses witnesses) {
    LogSettings settings = context.settings();
    this.context = context;
    this.machine = machine;
    this.name = settings.name();
    this.peers = new PeerAddresses(context);
    this.ordered = context.bootstrap().clusterToJoin();
    this.recovery =
        new Recovery(
            settings.self().logAddress(),
            settings.voters(),
            context.seats(),
            context.mark(),
            context.disk(),
            witnesses,
            new SecureRandom());
    this.polls = new Polls(context, recovery, this::held);
    this.requests = new LeaderRequests(this::node, context.meters(), context.clock());
    this.lacksRoomUntilMs = context.clock().monotonicMs();
    this.polledMs = lacksRoomUntilMs - POLL_GAP_MS;
  }

  /** After an exception, call {@link #onFailure} and try again later. */
  void step() throws Exception {
    stopIfUnfit();
    connect();
    context.revoked().trySave();
    if (node == null && isInspectionDue()) {
      inspect();
    }
    if (context.disk().freeBytes() < (node == null ? START_ABOVE_BYTES : STOP_BELOW_BYTES)) {
      waitReason =
          "room on the disk: %s is full, and the log needs %d MiB free"
              .formatted(context.settings().dataDir(), START_ABOVE_BYTES >> 20);
      // First, since Raft cannot stop while the store waits for room.
      context.disk().dropUnfinishedTransfers();
      stop();
      return;
    }
    pollIfDue();
    if (node == null && recovery.isAdmitted() && !isOrderedAway()) {
      start();
    }
    Optional<RaftNode.Shortage> shortage = node == null ? Optional.empty() : node.takeShortage();
    if (shortage.isPresent()) {
      makeRoom(shortage.get());
    }
    if (node != null) {
      maintain(node);
    }
  }

  private void stopIfUnfit() throws IOException {
    if (machine.hasChanged() || context.seats().isUnseated()) {
      LOG.warn(
          "{}, so this node recovers as after a start",
          machine.hasChanged()
              ? "This machine was loaded from a snapshot"
              : "Another process has taken this seat, or this machine's clock has lost time");
      stop();
      recovery.distrustMemory();
      machine.accept();
    } else if (node != null && node.server().wasRemoved()) {
      stop();
    } else if (node != null && node.server().failure().isPresent()) {
      throw new IOException(node.server().failure().get());
    }
  }

  private boolean isInspectionDue() {
    return recovery
        .atRest()
        .map(
            found ->
                !found.holdsLog()
                    && recovery.stage() == Stage.ASKING
                    && context.clock().monotonicMs() - inspectedMs > INSPECTION_GAP_MS)
        .orElse(true);
  }

  private void inspect() throws IOException {
    poll = null;
    context.disk().dropUnfinishedTransfers();
    context.disk().upgrade(name);
    ClusterIdentity before = context.seats().cluster();
    recovery.inspect();
    if (!context.seats().cluster().equals(before)) {
      context.replica().discard();
    }
    context.replica().recall(context.disk().trail(recovery.atRest().orElseThrow().last()));
    inspectedMs = context.clock().monotonicMs();
    connect();
  }

  /** It never waits for an answer. */
  private void pollIfDue() throws IOException {
    long nowMs = context.clock().monotonicMs();
    if (poll != null && poll.isDone()) {
      CompletableFuture<Polls.Poll> done = poll;
      poll = null;
      polledMs = nowMs;
      onPoll(done.join());
    } else if (poll == null
        && nowMs - polledMs >= (inTouch() ? POLL_GAP_IN_TOUCH_MS : POLL_GAP_MS)
        && context.links().hadTimeToConnect()) {
      poll = polls.start();
    }
  }

  private void onPoll(Polls.Poll answers) throws IOException {
    lastReplies = answers.replies();
    peers.onPoll(answers);
    if (isOrderedAway()) {
      obeyOrder();
      return;
    }
    if (!polls.isCalled()) {
      context.seats().onHolderExpected();
    }
    ClusterIdentity before = context.seats().cluster();
    Optional<StartDecision> decision = recovery.onPoll(answers.self(), answers.replies(), ordered);
    if (!context.seats().cluster().equals(before)) {
      context.replica().discard();
    }

    if (decision.isEmpty()) {
      waitReason =
          inTouch() ? "word from a majority of the voters" : whyNoQuorum(answers) + partedLogs();
    } else if (decision.get() instanceof StartDecision.Wait wait) {
      waitReason = wait.reason() + withErrors(context.links()::isOutOfReach) + partedLogs();
    } else {
      Founding.form(context);
      inspect();
    }
  }

  private boolean isOrderedAway() {
    return ordered.isPresent() && !context.seats().cluster().isMeantBy(ordered.getAsLong());
  }

  /**
   * The id of the cluster that this process takes part in, or 0 if it knows none. Safe for any
   * thread.
   */
  long clusterId() {
    ClusterIdentity own = recovery.cluster();
    return ordered.isPresent() && !own.isMeantBy(ordered.getAsLong())
        ? ordered.getAsLong()
        : own.shownId(context.replica().nonce());
  }

  /** Nothing is set aside for a mistyped id. */
  private void obeyOrder() throws IOException {
    waitReason =
        "a coordinator of cluster %s, which this one was told to join%s"
            .formatted(ClusterIdentity.format(clusterId()), withErrors(peer -> true));
    for (NodeStatus peer : Stream.concat(lastReplies.stream(), polls.callers().stream()).toList()) {
      if (peer.log().holdsLog() && peer.cluster().isMeantBy(ordered.getAsLong())) {
        LOG.warn("Leaving for {}, as an operator has ordered", peer.cluster());
        context.replica().discard();
        recovery.leaveFor(peer.cluster());
        return;
      }
    }
  }

  private void connect() {
    RaftNode running = node;
    RaftMembers inLog =
        running != null
            ? running.server().members()
            : recovery.atRest().orElse(DiskContents.EMPTY).members();
    peers.connect(wanted, inLog);
  }

  /** Whether Raft's messages may pass between this node and that one. Safe for any thread. */
  boolean mayTalkTo(String peer) {
    return !machine.hasChanged() && !polls.isApartFrom(peer);
  }

  private void start() throws IOException {
    waitReason = "a leader";
    context.revoked().save();
    context.disk().dropUnfinishedTransfers();
    starting = recovery.atRest();
    try {
      node = startRaft();
    } finally {
      starting = Optional.empty();
    }
    watchdog =
        new Watchdog(
            node,
            () -> yieldWanted.getAndSet(false),
            () -> wantedLeader.getAndSet(""),
            context.clock());
    maintenance = new RaftMaintenance(node, context.clock());
    barrier = null;
  }

  private RaftNode startRaft() throws IOException {
    RaftMembers members = recovery.startRaft();
    if (!members.everyone().containsKey(name)) {
      // With no members at all, Ratis would wait to be added as a voter.
      members =
          new RaftMembers(Map.of(), Map.of(), Map.of(name, context.settings().self().logAddress()));
    }
    return new RaftNode(
        context, recovery.minLog(), members, peer -> starting.isEmpty() && mayTalkTo(peer));
  }

  /**
   * Takes one step toward room for a snapshot, and gives up nothing unless that can be enough. The
   * old state goes last. A majority without this disk holds all that the snapshot has, so a log
   * that ends before it is nobody's needed copy.
   */
  private void makeRoom(RaftNode.Shortage shortage) throws IOException {
    LogDisk disk = context.disk();
    DiskContents old = requireNonNull(node).server().contents();
    boolean holdsState = disk.snapshots().latest().isPresent();
    lacksRoom =
        "room on the disk: a snapshot needs %d MiB free in %s"
            .formatted((shortage.bytes() >> 20) + 1, context.settings().dataDir());
    lacksRoomUntilMs = context.clock().monotonicMs() + SHORTAGE_SHOWN_MS;
    if (!holdsState) {
      context.replica().releaseDisk();
    }
    long lacking = shortage.bytes() - disk.freeBytes();
    if (lacking <= 0 || disk.usedBytes() < lacking || disk.dropOldestSetAside()) {
      return;
    }
    if (holdsState && !old.last().reaches(shortage.snapshot())) {
      LOG.warn("Deleting this node's state, up to {}, to make room for the leader's", old.last());
      stop();
      DiskContents last = disk.inspect();
      if (!last.last().reaches(old.last()) || last.last().reaches(shortage.snapshot())) {
        // It is damaged, or has just caught up by other means. The next step starts it as usual.
        return;
      }
      recovery.emptied(last);
      servingRun = Run.NONE;
      poll = null;
      context.replica().releaseDisk();
      disk.dropState();
      start();
    }
  }

  /** Safe for any thread. The request lasts until the watchdog's next check. */
  void yieldLead() {
    yieldWanted.set(true);
  }

  /** Safe for any thread. */
  void handLeadTo(String voter) {
    wantedLeader.set(voter);
  }

  /** Safe for any thread. It lasts until the Raft server next starts. */
  void setPatience(int ms) {
    RaftNode running = node;
    if (running != null) {
      running.votes().setPatience(ms);
    }
  }

  private void maintain(RaftNode running) throws Exception {
    running.followers().review();
    running.votes().lowerMinLog(recovery.minLog());
    if (!isServing()) {
      passBarrier(running);
    } else if (running.server().members().listeners().containsKey(name)
        && !running.server().info().isListener()) {
      // Ratis takes up the role of a listener only as it starts.
      stop();
    } else {
      maintenance.run(wanted, () -> polls.start().join());
    }
  }

  /** An entry appended after this start comes after all that earlier processes acknowledged. */
  private void passBarrier(RaftNode running) throws IOException {
    if (barrier != null && barrier.isDone() && !barrier.isCompletedExceptionally()) {
      context.bootstrap().onCaughtUpIn(context.seats().cluster());
      recovery.caughtUp();
      running.votes().lowerMinLog(recovery.minLog());
      servingRun = context.seats().run();
      LOG.info("Caught up, at {}", running.server().contents().last());
    } else if ((barrier == null || barrier.isDone())
        && running.server().members().everyone().containsKey(name)) {
      barrier =
          requests
              .send(MessageKind.PROPOSE, context.replica().digest().barrier(), BARRIER_TIMEOUT)
              .thenCompose(outcome -> context.replica().reach(ByteBuffer.wrap(outcome).getLong()));
    }
  }

  private String whyNoQuorum(Polls.Poll answers) {
    if (context.clock().monotonicMs() - lacksRoomUntilMs < 0) {
      return lacksRoom;
    }
    ClusterIdentity cluster = answers.self().cluster();
    RaftMembers members =
        Stream.concat(Stream.of(answers.self()), answers.replies().stream())
            .filter(one -> one.cluster().equals(cluster))
            .map(NodeStatus::log)
            .max(Comparator.comparing(DiskContents::last))
            .orElseThrow()
            .members();
    if (!cluster.seats().contains(name) && !members.everyone().containsKey(name)) {
      return "an administrator to add " + name + " to the cluster's coordinators, as a non-voter";
    }
    if (node != null && node.contact().inContact()) {
      String leader = node.server().leader().orElse(name);
      return requests.reachesLeader() || leader.equals(name)
          ? "this node to catch up with the log"
          : "its requests to reach the leader, %s (%s)"
              .formatted(leader, context.links().lastError(leader));
    }
    Set<String> present = answers.members(one -> true);
    return "a majority of the voters to elect a leader"
        + withErrors(peer -> cluster.seats().contains(peer) && !present.contains(peer));
  }

  /** One that runs may be absent too, as with another wire version, and then needs no force. */
  private String withErrors(Predicate<String> isAbsent) {
    return about(isAbsent, peer -> peer + " is out of reach (" + whyAbsent(peer) + ")");
  }

  private String whyAbsent(String peer) {
    return lastReplies.stream()
        .filter(reply -> reply.name().equals(peer))
        .map(reply -> reply.log().holdsLog() ? "it is in " + reply.cluster() : "its disk is empty")
        .findAny()
        .orElseGet(() -> context.links().lastError(peer));
  }

  private String partedLogs() {
    return about(
        polls::isApartFrom,
        peer ->
            peer
                + " has saved other entries, and it takes an operator to choose between the two disks");
  }

  private String about(Predicate<String> test, UnaryOperator<String> words) {
    return context.links().names().stream()
        .filter(test)
        .sorted()
        .map(peer -> "; " + words.apply(peer))
        .collect(Collectors.joining());
  }

  void onFailure(Throwable failure) throws IOException {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    waitReason = "the log to restart after a failure: " + cause;
    context.meters().restarts().increment();
    stop();
  }

  void stop() throws IOException {
    RaftNode stopping = node;
    if (stopping != null) {
      node = null;
      watchdog.close();
      stopping.close();
    }
  }

  /**
   * Empty while Raft stops, and until the disk has been checked. The others' roll calls may need
   * this node's answer, so it gives one while Raft starts too.
   */
  private Optional<DiskContents> held() {
    RaftNode running = node;
    try {
      return running == null
          ? recovery.atRest().or(() -> starting)
          : Optional.of(running.server().contents());
    } catch (IllegalStateException closed) {
      return Optional.empty();
    }
  }

  private boolean isServing() {
    Run run = servingRun;
    return !run.equals(Run.NONE) && run.equals(context.seats().run());
  }

  boolean recovered() {
    return isServing() && context.replica().isComplete();
  }

  boolean inTouch() {
    RaftNode running = node;
    return running != null
        && recovered()
        && running.contact().inContact()
        && running.contact().isCurrent()
        && requests.reachesLeader();
  }

  Optional<String> waitingFor() {
    return inTouch() ? Optional.empty() : Optional.of("waiting for " + waitReason);
  }

  void want(RaftMembers members) {
    wanted = members;
  }

  /** Null while no Raft server runs. */
  @Nullable RaftNode node() {
    return node;
  }

  LeaderRequests requests() {
    return requests;
  }

  Polls polls() {
    return polls;
  }
}
