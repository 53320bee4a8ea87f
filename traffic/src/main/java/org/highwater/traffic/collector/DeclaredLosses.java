package org.highwater.traffic.collector;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.ipfix.LossTotals;
import org.jspecify.annotations.Nullable;

/**
 * Follows the running totals of what a router has lost. What a total gains between two statements
 * goes into the bound of every open epoch that it may belong to. A gain that counts no packets or
 * bytes, and a total whose start was not seen, spoil those epochs instead.
 *
 * <p>An epoch needs a statement that covers it. Where that cannot come in time, the operator may
 * state {@link StatedFact#LOSES_NOTHING}, which holds until a total rises. A restart of the switch
 * forgets neither that the router has totals, nor that they have risen.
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

  private static final long STATED = Long.MIN_VALUE;

  // A memo is one of these, a count of templates and a sum of totals. Any preamble is longer.
  private static final String HAS_TOTALS = "01";
  private static final String HAS_LOST = "02";
  private static final int MEMO_DIGITS = 22;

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

  private record Scope(InetAddress sender, long domain, long values) {}

  private final Router router;
  private final Map<Scope, Statement> byScope = new HashMap<>();
  private boolean hasLost;

  /** By template, until when its first record is awaited; {@link #STATED} once that has come. */
  private final Map<Scope, Long> awaitedUntilMs = new HashMap<>();

  // An earlier run knew of so many templates, whose records are awaited until this time.
  private int recalledTemplates;
  private long recalledSum;
  private long recalledUntilMs = Long.MIN_VALUE;

  DeclaredLosses(Router router) {
    this.router = router;
  }

  /**
   * The stream has these templates of totals. They replace any of its domain's that went unused.
   */
  void expect(StreamId id, List<Integer> templates, long nowMs) {
    List<Scope> present =
        templates.stream().map(each -> new Scope(id.sender(), id.domain(), each)).toList();
    awaitedUntilMs
        .entrySet()
        .removeIf(
            each ->
                each.getValue() != STATED
                    && each.getKey().sender().equals(id.sender())
                    && each.getKey().domain() == id.domain()
                    && !present.contains(each.getKey()));
    for (Scope each : present) {
      if (awaitedUntilMs.size() < MAX_SCOPES) {
        awaitedUntilMs.putIfAbsent(each, nowMs + FORGOTTEN_AFTER_MS);
      }
    }
  }

  /** How many templates' first records are awaited. */
  private long unstated(long nowMs) {
    long announced = awaitedUntilMs.values().stream().filter(untilMs -> nowMs < untilMs).count();
    long stated = awaitedUntilMs.values().stream().filter(untilMs -> untilMs == STATED).count();
    return Math.max(announced, nowMs < recalledUntilMs ? recalledTemplates - stated : 0);
  }

  /** What the switch's next run must know, in hex; empty if nothing. */
  String memo(long nowMs) {
    Map<Scope, Statement> present = new HashMap<>(byScope);
    present.values().removeIf(each -> nowMs >= endedByMs(each));
    long unstated = unstated(nowMs);
    long templates =
        unstated
            + present.entrySet().stream()
                .map(
                    each ->
                        new Scope(
                            each.getKey().sender(),
                            each.getKey().domain(),
                            each.getValue().totals().template()))
                .distinct()
                .count();
    if (templates == 0) {
      return "";
    }
    boolean cleared =
        unstated == 0 && present.values().stream().allMatch(each -> each.totals().areZero());
    if (hasLost && !cleared) {
      return "%s%04x%016x".formatted(HAS_LOST, templates, 0);
    }
    return "%s%04x%016x"
        .formatted(HAS_TOTALS, templates, Math.max(sum(), unstated > 0 ? recalledSum : 0));
  }

  /** It rises with any total. */
  private long sum() {
    return byScope.values().stream()
        .map(Statement::totals)
        .mapToLong(each -> each.packets() + each.bytes() + each.records())
        .sum();
  }

  /** Takes an earlier run's {@link #memo}. False if the text is none. */
  boolean recall(String saved, long nowMs) {
    if (saved.length() != MEMO_DIGITS) {
      return false;
    }
    hasLost |= saved.startsWith(HAS_LOST);
    recalledTemplates = HexFormat.fromHexDigits(saved, 2, 6);
    recalledSum = HexFormat.fromHexDigitsToLong(saved, 6, MEMO_DIGITS);
    recalledUntilMs = nowMs + FORGOTTEN_AFTER_MS;
    return true;
  }

  /** Takes totals that were read between these two times. */
  void take(StreamId id, LossTotals totals, long countedMs, long arrivedMs) {
    Scope scope = new Scope(id.sender(), id.domain(), totals.scope());
    byScope.values().removeIf(each -> arrivedMs - each.arrivedMs() > FORGOTTEN_AFTER_MS);
    boolean continuesEarlierRun = arrivedMs < recalledUntilMs && unstated(arrivedMs) > 0;
    awaitedUntilMs.replace(new Scope(id.sender(), id.domain(), totals.template()), STATED);
    Statement last = byScope.get(scope);
    boolean rising = last != null && !totals.equals(last.totals());
    if (last != null && rising) {
      account(id, last, totals, arrivedMs);
    } else if (last == null && !totals.areZero()) {
      router.lose(Counter.EXPORTER_DECLARED_LOSSES, id, arrivedMs);
    }
    if (last != null && arrivedMs - last.arrivedMs() >= JITTER_MS) {
      forgetEndedProcesses(scope, last);
    }
    if (last != null || byScope.size() < MAX_SCOPES) {
      long intervalMs = last == null ? 0 : arrivedMs - last.arrivedMs();
      byScope.put(scope, new Statement(totals, countedMs, arrivedMs, intervalMs, rising));
    }
    hasLost |= continuesEarlierRun && sum() > recalledSum;
  }

  /** A process that was losing nothing has ended if two rounds of its template have lacked it. */
  private void forgetEndedProcesses(Scope repeated, Statement before) {
    byScope
        .entrySet()
        .removeIf(
            each ->
                each.getKey().sender().equals(repeated.sender())
                    && each.getKey().domain() == repeated.domain()
                    && each.getValue().totals().template() == before.totals().template()
                    && each.getValue().arrivedMs() + each.getValue().intervalMs() + JITTER_MS
                        < before.arrivedMs()
                    && !each.getValue().rising());
  }

  private void account(StreamId id, Statement last, LossTotals totals, long nowMs) {
    long packets = totals.packets() - last.totals().packets();
    long bytes = totals.bytes() - last.totals().bytes();
    hasLost |= packets > 0 || bytes > 0 || totals.records() > last.totals().records();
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
    boolean losesNothing = router.settings.states(StatedFact.LOSES_NOTHING) && !hasLost;
    if (losesNothing || (awaited.isEmpty() && unstated(drainedMs) == 0)) {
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

  /** Whether a statement is still to come in time for the first open epoch. */
  boolean expectsStatement(long drainedMs) {
    long latestMs = Epochs.closeMs(router.epochs.first()) + router.delay.idlePatienceMs();
    long unknownMs = router.delay.isFixed() ? USUAL_INTERVAL_MS : CollectorSettings.MAX_DELAY_MS;
    return uncovering()
        .mapToLong(
            each ->
                each.arrivedMs()
                    + (each.intervalMs() == 0 ? unknownMs : each.intervalMs())
                    + JITTER_MS)
        .anyMatch(nextMs -> drainedMs < nextMs && nextMs <= latestMs);
  }

  private Stream<Statement> uncovering() {
    long closeMs = Epochs.closeMs(router.epochs.first());
    return byScope.values().stream().filter(each -> coveredUntilMs(each) < closeMs);
  }
}
