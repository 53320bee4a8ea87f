package org.highwater.lab.check;

import java.util.HashMap;
import java.util.Map;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.History;
import org.highwater.lab.history.PublishedAnswer;

/** What a coordinator must do while it has a majority, and must not do without one. */
final class MajorityChecks {
  /** A fault's times only enclose it, and a coordinator needs a while to notice silence. */
  private static final long MARGIN_MS = 3_000;

  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  MajorityChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
  }

  void run() {
    checkReadable();
    for (Fault fault : history.faults) {
      if (fault.kind().startsWith("no-majority")) {
        checkSilent(fault.startMs() + MARGIN_MS, fault.endMs() - MARGIN_MS);
      }
    }
  }

  /** Waits are timed on streams, so without this a coordinator could answer every GET with 503. */
  private void checkReadable() {
    Map<String, PublishedAnswer> byPath = new HashMap<>();
    history
        .answers()
        .filter(a -> a.name.revision() == 0)
        .forEach(a -> byPath.put(a.name.toString(), a));
    for (Call read : history.calls(Ask.READ)) {
      PublishedAnswer known = byPath.get(read.subject());
      if (known != null
          && read.sentMs() > known.closeMs() + Epochs.DEADLINE_MS
          && read.receivedMs()
              < Math.min(history.run.endMs(), known.closeMs() + QueryChecks.RETENTION_MS)
          && conditions
              .majority(read.sentMs() - Epochs.DEADLINE_MS, read.receivedMs())
              .contains(read.coordinator())) {
        findings.check(
            Promise.READABLE,
            read.status() == 200
                || (read.status() == 410
                    && history.forcedStarts.mayBeLost(known, read.receivedMs())),
            "%s said %d for %s at %d",
            read.coordinator(),
            read.status(),
            read.subject(),
            read.sentMs());
      }
    }
  }

  private void checkSilent(long fromMs, long untilMs) {
    history
        .answers()
        .filter(answer -> answer.closeMs() > fromMs && answer.closeMs() < untilMs)
        .forEach(
            answer ->
                findings.check(
                    Promise.NO_MAJORITY,
                    answer.firstReadMs > untilMs,
                    "%s was read at %d",
                    answer.name,
                    answer.firstReadMs));
    for (Call call : history.calls(Ask.READY)) {
      if (call.sentMs() > fromMs && call.receivedMs() < untilMs) {
        findings.check(
            Promise.NO_MAJORITY,
            call.status() != 200,
            "%s said ready at %d",
            call.coordinator(),
            call.sentMs());
      }
    }
    history.heartbeats.forEach(
        (coordinator, beats) -> {
          Long atMs = beats.higher(fromMs);
          findings.check(
              Promise.NO_MAJORITY,
              atMs == null || atMs >= untilMs,
              "%s sent a comment at %d",
              coordinator,
              atMs);
        });
  }
}
