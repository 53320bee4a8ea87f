package org.highwater.lab.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.highwater.aggregation.report.ReportNode;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.coordinator.history.RollUps;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.TimeBudget;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Network;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Command;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.SavedMember;
import org.highwater.state.message.Tick;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.submit.AnswerProposer;
import org.highwater.state.submit.DeliveryConfirmer;
import org.jspecify.annotations.Nullable;

/** The real report path, state machine and proposals of one coordinator, on a simulated host. */
public final class CoordinatorProcess {
  private static final int WORKERS = 4;
  private static final int MAINTENANCE_MS = 2_500;
  private static final long RETENTION_MS = 3_600_000;

  public final Host host;

  /** The most that a fault adds to each merge. */
  public int mergeDelayMs;

  /** What each task of a worker takes besides. */
  public int taskMs;

  /** If it is set, the workers share one processor, which each task has for so long. */
  public int turnMs;

  /** If it is set, its ticks say that the disk is filling. */
  public long keysOnDisk;

  /** As its configuration gives it at its next start. */
  TimeBudget timeBudget = TimeBudget.DEFAULT;

  /** From its next start. The usual traffic never has so many. */
  long largeEpochBytes = TimeBudget.soloMergeBytes(WORKERS);

  /** The memory for reports, from its next start. */
  long poolBytes = 1 << 30;

  boolean votes = true;

  /** Empty for the default site. */
  String site = "";

  /** An earlier release's ticks named no switches. */
  boolean namesSwitches = true;

  public DiskRoom diskRoom = DiskRoom.AMPLE;

  /** What it takes besides, after a start, to rejoin the log. */
  public int rejoinMs;

  private final Queue<Runnable> turns = new ArrayDeque<>();
  final SimulatedDisk disk;
  private final Network network;
  private final ConsensusModel consensus;
  private final Observations seen;
  private final SplittableRandom random;
  private ChunkPool pool = new ChunkPool(0);
  private @Nullable Replica replica;
  private @Nullable ReportNode node;
  private @Nullable DeliveryConfirmer confirmer;
  private int powerLossesAtStart;
  private long monotonicOriginMs;

  CoordinatorProcess(
      Host host,
      Network network,
      ConsensusModel consensus,
      Observations seen,
      SplittableRandom random) {
    this.host = host;
    disk = new SimulatedDisk(host);
    this.network = network;
    this.consensus = consensus;
    this.seen = seen;
    this.random = random;
    host.install(this::start);
  }

  SavedMember member() {
    return SavedMember.newBuilder()
        .setName(host.name())
        .setLog(host.name() + ":log")
        .setPeer(host.name() + ":peers")
        .setSwitches(host.name() + ":switches")
        .setVoter(votes)
        .setSite(site)
        .build();
  }

  private void start() {
    MeterRegistry metrics = new SimpleMeterRegistry();
    seen.metrics.add(metrics);
    Replica fresh = new Replica(host, consensus, metrics, event -> seen.read(host, event));
    passOnTheTime(fresh);
    replica = fresh;
    AnswerProposer proposals =
        new AnswerProposer(replica.state, replica, this::timeMs, host, metrics);
    turns.clear();
    pool = new ChunkPool(poolBytes);
    node =
        new ReportNode(
            host.name(),
            proposals,
            new ReportNode.Environment(
                host,
                network.dialerOf(host),
                host,
                this::work,
                WORKERS,
                random.split(),
                pool,
                disk,
                timeBudget,
                largeEpochBytes),
            metrics);
    node.fleet().onEarlyNotice(notice -> seen.noticed(host, notice));
    confirmer = new DeliveryConfirmer(fresh.state, fresh, node.fleet());
    network.listen(member().getPeer(), host, node.peers());
    network.listen(member().getSwitches(), host, node.switches());
    host.after((long) rejoinMs + random.nextInt(50, 1_000), () -> consensus.join(host, fresh));
    host.loop(
        () -> {
          proposals.setDiskRoom(diskRoom);
          requireNonNull(node).tick();
          requireNonNull(confirmer).run();
          return ReportNode.TICK_MS + (random.nextInt(50) == 0 ? random.nextInt(30) : 0L);
        });
    host.after(MAINTENANCE_MS, this::maintain);
  }

  /** A real machine's monotonic clock runs on between processes, where a host's starts anywhere. */
  private void passOnTheTime(Replica fresh) {
    long shiftMs = host.monotonicOriginMs() - monotonicOriginMs;
    if (replica != null && host.powerLosses() == powerLossesAtStart) {
      replica.timeMemory().recall().ifPresent(ms -> fresh.timeMemory().keep(ms + shiftMs));
    }
    powerLossesAtStart = host.powerLosses();
    monotonicOriginMs = host.monotonicOriginMs();
  }

  private void work(Runnable task) {
    if (turnMs == 0) {
      host.after((long) taskMs + random.nextInt(1, 40 + mergeDelayMs), task);
    } else if (turns.add(task) && turns.size() == 1) {
      host.after(turnMs, this::endTurn);
    }
  }

  private void endTurn() {
    Runnable task = turns.remove();
    if (!turns.isEmpty()) {
      host.after(turnMs, this::endTurn);
    }
    task.run();
  }

  private void maintain() {
    if (consensus.leader() == host && !requireNonNull(node).fleet().awaitsSwitchClocks()) {
      append(
          Command.newBuilder()
              .setTick(
                  Tick.newBuilder()
                      .setRetentionMs(RETENTION_MS)
                      .setKeysOnDisk(keysOnDisk)
                      .setFirstRevisableEpoch(requireNonNull(node).fleet().firstRevisableEpoch())
                      .setFirstUnsettledEpoch(requireNonNull(node).fleet().firstUnsettledEpoch())
                      .setNewSwitches(
                          namesSwitches
                              ? requireNonNull(node).fleet().connectedSwitches().toString()
                              : "")
                      .setFinishesEpochs(true)
                      .setCorrectsTime(true)
                      .setDropsUnusedLists(true)),
          r -> {});
      RollUps.due(state(), host::unixMs).ifPresent(command -> append(command, r -> {}));
      // The state machine takes this only when a new secret is due.
      append(
          Command.newBuilder()
              .setRotateSecret(
                  RotateSecret.newBuilder()
                      .setExposures(requireNonNull(replica).state.queries().rotation.exposures())
                      .setKeepsSecretOfWindows(true)
                      .setSecret(host.unixMs())),
          r -> {});
    }
    host.after(MAINTENANCE_MS, this::maintain);
  }

  /** As the API does: only while in touch, and stamped with the cluster's time. */
  void append(Command.Builder command, Consumer<byte[]> onReply) {
    if (replica != null && replica.inTouch()) {
      replica
          .append(command.setTimestampMs(timeMs()).build().toByteArray(), Duration.ofMillis(1_500))
          .thenAccept(reply -> host.execute(() -> onReply.accept(reply)));
    }
  }

  /** As the API does before its 201. A crash ends the wait. */
  void awaitSwitches(long query, Consumer<PlannedQuery> onConfirmed) {
    Optional<StoredQuery> confirmed = requireNonNull(replica).state.queries().findConfirmed(query);
    if (confirmed.isPresent()) {
      onConfirmed.accept(confirmed.get().planned());
    } else {
      requireNonNull(confirmer).run();
      host.after(ReportNode.TICK_MS, () -> awaitSwitches(query, onConfirmed));
    }
  }

  /** What its reports take of its memory and its disk. */
  public long heldBytes() {
    return pool.usedBytes() + disk.usedBytes();
  }

  /** No answer can be committed, and no report saved, for so long. */
  public void fillDisk(long forMs) {
    diskRoom = DiskRoom.NO_ANSWERS;
    disk.isFull = true;
    network
        .timeline()
        .after(
            forMs,
            () -> {
              diskRoom = DiskRoom.AMPLE;
              disk.isFull = false;
            });
  }

  ClusterState state() {
    return requireNonNull(replica).state;
  }

  long timeMs() {
    return requireNonNull(node).fleet().clusterTimeMs();
  }

  boolean hasFinished(long epoch) {
    return epoch < requireNonNull(replica).state.answers().finalizedBelowEpoch();
  }

  boolean hasSettled(long epoch) {
    return epoch < requireNonNull(replica).state.answers().settledBelowEpoch();
  }

  boolean knowsTime() {
    return requireNonNull(node).fleet().knowsClusterTime();
  }

  List<Fleet.Device> devices() {
    return requireNonNull(node).fleet().devices();
  }

  /** As its {@code /readyz} would say. */
  boolean isReady() {
    return node != null
        && consensus.follows(host)
        && node.fleet().hasMajority()
        && !node.fleet().awaitsReports();
  }

  /** The switches whose home it is, as far as it knows. */
  public boolean isHomeOf(int device) {
    return node != null
        && node.fleet().devices().stream()
            .anyMatch(each -> each.id() == device && host.name().equals(each.home()));
  }
}
