package org.highwater.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PlacementTest {
  @Property(seed = "1")
  void eachSwitchHasEveryCoordinatorOnceInItsOrder(
      @ForAll @IntRange(max = 1 << 20) int device, @ForAll @IntRange(min = 1, max = 12) int count) {
    assertThat(of(count).order(device, List.of()))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, count).mapToObj(PlacementTest::address).toList());
  }

  @Property(seed = "1")
  void aLostCoordinatorsSwitchesAreSpreadEvenlyOverTheOthers(
      @ForAll @IntRange(min = 2, max = 11) int count) {
    int each = Placement.DEALT_IDS / (count * (count - 1));
    int fleet = each * count * (count - 1);
    for (int heir = 1; heir < count; heir++) {
      int index = heir;
      assertThat(
              IntStream.range(0, fleet)
                  .filter(device -> of(count).order(device, List.of()).indexOf(address(0)) == 0)
                  .filter(
                      device -> of(count).order(device, List.of()).indexOf(address(index)) == 1))
          .hasSize(each);
    }
  }

  @Property(seed = "1")
  void aLostCoordinatorsSwitchesInALargeFleetAreSpreadEvenlyButForChance(
      @ForAll @IntRange(min = 2, max = 12) int count) {
    Placement placement = of(count);
    double each = 20_000.0 / (count * (count - 1));
    Map<List<String>, Long> byHomeAndHeir =
        IntStream.range(0, 20_000)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    device -> placement.order(device, List.of()).subList(0, 2),
                    Collectors.counting()));
    assertThat(byHomeAndHeir.values())
        .hasSize(count * (count - 1))
        .allMatch(switches -> Math.abs(switches - each) < 4.5 * Math.sqrt(each));
  }

  @Property(seed = "1")
  void anAggregatorThatJoinsOrLeavesMovesOnlyItsOwnSwitches(
      @ForAll @IntRange(min = Placement.DEALT_IDS, max = 1 << 20) int device,
      @ForAll @IntRange(max = 5) int changed) {
    List<String> others =
        of(6).order(device, List.of()).stream().filter(at -> !at.equals(address(changed))).toList();
    assertThat(new Placement(others).order(device, List.of())).isEqualTo(others);
  }

  @Property(seed = "1")
  void aSwitchHasItsHomeAndFirstStandbyInItsSiteAndALastOneInTheNextNearest(
      @ForAll @IntRange(max = 1 << 20) int device,
      @ForAll @IntRange(min = 6, max = 12) int count,
      @ForAll @IntRange(min = 1, max = 2) int failures) {
    Placement placement = inThreeSites(count, failures);
    assertThat(placement.holders(device, List.of("s1", "unknown", "s0")))
        .doesNotHaveDuplicates()
        .extracting(placement::siteOf)
        .containsExactly("s1", "s1", "s0");
  }

  @Property(seed = "1")
  void aSwitchWhoseSiteHasOneAggregatorHasAllItsStandbysElsewhere(
      @ForAll @IntRange(max = 1 << 20) int device) {
    Placement five = inThreeSites(5, 2);
    Placement three = inThreeSites(3, 1);
    assertThat(five.holders(device, List.of("s2", "s1")))
        .extracting(five::siteOf)
        .containsExactly("s2", "s1", "s1");
    assertThat(three.holders(device, List.of("s2", "s1")))
        .extracting(three::siteOf)
        .containsExactly("s2", "s1");
  }

  private static Placement inThreeSites(int count, int failures) {
    return new Placement(
        IntStream.range(0, count)
            .boxed()
            .collect(Collectors.toMap(PlacementTest::address, index -> "s" + index % 3)),
        failures);
  }

  private static Placement of(int count) {
    return new Placement(IntStream.range(0, count).mapToObj(PlacementTest::address).toList());
  }

  private static String address(int index) {
    return "host:" + (7_100 + index);
  }
}
