package org.highwater.consensus.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.Recovery;
import org.highwater.consensus.recovery.SwitchWitnesses;
import org.highwater.consensus.recovery.Witnesses;
import org.highwater.consensus.seats.CrashVector;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.Seats;
import org.highwater.core.catalog.Receipts;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator in virtual time. Its {@link Recovery}, {@link Seats}, {@link DurabilityMark} and
 * {@link VotePolicy} are the real ones. The least of Raft stands in for Ratis, which has threads
 * and timers of its own.
 */
final class SimulatedProcess {
  private static final int STEP_MS = 50;
  private static final int POLL_TIMEOUT_MS = 400;
  private static final int POLL_GAP_WHILE_SERVING_MS = 1_000;
  private static final int ELECTION_MS = 300;

  private interface Work<T> {
    T by(SimulatedProcess process) throws IOException;
  }

  private record Reply(long term, boolean success) {}

  private final SimulatedMachine machine;
  private final SimulatedCluster cluster;
  private final Seats seats;
  private final DurabilityMark mark;
  private final SwitchWitnesses switches;
  private final Recovery recovery;
  private final List<String> peers;

  /** Null while Raft is not running. */
  private @Nullable VotePolicy votes;

  private @Nullable NodeStatus polling;
  private List<NodeStatus> replies = new ArrayList<>();
  private long pollDueMs;
  private String waitingFor = "";

  private long electionDueMs;
  private long leadTerm;
  private final Map<String, Integer> matched = new HashMap<>();
  private int committed;
  private long barrier;
  private boolean serves;

  SimulatedProcess(SimulatedMachine machine) {
    this.machine = machine;
    this.cluster = machine.cluster;
    this.seats = new Seats(machine.name, machine.clock);
    this.mark = new DurabilityMark(machine);
    this.switches =
        new SwitchWitnesses(
            Receipts.NONE,
            () -> 0,
            () -> Optional.of(SimulatedCluster.RECEIPT_KEY),
            serial -> false,
            machine.clock);
    this.recovery =
        new Recovery(
            machine.address,
            Set.copyOf(cluster.seats()),
            seats,
            mark,
            machine,
            cluster.hasSwitch ? switches : Witnesses.NONE,
            cluster.random);
    this.peers = cluster.seats().stream().filter(seat -> !seat.equals(machine.name)).toList();
  }

  void start() {
    cluster.after(
        STEP_MS,
        () ->
            machine.run(
                this,
                () -> {
                  try {
                    step();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                  start();
                }));
  }

  boolean serves() {
    return serves;
  }

  DurabilityMark mark() {
    return mark;
  }

  boolean isAdmitted() {
    return recovery.isAdmitted();
  }

  String waitingFor() {
    return waitingFor;
  }

  private void step() throws IOException {
    if (seats.isUnseated()) {
      votes = null;
      serves = false;
      recovery.distrustMemory();
    }
    if (votes == null && recovery.atRest().isEmpty()) {
      polling = null;
      recovery.inspect();
    }
    switches.onListening();
    if (!cluster.isSwitchAway) {
      switches.onShown(0, BigInteger.ONE, cluster.receipts());
    }
    poll();
    if (votes == null && recovery.isAdmitted()) {
      recovery.startRaft();
      votes = new VotePolicy(machine.name, recovery.minLog(), machine.clock);
      leadTerm = 0;
      committed = 0;
      barrier = cluster.nextId();
      postponeElection();
    }
    if (votes != null) {
      takePart(votes);
    }
  }

  private void poll() throws IOException {
    if (polling != null && (replies.size() == peers.size() || cluster.nowMs() >= pollDueMs)) {
      waitingFor =
          recovery.onPoll(polling, replies, OptionalLong.empty()).map(Object::toString).orElse("");
      polling = null;
      pollDueMs = cluster.nowMs() + (serves ? POLL_GAP_WHILE_SERVING_MS : 0);
    } else if (polling == null && cluster.nowMs() >= pollDueMs) {
      NodeStatus own = status();
      assertThat(own.run())
          .as("the links send a poll only as the present run")
          .isEqualTo(seats.run());
      polling = own;
      replies = new ArrayList<>();
      pollDueMs = cluster.nowMs() + POLL_TIMEOUT_MS;
      for (String peer : peers) {
        call(peer, true, asked -> asked.answer(own), replies::add);
      }
    }
  }

  private NodeStatus answer(NodeStatus caller) throws IOException {
    seats.learn(caller.table());
    recovery.onPolledBy(caller.name());
    return status();
  }

  private NodeStatus status() throws IOException {
    DiskContents log =
        votes == null ? recovery.atRest().orElseThrow(IOException::new) : machine.contents();
    return recovery.status(log, LogPosition.NONE, false);
  }

  private void takePart(VotePolicy policy) throws IOException {
    if (!serves && holds(barrier, committed)) {
      recovery.caughtUp();
      serves = true;
    } else if (!serves) {
      long id = barrier;
      propose(id);
      peers.forEach(peer -> call(peer, false, leader -> leader.propose(id), taken -> {}));
    }
    policy.lowerMinLog(recovery.minLog());
    if (leads()) {
      peers.forEach(this::replicateTo);
    } else if (cluster.nowMs() >= electionDueMs) {
      stand(policy);
    }
  }

  /** Returns whether this process leads, and so has that proposal in its log now. */
  boolean propose(long id) {
    if (leads() && !holds(id, log().size())) {
      machine.store(
          Stream.concat(log().stream(), Stream.of(new SimulatedMachine.Entry(leadTerm, id)))
              .toList());
    }
    return leads();
  }

  private void stand(VotePolicy policy) {
    postponeElection();
    long term = term() + 1;
    LogPosition last = machine.disk.last();
    List<Run> runs;
    try {
      runs = policy.checkOwnRequest(false, term, last, seats.vector().runs());
    } catch (IOException mayNotStand) {
      return;
    }
    machine.vote(term, machine.name);
    mark.raise(term, LogPosition.NONE);
    Set<String> granted = new HashSet<>(Set.of(machine.name));
    for (String peer : peers) {
      call(
          peer,
          false,
          voter -> voter.vote(machine.name, term, last),
          reply -> {
            enter(reply.term());
            if (reply.success() && term == term() && !leads() && stillCounts(runs)) {
              granted.add(peer);
              leadIfMajority(granted);
            }
          });
    }
  }

  private boolean stillCounts(List<Run> runs) {
    try {
      VotePolicy.checkReply(runs, seats.vector().runs());
      return true;
    } catch (IOException changedHands) {
      return false;
    }
  }

  private void leadIfMajority(Set<String> granted) {
    if (granted.size() > cluster.seats().size() / 2) {
      leadTerm = term();
      cluster.onElected(leadTerm);
      matched.clear();
      propose(cluster.nextId());
    }
  }

  private Reply vote(String candidate, long term, LogPosition last) throws IOException {
    requireNonNull(votes).checkRequest(candidate, false, last);
    enter(term);
    boolean grants =
        term == term() && machine.disk.vote().isEmpty() && last.reaches(machine.disk.last());
    if (grants) {
      machine.vote(term, candidate);
      postponeElection();
    }
    mark.raise(term(), LogPosition.NONE);
    return new Reply(term(), grants);
  }

  /** Half of the requests end early, as those of a leader that sends its log in batches. */
  private void replicateTo(String peer) {
    long term = leadTerm;
    int commit = committed;
    int length = Math.max(1, log().size() - Math.max(0, cluster.random.nextInt(6) - 2));
    List<SimulatedMachine.Entry> entries = log().subList(0, length);
    call(
        peer,
        false,
        follower -> follower.append(term, entries, commit),
        reply -> {
          enter(reply.term());
          if (reply.success() && leads() && term == leadTerm) {
            matched.merge(peer, length, Math::max);
            long holders = 1 + matched.values().stream().filter(index -> index >= length).count();
            if (holders > cluster.seats().size() / 2 && entries.getLast().term() == term) {
              commit(length);
            }
          }
        });
  }

  private Reply append(long term, List<SimulatedMachine.Entry> entries, int commit) {
    if (term < term()) {
      return new Reply(term(), false);
    }
    enter(term);
    postponeElection();
    if (log().size() < entries.size()
        || machine.disk.at(entries.size()).term() != entries.getLast().term()) {
      machine.store(entries);
    }
    mark.raise(term, machine.disk.at(entries.size()));
    commit(Math.min(commit, entries.size()));
    return new Reply(term, true);
  }

  private void commit(int index) {
    if (index > committed) {
      committed = index;
      mark.onCommitted(machine.disk.at(index));
      cluster.onCommitted(log().subList(0, index));
    }
  }

  /** Sends a request, and then its reply, each as the links do. A refusal gets no reply. */
  private <T> void call(String peer, boolean isPoll, Work<T> request, Consumer<T> onReply) {
    Run asking = seats.run();
    cluster
        .processNamed(peer)
        .ifPresent(
            other ->
                send(
                    other,
                    isPoll,
                    () ->
                        other
                            .attempt(request)
                            .ifPresent(
                                reply ->
                                    other.send(
                                        this,
                                        isPoll,
                                        () -> {
                                          if (asking.equals(seats.run())) {
                                            onReply.accept(reply);
                                          }
                                        }))));
  }

  private <T> Optional<T> attempt(Work<T> request) {
    try {
      return Optional.of(request.by(this));
    } catch (IOException refused) {
      return Optional.empty();
    }
  }

  private void send(SimulatedProcess to, boolean isPoll, Runnable onArrival) {
    CrashVector vector = seats.vector();
    long sentMs = machine.clock.monotonicMs();
    long echoMs = to.machine.clock.monotonicMs();
    cluster.carry(
        machine,
        to.machine,
        () ->
            to.machine.run(
                to,
                () -> {
                  to.seats.hear(machine.name, vector, sentMs, echoMs);
                  if (isPoll || (to.votes != null && to.seats.mayActOn(machine.name, vector))) {
                    onArrival.run();
                  }
                }));
  }

  private void enter(long term) {
    if (term > term()) {
      machine.vote(term, "");
    }
  }

  private void postponeElection() {
    electionDueMs = cluster.nowMs() + ELECTION_MS + cluster.random.nextInt(ELECTION_MS);
  }

  private boolean holds(long id, int length) {
    return log().subList(0, length).stream().anyMatch(entry -> entry.id() == id);
  }

  boolean leads() {
    return votes != null && leadTerm == term();
  }

  private long term() {
    return machine.disk.term();
  }

  private List<SimulatedMachine.Entry> log() {
    return machine.disk.log();
  }
}
