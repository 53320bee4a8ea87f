package org.highwater.agent.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.Test;

class RouteTest {
  private final Route home = heard(false);

  @Test
  void aSlowOrSilentHomeIsLeftForAStandbyThatKeepsUp() {
    assertThat(home.shouldYieldTo(heard(false), false, 700)).isFalse();
    assertThat(home.shouldYieldTo(heard(false), true, 700)).isTrue();
    assertThat(home.shouldYieldTo(heard(false), false, 900)).isTrue();
  }

  @Test
  void onlyOneThatIsGoneIsLeftForAStrainedStandby() {
    assertThat(home.shouldYieldTo(heard(true), true, 2_000)).isFalse();
    assertThat(home.shouldYieldTo(heard(true), true, 3_000)).isTrue();
  }

  private static Route heard(boolean strained) {
    Route route = new Route("");
    route.hear(Downstream.newBuilder().setServing(true).setStrained(strained).build(), 0);
    return route;
  }
}
