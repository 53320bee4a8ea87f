package org.highwater.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.Test;

class FleetProfilesTest {
  @Test
  void theCarrierHasFortyFullLinksAmongKestrelsSwitches() {
    Workload carrier = Workload.parse("carrier,seed=3");
    int[] fullLinks =
        IntStream.range(0, 4_000).filter(id -> carrier.records(id, 1) > 50_000_000).toArray();

    assertThat(fullLinks).hasSize(40);
    assertThat(carrier.nominalRecords() / 5).isCloseTo(680e6, withinPercentage(1));
    assertThat(firstBatch(carrier, fullLinks[0]).packets).containsOnly(1);
    assertThat(firstBatch(carrier, fullLinks[0] + 1).packets)
        .isEqualTo(firstBatch(Workload.parse("kestrel,seed=3"), fullLinks[0] + 1).packets);
  }

  @Test
  void theFullFleetHas48BillionPacketsASecond() {
    assertThat(Workload.parse("full").nominalRecords() / 5).isEqualTo(48e9);
  }

  @Test
  void aSampledRouterSendsAThousandSamplesASecondThatScaleUpToItsTraffic() {
    Workload sampled = Workload.parse("sampled,seed=3,switches=55");
    Sums samples = new Sums();
    Sums traffic = new Sums();
    for (int id = 0; id < sampled.switches(); id++) {
      samples.add(sampled.input(id, 1, 1));
      traffic.add(sampled.source(id, 1, 1));
    }

    Workload fleet = Workload.parse("sampled,seed=3");
    double meanPackets =
        IntStream.range(0, 1_000).mapToDouble(id -> fleet.expectedPackets(id, 1)).sum() / 1_000;
    assertThat(meanPackets / 5 / 4_096).isCloseTo(1_000, withinPercentage(3));
    assertThat(samples.packets)
        .isEqualTo(4_096 * samples.records)
        .isCloseTo(traffic.packets, withinPercentage(1));
    assertThat(samples.bytes).isCloseTo(traffic.bytes, withinPercentage(1));
  }

  @Test
  void aHundredthOfTheFleetCarriesAHundredthOfTheBotnet() {
    Workload attacked = Workload.parse("wide,seed=3,switches=40,botnet=5+8");
    List<PlantedRecord> flood =
        IntStream.range(0, 40).boxed().flatMap(id -> attacked.planted(id, 5).stream()).toList();

    assertThat(flood.stream().mapToDouble(PlantedRecord::packets).sum() / 5)
        .isCloseTo(14e9 / 100, withinPercentage(1));
    assertThat(flood.stream().map(PlantedRecord::src).distinct().count())
        .isCloseTo(4_000, withinPercentage(1));
    assertThat(flood.stream().map(PlantedRecord::dst).distinct()).hasSize(1_024);
    assertThat(flood.stream().map(each -> each.dst() >>> 10).distinct()).hasSize(1);
    assertThat(attacked.planted(0, 13)).isEmpty();
  }

  private static RecordBatch firstBatch(Workload workload, int id) {
    RecordBatch batch = new RecordBatch();
    workload.source(id, 1, 1).read(batch);
    return batch;
  }

  private static final class Sums {
    long records;
    long packets;
    long bytes;

    void add(RecordSource source) {
      RecordBatch batch = new RecordBatch();
      for (source.read(batch); batch.size > 0; source.read(batch)) {
        records += batch.size;
        packets += Arrays.stream(batch.packets, 0, batch.size).sum();
        bytes += Arrays.stream(batch.bytes, 0, batch.size).sum();
      }
    }
  }
}
