package org.highwater.lab.bench.recorded;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;

/** Compares a streamed answer with the one that a single process makes of the same reports. */
final class Differences {
  /** Variances are added up in any order, which changes the last digits. */
  private static final double TOLERANCE = 1e-6;

  /** Four times the most that a raised cutoff has been seen to take off an epsilon. */
  private static final double MOST_NARROWING = 0.01;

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
      faults.addAll(beyondTheirBounds(streamed, reference));
    } else {
      faults.addAll(inKeys(streamed, reference));
    }
    return faults;
  }

  /** For two answers that were made in different ways, and may differ within their bounds. */
  static List<String> beyondTheirBounds(Answer one, Answer other) {
    return Stream.concat(contradictions(one, other).stream(), contradictions(other, one).stream())
        .toList();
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
      if (expected == null ? !isCutOff(key, reference, streamed) : !isClose(key, expected)) {
        faults.add("it lists %s, and the recording has %s".formatted(key, expected));
      }
    }
    for (ListedKey key : unmatched.values()) {
      if (!isCutOff(key, streamed, reference)) {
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

  /**
   * How many keys an answer has room for depends on the cluster. With less room it leaves out the
   * smallest, or any of those that tie for its last place, and its bound must allow for them.
   */
  private static boolean isCutOff(ListedKey key, Answer without, Answer with) {
    int places = without.keys().size();
    return key.lower() <= (1 + without.epsilon()) * without.threshold()
        && (places == 0 || key.estimate() <= without.keys().getLast().estimate())
        && (places < with.keys().size()
            ? admitsLessRoom(without, with)
            : key.estimate() == without.keys().getLast().estimate() && isOutOfRoom(without));
  }

  /**
   * A higher cutoff usually widens the bound. It can narrow one that is already very wide, since a
   * key's margin shrinks with its size.
   */
  private static boolean admitsLessRoom(Answer shorter, Answer longer) {
    return shorter.epsilon() > longer.epsilon()
        || (isOutOfRoom(shorter) && shorter.epsilon() >= (1 - MOST_NARROWING) * longer.epsilon());
  }

  private static boolean isOutOfRoom(Answer answer) {
    return answer.reason() != null
        && answer.reason().contains("more than " + answer.keys().size() + " keys");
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
