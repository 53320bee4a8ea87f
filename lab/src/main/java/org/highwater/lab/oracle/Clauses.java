package org.highwater.lab.oracle;

import static java.util.Objects.requireNonNull;

import inet.ipaddr.IPAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.Rank;

/**
 * The contract's three clauses on accuracy, the ranks, and the exactness of {@code total} unless it
 * rests on samples.
 */
public final class Clauses {
  private Clauses() {}

  /**
   * Tells which prefixes of a range contain a listed one. A prefix that is due to be listed is
   * excused by that alone. One inside a listed prefix contains none, so the same rule finds a
   * listing that is too wide.
   */
  private static final class Nesting {
    /** Of each prefix that strictly contains a listed one, its family and its bits as text. */
    private final Set<String> around = new HashSet<>();

    /**
     * @param wellFormed other listed keys are passed over
     */
    Nesting(Set<List<Object>> listed, Set<List<Object>> wellFormed) {
      for (List<Object> key : listed) {
        String bits = wellFormed.contains(key) ? bitsOf(key) : "";
        for (int length = 1; length < bits.length(); length++) {
          around.add(bits.substring(0, length));
        }
      }
    }

    boolean containsListed(List<Object> key) {
      return !around.isEmpty() && around.contains(bitsOf(key));
    }

    private static String bitsOf(List<Object> key) {
      String text = (String) key.getFirst();
      IPAddress address = requireNonNull(Projection.addressOf(text));
      int length = Integer.parseInt(text.substring(text.indexOf('/') + 1));
      return (address.isIPv6() ? "6" : "4") + address.toBinaryString().substring(0, length);
    }
  }

  /** Empty if the answer is true to the bound that it states. */
  public static List<String> faults(Answer answer, Truth truth) {
    List<String> faults = faultsAmong(answer, truth, key -> true);
    if (answer.sampled().isEmpty() && !Objects.equals(answer.total(), truth.total())) {
      faults.add(0, "total is " + answer.total() + " but should be " + truth.total());
    }
    for (ListedKey listed : answer.keys()) {
      Long value = truth.values().get(listed.key());
      if (value != null) {
        rankFault(listed, value, truth.values().values()).ifPresent(faults::add);
      }
    }
    return faults;
  }

  /**
   * Says how a key's stated rank misses its true one, if it does.
   *
   * @param values of at least the listed keys and those above {@code unlisted_upper}
   */
  public static Optional<String> rankFault(ListedKey listed, long value, Collection<Long> values) {
    Rank stated = listed.rank();
    if (stated == null) {
      return Optional.empty();
    }
    long rank = 1 + values.stream().filter(other -> other > value).count();
    return rank < stated.best() || (stated.worst() != null && rank > stated.worst())
        ? Optional.of("%s has rank %d, outside %s".formatted(listed.key(), rank, stated))
        : Optional.empty();
  }

  /** For a truth that is known only for some keys. */
  static List<String> faultsAmong(Answer answer, Truth truth, Predicate<List<Object>> known) {
    List<String> faults = new ArrayList<>();

    Set<List<Object>> listed = new HashSet<>();
    for (ListedKey entry : answer.keys()) {
      listed.add(entry.key());
      Long value = truth.values().get(entry.key());
      double threshold = truth.thresholdOf(entry.key());
      if (!known.test(entry.key())) {
        continue;
      }
      if (value == null) {
        faults.add(entry.key() + " is not a key of this query as the contract writes it");
      } else if (value < (1 - answer.epsilon()) * threshold) {
        faults.add(entry.key() + " is listed at " + relative(value, answer, threshold));
      } else if (entry.threshold() != null && Math.abs(entry.threshold() / threshold - 1) > 1e-9) {
        faults.add(
            "%s states the threshold %s, and has %s"
                .formatted(entry.key(), entry.threshold(), threshold));
      } else if (value < entry.lower() || value > entry.upper()) {
        faults.add(
            "%s is %d, outside [%s, %s]"
                .formatted(entry.key(), value, entry.lower(), entry.upper()));
      }
    }
    Nesting nesting = new Nesting(truth.isNested() ? listed : Set.of(), truth.values().keySet());
    listed.stream()
        .filter(nesting::containsListed)
        .forEach(key -> faults.add(key + " contains another listed prefix"));
    Double unlistedUpper = answer.unlistedUpper();
    truth
        .values()
        .forEach(
            (key, value) -> {
              double threshold = truth.thresholdOf(key);
              double most =
                  unlistedUpper == null ? (1 + answer.epsilon()) * threshold : unlistedUpper;
              if (value > most
                  && known.test(key)
                  && !listed.contains(key)
                  && !nesting.containsListed(key)) {
                faults.add(
                    key
                        + " is left out at "
                        + (unlistedUpper == null
                            ? relative(value, answer, threshold)
                            : value + ", above an unlisted_upper of " + most));
              }
            });
    return faults;
  }

  private static String relative(long value, Answer answer, double threshold) {
    return "%d, %.4f times the threshold, with epsilon %s"
        .formatted(value, value / threshold, answer.epsilon());
  }
}
