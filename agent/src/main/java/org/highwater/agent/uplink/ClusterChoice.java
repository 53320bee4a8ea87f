package org.highwater.agent.uplink;

import java.util.List;
import java.util.Optional;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Greeting;

/**
 * Which cluster a switch works for. It hears two only after an operator has founded a new one. It
 * works for one at a time, so that no report is counted by a plan other than the one that made it.
 *
 * <p>It takes the first cluster that serves it, and stays for as long as that one serves.
 */
final class ClusterChoice {
  /**
   * Longer than an election, so that a stray coordinator takes no switch from a working cluster.
   */
  static final int PATIENCE_MS = Epochs.LENGTH_MS;

  /** Empty until a cluster has served the switch, or given it a plan. */
  private String cluster = "";

  /** The newest that its cluster has stated. */
  private int wireVersion;

  private List<String> predecessors = List.of();
  private long servedMs = Long.MIN_VALUE / 2;
  private Optional<String> other = Optional.empty();

  /** Notes a coordinator's message, and returns whether the switch is to act on it. */
  boolean hear(Greeting sender, boolean serving, long nowMs) {
    if (serving && (cluster.isEmpty() || sender.getPredecessorsList().contains(cluster))) {
      cluster = sender.getCluster();
    }
    boolean isOwn =
        cluster.isEmpty()
            || cluster.equals(sender.getCluster())
            || sender.getPredecessorsList().contains(cluster);
    if (cluster.equals(sender.getCluster())) {
      wireVersion = Math.max(wireVersion, sender.getWireVersion());
      predecessors =
          sender.getPredecessorsCount() > 0 ? sender.getPredecessorsList() : predecessors;
    }
    if (serving && isOwn) {
      servedMs = nowMs;
    } else if (serving && !sender.getCluster().isEmpty()) {
      // A coordinator of 0.2.0 serves without an id while it cannot read its log.
      other = Optional.of(sender.getCluster());
    }
    return isOwn;
  }

  String current() {
    return cluster;
  }

  /** The clusters that its own carries on from, with their plan. */
  List<String> predecessors() {
    return predecessors;
  }

  int wireVersion() {
    return wireVersion;
  }

  /** A plan binds the switch to its cluster, even one that has not served it yet. */
  void onPlan(Greeting sender) {
    cluster = cluster.isEmpty() ? sender.getCluster() : cluster;
  }

  /** The switch stood still, so the silence until now was its own. */
  void ignoreSilenceUntil(long nowMs) {
    servedMs = nowMs;
  }

  /** Moves to another cluster that has just served, if its own has long ceased to, and names it. */
  Optional<String> moveIfDue(long nowMs) {
    Optional<String> next = nowMs - servedMs > PATIENCE_MS ? other : Optional.empty();
    other = Optional.empty();
    if (next.isPresent()) {
      cluster = next.get();
      wireVersion = 0;
      predecessors = List.of();
      servedMs = nowMs;
    }
    return next;
  }
}
