package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;

/** A member's site is the first letter of its name. */
class LeaderPlacementTest {
  private static final long FIRST_EPOCH = 1_000;

  private final Map<String, Integer> roundTripsMs =
      new HashMap<>(Map.of("ab", 90, "ac", 90, "bc", 90, "aa", 0, "bb", 0));
  private final Set<String> unfit = new HashSet<>();
  private final List<Member> members =
      Stream.of("a1", "a2", "b1", "b2", "c1")
          .map(name -> new Member(name, "", "", "", "", true, true, name.substring(0, 1)))
          .toList();

  private OptionalInt between(String from, String to) {
    String pair = "" + from.charAt(0) + to.charAt(0);
    Integer ms =
        roundTripsMs.getOrDefault(pair, roundTripsMs.get("" + to.charAt(0) + from.charAt(0)));
    return ms == null ? OptionalInt.empty() : OptionalInt.of(ms);
  }

  /** Each move in a hundred seconds for which that member leads, with its time in ms. */
  private List<String> movesFrom(String leader) {
    LeaderPlacement placement =
        new LeaderPlacement(leader, this::between, name -> !unfit.contains(name));
    List<String> moves = new ArrayList<>();
    for (int ms = 0; ms < 100_000; ms += 10) {
      String when = " at " + ms;
      placement
          .betterLeader(members, Epochs.startMs(FIRST_EPOCH) + ms)
          .ifPresent(to -> moves.add(to + when));
    }
    return moves;
  }

  @Test
  void aLoneLeaderHandsOverToALargerSiteAfterADeadlineAndRetriesAMinuteLater() {
    assertThat(movesFrom("c1")).containsExactly("a1 at 8000", "a1 at 68000");
  }

  @Test
  void theLeadStaysAmongSitesThatAreAboutAsQuick() {
    roundTripsMs.put("ac", 87);

    assertThat(movesFrom("a2")).isEmpty();
    assertThat(movesFrom("b1")).isEmpty();
  }

  @Test
  void theLeadMovesToTheSiteInTheMiddleHoweverSmall() {
    roundTripsMs.put("ab", 180);

    assertThat(movesFrom("a1")).first().isEqualTo("c1 at 8000");
    assertThat(movesFrom("c1")).isEmpty();
  }

  @Test
  void theLeadNeverMovesToAVoterThatIsUnfit() {
    unfit.add("a1");

    assertThat(movesFrom("c1")).first().isEqualTo("b1 at 8000");
  }

  @Test
  void theLeadStaysWhileDistancesAreUnknown() {
    roundTripsMs.clear();

    assertThat(movesFrom("c1")).isEmpty();
  }
}
