package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.highwater.core.flow.InputLoss;
import org.junit.jupiter.api.Test;

/** Each sampler numbers its samples, so those that are lost inside the agent leave a gap. */
class SflowSampleNumbersTest extends DrivenSflowCollector {
  /** Two ports take 10 samples each in a step. So many of each epoch's are then discarded. */
  private void discardInEachEpoch(int rate, int steps, int samplesEach) {
    run(
        "",
        rate,
        3,
        ms -> {
          agent.enter(1, 10L * rate);
          agent.enter(2, 10L * rate);
          if (ms % 5_000 >= 500 && ms % 5_000 < 500 + steps * STEP_MS) {
            agent.unsent.subList(0, samplesEach).clear();
          }
        });
  }

  @Test
  void whereEveryPacketIsASampleAFewAreLostPackets() {
    discardInEachEpoch(1, 1, 12);

    assertThat(missing(3)).isEmpty();
    assertThat(packetsIn(2)).isEqualTo(1_988);
    assertThat(collector.countedLoss(2)).isEqualTo(InputLoss.dropped(12, 12 * 9_216));
  }

  @Test
  void elsewhereTheyAreLostSamples() {
    discardInEachEpoch(100, 4, 2);

    assertThat(missing(3)).isEmpty();
    assertThat(collector.sampling(2).lostPackets()).isEqualTo(800);
    assertThat(collector.countedLoss(2)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void overATenthKeepsTheSwitchOut() {
    discardInEachEpoch(100, 80, 5);

    assertThat(missing(3)).hasSize(3);
    assertThat(collector.problem(2)).startsWith("exporter_drops");
  }

  @Test
  void theSamplesOfALostDatagramAreNotDeclaredTwice() {
    run(
        "",
        1,
        3,
        ms -> {
          agent.enter(1, 7);
          if (ms == 12_000) {
            assertThat(agent.flush(ms)).hasSize(1);
          }
        });

    assertThat(collector.countedLoss(2).dropped().packets())
        .as("the most that one holds")
        .isEqualTo(18);
  }

  @Test
  void aRepeatedSampleIsNotCountedTwice() {
    run(
        "",
        1,
        3,
        ms -> {
          agent.enter(1, 5);
          agent.unsent.addAll(ms == 12_000 ? List.copyOf(agent.unsent) : List.of());
        });

    assertThat(missing(3)).isEmpty();
    assertThat(packetsIn(2)).isEqualTo(500);
  }

  /** So many ports take turns, and a function of each sample's place among all is its number. */
  private void renumber(int ports, IntUnaryOperator numberOfPlace) {
    run(
        "",
        1,
        3,
        ms -> {
          int place = (int) ms / STEP_MS;
          agent.enter(1 + place % ports, 1);
          ByteBuffer.wrap(agent.unsent.getFirst()).putInt(8, numberOfPlace.applyAsInt(place));
        });
  }

  @Test
  void numbersMayWrapOrStandStillOrRunThroughAllSamplers() {
    for (IntUnaryOperator number :
        List.<IntUnaryOperator>of(
            place -> place - 200, place -> Integer.MAX_VALUE - 200 + place, place -> 0)) {
      for (int ports : new int[] {1, 3}) {
        renumber(ports, number);
        assertThat(counters.snapshot()).containsOnlyKeys("exporter_arrivals");
      }
    }
  }

  @Test
  void aBatchMayShareOneNumber() {
    renumber(1, place -> place / 5);

    assertThat(packetsIn(2)).isEqualTo(100);
    assertThat(counters.snapshot()).containsOnlyKeys("exporter_arrivals");
  }

  @Test
  void aGapShowsInNumbersThatRunThroughAllSamplers() {
    renumber(3, place -> place < 250 ? place : place + 2);

    assertThat(collector.countedLoss(2).dropped().packets()).isEqualTo(2);
  }

  @Test
  void aSamplerThatRestartsCostsThatEpoch() {
    renumber(1, place -> place % 250 + 1);

    assertThat(missing(3)).containsExactly(2L);
  }
}
