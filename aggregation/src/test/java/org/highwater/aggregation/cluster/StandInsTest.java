package org.highwater.aggregation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.Plan;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a1 sends again when the view changes, in three sites of three aggregators. */
class StandInsTest {
  private static final DeviceSet SWITCHES = DeviceSet.parse("0-999");
  private static final List<String> ALL =
      Stream.of("a", "b", "c")
          .flatMap(site -> IntStream.rangeClosed(1, 3).mapToObj(number -> site + number))
          .toList();

  private final SwitchHolders holders = new SwitchHolders("a1");

  @BeforeEach
  void start() {
    List<Member> members =
        ALL.stream()
            .map(
                name ->
                    new Member(name, name, name, name, name, name.endsWith("1"), true)
                        .inSite(name.substring(0, 1)))
            .toList();
    holders.setCatalog(new Catalog(Plan.NONE, SWITCHES, members, Set.of()));
    assertThat(viewWithout()).isEmpty();
  }

  @Test
  void theSwitchesOfALostHolderGoToTheOthersOfItsSite() {
    Map<String, BitSet> standIns = viewWithout("b2");

    assertThat(standIns).containsOnlyKeys("b1", "b3");
    for (int device : SWITCHES.stream().toArray()) {
      List<String> sent =
          ALL.stream()
              .filter(name -> standIns.getOrDefault(name, new BitSet()).get(device))
              .toList();
      assertThat(sent)
          .hasSize(holders.of(device).contains("b2") ? 1 : 0)
          .allMatch(name -> holders.isFirstElsewhere(name, device));
    }
  }

  @Test
  void aLaterChangeSendsNothingTwice() {
    viewWithout("b2");

    assertThat(viewWithout("b2", "c1")).containsOnlyKeys("c2", "c3");
    assertThat(viewWithout("b2")).isEmpty();
    assertThat(viewWithout("b2", "a3")).isEmpty();
  }

  private Map<String, BitSet> viewWithout(String... lost) {
    return holders.setView(
        ALL.stream().filter(name -> !List.of(lost).contains(name)).toList(), SWITCHES::toBitSet);
  }
}
