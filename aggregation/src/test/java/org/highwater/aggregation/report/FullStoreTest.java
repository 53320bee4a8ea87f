package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.aggregation.store.Arena;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.Test;

class FullStoreTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @Test
  void aSwitchWhoseFrameFoundNoRoomIsAskedForItOnceWhenThereIsRoom() {
    cluster.run(100);
    Arena everything = new Arena(cluster.pools.get("a"));
    while (everything.take() != null) {
      // Until the pool is empty.
    }
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.run(500);
    assertThat(requestsToSendAgain()).isEmpty();

    everything.release();
    cluster.run(10_000);
    assertThat(requestsToSendAgain()).hasSize(1);
    assertThat(requestsToSendAgain().getFirst().getHeldList())
        .allMatch(held -> held.getSequences().isEmpty());
  }

  private List<Downstream> requestsToSendAgain() {
    return cluster.toHonest.stream()
        .map(message -> Messages.parseControl(message, Downstream.parser()))
        .filter(Downstream::getSendAgain)
        .toList();
  }
}
