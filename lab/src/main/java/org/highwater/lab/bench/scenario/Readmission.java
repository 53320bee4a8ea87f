package org.highwater.lab.bench.scenario;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.score.Check;

/**
 * Whether queries that filled the network, and were cancelled, got their room back. Costs follow a
 * sample of moving traffic, so the last few may not fit twice. Some cost thirty times what others
 * do, so it is their cost that is counted, not their number.
 */
final class Readmission {
  /**
   * The fraction of its cost that must fit again. The rest allows for noise in the estimates.
   * Chosen by judgement.
   */
  private static final double SHARE_BACK = 0.9;

  private Readmission() {}

  /** A budget may refuse one only if the others hold nearly as much of it as all did before. */
  static Check check(List<Submission> first, List<Submission> again) {
    double leastShare = 1;
    for (Submission submission : again) {
      if (!submission.isAdmitted()) {
        String budget = requireNonNull(submission.problem()).path("budget").asText();
        double before = reserved(first, budget);
        leastShare = Math.min(leastShare, before > 0 ? reserved(again, budget) / before : 0);
      }
    }
    return Check.of(
        "cancelled capacity comes back",
        !first.isEmpty() && leastShare >= SHARE_BACK,
        "%.1f%% of it; %d of %d fitted again",
        100 * leastShare,
        again.stream().filter(Submission::isAdmitted).count(),
        first.size());
  }

  private static double reserved(List<Submission> submissions, String budget) {
    return submissions.stream()
        .filter(Submission::isAdmitted)
        .mapToDouble(
            submission ->
                requireNonNull(submission.saved()).json().path("cost").path(budget).asDouble())
        .sum();
  }
}
