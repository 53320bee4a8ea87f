package org.highwater.lab.bench.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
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

  /**
   * One query can be over a tenth of the whole cost. Its refusal shows no loss of capacity if the
   * room that it found, with what was taken before it, is this fraction of what there had been.
   * That room must also hold {@link #SHARE_BACK} of the whole, since later queries can fill it and
   * hide a loss.
   */
  private static final double ROOM_BACK = 0.95;

  private Readmission() {}

  /** A budget may refuse one only if the others hold nearly as much of it as all did before. */
  static Check check(List<Submission> first, List<Submission> again) {
    double leastShare = 1;
    for (int i = 0; i < again.size(); i++) {
      Submission submission = again.get(i);
      if (!submission.isAdmitted() && !foundItsRoom(first, again, i)) {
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

  private static boolean foundItsRoom(List<Submission> first, List<Submission> again, int refused) {
    JsonNode problem = requireNonNull(again.get(refused).problem());
    String budget = problem.path("budget").asText();
    double before = reserved(first.subList(0, refused + 1), budget);
    double free = problem.path("available").asDouble();
    double room = reserved(again.subList(0, refused), budget) + free;
    return before > 0
        && free > 0
        && free <= problem.path("needed").asDouble()
        && room >= ROOM_BACK * before
        && room >= SHARE_BACK * reserved(first, budget);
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
