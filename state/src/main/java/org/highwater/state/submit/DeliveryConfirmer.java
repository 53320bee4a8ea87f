package org.highwater.state.submit;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.time.TimeBudget;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Command;
import org.highwater.state.message.Delivered;

/**
 * Tells the log when the switches have a pending query or list, which fixes its first epoch. A
 * request that waits for that runs it. So does every coordinator now and then, and not the leader
 * alone, since the log ignores the word of one whose time is behind. Safe for any thread.
 */
public final class DeliveryConfirmer implements Runnable {
  /** Less than the notice that the switches get of a list's first epoch. */
  private static final Duration TIMEOUT = Duration.ofMillis(750);

  private final ClusterState state;
  private final ReplicatedLog log;
  private final Fleet fleet;
  private CompletableFuture<byte[]> inFlight = CompletableFuture.completedFuture(null);
  private Delivered sent = Delivered.getDefaultInstance();
  private long sentMs;

  public DeliveryConfirmer(ClusterState state, ReplicatedLog log, Fleet fleet) {
    this.state = state;
    this.log = log;
    this.fleet = fleet;
  }

  @Override
  public synchronized void run() {
    if (!inFlight.isDone() || !log.inTouch() || !fleet.knowsClusterTime() || state.awaitsBegin()) {
      return;
    }
    Fleet.Delivery delivery = fleet.delivered();
    long version = state.catalog().plan().version();
    Delivered delivered =
        Delivered.newBuilder()
            .setPlanVersion(Math.min(version, delivery.planVersion()))
            .setListsVersion(Math.min(version, delivery.listsVersion()))
            .build();
    long nowMs = fleet.clusterTimeMs();
    // The log's decision takes a moment to reach this node's own state.
    boolean justSent =
        delivered.equals(sent) && Math.abs(nowMs - sentMs) < TimeBudget.PAUSE_TOLERANCE_MS;
    if (!justSent && state.queries().waitsFor(delivered)) {
      sent = delivered;
      sentMs = nowMs;
      Command.Builder command = Command.newBuilder().setTimestampMs(nowMs).setDelivered(delivered);
      inFlight = log.append(command.build().toByteArray(), TIMEOUT);
    }
  }
}
