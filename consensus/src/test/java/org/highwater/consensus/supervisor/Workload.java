package org.highwater.consensus.supervisor;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Clients that write and read through the nodes of a {@link Cluster} without pause, whatever
 * happens to those nodes. It records every read that misses an earlier acknowledgement.
 */
final class Workload implements AutoCloseable {
  private final Cluster cluster;
  private final AtomicInteger lastAcknowledged = new AtomicInteger();
  private final Queue<String> staleReads = new ConcurrentLinkedQueue<>();
  private volatile boolean running = true;

  /** Starts one client for each node. */
  Workload(Cluster cluster) {
    this.cluster = cluster;
    cluster.nodes.forEach(this::addClient);
  }

  void addClient(Node node) {
    new Thread(() -> work(node), node + "-client").start();
  }

  List<String> staleReads() {
    return List.copyOf(staleReads);
  }

  private void work(Node node) {
    for (int i = 0; running; i++) {
      try {
        Thread.sleep(10);
        int place = cluster.append(node, i % 20 == 0 ? 200_000 : 100, 2_000).join();
        int before = lastAcknowledged.accumulateAndGet(place, Math::max);
        int seen = Integer.parseInt(node.ask("count 2000").join());
        if (seen < before) {
          staleReads.add(node + " showed " + seen + " notes after " + before);
        }
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException outcomeUnknown) {
        // Expected during faults, and promises nothing.
      }
    }
  }

  @Override
  public void close() {
    running = false;
  }
}
