package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.admission.traffic.DistinctKeyCurve;
import org.highwater.admission.traffic.KeyFields;
import org.highwater.admission.traffic.TrafficSample;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EstimatesTest {
  @ParameterizedTest
  @ValueSource(doubles = {1.1, 1.3, 2})
  void aSmallSamplePredictsTheKeysOfALargeOne(double zipf) {
    SplittableRandom random = new SplittableRandom(1);
    List<SampledRecord> rows = new ArrayList<>();
    Set<Long> keys = new HashSet<>();
    for (int draw = 0; draw < 200_000; draw++) {
      long rank = (long) Math.min(0x1p62, Math.pow(1 - random.nextDouble(), -1 / (zipf - 1)));
      keys.add(rank);
      if (draw < 4_000) {
        rows.add(new SampledRecord(0, rank, 0, 0, Header.V6, 1, 1));
      }
    }
    TrafficSample sample = new TrafficSample(List.of(rows));
    KeyFields shape = new KeyFields(List.of(KeyPart.whole(Field.SRC_IP)));
    DistinctKeyCurve curve = new DistinctKeyCurve(sample, sample.select(Filter.ALL), shape, 1);
    assertThat(curve.keysIn(200_000) / keys.size()).isBetween(0.7, 1.5);
  }

  @Property(tries = 200, seed = "1")
  void aSampleIsFilteredAsOneRecordAtATimeWouldBe(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<SampledRecord> rows = IntStream.range(0, 300).mapToObj(row -> record(random)).toList();
    List<Prefix> prefixes = new ArrayList<>();
    for (int i = random.nextInt(6); i >= 0; i--) {
      SampledRecord near = rows.get(random.nextInt(rows.size()));
      boolean v6 = Header.isV6(near.header());
      prefixes.add(new Prefix(v6, near.dstHigh(), near.dstLow(), random.nextInt(v6 ? 129 : 33)));
    }
    int low = random.nextInt(65536);
    Range ports = new Range(low, random.nextInt(low, 65536));
    Filter filter = new Filter(List.of(), prefixes, List.of(ports), List.of(), List.of(), 2, 2);
    int[] expected =
        IntStream.range(0, rows.size())
            .filter(row -> ports.contains(Header.srcPort(rows.get(row).header())))
            .filter(row -> (Header.tcpFlags(rows.get(row).header()) & 2) == 2)
            .filter(row -> prefixes.stream().anyMatch(prefix -> holds(prefix, rows.get(row))))
            .toArray();
    assertThat(new TrafficSample(List.of(rows)).select(filter)).isEqualTo(expected);
  }

  private static boolean holds(Prefix prefix, SampledRecord record) {
    return prefix.contains(Header.isV6(record.header()), record.dstHigh(), record.dstLow());
  }

  private static SampledRecord record(SplittableRandom random) {
    boolean v6 = random.nextBoolean();
    long header = Header.of(v6, random.nextInt(65536), 80, 6, random.nextInt(64));
    long low = v6 ? random.nextLong() : random.nextLong(1L << 32);
    return new SampledRecord(0, 0, v6 ? random.nextLong() : 0, low, header, 1, 1);
  }
}
