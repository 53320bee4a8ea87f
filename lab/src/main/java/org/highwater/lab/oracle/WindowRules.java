package org.highwater.lab.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.Query;

/**
 * What the contract asks of one query's windows taken together: where they start, and what they
 * keep.
 */
public final class WindowRules {
  /** What a revision counts is owed to the windows that are proposed more than this after it. */
  private static final long REVISION_GRACE_MS = 3_000;

  /** One revision, and a time by which it was surely published. */
  public record Published(Answer answer, long byMs) {}

  private WindowRules() {}

  /**
   * @param restarts the epochs from which an edit or a lowered limit lets a window start again
   * @param revisions any of the query's, in any order
   */
  public static List<String> faults(
      Query query, long firstEpoch, Set<Long> restarts, List<Published> revisions) {
    NavigableMap<Long, List<Published>> byEpoch =
        revisions.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.answer().epoch(), TreeMap::new, Collectors.toList()));
    List<String> faults = new ArrayList<>();
    for (Published revision : revisions) {
      Answer answer = revision.answer();
      long start = answer.windowStartEpoch();
      long due = Math.max(firstEpoch, answer.epoch() - query.windowEpochs() + 1);
      if (start != due && !(start > due && start <= answer.epoch() && restarts.contains(start))) {
        faults.add("%s starts with epoch %d, and not %d".formatted(name(answer), start, due));
      } else {
        byEpoch.subMap(start, answer.epoch()).values().stream()
            .flatMap(List::stream)
            .filter(
                earlier ->
                    earlier.answer().revision() == 0
                        || answer.publishedAtMs() > earlier.byMs() + REVISION_GRACE_MS)
            .flatMap(earlier -> dropped(earlier.answer(), answer))
            .findFirst()
            .ifPresent(faults::add);
      }
    }
    return faults;
  }

  private static Stream<String> dropped(Answer earlier, Answer later) {
    CountedReports kept = CountedReports.of(later);
    return CountedReports.of(earlier)
        .byEpoch()
        .tailMap(later.windowStartEpoch())
        .entrySet()
        .stream()
        .filter(counted -> !kept.in(counted.getKey()).containsAll(counted.getValue()))
        .map(
            counted ->
                "%s lacks %s in epoch %d, which %s counted"
                    .formatted(
                        name(later),
                        counted.getValue().minus(kept.in(counted.getKey())),
                        counted.getKey(),
                        name(earlier)));
  }

  private static String name(Answer answer) {
    return "q-%d epoch %d revision %d".formatted(answer.query(), answer.epoch(), answer.revision());
  }
}
