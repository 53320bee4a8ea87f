package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Crash;
import org.highwater.lab.history.Entry.Uplink;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.History;

/** The contract's sentences about the service itself: statuses, budgets, signs of life. */
final class ServiceChecks {
  /** How long a coordinator may take to be ready after a fault ends. Chosen by judgement. */
  private static final long READY_WITHIN_MS = 60_000;

  /** Four of a stream's heartbeats. */
  private static final long LONGEST_SILENCE_MS = 1_000;

  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  ServiceChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
  }

  void run() {
    for (Ask ask : Ask.values()) {
      history.calls(ask).stream().filter(call -> call.status() != 0).forEach(this::checkReply);
    }
    history.calls(Ask.SUBMIT).forEach(this::checkExplained);
    history.replied(Ask.SHOW_CLOCKS).forEach(this::checkClock);
    for (Call largest : history.replied(Ask.EXPLAIN_LARGEST)) {
      JsonNode reply = largest.requiredReply();
      boolean fits = reply.path("verdict").asText().equals("fits");
      findings.check(Promise.LIMITS, fits, "%s", reply.path("detail"));
    }
    history.uplinks.forEach(this::checkUplink);
    for (Crash crash : history.crashes) {
      findings.check(Promise.RECOVERY, false, "%s had ended at %d", crash.process(), crash.atMs());
    }
    conditions.outages().forEach(this::checkRecovery);
    for (long epoch : history.due().keySet()) {
      if (conditions.faultsIn(epoch).isEmpty()) {
        history.run.coordinators().forEach(coordinator -> checkHeartbeat(coordinator, epoch));
      }
    }
  }

  private void checkReply(Call call) {
    boolean explained =
        call.status() < 400
            || (call.reply() != null
                && call.requiredReply().path("status").asInt() == call.status());
    boolean isPositionLost =
        call.ask() == Ask.FOLLOW
            && call.status() == 410
            && history.mayHaveLostItsPlace(call.subject(), call.sentMs());
    boolean isSuspended = call.status() == 401 && history.forcedStarts.mayBeSuspended(call);
    if (call.ask() != Ask.READY && history.forcedStarts.wasSuspended(call)) {
      findings.check(
          Promise.SUSPENDED,
          call.status() == 401 || call.status() == 503,
          "%s answered %s at %d with %d",
          call.coordinator(),
          call.ask(),
          call.sentMs(),
          call.status());
    }
    boolean namesField =
        call.status() != 400 || (explained && call.requiredReply().hasNonNull("field"));
    findings.check(
        Promise.REPLIES,
        (call.ask().allows(call.status()) || isPositionLost || isSuspended)
            && explained
            && namesField,
        "%s answered %s %s at %d with %d %s",
        call.coordinator(),
        call.ask(),
        call.subject(),
        call.sentMs(),
        call.status(),
        call.reply());
  }

  private void checkExplained(Call call) {
    if (call.status() == 201 || call.status() == 422) {
      JsonNode envelope = call.requiredReply().path("envelope");
      findings.check(
          Promise.EXPLAINED,
          call.status() == 201
              ? envelope.path("total").isNumber() && envelope.path("busiest_switch").isNumber()
              : call.requiredReply().hasNonNull("budget"),
          "%s got %d %s",
          call.subject(),
          call.status(),
          call.reply());
    }
  }

  private void checkClock(Call call) {
    long offsetMs = requireNonNull(call.request()).asLong();
    JsonNode shown = call.requiredReply().path("coordinators");
    findings.check(
        Promise.CLOCK_SHOWN,
        shown
            .valueStream()
            .filter(each -> each.path("name").asText().equals(call.subject()))
            .anyMatch(each -> Math.abs(each.path("clock_offset_ms").asLong() - offsetMs) < 500),
        "%s was off by %d ms, and %s showed %s",
        call.subject(),
        offsetMs,
        call.coordinator(),
        shown);
  }

  /** Switches that share a process share its interface, so only their sum can be checked. */
  private void checkUplink(Uplink seen) {
    findings.check(
        Promise.BUDGETS,
        seen.whole() && seen.bytes() * Byte.SIZE <= FivePromises.BITS_PER_SECOND * seen.switches(),
        "%s sent %d bytes in the second up to %d%s",
        seen.process(),
        seen.bytes(),
        seen.untilMs(),
        seen.whole() ? "" : ", or more, since the capture missed packets");
  }

  /** The time counts from the last repair of any coordinator, since it may need the others. */
  private void checkRecovery(Conditions.Outage outage) {
    long repairedMs = outage.fault().endMs();
    for (Fault later : history.faults) {
      if (!later.coordinators().isEmpty()
          && later.startMs() < Math.min(outage.readyMs(), repairedMs + READY_WITHIN_MS)) {
        repairedMs = Math.max(repairedMs, later.endMs());
      }
    }
    long tookMs = Math.min(outage.readyMs(), history.run.endMs()) - repairedMs;
    findings.check(
        Promise.RECOVERY,
        tookMs <= READY_WITHIN_MS,
        "#%d %s: %s was not ready for %d ms",
        outage.fault().number(),
        outage.fault().kind(),
        outage.coordinator(),
        tookMs);
  }

  private void checkHeartbeat(String coordinator, long epoch) {
    NavigableSet<Long> beats = history.heartbeats.getOrDefault(coordinator, new TreeSet<>());
    long previousMs = Epochs.startMs(epoch);
    long longestMs = 0;
    for (long atMs : beats.subSet(previousMs, Epochs.closeMs(epoch))) {
      longestMs = Math.max(longestMs, atMs - previousMs);
      previousMs = atMs;
    }
    longestMs = Math.max(longestMs, Epochs.closeMs(epoch) - previousMs);
    findings.check(
        Promise.HEARTBEAT,
        longestMs <= LONGEST_SILENCE_MS,
        "epoch %d: %s was silent for %d ms",
        epoch,
        coordinator,
        longestMs);
  }
}
