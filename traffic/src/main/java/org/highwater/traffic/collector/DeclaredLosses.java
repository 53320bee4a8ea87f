package org.highwater.traffic.collector;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * <p>An epoch needs a statement that covers it. A restart of the switch does not forget that the
 * router has totals.
 *
 * <p>Each stream states its own, since meters on one host may differ only in their source port.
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

  /** A memo begins with 01 and the number of templates. Earlier releases wrote 02, 03 and more. */
  private static final Pattern MEMO = Pattern.compile("0[123](\\p{XDigit}{4})\\p{XDigit}*");

  private static final long STATED = Long.MIN_VALUE;

  private static final int SHORTEST_PACKET_BYTES = 20;

  /** IPv6's longest payload, and its header. */
  private static final int LONGEST_PACKET_BYTES = 65_575;

  /**
   * @param countedMs the totals were read no earlier than this
   * @param intervalMs since the statement before, or 0
   * @param rising whether they had risen since the statement before
   */
  private record Statement(
      LossTotals totals, long countedMs, long arrivedMs, long intervalMs, boolean rising) {}

  private record Scope(StreamId stream, long values) {}

  private final Router router;
  private final Map<Scope, Statement> byScope = new HashMap<>();

  /** By template, until when its first record is awaited; {@link #STATED} once that has come. */
  private final Map<Scope, Long> awaitedUntilMs = new HashMap<>();

  // How many templates an earlier run knew of, and until when their records are awaited.
  private int recalledTemplates;
  private long recalledUntilMs = Long.MIN_VALUE;

  private BiPredicate<StreamId, StreamId> hasMovedTo = (from, to) -> false;

  DeclaredLosses(Router router) {
    this.router = router;
  }

  /** Sets who says whether an exporter has left one stream for another. */
  void followMoves(BiPredicate<StreamId, StreamId> hasMovedTo) {
    this.hasMovedTo = hasMovedTo;
  }

  /** Whether another stream now states this one's totals. */
  private boolean hasMoved(Scope scope) {
    return awaitedUntilMs.keySet().stream()
        .anyMatch(each -> hasMovedTo.test(scope.stream(), each.stream()));
  }

  private <T> Stream<Map.Entry<Scope, T>> unmoved(Map<Scope, T> all) {
    return all.entrySet().stream().filter(each -> !hasMoved(each.getKey()));
  }

  /** False if it stays full. */
  private boolean makeRoom(Map<Scope, ?> all) {
    if (all.size() >= MAX_SCOPES) {
      all.keySet().removeIf(this::hasMoved);
    }
    return all.size() < MAX_SCOPES;
  }

  /** The stream has these templates of totals. They replace any of its own that went unused. */
  void expect(StreamId id, List<Integer> templates, long nowMs) {
    List<Scope> present = templates.stream().map(each -> new Scope(id, each)).toList();
    awaitedUntilMs
        .entrySet()
        .removeIf(
            each ->
                each.getValue() != STATED
                    && each.getKey().stream().equals(id)
                    && !present.contains(each.getKey()));
    for (Scope each : present) {
      if (makeRoom(awaitedUntilMs)) {
        awaitedUntilMs.putIfAbsent(each, nowMs + FORGOTTEN_AFTER_MS);
      }
    }
  }

  /** How many templates' first records are awaited. */
  private long unstated(long nowMs) {
    List<Long> deadlines = unmoved(awaitedUntilMs).map(Map.Entry::getValue).toList();
    long announced = deadlines.stream().filter(untilMs -> nowMs < untilMs).count();
    long stated = deadlines.stream().filter(untilMs -> untilMs == STATED).count();
    return Math.max(announced, nowMs < recalledUntilMs ? recalledTemplates - stated : 0);
  }

  /** What the switch's next run must know, in hex; empty if the router has no totals. */
  String memo(long nowMs) {
    long stated =
        unmoved(byScope)
            .filter(each -> nowMs < endedByMs(each.getValue()))
            .map(each -> new Scope(each.getKey().stream(), each.getValue().totals().template()))
            .distinct()
            .count();
    long templates = unstated(nowMs) + stated;
    return templates == 0 ? "" : "01%04x".formatted(templates);
  }

  /** Takes an earlier run's {@link #memo}. False if the text is none. */
  boolean recall(String saved, long nowMs) {
    Matcher memo = MEMO.matcher(saved);
    if (!memo.matches()) {
      return false;
    }
    recalledTemplates = Integer.parseInt(memo.group(1), 16);
    recalledUntilMs = nowMs + FORGOTTEN_AFTER_MS;
    return true;
  }

  /** Takes totals that were read between these two times. */
  void take(StreamId id, LossTotals totals, long countedMs, long arrivedMs) {
    Scope scope = new Scope(id, totals.scope());
    byScope.values().removeIf(each -> arrivedMs - each.arrivedMs() > FORGOTTEN_AFTER_MS);
    awaitedUntilMs.replace(new Scope(id, totals.template()), STATED);
    Statement last = lastOf(scope);
    boolean rising = last != null && !totals.equals(last.totals());
    if (last != null && rising) {
      account(id, last, totals, arrivedMs);
    } else if (last == null && !totals.areZero()) {
      router.lose(Counter.EXPORTER_DECLARED_LOSSES, id, arrivedMs);
    }
    if (last != null && arrivedMs - last.arrivedMs() >= JITTER_MS) {
      forgetEndedProcesses(scope, last);
    }
    if (byScope.containsKey(scope) || makeRoom(byScope)) {
      long intervalMs = last == null ? 0 : arrivedMs - last.arrivedMs();
      byScope.put(scope, new Statement(totals, countedMs, arrivedMs, intervalMs, rising));
    } else {
      router.lose(Counter.EXPORTER_LOSSES_UNCONFIRMED, id, arrivedMs);
    }
  }

  /** In its own stream, or in one that its exporter has left for that. */
  private @Nullable Statement lastOf(Scope scope) {
    return byScope.entrySet().stream()
        .filter(each -> each.getKey().values() == scope.values())
        .filter(
            each ->
                each.getKey().equals(scope)
                    || hasMovedTo.test(each.getKey().stream(), scope.stream()))
        .map(Map.Entry::getValue)
        .max(Comparator.comparingLong(Statement::arrivedMs))
        .orElse(null);
  }

  /** A process that was losing nothing has ended if two rounds of its template have lacked it. */
  private void forgetEndedProcesses(Scope repeated, Statement before) {
    byScope
        .entrySet()
        .removeIf(
            each ->
                each.getKey().stream().equals(repeated.stream())
                    && each.getValue().totals().template() == before.totals().template()
                    && each.getValue().arrivedMs() + each.getValue().intervalMs() + JITTER_MS
                        < before.arrivedMs()
                    && !each.getValue().rising());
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

  /** Null unless the first open epoch needs a statement that has not come. */
  @Nullable Doubt doubt(long drainedMs) {
    List<Statement> awaited = uncovering().filter(each -> drainedMs < endedByMs(each)).toList();
    if (awaited.stream().anyMatch(Statement::rising)) {
      return new Doubt(
          Counter.EXPORTER_DECLARED_LOSSES,
          "the router",
          Math.max(USUAL_INTERVAL_MS, router.delay.idlePatienceMs()));
    }
    if (awaited.isEmpty() && unstated(drainedMs) == 0) {
      return null;
    }
    long latestMs = Epochs.closeMs(router.epochs.first()) + ExportDelay.LONGEST_WAIT_MS;
    boolean due =
        awaited.stream().allMatch(each -> each.arrivedMs() + each.intervalMs() <= latestMs);
    return new Doubt(
        Counter.EXPORTER_LOSSES_UNCONFIRMED, "the router", due ? ExportDelay.LONGEST_WAIT_MS : 0);
  }

  /** If no other statement has followed by then, its process has ended. */
  private static long endedByMs(Statement last) {
    long silenceMs =
        last.intervalMs() == 0
            ? FORGOTTEN_AFTER_MS
            : MISSED_STATEMENTS * Math.max(last.intervalMs(), USUAL_INTERVAL_MS);
    return last.arrivedMs() + silenceMs;
  }

  private Stream<Statement> uncovering() {
    long closeMs = Epochs.closeMs(router.epochs.first());
    return unmoved(byScope).map(Map.Entry::getValue).filter(each -> coveredUntilMs(each) < closeMs);
  }
}
