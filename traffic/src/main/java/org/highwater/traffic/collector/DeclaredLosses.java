package org.highwater.traffic.collector;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.ipfix.LossTotals;
import org.jspecify.annotations.Nullable;

/**
 * Follows the running totals of what a router has lost. What a total gains between two statements
 * goes into the bound of every open epoch that it may belong to. A gain that counts no packets or
 * bytes, and a total whose start was not seen, spoil those epochs instead.
 *
 * <p>An epoch waits for the statement that covers it, if that is due in time. A router that states
 * its totals more seldom contributes only while they stand still.
 */
final class DeclaredLosses {
  /** Chosen, not measured: more processes than one router has. */
  private static final int MAX_SCOPES = 256;

  /** A statement may come this much later than its last interval suggests. */
  private static final int JITTER_MS = 1_000;

  private static final int USUAL_INTERVAL_MS = 29_000;

  /** Options can be an hour apart. */
  private static final int FORGOTTEN_AFTER_MS = 2 * 3_600_000;

  /** Chosen, not measured: a process that has missed so many statements has ended. */
  private static final int MISSED_STATEMENTS = 10;

  private static final int SHORTEST_PACKET_BYTES = 20;

  /** IPv6's longest payload, and its header. */
  private static final int LONGEST_PACKET_BYTES = 65_575;

  /**
   * @param countedMs the totals were read no earlier than this
   * @param rising whether they had risen since the statement before
   */
  private record Statement(
      LossTotals totals, long countedMs, long arrivedMs, long intervalMs, boolean rising) {}

  private record Scope(InetAddress sender, long domain, long values) {}

  private final Router router;
  private final Map<Scope, Statement> byScope = new HashMap<>();

  DeclaredLosses(Router router) {
    this.router = router;
  }

  /** Takes totals that were read between these two times. */
  void take(StreamId id, LossTotals totals, long countedMs, long arrivedMs) {
    Scope scope = new Scope(id.sender(), id.domain(), totals.scope());
    byScope.values().removeIf(each -> arrivedMs - each.arrivedMs() > FORGOTTEN_AFTER_MS);
    Statement last = byScope.get(scope);
    boolean rising = last != null && !totals.equals(last.totals());
    if (last != null && rising) {
      account(id, last, totals, arrivedMs);
    } else if (last == null && (totals.packets() | totals.bytes() | totals.records()) != 0) {
      router.lose(Counter.EXPORTER_DECLARED_LOSSES, id, arrivedMs);
    }
    if (last != null || byScope.size() < MAX_SCOPES) {
      long unknownMs = router.delay.isFixed() ? USUAL_INTERVAL_MS : CollectorSettings.MAX_DELAY_MS;
      long intervalMs = last == null ? unknownMs : arrivedMs - last.arrivedMs();
      byScope.put(scope, new Statement(totals, countedMs, arrivedMs, intervalMs, rising));
    }
  }

  private void account(StreamId id, Statement last, LossTotals totals, long nowMs) {
    long packets = totals.packets() - last.totals().packets();
    long bytes = totals.bytes() - last.totals().bytes();
    if (packets < 0 || bytes < 0 || (packets | bytes) == 0 || packets > Integer.MAX_VALUE) {
      router.lose(Counter.EXPORTER_DECLARED_LOSSES, id, nowMs);
      return;
    }
    packets = packets > 0 ? packets : Math.ceilDiv(bytes, SHORTEST_PACKET_BYTES);
    bytes = bytes > 0 ? bytes : packets * LONGEST_PACKET_BYTES;
    router.note(Counter.EXPORTER_DECLARED_LOSSES, id, nowMs);
    router.bound(
        Epochs.at(coveredUntilMs(last)),
        Epochs.at(nowMs),
        packets,
        bytes,
        Counter.EXPORTER_DECLARED_LOSSES);
  }

  /** No later loss can be of traffic from before this time. */
  private long coveredUntilMs(Statement statement) {
    return statement.countedMs() - (statement.totals().ofCachedFlows() ? router.delay.ms() : 0);
  }

  /**
   * Null unless losses were going on at the last statement, and none covers the first open epoch.
   */
  @Nullable Doubt doubt(long drainedMs) {
    boolean losing =
        uncovering()
            .filter(Statement::rising)
            .anyMatch(
                each ->
                    drainedMs - each.arrivedMs()
                        < MISSED_STATEMENTS * Math.max(each.intervalMs(), USUAL_INTERVAL_MS));
    return losing
        ? new Doubt(
            Counter.EXPORTER_DECLARED_LOSSES,
            "the router",
            Math.max(USUAL_INTERVAL_MS, router.delay.idlePatienceMs()))
        : null;
  }

  /** Whether a statement is still to come in time for the first open epoch. */
  boolean expectsStatement(long drainedMs) {
    long latestMs = Epochs.closeMs(router.epochs.first()) + router.delay.idlePatienceMs();
    return uncovering()
        .mapToLong(each -> each.arrivedMs() + each.intervalMs() + JITTER_MS)
        .anyMatch(nextMs -> drainedMs < nextMs && nextMs <= latestMs);
  }

  private Stream<Statement> uncovering() {
    long closeMs = Epochs.closeMs(router.epochs.first());
    return byScope.values().stream().filter(each -> coveredUntilMs(each) < closeMs);
  }
}
