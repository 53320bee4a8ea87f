package org.highwater.lab.bench.score;

import java.util.List;
import java.util.Locale;
import org.highwater.core.plan.Budgets;

/** One thing that a run had to show, and what was seen of it. */
public record Check(String what, boolean passed, String seen) {
  public static Check of(String what, boolean passed, String format, Object... values) {
    return new Check(what, passed, String.format(Locale.ROOT, format, values));
  }

  /** What every run must show, whatever its scenario. */
  public static List<Check> promises(Outcome outcome, Figures figures) {
    Figures.Answers answers = figures.answers();
    Usage whole = Usage.of(outcome.readings(), 0, Long.MAX_VALUE);
    return List.of(
        of(
            "no wrong answer",
            answers.wrong() == 0,
            "%d wrong; %,d checked for form and planted keys, %,d whole in %d epochs",
            answers.wrong(),
            answers.checkedInFormAndPlantedKeys(),
            answers.checkedExactly(),
            answers.epochsCheckedExactly()),
        of(
            "no missing answer",
            answers.missing() == 0 && answers.due() > 0,
            "%d missing of %,d",
            answers.missing(),
            outcome.dues().size()),
        of(
            "no failed request",
            outcome.failures().isEmpty(),
            "%d failed",
            outcome.failures().size()),
        of(
            "at most 64,000 counters",
            whole.countersPeak() <= Budgets.COUNTERS,
            "%,.0f at the peak",
            whole.countersPeak()),
        of(
            "at most 250,000 bytes upstream in a second",
            whole.upstreamBytesPerSecondPeak() <= Budgets.UPLINK_BYTES_PER_SECOND,
            "%,.0f at the peak",
            whole.upstreamBytesPerSecondPeak()));
  }
}
