package org.highwater.coordinator.log;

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
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.highwater.coordinator.log.disk.Contents;
import org.highwater.coordinator.log.link.Kind;
import org.highwater.coordinator.log.recovery.Judge;
import org.highwater.coordinator.log.recovery.Poll;
import org.highwater.coordinator.log.recovery.Position;
import org.highwater.coordinator.log.recovery.Promise;
import org.highwater.coordinator.log.recovery.Roster;
import org.highwater.coordinator.log.recovery.Standing;
import org.highwater.coordinator.log.recovery.Standing.Stage;
import org.highwater.coordinator.log.recovery.Verdict;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node through recovery, and keeps a Raft server running afterwards. One thread calls
 * {@link #step} over and over; others only read.
 */
final class Keeper {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
  private static final long STOP_BELOW_BYTES = 2 << 20;
  private static final long START_ABOVE_BYTES = 8 << 20;
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(3);

  private final Host host;
  private final String name;
  private final Roster configured;
  private final StartOrders orders;
  private final Requests requests;

  private volatile RaftNode node;
  private volatile Stage stage = Stage.WAITING;
  private volatile Roster wanted = Roster.NONE;
  private volatile String obstacle = "this disk to be checked";
  private volatile boolean diskLost;
  private volatile boolean founding;

  /** What the disk held when last seen. Null until it has been checked once. */
  private volatile Contents contents;

  private boolean inspected;
  private Roster polled = Roster.NONE;
  private Chores chores;
  private CompletableFuture<?> barrier;
  private long nextPollNanos = System.nanoTime() + Transport.VOTING_WINDOW.toNanos();

  Keeper(Host host) {
    this.host = host;
    this.name = host.settings().name();
    this.configured = Membership.rosterOf(host.settings().members());
    this.orders = new StartOrders(host.settings().dataDir());
    this.requests = new Requests(this::node, host.meters());
  }

  /** After an exception, call {@link #giveUp} and try again later. */
  void step() throws Exception {
    connect();
    if (node != null && node.failure().isPresent()) {
      throw new IOException(node.failure().get());
    }
    if (node == null && !inspected) {
      inspect();
    }
    long free = host.disk().freeBytes();
    if (free < (node == null ? START_ABOVE_BYTES : STOP_BELOW_BYTES)) {
      stop();
      obstacle =
          "room on the disk: %s is full, and the log needs %d MiB free"
              .formatted(host.settings().dataDir(), START_ABOVE_BYTES >> 20);
      return;
    }
    if (!inTouch() && System.nanoTime() - nextPollNanos > 0) {
      consider(poll());
      nextPollNanos =
          System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(stage == Stage.WAITING ? 0 : 200);
    }
    if (node == null && stage == Stage.RECOVERED) {
      start(Position.NONE, Roster.NONE);
    }
    if (node != null) {
      tend();
    }
  }

  private void inspect() {
    Contents found = host.disk().inspect();
    Promise promised = host.promises().latest();
    // A process that has run all along knows what its disk should hold.
    if (stage != Stage.RECOVERED
        || found.era() != promised.era()
        || found.term() < promised.term()
        || !found.last().reaches(promised.entry())) {
      distrustDisk();
    }
    diskLost |= found.era() == 0;
    founding = orders.forming();
    contents = found;
    inspected = true;
  }

  private void distrustDisk() {
    stage = Stage.WAITING;
    nextPollNanos = System.nanoTime() + Transport.VOTING_WINDOW.toNanos();
  }

  private Poll poll() throws IOException {
    founding = stage != Stage.RECOVERED && orders.forming();
    Poll poll = Poll.take(host.links(), standing());
    polled = poll.newest().roster();
    return poll;
  }

  private void consider(Poll poll) throws IOException {
    if ((orders.forcing() || orders.restoring()) && obey(poll)) {
      return;
    }
    if (stage != Stage.WAITING && poll.era() != contents.era()) {
      LOG.warn("The cluster was restored or forced to start without this node, which now rejoins");
      stop();
      distrustDisk();
    } else if (stage == Stage.RECOVERED) {
      obstacle = lackOfTouch(poll);
    } else {
      Verdict verdict = Judge.decide(name, configured.voters().keySet(), poll);
      if (verdict instanceof Verdict.Admit admit) {
        admit(admit);
        obstacle = lackOfTouch(poll);
      } else if (verdict instanceof Verdict.Wait wait) {
        obstacle = wait.reason();
      } else if (!host.replica().used()) {
        LOG.info("Forming a new cluster of {}", configured.everyone().keySet());
        new Founder(host, 0).form();
        contents = host.disk().inspect();
        diskLost = false;
      }
    }
  }

  /** Carries out an order to force or restore, unless it would plainly throw data away. */
  private boolean obey(Poll poll) throws IOException {
    Standing newest = poll.newest();
    Standing self = poll.present().get(name);
    if (poll.present().values().stream().anyMatch(Standing::inTouch)) {
      LOG.warn("Ignoring the order to force or restore: a majority is at work");
      orders.clear();
      return false;
    }
    if (orders.forcing()
        && (self.era() == 0 || self.era() != newest.era() || !self.last().reaches(newest.last()))) {
      LOG.error("Ignoring the order to force a start: the newest log is on {}", newest.name());
      orders.clear();
      return false;
    }
    if (System.nanoTime() - host.links().settledNanos() < 0) {
      obstacle = "the other coordinators to answer, before it starts without them";
      return true;
    }
    stop();
    Founder founder = new Founder(host, poll.era());
    if (orders.forcing()) {
      LOG.warn("Forcing a start as the only voter, from {}", self.last());
      founder.force(contents);
    } else {
      LOG.warn("Forming a new cluster from the backup, as its only voter");
      founder.restore(orders.backup());
    }
    orders.clear();
    contents = host.disk().inspect();
    inspected = true;
    diskLost = false;
    stage = Stage.ADMITTED;
    start(contents.last(), Roster.NONE);
    return true;
  }

  private void admit(Verdict.Admit verdict) throws IOException {
    if (node == null) {
      // Ratis elects a sole voter without asking, so an outgrown roster of one must not be loaded.
      boolean outgrown = contents.roster().ruledBy(name) && !verdict.roster().ruledBy(name);
      if (contents.era() != verdict.era() || outgrown) {
        if (host.promises().latest().era() != verdict.era()) {
          host.replica().disown();
        }
        host.disk().reset(verdict.era());
        diskLost = true;
        contents = new Contents(verdict.era(), 0, Position.NONE, Roster.NONE);
      }
      host.disk().enterTerm(verdict.term());
      LOG.info("Joining in term {}; this disk reaches {}", verdict.term(), contents.last());
      stage = Stage.ADMITTED;
      start(verdict.floor(), firstRoster(verdict.roster()));
    }
    if (!verdict.floor().equals(Position.BEYOND)) {
      host.promises().inherit(verdict.era(), verdict.term(), verdict.floor());
      verdict.reliedOn().forEach(host.witness()::adopt);
      node.lowerFloor(verdict.floor());
    }
  }

  /** With no members at all, Ratis waits to be added as a voter. */
  private Roster firstRoster(Roster known) {
    if (known.voters().containsKey(name) || known.listeners().containsKey(name)) {
      return known;
    }
    return host.settings().self().voter()
        ? Roster.NONE
        : new Roster(Map.of(), Map.of(), Map.of(name, host.settings().self().logAddress()));
  }

  private void start(Position floor, Roster members) throws IOException {
    inspected = false;
    host.disk().dropUnfinishedTransfers();
    node = new RaftNode(host, contents.era(), floor, members);
    chores = new Chores(node);
    barrier = null;
    obstacle = "a leader";
  }

  private void tend() throws Exception {
    node.quorum().review();
    if (stage == Stage.ADMITTED) {
      passBarrier();
    } else if (node.roster().listeners().containsKey(name) && !node.info().isListener()) {
      // Ratis takes up the role of a listener only as it starts.
      stop();
    } else {
      if (inTouch() && orders.forcing()) {
        obey(poll());
      }
      chores.run(wanted, this::poll);
    }
  }

  /** An entry appended after this start comes after all that earlier incarnations acknowledged. */
  private void passBarrier() throws IOException {
    if (barrier != null && barrier.isDone() && !barrier.isCompletedExceptionally()) {
      Contents now = node.contents();
      host.promises().inherit(now.era(), now.term(), Position.NONE);
      node.lowerFloor(Position.NONE);
      orders.clear();
      diskLost = false;
      founding = false;
      stage = Stage.RECOVERED;
      LOG.info("Caught up, at {}", now.last());
    } else if ((barrier == null || barrier.isDone())
        && node.roster().everyone().containsKey(name)) {
      barrier =
          requests
              .send(Kind.PROPOSE, new byte[0], BARRIER_TIMEOUT)
              .thenCompose(outcome -> host.replica().reach(ByteBuffer.wrap(outcome).getLong()));
    }
  }

  private String lackOfTouch(Poll poll) {
    Roster roster = poll.newest().roster();
    if (!roster.everyone().containsKey(name)) {
      return "an administrator to add " + name + " to the cluster's coordinators";
    }
    if (node != null && node.touch().inContact()) {
      return "this node to catch up with the log";
    }
    List<String> absent = poll.absentAmong(roster.voters().keySet());
    return "a majority of the voters to elect a leader"
        + absent.stream()
            .map(voter -> "; " + voter + " is out of reach (" + host.links().trouble(voter) + ")")
            .collect(Collectors.joining());
  }

  private void connect() {
    Map<String, Set<String>> addresses = new HashMap<>();
    Roster own = node != null ? node.roster() : contents != null ? contents.roster() : Roster.NONE;
    for (Roster roster : List.of(configured, wanted, own, polled)) {
      roster
          .everyone()
          .forEach((n, at) -> addresses.computeIfAbsent(n, k -> new LinkedHashSet<>()).add(at));
    }
    addresses.remove(name);
    host.links().connectTo(addresses);
  }

  void giveUp(Throwable cause) throws IOException {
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
      contents = held();
      node = null;
      stopping.close();
    }
  }

  private Contents held() {
    RaftNode running = node;
    try {
      return running == null ? contents : running.contents();
    } catch (IllegalStateException closed) {
      return contents;
    }
  }

  /** Null until the disk has been checked. */
  Standing standing() {
    Stage reached = stage;
    Contents held = held();
    if (held == null) {
      return null;
    }
    Promise promised = host.promises().latest();
    boolean vouched = reached == Stage.RECOVERED && promised.era() == held.era();
    return new Standing(
        name,
        reached,
        inTouch(),
        held.era(),
        vouched ? Math.max(held.term(), promised.term()) : held.term(),
        vouched ? held.last().max(promised.entry()) : held.last(),
        held.roster(),
        diskLost,
        founding,
        host.witness().testimonies());
  }

  boolean recovered() {
    return stage == Stage.RECOVERED && host.replica().whole();
  }

  boolean inTouch() {
    RaftNode running = node;
    return running != null
        && recovered()
        && running.touch().inContact()
        && running.touch().current();
  }

  Optional<String> waitingFor() {
    return inTouch() ? Optional.empty() : Optional.of("waiting for " + obstacle);
  }

  void want(Roster members) {
    wanted = members;
  }

  /** Null while no Raft server runs. */
  RaftNode node() {
    return node;
  }

  Requests requests() {
    return requests;
  }
}
