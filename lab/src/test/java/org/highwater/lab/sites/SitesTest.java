package org.highwater.lab.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class SitesTest {
  @Test
  void eachPairsRoundTripHoldsInBothDirections() {
    assertThat(new Sites(3, List.of(60, 90, 200), 0, false).paths())
        .containsExactlyInAnyOrder(
            new Sites.Path(0, 1, 60),
            new Sites.Path(1, 0, 60),
            new Sites.Path(0, 2, 90),
            new Sites.Path(2, 0, 90),
            new Sites.Path(1, 2, 200),
            new Sites.Path(2, 1, 200));
  }

  @Test
  void aBadLayoutIsRefusedByItsOptionsName() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Sites(0, List.of(90), 0, false))
        .withMessageContaining("--sites");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Sites(3, List.of(60, 90), 0, false))
        .withMessageContaining("3 pairs");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Sites(3, List.of(-1), 0, false))
        .withMessageContaining("--round-trip-ms");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Sites(3, List.of(90), Double.NaN, false))
        .withMessageContaining("--loss-percent");
  }
}
