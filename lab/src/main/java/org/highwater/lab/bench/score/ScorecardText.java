package org.highwater.lab.bench.score;

import java.util.List;
import java.util.Locale;

/** A report for people. The last line has the key figures, in a form that scripts can read. */
final class ScorecardText {
  private static final double MB = 1 << 20;

  private final StringBuilder text = new StringBuilder();

  private ScorecardText() {}

  static String of(Scorecard report) {
    ScorecardText table = new ScorecardText();
    Figures figures = report.figures();
    table.reasons("not ok", figures.degradedReasons());
    table.reasons("refused", figures.refusalReasons());
    table.reasons("failed", figures.failures());
    figures.wrongAnswers().forEach(wrong -> table.line("WRONG %s", wrong));
    figures.missingAnswers().forEach(missing -> table.line("MISSING %s", missing));
    table.line("");
    table.checks(report.promises());
    table.checks(report.criteria());
    table.line("");
    table.setting(report);
    table.service(figures);
    table.usage(figures.usage());
    if (report.backlogs() != null) {
      table.backlogs(report.backlogs());
    }
    table.summary(report);
    return table.text.toString().replace("Infinity", "inf").replace("NaN", "-");
  }

  private void setting(Scorecard report) {
    Figures figures = report.figures();
    row(
        "run",
        "%s on %s%s",
        report.scenario(),
        figures.workload(),
        report.recorded() ? ", recorded" : "");
    row(
        "",
        "%d epochs, %d coordinators, %d healthy switches, %d clients; %s",
        figures.epochs(),
        report.coordinators(),
        figures.healthySwitches(),
        figures.clients(),
        report.machine());
  }

  private void service(Figures figures) {
    row(
        "admitted",
        "%d of %d in %.1f s; churn %d of %d",
        figures.mix().admitted(),
        figures.mix().offered(),
        figures.admitMs() / 1000,
        figures.churn().admitted(),
        figures.churn().offered());
    spread("reply to a query", figures.replyMs());
    spread("  during churn", figures.churnReplyMs());
    Figures.Answers answers = figures.answers();
    row(
        "answers ok",
        "%.3f%% of %,d; %,d revisions; %d not ok in warm-up",
        100 * answers.shareOk(),
        answers.due(),
        answers.revisions(),
        answers.notOkInWarmUp());
    row(
        "contributing",
        "%.3f%% of switches, %.3f%% of traffic, %.3f%% of the busiest",
        100 * figures.contributing().switches(),
        100 * figures.contributing().traffic(),
        100 * figures.contributing().busiest());
    spread("wait", figures.waitMs());
    spread("  any answer read", figures.readMs());
    spread("  until proposed", figures.proposedMs());
    figures.series().stream()
        .findFirst()
        .ifPresent(
            first ->
                row(
                    "first epoch",
                    "read by %.0f ms, with %.3f%% of switches",
                    first.readMs().max(),
                    100 * first.contributing().switches()));
  }

  private void usage(Usage usage) {
    row(
        "coordinators",
        "%,.0f ms CPU an epoch (the busiest %.0f%% busy); %,.0f MB memory, %,.0f MB disk each",
        usage.coordinatorCpuMsPerEpoch(),
        100 * usage.busiestCoordinatorBusy(),
        usage.coordinatorResidentBytes() / MB,
        usage.coordinatorDiskBytes() / MB);
    row(
        "switch processes",
        "%,.0f ms CPU an epoch; the largest %,.0f MB; %,.0f counters at the peak",
        usage.switchCpuMsPerEpoch(),
        usage.switchProcessResidentBytes() / MB,
        usage.countersPeak());
    row(
        "upstream",
        "%,.0f bytes an epoch; the busiest switch %,.0f, and %,.0f in its peak second",
        usage.upstreamBytesPerEpoch(),
        usage.busiestSwitchUpstreamBytesPerEpoch(),
        usage.upstreamBytesPerSecondPeak());
  }

  private void backlogs(Backlogs backlogs) {
    for (Backlogs.Recovery each : backlogs.recoveries()) {
      row(
          "backlog",
          "of %s was in revisions %,.1f s after its end",
          each.fault(),
          each.tookMs() / 1e3);
    }
    for (Backlogs.Epoch each : backlogs.series()) {
      if (each.lackedInFirst() + each.lackedInLast() > 0
          || each.shareOkLast() < each.shareOkFirst()) {
        row(
            "epoch " + each.epoch(),
            "first answers lack %d, %.1f%% ok; last revisions lack %d, %.1f%% ok  %.40s",
            each.lackedInFirst(),
            100 * each.shareOkFirst(),
            each.lackedInLast(),
            100 * each.shareOkLast(),
            each.lacking());
      }
    }
  }

  private void summary(Scorecard report) {
    Figures figures = report.figures();
    line("");
    line(
        "%s admitted=%d/%d ok=%.3f%% switches=%.3f%% traffic=%.3f%% wrong=%d missing=%d"
            + " wait_p50_ms=%.0f wait_p99_ms=%.0f wait_max_ms=%.0f read_p99_ms=%.0f"
            + " admit_ms=%.0f reply_p99_ms=%.0f cpu_ms=%.0f upstream_bytes=%.0f read_max_ms=%.0f"
            + " fewest_switches=%.3f%% reports=%s",
        !report.keptPromises() ? "BROKEN" : report.metCriteria() ? "PASSED" : "FAILED",
        figures.mix().admitted(),
        figures.mix().offered(),
        100 * figures.answers().shareOk(),
        100 * figures.contributing().switches(),
        100 * figures.contributing().traffic(),
        figures.answers().wrong(),
        figures.answers().missing(),
        figures.waitMs().p50(),
        figures.waitMs().p99(),
        figures.waitMs().max(),
        figures.readMs().p99(),
        figures.admitMs(),
        figures.replyMs().p99(),
        figures.usage().coordinatorCpuMsPerEpoch(),
        figures.usage().upstreamBytesPerEpoch(),
        figures.readMs().max(),
        100 * figures.leastInAnEpoch(epoch -> epoch.contributing().switches()),
        report.recorded() ? "recorded" : "live");
  }

  private void checks(List<Check> checks) {
    for (Check check : checks) {
      line("%s  %s: %s", check.passed() ? "pass" : "FAIL", check.what(), check.seen());
    }
  }

  private void reasons(String heading, List<Figures.Reason> reasons) {
    reasons.forEach(reason -> line("%s, %d like %s", heading, reason.count(), reason.example()));
  }

  private void spread(String name, Quantiles ms) {
    row(name, "p50 %,.0f ms, p99 %,.0f ms, max %,.0f ms", ms.p50(), ms.p99(), ms.max());
  }

  private void row(String name, String format, Object... values) {
    line("%-18s %s", name, String.format(Locale.ROOT, format, values));
  }

  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
