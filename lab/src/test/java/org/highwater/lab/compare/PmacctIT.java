package org.highwater.lab.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Question;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.oracle.Truth;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The comparison is fair only if pmacct reads our samples, and we its output, without loss. */
class PmacctIT {
  @Test
  void holdsWhatALosslessCollectorWould(@TempDir Path directory) throws Exception {
    assumeTrue(
        Files.exists(Path.of("/usr/sbin/nfacctd")) || "true".equals(System.getenv("CI")),
        "pmacct is not installed");
    Workload workload = Workload.parse("demo,seed=1,switches=4");
    Query query = Examples.HEAVY_PREFIXES;
    try (Pmacct pmacct = new Pmacct(directory, List.of(query))) {
      long epoch = WallClock.epoch() + 1;
      Sampling sampling =
          Sampling.fillingUplinks(workload, epoch, SampleExporter.SAMPLE_BYTES)
              .thinnedTo(2_000, epoch);
      SampleFeed feed = new SampleFeed(sampling, workload.switches());
      feed.start(pmacct.address(), epoch, epoch);
      feed.await();
      Truth lossless = truth(sampling, epoch, "0-3", query);

      // It bins by arrival, so whatever it has written in any bin is taken together.
      // A plugin's last buffer, of some 300 samples in these 9,000, waits for more traffic.
      long nearlyAll = lossless.total() * 90 / 100;
      Truth held = new Truth(0L, 0, Map.of());
      for (int second = 0; second < 30 && held.total() < nearlyAll; second++) {
        WallClock.until(Epochs.closeMs(epoch) + 500 + second * 1_000L);
        List<RecordBatch> rows = new ArrayList<>();
        for (long bin = epoch - 1; bin < WallClock.epoch(); bin++) {
          rows.addAll(PmacctOutput.read(pmacct.files(query, bin)));
        }
        held = truth((device, any, into) -> rows.forEach(into), epoch, "0", query);
      }
      assertThat(held.total()).isBetween(nearlyAll, lossless.total());
      assertThat(lossless.keysAbove(2)).isNotEmpty();
      for (List<Object> key : lossless.keysAbove(2)) {
        long value = lossless.values().get(key);
        assertThat(held.values().get(key)).isBetween(value * 3 / 4, value);
      }
    }
  }

  private static Truth truth(Replay replay, long epoch, String devices, Query query) {
    return new Oracle(replay, 0)
        .truths(epoch, DeviceSet.parse(devices), List.of(Question.of(query)))
        .get(0);
  }
}
