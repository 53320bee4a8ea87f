package org.highwater.lab.check;

import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.lab.check.EpochChecks.Outcome;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Load;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.History;
import org.highwater.lab.history.Run;

/** The checker's findings as text: each promise, then each kind of fault, then the failures. */
record VerdictText(
    History history, Conditions conditions, Findings findings, List<Outcome> outcomes) {
  private static final String ROW = "%-26s %6s %6s %9s %9s %9s %7s %7s %8s\n";

  String text(int mostExamples) {
    StringBuilder out = new StringBuilder(heading());
    history.uplinks.stream()
        .max(Comparator.comparingLong(seen -> seen.bytes() / seen.switches()))
        .ifPresentOrElse(
            seen ->
                out.append(
                    format(
                        "the fullest second on an interface had %d bytes, at %s\n",
                        seen.bytes(), seen.process())),
            () ->
                out.append(
                    "no switch had an interface of its own, so only their meters were read\n"));
    out.append('\n');
    for (Promise promise : Promise.values()) {
      if (promise.isOnlySimulated()) {
        continue;
      }
      int broken = findings.broken().getOrDefault(promise, List.of()).size();
      long checked = findings.checked().getOrDefault(promise, 0L);
      out.append(
          format(
              "%-8s %s %-15s %6d of %-8d %s\n",
              broken > 0 ? "BROKEN" : checked > 0 ? "held" : "untested",
              promise.number() == 0 ? " " : promise.number(),
              promise,
              broken,
              checked,
              promise.text()));
    }
    out.append('\n').append(table());
    findings
        .broken()
        .forEach(
            (promise, failures) -> {
              out.append('\n').append(promise).append(":\n");
              failures.stream().limit(mostExamples).forEach(line -> out.append("  " + line + "\n"));
            });
    return out.toString();
  }

  private String heading() {
    Run run = history.run;
    DoubleSummaryStatistics load =
        history.loads.stream().mapToDouble(Load::average).summaryStatistics();
    return format(
        """
        seed %d, %d coordinators, %d switches, %d s, %d faults, load average %.0f (at most %.0f)
        %d queries admitted of %d, %d epochs, %d answers, %d later revisions
        """,
        run.seed(),
        run.coordinators().size(),
        run.honest().size(),
        (run.endMs() - run.startMs()) / 1000,
        count(history.faults),
        load.getAverage(),
        Math.max(0, load.getMax()),
        history.queries.size(),
        history.attempts(Ask.SUBMIT).size(),
        outcomes.size(),
        outcomes.stream().mapToLong(Outcome::answers).sum(),
        history.answers().filter(answer -> answer.name.revision() > 0).count());
  }

  private String table() {
    Map<String, Set<Outcome>> byKind = new TreeMap<>();
    for (Outcome outcome : outcomes) {
      List<Fault> faults = conditions.faultsIn(outcome.epoch());
      for (String kind :
          faults.isEmpty() ? List.of(Conditions.CALM) : faults.stream().map(Fault::kind).toList()) {
        byKind.computeIfAbsent(kind, none -> new HashSet<>()).add(outcome);
      }
    }
    StringBuilder out =
        new StringBuilder(
            format(
                ROW,
                "fault",
                "times",
                "epochs",
                "wait ms",
                "first ms",
                "ready ms",
                "in 0",
                "in last",
                "ok"));
    byKind.forEach((kind, epochs) -> out.append(row(kind, epochs)));
    return out.append(
            """
            wait: the longest at any coordinator that owed the deadline. first: the longest until read
            anywhere, with or without a majority. ready: the longest from a repair to /readyz. in 0, in
            last: the least share of healthy switches in a revision 0, and in a last revision.
            """)
        .toString();
  }

  private String row(String kind, Set<Outcome> epochs) {
    long waitMs = epochs.stream().mapToLong(Outcome::waitMs).max().orElseThrow();
    long readyMs =
        conditions.outages().stream()
            .filter(outage -> outage.fault().kind().equals(kind))
            .mapToLong(o -> Math.min(o.readyMs(), history.run.endMs()) - o.fault().endMs())
            .max()
            .orElse(-1);
    return format(
        ROW,
        kind,
        count(history.faults.stream().filter(fault -> fault.kind().equals(kind)).toList()),
        epochs.size(),
        waitMs < 0 ? "-" : waitMs,
        epochs.stream().mapToLong(Outcome::firstWaitMs).max().orElseThrow(),
        readyMs < 0 ? "-" : readyMs,
        format("%.1f%%", 100 * epochs.stream().mapToDouble(Outcome::share).min().orElseThrow()),
        format(
            "%.1f%%", 100 * epochs.stream().mapToDouble(Outcome::finalShare).min().orElseThrow()),
        format(
            "%.2f%%",
            100.0
                * epochs.stream().mapToLong(Outcome::ok).sum()
                / epochs.stream().mapToLong(Outcome::answers).sum()));
  }

  private static long count(List<Fault> stages) {
    return stages.stream().map(f -> f.number() > 0 ? (Object) f.number() : f).distinct().count();
  }

  private static String format(String pattern, Object... arguments) {
    return String.format(Locale.ROOT, pattern, arguments);
  }
}
