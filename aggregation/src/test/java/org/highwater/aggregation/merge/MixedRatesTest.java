package org.highwater.aggregation.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four switches carry 13 Gbps to a victim, against a threshold of 12. A fifth samples coarsely. */
class MixedRatesTest {
  private static final long EPOCH = 20;
  private static final long GBPS = 625_000_000;
  private static final Query QUERY =
      QueryJson.parse(
          """
          {"name": "floods", "key": ["dst_ip"], "measure": "bytes", "epsilon": 0.15,
           "threshold": {"absolute": 7.5e9}}"""
              .getBytes(UTF_8));

  @ParameterizedTest
  @CsvSource({
    "1024, 8192,  1,   0, 1",
    "1024, 8192,  100, 0, 2",
    "1024, 8192,  100, 1, 3",
    "1024, 65536, 400, 1, 2",
    "1,    65536, 400, 1, 2"
  })
  void theVictimKeepsALowerEndThatRaisesAnAlert(
      int fineRate, int coarseRate, long coarseGbps, long ofItToVictim, int coordinators) {
    Measurement measurement =
        new Measurement(1, QUERY.filter(), QUERY.key(), QUERY.measure(), false);
    PlannedQuery planned =
        new PlannedQuery(1, QUERY, measurement, new Envelope(1e12, 1e12), EPOCH, EPOCH, 1, 1);
    Plan plan = new Plan(1, 1, 0, 7, 5, List.of(planned));
    LocalMerge merge =
        new LocalMerge(
            EPOCH, new Catalog(plan, DeviceSet.parse("0-4"), List.of(), Set.of()), coordinators, 1);
    for (int device = 0; device < 4; device++) {
      report(merge, device, fineRate, 13 * GBPS / 4, 0, 10 * GBPS);
    }
    long bystander = Math.min(13, coarseGbps) * GBPS;
    report(merge, 4, coarseRate, ofItToVictim * GBPS, bystander, coarseGbps * GBPS);

    Answer answer = merge.merge().get(0);

    answer
        .keys()
        .forEach(
            key ->
                System.out.printf(
                    "epsilon %.2f: %s from %.1f Gbps%n",
                    answer.epsilon(), key.key(), key.lower() / GBPS));
    assertThat(answer.contributors()).hasToString("0-4");
    assertThat(answer.keys())
        .as("as much of the coarse router's samples alone proves no flood")
        .filteredOn(key -> key.lower() >= (1 - QUERY.epsilon()) * answer.threshold())
        .singleElement()
        .satisfies(key -> assertThat(key.key()).containsExactly("0.0.0.1"))
        .satisfies(
            key ->
                assertThat(key.lower()).isBetween(11.5 * GBPS, 13.0 * GBPS + ofItToVictim * GBPS));
  }

  private static void report(
      LocalMerge merge, int device, int rate, long toVictim, long toBystander, long bytes) {
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> merge.add(device, frame));
    frames.open(EPOCH);
    BlockBuilder block = new BlockBuilder();
    long[] amounts = {toVictim, toBystander};
    for (int host = 0; host < amounts.length; host++) {
      if (amounts[host] > 0) {
        block.addV4(new KeyLayout(QUERY.key()), host + 1L, 0, amounts[host]);
      }
    }
    frames.add(1, block, 1, new Summary(bytes, 0, 0, 0, 0));
    InputSampling sampling =
        rate == 1
            ? InputSampling.NONE
            : new InputSampling(rate, InputSampling.JUMBO_PACKET_BYTES, 0, 0);
    frames.seal(new EpochTrailer(1, 1, bytes, bytes / 1_000, sampling, List.of(), 0));
  }
}
