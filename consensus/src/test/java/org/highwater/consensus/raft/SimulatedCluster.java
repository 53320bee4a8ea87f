package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.highwater.consensus.recovery.ReceiptKey;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.core.catalog.Receipt;

/**
 * Machines and a network in virtual time, under a steady load of proposals. One seed gives one
 * history. It throws as soon as a term has two leaders, or a commit contradicts an earlier one.
 */
final class SimulatedCluster {
  /** Far longer than any recovery takes. */
  static final int PATIENCE_MS = 20_000;

  static final ReceiptKey RECEIPT_KEY = ReceiptKey.of(new byte[ReceiptKey.BYTES]);

  private static final int PROPOSAL_GAP_MS = 200;

  private record Event(long atMs, long order, Runnable work) {}

  final Random random;
  final List<SimulatedMachine> machines = new ArrayList<>();

  /** The share of messages that are lost. As many again are seconds late. */
  double unreliability;

  /** Whether processes that start from now on ask a switch, which hears of every commit. */
  boolean hasSwitch;

  boolean isSwitchAway;

  private ClusterIdentity identity;
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
  private final Set<List<SimulatedMachine>> cuts = new HashSet<>();
  private final Set<Long> termsWon = new HashSet<>();
  private List<SimulatedMachine.Entry> saved = List.of(new SimulatedMachine.Entry(1, 0));
  private long nowMs;
  private long lastId;

  /** Founds a cluster on the disk of a, beside empty ones, and runs it until all serve. */
  SimulatedCluster(int seats, long seed) {
    random = new Random(seed);
    identity = new ClusterIdentity(1, List.of("a", "b", "c", "d", "e").subList(0, seats));
    add(
        "a",
        new SimulatedMachine.Disk(
            1, "", saved, SeatTable.first(identity, "a", DiskCondition.NEW, Map.of())));
    seats().stream().skip(1).forEach(name -> add(name, SimulatedMachine.Disk.EMPTY));
    keepProposing();
    assertAllServe();
  }

  /** Starts another machine, which may be the second of that name. */
  SimulatedMachine add(String name, SimulatedMachine.Disk disk) {
    SimulatedMachine machine = new SimulatedMachine(name, disk, this);
    machines.add(machine);
    machine.start();
    return machine;
  }

  /** Founds another cluster with the same seats and machines. Its log must go on from all saves. */
  void forceStartFromNewestOf(List<SimulatedMachine> candidates) {
    SimulatedMachine.Disk newest =
        candidates.stream()
            .map(one -> one.disk)
            .max(Comparator.comparing(SimulatedMachine.Disk::last))
            .orElseThrow();
    identity = new ClusterIdentity(identity.id() + 1, seats());
    termsWon.clear();
    machines.forEach(one -> one.rebootWith(SimulatedMachine.Disk.EMPTY));
    SimulatedMachine founder = machines.getFirst();
    founder.rebootWith(
        new SimulatedMachine.Disk(
            newest.term(),
            "",
            newest.log(),
            SeatTable.first(identity, founder.name, DiskCondition.NEW, Map.of())));
  }

  /** Loses what the first sends to the second. */
  void cut(SimulatedMachine from, SimulatedMachine to) {
    cuts.add(List.of(from, to));
  }

  void isolate(SimulatedMachine machine) {
    for (SimulatedMachine other : machines) {
      cut(machine, other);
      cut(other, machine);
    }
  }

  void heal() {
    cuts.clear();
  }

  /** Returns whether the condition came to hold within that time. */
  boolean runUntil(BooleanSupplier condition, long ms) {
    long endMs = nowMs + ms;
    while (!condition.getAsBoolean() && events.element().atMs() <= endMs) {
      Event next = events.remove();
      nowMs = next.atMs();
      next.work().run();
    }
    return condition.getAsBoolean();
  }

  void run(long ms) {
    runUntil(() -> false, ms);
  }

  /**
   * Runs until an entry that is proposed from now on is committed, or it is clear that none will
   * be.
   */
  boolean saves() {
    long before = lastId;
    return runUntil(() -> saved.getLast().id() > before, PATIENCE_MS);
  }

  /** Every machine that runs catches up, and the cluster then saves more. */
  void assertAllServe() {
    assertThat(allServe() && saves()).as("%s serve", machines).isTrue();
  }

  boolean allServe() {
    return runUntil(
        () -> machines.stream().allMatch(one -> one.serves() || one.process().isEmpty()),
        PATIENCE_MS);
  }

  /** What the switch holds. */
  List<Receipt> receipts() {
    return List.of(
        RECEIPT_KEY.seal(
            new Receipt(identity.id(), saved.getLast().term(), saved.size(), List.of())));
  }

  void onElected(long term) {
    assertThat(termsWon.add(term)).as("term %d has only one leader", term).isTrue();
  }

  void onCommitted(List<SimulatedMachine.Entry> log) {
    int common = Math.min(log.size(), saved.size());
    if (!log.subList(0, common).equals(saved.subList(0, common))) {
      throw new AssertionError("a saved entry was replaced");
    }
    saved = log.size() > common ? log : saved;
  }

  /** Which of a seat's machines is reached is left to chance, since addresses prove nothing. */
  Optional<SimulatedProcess> processNamed(String name) {
    List<SimulatedProcess> found =
        machines.stream()
            .filter(one -> one.name.equals(name))
            .flatMap(one -> one.process().stream())
            .toList();
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(found.get(random.nextInt(found.size())));
  }

  void carry(SimulatedMachine from, SimulatedMachine to, Runnable arrival) {
    if (!cuts.contains(List.of(from, to)) && random.nextDouble() >= unreliability) {
      after(1 + random.nextInt(random.nextDouble() < unreliability ? 3_000 : 40), arrival);
    }
  }

  private void keepProposing() {
    for (SimulatedMachine machine : machines) {
      machine.process().ifPresent(process -> machine.run(process, () -> process.propose(nextId())));
    }
    after(PROPOSAL_GAP_MS, this::keepProposing);
  }

  void after(long ms, Runnable work) {
    events.add(new Event(nowMs + ms, nextId(), work));
  }

  void soon(Runnable work) {
    after(0, work);
  }

  List<String> seats() {
    return identity.seats();
  }

  long nowMs() {
    return nowMs;
  }

  long nextId() {
    return ++lastId;
  }
}
