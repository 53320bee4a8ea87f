package org.highwater.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far the model is explored, and which rule is left out. It is parsed from words such as {@code
 * seats=5 faults=2 allow=CLONE,NEW_MACHINE without=MINIMUM_LOG}.
 *
 * @param terms the highest term, at most 5. The first has a leader
 * @param entries the longest log, at most 6
 * @param faults starts of any kind
 * @param disks how many of those may harm a disk
 * @param stands candidacies in all; 0 leaves them bounded only by the terms
 * @param claims the highest counter that an unseated process takes
 * @param allowed the faults beyond restarts, reboots, and empty or first disks
 * @param order if not empty, the only faults, as in {@code C:CLONE,B:REBOOT}
 */
record Bounds(
    int seats,
    int terms,
    int entries,
    int faults,
    int disks,
    int stands,
    int claims,
    Set<Step.Act> allowed,
    List<String> order,
    Optional<Rule> without) {

  /** The model loses data without any one of these. */
  enum Rule {
    SUSPICION,
    FULL_ROLL_CALL,
    MINIMUM_LOG,
    SECOND_POLL,
    MARK,
    IGNORING_FINS,
    RUNS,
    DROPPING_VOTES,
    DISPLACEMENT,
    MONOTONIC_TIME,
    SAME_ADDRESS,
    /** No rule of recovery, but limit A: faults do not erase the last copy of a fact. */
    LAST_COPY
  }

  static Bounds parse(String words) {
    Map<String, String> given = new HashMap<>();
    Pattern.compile("(\\w+)=(\\S+)")
        .matcher(words)
        .results()
        .forEach(word -> given.put(word.group(1), word.group(2)));
    Bounds bounds =
        new Bounds(
            number(given, "seats", 3),
            number(given, "terms", 2),
            number(given, "entries", 2),
            number(given, "faults", 1),
            number(given, "disks", 1),
            number(given, "stands", 0),
            number(given, "claims", 2),
            take(given, "allow").map(Step.Act::valueOf).collect(Collectors.toSet()),
            take(given, "order").toList(),
            take(given, "without").map(Rule::valueOf).findAny());
    assertThat(given).as("unknown bounds").isEmpty();
    return bounds;
  }

  private static int number(Map<String, String> given, String name, int otherwise) {
    return take(given, name).map(Integer::valueOf).findAny().orElse(otherwise);
  }

  private static Stream<String> take(Map<String, String> given, String name) {
    return Stream.ofNullable(given.remove(name)).flatMap(Pattern.compile(",")::splitAsStream);
  }

  boolean has(Rule rule) {
    return without.orElse(null) != rule;
  }

  /** So many seats include a member of every majority. */
  int enough() {
    return seats - seats / 2;
  }
}
