package org.highwater.lab.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.highwater.core.answer.Answer;
import org.highwater.core.history.Point;

/** What a point of a series is promised to be, given the answers of its step and exact counts. */
public final class SeriesRules {
  private static final double ROUNDING = 1 + 1e-9;

  private SeriesRules() {}

  /**
   * Returns what is wrong with the point, in words.
   *
   * @param answers the last revision of each of the query's epochs in its step
   * @param epsilon the largest that any of them was asked for
   * @param exact each key's true value over one answer's contributors
   * @param keyOf turns a listed key into one of those
   */
  public static <K> List<String> faults(
      Point point,
      List<Answer> answers,
      double epsilon,
      Function<Answer, Map<K, Long>> exact,
      Function<List<Object>, K> keyOf) {
    List<String> faults = new ArrayList<>();
    long gaps = answers.stream().mapToLong(answer -> answer.missing().size()).sum();
    if (point.epochs() != answers.size() || point.gaps() != gaps) {
      faults.add(
          "has %d epochs and %d gaps, and not %d and %d"
              .formatted(point.epochs(), point.gaps(), answers.size(), gaps));
    }
    boolean isOk = answers.stream().allMatch(answer -> answer.status() == Answer.Status.OK);
    double thresholds = answers.stream().mapToDouble(Answer::threshold).sum();
    if (isOk && point.unlistedUpper() > 3 * epsilon * thresholds) {
      faults.add(
          "bounds unlisted keys by %s, with U = %s".formatted(point.unlistedUpper(), thresholds));
    }
    if (point.delta() > ROUNDING * answers.stream().mapToDouble(Answer::delta).sum()) {
      faults.add("has a delta of " + point.delta());
    }
    Map<K, Long> sums = new HashMap<>();
    answers.forEach(
        answer -> exact.apply(answer).forEach((key, value) -> sums.merge(key, value, Long::sum)));
    for (Answer.ListedKey key : point.keys()) {
      Long sum = sums.remove(keyOf.apply(key.key()));
      long value = sum == null ? 0 : sum;
      if (Math.min(value, key.estimate()) < key.lower()
          || Math.max(value, key.estimate()) > key.upper()) {
        faults.add("lists %s, which is truly %d".formatted(key, value));
      }
      if (isOk && key.upper() - key.lower() > 3 * epsilon * (thresholds + key.upper())) {
        faults.add("lists %s too widely, with U = %s".formatted(key, thresholds));
      }
    }
    sums.forEach(
        (key, value) -> {
          if (value > point.unlistedUpper()) {
            faults.add("leaves out %s, at %d over %s".formatted(key, value, point.unlistedUpper()));
          }
        });
    return faults;
  }
}
