package org.highwater.lab.micro;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.highwater.agent.Switch;
import org.highwater.agent.gate.GateThread;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.frame.Frame;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real switch with its gate's thread, in virtual time, whose reports are merged. */
class GatedSwitchTest {
  private static final int PACKETS_A_MS = 800;
  private static final long PACKETS = (long) PACKETS_A_MS * Epochs.LENGTH_MS;
  private static final int EPOCHS = 3;

  private final AtomicLong nowMs = new AtomicLong(Epochs.startMs(1) - 500);

  /** Port 0 has half of the packets, port 1 a quarter, and so on. Batches span the closes. */
  private final class Capture implements RecordSource {
    private volatile long given = nowMs.get() * PACKETS_A_MS;
    private volatile String reader = "";

    @Override
    public void read(RecordBatch batch) {
      reader = Thread.currentThread().getName();
      long next = given;
      for (batch.size = 0; !batch.isFull() && next < nowMs.get() * PACKETS_A_MS; next++) {
        long header = Header.of(next % 3 == 0, 9, Long.numberOfTrailingZeros(next), 17, 0);
        batch.add(next / PACKETS_A_MS, 0, next & 0xffff, 0, 1, header, 1, 60);
      }
      given = next;
    }

    @Override
    public long completeUntilMs(long unused) {
      return given / PACKETS_A_MS;
    }

    @Override
    public boolean isLive() {
      return true;
    }

    @Override
    public int queueBytes() {
      return 1_000_000;
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void everyPacketCountsInItsOwnEpochThoughTheQueueFills(int furtherThreads) {
    Query query = QueryText.parse("SELECT dst_port HAVING SUM(packets) > 10% WITHIN 20%");
    PlannedQuery planned =
        new PlannedQuery(
            1,
            query,
            Planner.measurementFor(query, 1, Plan.NONE),
            new Envelope(1e7, 1e7),
            0,
            PlannedQuery.STANDING,
            1,
            1);
    Plan plan = new Plan(1, 1, 0, 1, 1, List.of(planned));
    StandInCoordinator coordinator = new StandInCoordinator(plan, 1);
    List<byte[]> frames = new ArrayList<>();
    coordinator.showFramesTo(frames::add);
    Capture capture = new Capture();
    try (Switch node = coordinator.switchOn(capture, Clock.of(nowMs::get))) {
      node.allowHelpers(furtherThreads);
      while (coordinator.stats().getEpoch() < EPOCHS) {
        coordinator.speak(nowMs.get());
        node.poll();
        // The clock stays up to 300 ms ahead of the capture's reader, in steps that span a close.
        if (capture.completeUntilMs(0) > nowMs.get() - 300) {
          nowMs.addAndGet(97);
        }
      }
    }

    assertThat(capture.reader).isEqualTo(GateThread.NAME);
    Catalog catalog = new Catalog(plan, DeviceSet.parse("0"), List.of(), Set.of());
    for (long epoch = 1; epoch <= EPOCHS; epoch++) {
      try (LocalMerge merge = new LocalMerge(epoch, catalog, 1, epoch)) {
        for (byte[] frame : frames) {
          if (Frame.fromSwitch(frame).head().epoch() == epoch) {
            merge.add(0, frame);
          }
        }
        check(merge.merge().getFirst());
      }
    }
  }

  private static void check(Answer answer) {
    assertThat(answer.status()).isEqualTo(Answer.Status.OK);
    assertThat(answer.total()).isEqualTo(PACKETS);
    assertThat(answer.keys()).hasSize(3);
    for (int port = 0; port < 3; port++) {
      Answer.ListedKey key = answer.keys().get(port);
      assertThat(key.key()).containsExactly(port);
      assertThat((double) (PACKETS >> (port + 1))).isBetween(key.lower(), key.upper());
    }
  }
}
