package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.highwater.aggregation.publish.Backfill;
import org.highwater.aggregation.publish.EpochWatermark;
import org.highwater.aggregation.publish.OwedReports;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Plan;
import org.highwater.wire.codec.EpochNeeds;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.Test;

/** More epochs are unfinished than are reviewed at once. No query wants any of them. */
class LongWindowTest {
  @Test
  void afterALongOutageSwitchesStillHearOfTheNewestEpochs() {
    ReportStore store =
        new ReportStore(new ChunkPool(64 << 20), () -> 500, new SimpleMeterRegistry());
    EpochWatermark watermark = new EpochWatermark(new ReportNodeFixture(), store);
    Catalog catalog = new Catalog(Plan.NONE, DeviceSet.parse("0"), List.of(), Set.of());
    watermark.refresh(catalog, 500, 92, _ -> new BitSet(), new BitSet());
    Backfill backfill = new Backfill(store, watermark, new OwedReports(), () -> false);
    backfill.refresh(catalog.enrolled().toBitSet(), 500, 0);
    Downstream.Builder news = Downstream.newBuilder().setWindowStart(watermark.windowStart());
    backfill.describe(0, 1, _ -> false, _ -> {}, news);
    EpochNeeds needs = new EpochNeeds(news.build());

    assertThat(news.getWindowStart()).isEqualTo(92);
    assertThat(
            LongStream.range(92, 600).filter(epoch -> needs.of(epoch) == EpochNeeds.Need.FINISHED))
        .startsWith(92L, 93L)
        .endsWith(498L, 499L);
  }
}
