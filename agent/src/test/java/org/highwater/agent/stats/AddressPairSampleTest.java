package org.highwater.agent.stats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.HeaderVariety;
import org.highwater.core.flow.SampledRecord;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

class AddressPairSampleTest {
  private static final int ICMP = 1;

  /** Half of the pairs ping, and half have two connections with three sets of flags each. */
  @Test
  void eachPairCountsOnceHoweverManyFlowsItHas() {
    AddressPairSample sample = new AddressPairSample();
    sample.open(1_024);
    SplittableRandom hashes = new SplittableRandom(1);
    for (int pair = 0; pair < 20_000; pair++) {
      sample.offer(hashes.nextLong(), Header.of(false, 0, 0, ICMP, 0));
      long hash = hashes.nextLong();
      for (int flags : new int[] {0x02, 0x10, 0x11}) {
        sample.offer(hash, Header.of(false, 40_000, 443, Header.TCP, flags));
        sample.offer(hash, Header.of(false, 40_001, 443, Header.TCP, flags));
      }
    }
    StatsMessage.Builder stats = StatsMessage.newBuilder();
    sample.addTo(stats);

    List<SampledRecord> rows = TrafficStatsCodec.decode(stats.build()).pairSample();
    List<SampledRecord> tcp =
        rows.stream().filter(row -> Header.proto(row.header()) == Header.TCP).toList();

    assertThat(rows).hasSize(1_024);
    assertThat(tcp).hasSizeBetween(460, 564);
    assertThat(tcp)
        .filteredOn(row -> Header.tcpFlags(row.header()) == 0x02)
        .hasSizeBetween(130, 210);
    assertThat(meanValues(tcp, HeaderVariety.DST_PORT)).isEqualTo(1);
    assertThat(meanValues(tcp, HeaderVariety.SRC_PORT)).isBetween(1.8, 2.0);
    assertThat(meanValues(tcp, HeaderVariety.FLAGS)).isBetween(3.0, 4.0);
  }

  private static double meanValues(List<SampledRecord> rows, int field) {
    return rows.stream()
        .mapToInt(row -> HeaderVariety.values((int) row.packets(), field))
        .average()
        .orElseThrow();
  }
}
