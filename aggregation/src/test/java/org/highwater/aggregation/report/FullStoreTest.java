package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.highwater.aggregation.store.Arena;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.wire.codec.EpochNeeds;
import org.highwater.wire.codec.EpochNeeds.Need;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.tls.Identity;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.Test;

class FullStoreTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void decodedRowsTakeNoneOfTheRoomForAnOutagesFrames() {
    ChunkPool pool = new ChunkPool(64 << 20);
    ReportStore store = new ReportStore(pool, () -> FuzzTargets.EPOCH, new SimpleMeterRegistry());
    store.setFirstEpoch(FuzzTargets.EPOCH);
    long room = store.roomFor(2);
    Arena rows = new Arena(pool);
    while (!pool.isHalfFull()) {
      rows.take();
    }

    store.add(0, 1, FuzzTargets.HONEST_FRAME, true);
    assertThat(store.roomFor(2)).isEqualTo(room - ChunkPool.CHUNK_BYTES);

    store.close(FuzzTargets.EPOCH);
    assertThat(store.roomFor(2)).isEqualTo(room);
  }

  @Test
  void aSwitchWhoseFrameFoundNoRoomIsAskedForItWhenThereIsRoomAndUntilItIsHeld() {
    cluster.run(100);
    Arena everything = new Arena(cluster.pools.get("a"));
    while (everything.take() != null) {
      // Until the pool is empty.
    }
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(500);
    assertThat(lastNeed()).isEqualTo(Need.LATER);

    everything.release();
    cluster.run(5_000);
    assertThat(lastNeed()).isEqualTo(Need.WANTED);

    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(500);
    assertThat(lastNeed()).isIn(Need.HELD, Need.ANSWERED);
  }

  @Test
  void aSwitchOfTheFirstVersionKeepsADroppedReportUntilItIsToldToSendItAgain() {
    List<Downstream> told = new ArrayList<>();
    ReportNodeFixture.Link old =
        cluster
        .new Link(
            cluster.nodes.get("a").switches(),
            Identity.Role.SWITCH,
            "switch-0",
            message -> told.add(Messages.parseControl(message, Downstream.parser())));
    old.speaks = WireVersion.FIRST;
    old.receive(cluster.status(true, 1));
    cluster.run(100);
    Arena everything = new Arena(cluster.pools.get("a"));
    while (everything.take() != null) {
      // Until the pool is empty.
    }
    old.receive(FuzzTargets.HONEST_FRAME);
    runWithStatuses(old);
    assertThat(told).noneMatch(Downstream::getSendAgain);
    assertThat(lastBitOf(told, Downstream::getHeldWhole)).as("it holds back").isTrue();

    everything.release();
    runWithStatuses(old);
    assertThat(told).filteredOn(Downstream::getSendAgain).hasSize(1);
    assertThat(lastBitOf(told, Downstream::getHeldWhole)).isFalse();

    old.receive(FuzzTargets.HONEST_FRAME);
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);
    runWithStatuses(old);
    runWithStatuses(old);
    assertThat(lastBitOf(told, Downstream::getFinalized)).as("it may forget").isTrue();
  }

  private void runWithStatuses(ReportNodeFixture.Link link) {
    for (int second = 0; second < 6; second++) {
      link.receive(cluster.status(true, 1));
      cluster.run(1_000);
    }
  }

  private static boolean lastBitOf(List<Downstream> told, ToLongFunction<Downstream> mask) {
    Downstream last = told.stream().filter(each -> each.getNeedsCount() > 0).toList().getLast();
    long bit = FuzzTargets.EPOCH - last.getWindowStart();
    return (mask.applyAsLong(last) >>> (bit < 48 ? bit : bit - last.getUndescribedEpochs()) & 1)
        != 0;
  }

  private Need lastNeed() {
    return cluster.toHonest.stream()
        .map(message -> Messages.parseControl(message, Downstream.parser()))
        .filter(message -> message.getNeedsCount() > 0)
        .map(message -> new EpochNeeds(message).of(FuzzTargets.EPOCH))
        .toList()
        .getLast();
  }
}
