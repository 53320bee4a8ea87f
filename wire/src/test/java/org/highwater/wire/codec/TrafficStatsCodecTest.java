package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.flow.TrafficStats;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.Test;

class TrafficStatsCodecTest {
  @Test
  void packedSamplesReadAsTheSwitchSentThem() {
    StatsMessage sent =
        StatsMessage.newBuilder()
            .setRecords(9)
            .addAllSample(words(100, 3 * TrafficStatsCodec.RECORD_WORDS))
            .addAllSampleColumns(columns(200, 3))
            .addAllLargeSample(words(300, TrafficStatsCodec.RECORD_WORDS))
            .addAllLargeSampleColumns(columns(400, 1))
            .addAllFlowSample(words(500, 2 * TrafficStatsCodec.FLOW_WORDS))
            .addAllFlowSampleColumns(columns(600, 2))
            .addAllPairSample(words(700, 4))
            .build();

    StatsMessage packed = TrafficStatsCodec.withPackedSamples(sent);
    TrafficStats read = TrafficStatsCodec.decode(packed);

    assertThat(packed.toBuilder().clearPackedSamples().build())
        .isEqualTo(StatsMessage.newBuilder().setRecords(9).build());
    assertThat(read).isEqualTo(TrafficStatsCodec.decode(sent));
    assertThat(List.of(read.sample(), read.flowSample(), read.pairSample(), read.large().sample()))
        .extracting(List::size)
        .containsExactly(3, 2, 4, 1);
  }

  @Test
  void samplesThatASwitchHasPackedItselfAreDropped() {
    StatsMessage negative =
        StatsMessage.newBuilder().addAllSample(words(-9, TrafficStatsCodec.RECORD_WORDS)).build();
    StatsMessage sent = StatsMessage.newBuilder().setPackedSamples(negative.toByteString()).build();

    assertThat(TrafficStatsCodec.decode(TrafficStatsCodec.withPackedSamples(sent)).sample())
        .isEmpty();
  }

  private static List<Long> words(long first, int count) {
    return LongStream.range(first, first + count).boxed().toList();
  }

  private static List<Integer> columns(int first, int rows) {
    return IntStream.range(first, first + rows * TrafficStatsCodec.COLUMNS).boxed().toList();
  }
}
