package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.time.TimeBudget;
import org.junit.jupiter.api.Test;

class SwitchesKeepingUpTest {
  private record Heard(BitSet switches, long atMs) {}

  @Test
  void aKeptUnionIsAlwaysThatOfAllTheSetsInItsTime() {
    SplittableRandom random = new SplittableRandom(62);
    SwitchesKeepingUp keepingUp = new SwitchesKeepingUp();
    List<Heard> all = new ArrayList<>();
    for (long nowMs = 0; nowMs < 200_000; nowMs += random.nextInt(20) == 0 ? 1_400 : 50) {
      if (random.nextBoolean()) {
        BitSet switches = new BitSet();
        switches.set(random.nextInt(12));
        all.add(new Heard(switches, nowMs));
        keepingUp.hear("c" + random.nextInt(3), switches, nowMs);
      }
      int ms = random.nextBoolean() ? TimeBudget.EXPIRY_MS : TimeBudget.PAUSE_TOLERANCE_MS;
      long sinceMs = nowMs - ms;
      BitSet expected = new BitSet();
      all.stream()
          .filter(each -> each.atMs() >= sinceMs)
          .forEach(each -> expected.or(each.switches()));

      BitSet answer = keepingUp.within(ms, nowMs);
      assertThat(answer).as("at %d ms", nowMs).isEqualTo(expected);
      answer.set(99);
    }
  }
}
