package org.highwater.coordinator.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RangeRunsTest {
  private static final List<Set<String>> CARPET =
      List.of(
          Set.of("10.0.0.0/23"),
          Set.of("10.0.0.0/24"),
          Set.of("10.0.1.0/24"),
          Set.of("10.0.0.0/24", "10.0.1.0/24"));

  @Property(seed = "1", tries = 200)
  void aCarpetThatMovesBetweenAPrefixAndItsHalvesGetsARouteWithinSixWindows(
      @ForAll @IntRange(min = 1, max = 15) int window, @ForAll long seed) {
    Random random = new Random(seed);
    List<Set<String>> answers = new ArrayList<>();
    while (answers.size() <= 6 * window) {
      answers.addAll(
          Collections.nCopies(1 + random.nextInt(window), CARPET.get(random.nextInt(4))));
    }

    assertThat(raised(answers.subList(0, 6 * window + 1), window)).isNotEmpty();
  }

  /** Each flood narrows to its host within a window, and widens again as it leaves the window. */
  @Property(seed = "1", tries = 200)
  void floodsOnOneHostInsideAListedPrefixRaiseNoPrefixBetweenTheTwo(
      @ForAll @IntRange(min = 1, max = 15) int window, @ForAll long seed) {
    Random random = new Random(seed);
    String wide = "10.0.0.0/16";
    String host = "10.0.0.0/32";
    List<Set<String>> answers = new ArrayList<>();
    for (int flood = 0; flood < 4; flood++) {
      answers.addAll(Collections.nCopies(1 + random.nextInt(3 * window), Set.of(wide)));
      List<Set<String>> narrowing =
          random
              .ints(1 + random.nextInt(window), 22, 25)
              .sorted()
              .mapToObj(length -> Set.of("10.0.0.0/" + length))
              .toList();
      answers.addAll(narrowing);
      answers.addAll(Collections.nCopies(1 + random.nextInt(3 * window), Set.of(host)));
      answers.addAll(narrowing.reversed());
    }

    assertThat(raised(answers, window)).isSubsetOf(wide, host);
  }

  private static List<String> raised(List<Set<String>> answers, int window) {
    RangeRuns runs =
        new RangeRuns(
            epoch -> epoch < 0 ? Optional.empty() : Optional.of(answers.get((int) epoch)));
    return IntStream.range(0, answers.size())
        .boxed()
        .flatMap(
            epoch ->
                answers.get(epoch).stream()
                    .filter(key -> runs.ownStart(key, epoch, window + 1, 0).isPresent()))
        .toList();
  }
}
