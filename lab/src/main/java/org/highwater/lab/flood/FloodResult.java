package org.highwater.lab.flood;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a trial found.
 *
 * @param notices how many each coordinator's stream gave
 * @param falseNotices those that the exact count refutes
 * @param coordinatorMs the processor time of all coordinators in an epoch; 0 if it is not known
 */
public record FloodResult(
    List<Try> tries, List<Integer> notices, List<String> falseNotices, long coordinatorMs) {

  private static final int TARGET_MS = 2_000;

  /** A flood without an alert has a far longer wait. */
  private static final int NEVER_MS = 3_600_000;

  /**
   * One flood.
   *
   * @param startMs since the start of the first epoch with floods
   * @param waitMs from its first packet to the webhook
   */
  public record Try(boolean spread, long startMs, long waitMs) {
    public boolean isInTime() {
      return waitMs <= TARGET_MS;
    }

    private String shape() {
      return spread ? "spread" : "concentrated";
    }

    private String waitText() {
      return waitMs > NEVER_MS ? "never" : waitMs + " ms";
    }
  }

  /** Whether 19 tries in 20 were, of each shape. */
  public boolean isInTime() {
    return byShape().allMatch(each -> 20 * inTime(each) >= 19L * each.size());
  }

  /** Each with the shortest wait first. */
  private Stream<List<Try>> byShape() {
    return Stream.of(false, true)
        .map(
            spread ->
                tries.stream()
                    .filter(each -> each.spread() == spread)
                    .sorted(Comparator.comparingLong(Try::waitMs))
                    .toList());
  }

  private static long inTime(List<Try> some) {
    return some.stream().filter(Try::isInTime).count();
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>(byShape().map(FloodResult::summary).toList());
    tries.stream()
        .filter(each -> !each.isInTime())
        .forEach(
            each ->
                lines.add(
                    "  late: %s, begun at %d ms: %s"
                        .formatted(each.shape(), each.startMs(), each.waitText())));
    if (!notices.isEmpty()) {
      lines.add("notices on each coordinator: " + notices + "; false ones: " + falseNotices);
    }
    if (coordinatorMs > 0) {
      lines.add("coordinators' processor time an epoch: " + coordinatorMs + " ms");
    }
    return String.join("\n", lines);
  }

  private static String summary(List<Try> sorted) {
    return "%s: %d of %d within 2 s; least %s, median %s, most %s"
        .formatted(
            sorted.getFirst().shape(),
            inTime(sorted),
            sorted.size(),
            sorted.getFirst().waitText(),
            sorted.get(sorted.size() / 2).waitText(),
            sorted.getLast().waitText());
  }
}
