package org.highwater.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final long EPOCH = 359_812_345;

  private record Row(long timeMs, long src, long dst, long header, long packets, long bytes) {
    List<Long> pair() {
      return List.of(src, dst);
    }
  }

  @Test
  void specReadsBack() {
    String spec = "wide,seed=7,switches=200,load=0.5,start=12,markers,flood=20+3,storm-up=30";
    assertThat(Workload.parse(spec)).hasToString(spec);
    assertThatThrownBy(() -> Workload.parse("wide,sede=7")).hasMessageContaining("sede");
    assertThatThrownBy(() -> Workload.parse("wide,seed=x")).hasMessageContaining("seed=x");
  }

  @Test
  void skippingGivesTheSameRecordsAsReading() {
    Workload workload = Workload.parse("demo,seed=3,markers,flood,storm-down=" + (EPOCH + 1));
    List<Row> all = rows(workload.source(5, EPOCH, EPOCH + 2));
    assertThat(all).extracting(Row::timeMs).isSorted();
    for (long offsetMs : new long[] {0, 1, 2_500, 4_999, 5_000, 9_999, 12_345}) {
      long fromMs = Epochs.startMs(EPOCH) + offsetMs;
      RecordSource source = workload.source(5, 0, EPOCH + 2);
      source.skipTo(fromMs);
      assertThat(rows(source)).isEqualTo(all.stream().filter(r -> r.timeMs() >= fromMs).toList());
    }
  }

  @Test
  void isIdleBeforeItsStart() {
    Workload workload = Workload.parse("demo,markers,start=" + EPOCH);
    assertThat(rows(workload.source(0, EPOCH - 3, EPOCH - 1))).isEmpty();
    assertThat(rows(workload.source(0, EPOCH - 3, EPOCH)))
        .hasSize((int) workload.records(0, EPOCH) + workload.planted(0, EPOCH).size());
  }

  @Test
  void ratesAreTheProfiles() {
    Workload wide = Workload.parse("wide,seed=1");
    assertThat(rates(wide, 100_000, 300_000).getCount()).isEqualTo(40);
    assertThat(rates(wide, 0, 100_000).getAverage()).isCloseTo(2_000, withinPercentage(2));
    assertThat(rates(wide.withSwitches(200), 100_000, 300_000).getCount()).isEqualTo(2);
    LongSummaryStatistics kestrel = rates(Workload.parse("kestrel,seed=1"), 0, Long.MAX_VALUE);
    assertThat(kestrel.getAverage()).isCloseTo(50_000, withinPercentage(2));
    assertThat((double) kestrel.getMax()).isCloseTo(250_000, withinPercentage(6));
    Workload dense = Workload.parse("dense");
    assertThat(dense.records(3, EPOCH)).isEqualTo(60_000_000);
    assertThat(dense.nominalBytes() / dense.switches() * Byte.SIZE / 5)
        .isCloseTo(100e9, withinPercentage(5));
  }

  @Test
  void hasAPairToEveryFiveRecordsAndATenthIpv6() {
    Workload workload = Workload.parse("kestrel,seed=2");
    for (int id = 0; id < 3; id++) {
      List<Row> rows = rows(workload.source(id, EPOCH, EPOCH));
      assertThat((double) rows.size() / pairs(rows).size()).isCloseTo(5, withinPercentage(4));
      assertThat(rows.stream().filter(row -> Header.isV6(row.header())).count())
          .isGreaterThan(rows.size() / 10);
    }
  }

  @Test
  void flowsLastAndSomeTakeSeveralPaths() {
    Workload workload = Workload.parse("demo,seed=2,switches=4");
    Set<List<Long>> now = pairs(rows(workload.source(0, EPOCH, EPOCH)));
    assertThat(shareIn(now, workload.source(0, EPOCH + 1, EPOCH + 1))).isBetween(0.3, 0.6);
    assertThat(shareIn(now, workload.source(1, EPOCH, EPOCH))).isBetween(0.005, 0.2);
  }

  @Test
  void aCustomerSendsThroughAtMostEightSwitches() {
    TrafficPhase phase = TrafficPhase.at(Workload.parse("wide,seed=5"), EPOCH);
    int[] entries = new int[AddressPlan.CUSTOMERS];
    IntStream.range(0, 4_000)
        .flatMap(id -> IntStream.of(phase.customersAt(id)))
        .forEach(customer -> entries[customer]++);
    assertThat(IntStream.of(entries).distinct().sorted()).containsExactly(1, 2, 3, 4, 5, 6, 7, 8);
  }

  @Test
  void spreadAttacksEnterAtThreeThousandSwitches() {
    Workload even = Workload.parse("wide,seed=9,spread-even");
    Workload scan = Workload.parse("wide,seed=9,spread-scan");
    int attackers = 0;
    for (int id = 0; id < 4_000; id++) {
      long bytes =
          even.planted(id, EPOCH).stream()
              .filter(record -> (record.dst() >>> 8 & 255) == 16)
              .mapToLong(PlantedRecord::bytes)
              .sum();
      long touches = scan.planted(id, EPOCH).stream().filter(r -> (r.src() & 255) == 16).count();
      assertThat(touches).isEqualTo(Long.signum(bytes));
      if (bytes > 0) {
        attackers++;
        assertThat(bytes / EventRecords.evenThreshold(even))
            .isCloseTo(0.0005, withinPercentage(0.1));
      }
    }
    assertThat(attackers).isEqualTo(3_000);
  }

  @Test
  void aStormMovesTheBusySwitchesAndChangesTheVolume() {
    Workload workload = Workload.parse("wide,seed=4,storm-up=" + EPOCH);
    assertThat(rates(workload, 0, Long.MAX_VALUE).getSum() * 5.0)
        .isCloseTo(3 * workload.nominalRecords(), withinPercentage(2));
    assertThat(busy(workload, EPOCH)).doesNotContainAnyElementsOf(busy(workload, EPOCH - 1));
  }

  private static List<Integer> busy(Workload workload, long epoch) {
    return IntStream.range(0, 4_000).filter(i -> workload.records(i, epoch) > 9e5).boxed().toList();
  }

  private static LongSummaryStatistics rates(Workload workload, long from, long below) {
    return IntStream.range(0, workload.switches())
        .mapToLong(id -> workload.records(id, EPOCH) / 5)
        .filter(rate -> rate >= from && rate < below)
        .summaryStatistics();
  }

  private static double shareIn(Set<List<Long>> pairs, RecordSource other) {
    Set<List<Long>> common = new HashSet<>(pairs);
    common.retainAll(pairs(rows(other)));
    return (double) common.size() / pairs.size();
  }

  private static Set<List<Long>> pairs(List<Row> rows) {
    return rows.stream().map(Row::pair).collect(Collectors.toSet());
  }

  private static List<Row> rows(RecordSource source) {
    List<Row> rows = new ArrayList<>();
    RecordBatch b = new RecordBatch();
    for (source.read(b); b.size > 0; source.read(b)) {
      for (int i = 0; i < b.size; i++) {
        rows.add(
            new Row(b.timeMs[i], b.srcLow[i], b.dstLow[i], b.header[i], b.packets[i], b.bytes[i]));
      }
    }
    return rows;
  }
}
