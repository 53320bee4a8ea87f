package org.highwater.aggregation.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.BitSet;
import java.util.List;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.Holding;
import org.junit.jupiter.api.Test;

class ReportLocationsTest {
  private static final long EPOCH = 100;
  private static final List<String> VIEW = List.of("a", "b", "c");

  private final ReportLocations locations =
      new ReportLocations(
          new ReportStore(new ChunkPool(0), () -> EPOCH, new SimpleMeterRegistry()), 1);

  @Test
  void aHomeWithTwiceTheSwitchesSharesTheDecodingOfAnOldEpoch() {
    hold("a", range(0, 60), range(0, 60));
    hold("b", range(60, 90), range(0, 90));
    hold("c", range(90, 120), range(0, 120));

    assertThat(locations.assignEvenly(EPOCH, VIEW, range(0, 120)))
        .satisfies(shares -> assertThat(shares.getFirst()).isEqualTo(range(20, 60)))
        .extracting(BitSet::cardinality)
        .containsExactly(40, 40, 40);
  }

  @Test
  void aSwitchIsGivenOnlyToAHolderOfItsReportThatHasSwitchesOfItsOwn() {
    hold("a", range(0, 90), range(0, 90));
    hold("b", range(90, 100), range(85, 100));
    hold("c", range(0, 0), range(0, 100));

    assertThat(locations.assignEvenly(EPOCH, VIEW, range(0, 100)))
        .containsExactly(range(0, 85), range(85, 100), range(0, 0));
  }

  private void hold(String coordinator, BitSet own, BitSet whole) {
    locations.onHolding(
        coordinator,
        Holding.newBuilder()
            .setEpoch(EPOCH)
            .setOwn(SwitchSets.write(own))
            .setWhole(SwitchSets.write(whole))
            .build());
  }

  private static BitSet range(int from, int to) {
    BitSet switches = new BitSet();
    switches.set(from, to);
    return switches;
  }
}
