package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.highwater.aggregation.publish.EpochWatermark;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Plan;
import org.highwater.wire.codec.EpochMasks;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.Test;

/**
 * More epochs are unfinished than a message to a switch can describe. No query wants any of them.
 */
class LongWindowTest {
  @Test
  void afterALongOutageSwitchesStillHearOfTheNewestEpochs() {
    ReportStore store =
        new ReportStore(new ChunkPool(64 << 20), () -> 500, new SimpleMeterRegistry());
    EpochWatermark watermark = new EpochWatermark(new ReportNodeFixture(), store);
    Catalog catalog = new Catalog(Plan.NONE, DeviceSet.parse("0"), List.of(), Set.of());
    watermark.refresh(catalog, 500, 92, _ -> new BitSet());
    Downstream.Builder news = Downstream.newBuilder();

    watermark.describe(0, news);

    assertThat(news.getWindowStart()).isEqualTo(92);
    assertThat(
            LongStream.range(0, 600)
                .filter(epoch -> EpochMasks.contains(news.getFinalized(), epoch, news)))
        .startsWith(92L, 93L)
        .endsWith(498L, 499L);
  }
}
