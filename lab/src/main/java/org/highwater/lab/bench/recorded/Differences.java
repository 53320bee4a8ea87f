package org.highwater.lab.bench.recorded;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;

/** Compares a streamed answer with the one that a single process makes of the same reports. */
final class Differences {
  /** Variances are added up in any order, which changes the last digits. */
  private static final double TOLERANCE = 1e-6;

  private Differences() {}

  /**
   * Empty if they agree.
   *
   * @param randomized whether the merge draws its own random numbers for this query, as {@code
   *     CouponCount} does behind a lossy filter. Two right answers then differ, within their bounds
   */
  static List<String> between(Answer streamed, Answer reference, boolean randomized) {
    List<String> faults = new ArrayList<>();
    if (!streamed.contributors().equals(reference.contributors())) {
      faults.add("it names contributors that have no report for this query");
    }
    if (!Objects.equals(streamed.total(), reference.total())
        || !isClose(streamed.threshold(), reference.threshold())) {
      faults.add(
          "total is %s, and %s in the recording".formatted(streamed.total(), reference.total()));
    }
    if (streamed.traffic() != null && !streamed.traffic().equals(reference.traffic())) {
      faults.add(
          "it matched %s, and the recording %s".formatted(streamed.traffic(), reference.traffic()));
    }
    if (randomized) {
      faults.addAll(contradictions(streamed, reference));
      faults.addAll(contradictions(reference, streamed));
    } else {
      faults.addAll(inKeys(streamed, reference));
    }
    return faults;
  }

  /** The keys of one answer whose intervals the other answer rules out. */
  private static List<String> contradictions(Answer one, Answer other) {
    Map<List<Object>, ListedKey> listed = byKey(other);
    double mostIfUnlisted = (1 + other.epsilon()) * other.threshold();
    List<String> faults = new ArrayList<>();
    for (ListedKey key : one.keys()) {
      ListedKey same = listed.get(key.key());
      if (key.lower() > (same == null ? mostIfUnlisted : same.upper())) {
        faults.add("it and the recording disagree: %s against %s".formatted(key, same));
      }
    }
    return faults;
  }

  private static Map<List<Object>, ListedKey> byKey(Answer answer) {
    Map<List<Object>, ListedKey> listed = new HashMap<>();
    answer.keys().forEach(key -> listed.put(key.key(), key));
    return listed;
  }

  private static List<String> inKeys(Answer streamed, Answer reference) {
    List<String> faults = new ArrayList<>();
    Map<List<Object>, ListedKey> unmatched = byKey(reference);
    for (ListedKey key : streamed.keys()) {
      ListedKey expected = unmatched.remove(key.key());
      if (expected == null ? !mayLack(key, reference, streamed) : !isClose(key, expected)) {
        faults.add("it lists %s, and the recording has %s".formatted(key, expected));
      }
    }
    for (ListedKey key : unmatched.values()) {
      if (!mayLack(key, streamed, reference)) {
        faults.add("it leaves out %s, which the recording has".formatted(key));
      }
    }
    if (streamed.keys().size() == reference.keys().size()
        && streamed.epsilon() < reference.epsilon() * (1 - TOLERANCE)) {
      faults.add(
          "epsilon is %s, and %s in the recording"
              .formatted(streamed.epsilon(), reference.epsilon()));
    }
    return faults;
  }

  private static boolean mayLack(ListedKey key, Answer without, Answer with) {
    return isCutOff(key, without, with) || lostATie(key, without);
  }

  /**
   * When room ends among keys with one and the same interval, any of them may be listed. The bound
   * must then allow for the upper end of those that are not.
   */
  private static boolean lostATie(ListedKey key, Answer without) {
    return !without.keys().isEmpty()
        && isClose(key, without.keys().getLast())
        && key.upper() <= (1 + without.epsilon()) * without.threshold() * (1 + TOLERANCE);
  }

  /**
   * How many keys an answer has room for depends on the cluster. With less room it leaves out the
   * smallest, and states a wider bound that allows for them.
   */
  private static boolean isCutOff(ListedKey key, Answer shorter, Answer longer) {
    return shorter.epsilon() > longer.epsilon()
        && key.lower() <= (1 + shorter.epsilon()) * shorter.threshold()
        && (shorter.keys().isEmpty() || key.estimate() <= shorter.keys().getLast().estimate());
  }

  private static boolean isClose(ListedKey one, ListedKey other) {
    return isClose(one.estimate(), other.estimate())
        && isClose(one.lower(), other.lower())
        && isClose(one.upper(), other.upper());
  }

  private static boolean isClose(double one, double other) {
    return Math.abs(one - other) <= TOLERANCE * Math.abs(other);
  }
}
