package org.highwater.coordinator.route;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;

/** An answer about destinations, with the version of the query that it answers. */
record Listing(Query query, Answer answer) {
  /**
   * A key, as its destination and the values of its other parts.
   *
   * @param others as text
   */
  record Target(Prefix prefix, Map<KeyPart, String> others) {
    static Target of(Query query, List<?> values) {
      KeyPart destination = destinationOf(query).orElseThrow();
      Map<KeyPart, String> others = new HashMap<>();
      for (int i = 0; i < values.size(); i++) {
        others.put(query.key().get(i), String.valueOf(values.get(i)));
      }
      String address = requireNonNull(others.remove(destination));
      return new Target(Prefixes.parse(address).orElseThrow(), Map.copyOf(others));
    }

    /** Whether the other parts that both keys have are equal. */
    boolean mayShareTrafficWith(Target other) {
      return others.entrySet().stream()
          .allMatch(
              part ->
                  other
                      .others
                      .getOrDefault(part.getKey(), part.getValue())
                      .equals(part.getValue()));
    }
  }

  /** The part of the key that a route would drop. */
  static Optional<KeyPart> destinationOf(Query query) {
    return query.key().stream()
        .filter(part -> part.field() == Field.DST_IP && !part.isLabel())
        .findFirst();
  }

  static int hostLength(boolean v6) {
    return v6 ? 128 : 32;
  }

  static boolean isHost(Prefix prefix) {
    return prefix.length() == hostLength(prefix.v6());
  }

  /**
   * Whether one query's key holds all that its destination gets of the other's key. That takes the
   * same filter, measure and window, and no other part that the wider key lacks: a flood over many
   * ports would hide from a key with a port.
   */
  static boolean countsPartsOf(Query narrow, Query wide) {
    KeyPart destination = destinationOf(narrow).orElse(null);
    return destination != null
        && narrow.measure().equals(wide.measure())
        && narrow.windowEpochs() == wide.windowEpochs()
        && narrow.filter().equals(wide.filter())
        && narrow.key().stream()
            .allMatch(part -> part.equals(destination) || wide.key().contains(part));
  }

  KeyPart destination() {
    return destinationOf(query).orElseThrow();
  }

  Target targetOf(ListedKey key) {
    return Target.of(query, key.key());
  }

  double thresholdOf(ListedKey key) {
    return requireNonNullElse(key.threshold(), answer.threshold());
  }

  /**
   * The most that an unlisted key can have, or in a range a prefix that contains no listed one. The
   * answer does not state the threshold of an unlisted label, nor the true one of a sampled share.
   */
  double unlistedUpper() {
    if (answer.unlistedUpper() != null) {
      return answer.unlistedUpper();
    }
    boolean isEstimate = answer.total() != null && !answer.sampled().isEmpty();
    return query.threshold().byLabel() != null || isEstimate
        ? Double.POSITIVE_INFINITY
        : (1 + answer.epsilon()) * answer.threshold();
  }

  /** Whether it counts every report that the other does, in each epoch of the other's window. */
  boolean countsAllOf(Listing other) {
    return answer.windowStartEpoch() <= other.answer.windowStartEpoch()
        && LongStream.rangeClosed(other.answer.windowStartEpoch(), other.answer.epoch())
            .allMatch(epoch -> heardIn(epoch).containsAll(other.countedIn(epoch)));
  }

  /** Whether it counts every report of its last epoch that the other does. */
  boolean countsLastEpochAs(Listing other) {
    return heardIn(answer.epoch()).containsAll(other.countedIn(answer.epoch()));
  }

  /** A switch that was left out had sampled none of the traffic, so it hides no host. */
  private DeviceSet heardIn(long epoch) {
    return epoch == answer.epoch() ? countedIn(epoch).plus(answer.leftOut()) : countedIn(epoch);
  }

  private DeviceSet countedIn(long epoch) {
    return answer.contributors().minus(answer.gaps().getOrDefault(epoch, DeviceSet.EMPTY));
  }
}
