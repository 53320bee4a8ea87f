package org.highwater.consensus.supervisor;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.RaftNode;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.RejoinPolicy;
import org.highwater.consensus.recovery.StartDecision;
import org.highwater.consensus.recovery.StatusPoll;
import org.highwater.consensus.storage.DiskContents;
import org.highwater.consensus.transport.MessageKind;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node through recovery, and keeps a Raft server running afterwards. One thread calls
 * {@link #step} over and over; others only read.
 */
final class RaftSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final long STOP_BELOW_BYTES = 2 << 20;
  private static final long START_ABOVE_BYTES = 8 << 20;
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_GAP = Duration.ofMillis(100);

  private final NodeContext host;
  private final String name;
  private final RaftMembers configured;
  private final Recovery recovery;
  private final LeaderRequests requests;
  private volatile @Nullable RaftNode node;
  private volatile RaftMembers wanted = RaftMembers.NONE;
  private volatile String obstacle = "this disk to be checked";
  private final AtomicBoolean yieldWanted = new AtomicBoolean();
  private boolean inspected;
  private RaftMembers polled = RaftMembers.NONE;
  private long nextPollNanos = System.nanoTime();

  @SuppressWarnings("NullAway.Init")
  private RaftMaintenance chores;

  private @Nullable CompletableFuture<?> barrier;

  RaftSupervisor(NodeContext host) {
    this.host = host;
    this.name = host.settings().name();
    this.configured = MembershipChanges.rosterOf(host.settings().members());
    this.recovery = new Recovery(host);
    this.requests = new LeaderRequests(this::node, host.meters());
  }

  /** After an exception, call {@link #giveUp} and try again later. */
  void step() throws Exception {
    connect();
    if (node != null && node.retired()) {
      stop();
    } else if (node != null && node.failure().isPresent()) {
      throw new IOException(node.failure().get());
    }
    if (node == null && !inspected) {
      recovery.inspect();
      inspected = true;
    }
    if (host.disk().freeBytes() < (node == null ? START_ABOVE_BYTES : STOP_BELOW_BYTES)) {
      obstacle =
          "room on the disk: %s is full, and the log needs %d MiB free"
              .formatted(host.settings().dataDir(), START_ABOVE_BYTES >> 20);
      stop();
      return;
    }
    if (inTouch() && !host.orders().overriding()) {
      obstacle = "word from a majority of the voters";
    } else if (recovery.mayPoll() && System.nanoTime() - nextPollNanos > 0) {
      consider(poll());
      nextPollNanos = System.nanoTime() + POLL_GAP.toNanos();
    }
    if (node == null && inspected && recovery.stage() == Stage.RECOVERED) {
      start(LogPosition.NONE, RaftMembers.NONE);
    }
    if (node != null) {
      tend();
    }
  }

  private StatusPoll poll() throws IOException {
    StatusPoll poll = StatusPoll.take(host.links(), requireNonNull(standing()));
    polled = poll.newest().roster();
    return poll;
  }

  private void consider(StatusPoll poll) throws IOException {
    if (host.orders().overriding()) {
      override(poll);
    } else if (recovery.stage() != Stage.WAITING && poll.era() != recovery.contents().era()) {
      LOG.warn("The cluster was restored or forced to start without this node, which now rejoins");
      stop();
      recovery.startOver();
    } else if (recovery.stage() == Stage.RECOVERED) {
      obstacle = lackOfTouch(poll);
    } else {
      StartDecision verdict = RejoinPolicy.decide(name, configured.voters().keySet(), poll);
      if (verdict instanceof StartDecision.Admit admit) {
        admit(admit);
        obstacle = lackOfTouch(poll);
      } else if (verdict instanceof StartDecision.Wait wait) {
        obstacle = wait.reason();
      } else {
        new Bootstrap(host, poll).form();
        startFounded();
      }
    }
  }

  private void override(StatusPoll poll) throws IOException {
    Bootstrap founder = new Bootstrap(host, poll);
    Optional<String> objection = founder.objection();
    if (objection.isPresent()) {
      LOG.error("Ignoring the order to force or restore: {}", objection.get());
      host.orders().clear();
    } else if (host.links().settled()) {
      stop();
      founder.override();
      startFounded();
    }
  }

  private void startFounded() throws IOException {
    recovery.founded();
    start(recovery.contents().last(), RaftMembers.NONE);
  }

  /** Called again with each poll until caught up, since later evidence may free its vote. */
  private void admit(StartDecision.Admit verdict) throws IOException {
    if (node == null) {
      start(verdict.floor(), recovery.admit(verdict));
    }
    if (!verdict.floor().equals(LogPosition.BEYOND)) {
      host.promises().inherit(verdict.era(), verdict.term(), verdict.floor());
      verdict.reliedOn().forEach(host.witness()::adopt);
      requireNonNull(node).lowerFloor(verdict.floor());
    }
  }

  private void start(LogPosition floor, RaftMembers members) throws IOException {
    inspected = false;
    obstacle = "a leader";
    host.disk().dropUnfinishedTransfers();
    node = new RaftNode(host, recovery.contents().era(), floor, members);
    chores = new RaftMaintenance(node);
    barrier = null;
  }

  /** Safe for any thread. The wish lasts for one step. */
  void yieldLead() {
    yieldWanted.set(true);
  }

  private void tend() throws Exception {
    requireNonNull(node).quorum().review();
    if (recovery.stage() == Stage.ADMITTED) {
      passBarrier();
    } else if (node.roster().listeners().containsKey(name) && !node.info().isListener()) {
      // Ratis takes up the role of a listener only as it starts.
      stop();
    } else {
      chores.run(wanted, yieldWanted.getAndSet(false), this::poll);
    }
  }

  /** An entry appended after this start comes after all that earlier incarnations acknowledged. */
  private void passBarrier() throws IOException {
    if (barrier != null && barrier.isDone() && !barrier.isCompletedExceptionally()) {
      host.orders().clear();
      requireNonNull(node).lowerFloor(LogPosition.NONE);
      recovery.caughtUp(node.contents());
    } else if ((barrier == null || barrier.isDone())
        && requireNonNull(node).roster().everyone().containsKey(name)) {
      barrier =
          requests
              .send(MessageKind.PROPOSE, new byte[0], BARRIER_TIMEOUT)
              .thenCompose(outcome -> host.replica().reach(ByteBuffer.wrap(outcome).getLong()));
    }
  }

  private String lackOfTouch(StatusPoll poll) {
    RaftMembers roster = poll.newest().roster();
    if (!roster.everyone().containsKey(name)) {
      return "an administrator to add " + name + " to the cluster's coordinators";
    }
    if (node != null && node.touch().inContact()) {
      String leader = node.leader().orElse(name);
      return requests.reachesLeader() || leader.equals(name)
          ? "this node to catch up with the log"
          : "its requests to reach the leader, %s (%s)"
              .formatted(leader, host.links().trouble(leader));
    }
    return "a majority of the voters to elect a leader"
        + poll.absentAmong(roster.voters().keySet()).stream()
            .map(voter -> "; " + voter + " is out of reach (" + host.links().trouble(voter) + ")")
            .collect(Collectors.joining());
  }

  private void connect() {
    Map<String, Set<String>> addresses = new HashMap<>();
    DiskContents own = node == null ? recovery.contents() : null;
    RaftMembers members =
        node != null ? node.roster() : own != null ? own.roster() : RaftMembers.NONE;
    for (RaftMembers roster : List.of(configured, wanted, members, polled)) {
      roster
          .everyone()
          .forEach((n, at) -> addresses.computeIfAbsent(n, k -> new LinkedHashSet<>()).add(at));
    }
    addresses.remove(name);
    host.links().connectTo(addresses);
  }

  void giveUp(Throwable failure) throws IOException {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    obstacle = "the log to restart after a failure: " + cause;
    host.meters().restarts().increment();
    inspected = false;
    stop();
  }

  void stop() throws IOException {
    RaftNode stopping = node;
    if (stopping != null) {
      recovery.stopped(held());
      node = null;
      stopping.close();
    }
  }

  private DiskContents held() {
    RaftNode running = node;
    try {
      return running == null ? recovery.contents() : running.contents();
    } catch (IllegalStateException closed) {
      return recovery.contents();
    }
  }

  /** Null until the disk has been checked. */
  @Nullable NodeStatus standing() {
    DiskContents held = held();
    return held == null ? null : recovery.standing(held, inTouch());
  }

  boolean recovered() {
    return recovery.stage() == Stage.RECOVERED && host.replica().whole();
  }

  boolean inTouch() {
    RaftNode running = node;
    return running != null
        && recovered()
        && running.touch().inContact()
        && running.touch().current()
        && requests.reachesLeader();
  }

  Optional<String> waitingFor() {
    return inTouch() ? Optional.empty() : Optional.of("waiting for " + obstacle);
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
}
