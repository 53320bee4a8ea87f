package org.highwater.lab.micro;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.highwater.agent.Switch;
import org.highwater.agent.gate.GateThread;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.frame.Frame;
import org.junit.jupiter.api.Test;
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

    /** From then on, port 0's packets come from another port. */
    private long shiftsAtMs = Long.MAX_VALUE;

    @Override
    public void read(RecordBatch batch) {
      reader = Thread.currentThread().getName();
      long next = given;
      for (batch.size = 0; !batch.isFull() && next < nowMs.get() * PACKETS_A_MS; next++) {
        int from = next % 2 == 1 && next / PACKETS_A_MS >= shiftsAtMs ? 123 : 9;
        long header = Header.of(next % 3 == 0, from, Long.numberOfTrailingZeros(next), 17, 0);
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
    Plan plan = planOf("SELECT dst_port HAVING SUM(packets) > 10% WITHIN 20%");
    StandInCoordinator coordinator = new StandInCoordinator(plan, 1);
    List<byte[]> frames = new ArrayList<>();
    coordinator.showFramesTo(frames::add);
    Capture capture = new Capture();
    // The clock stays up to 300 ms ahead of the capture's reader, in steps that span a close.
    run(capture, coordinator, furtherThreads, _ -> capture.completeUntilMs(0) > nowMs.get() - 300);

    assertThat(capture.reader).isEqualTo(GateThread.NAME);
    assertThat(coordinator.stats().getHelpers()).as("less the gate").isEqualTo(furtherThreads - 1);
    for (long epoch = 1; epoch <= EPOCHS; epoch++) {
      check(merge(plan, epoch, frames).getFirst());
    }
  }

  @Test
  void eachEpochIsScreenedByItsOwnQueriesAndSecret() {
    Plan plan = planOf("SELECT dst_port HAVING COUNT(DISTINCT src_ip) > 50000 WITHIN 30%");
    for (int epoch = 1; epoch <= EPOCHS; epoch++) {
      String text = "SELECT dst_port WHERE dst_port = %d HAVING SUM(packets) > 50000 WITHIN 20%%";
      plan = with(plan, text.formatted(epoch), epoch, epoch);
    }
    HashSecrets secrets = HashSecrets.of(1).with(new HashSecrets.Secret(1, 2, 77), 0);
    plan = new Plan(1, 1, 0, secrets, 1, plan.queries(), List.of());
    StandInCoordinator coordinator = new StandInCoordinator(plan, 1);
    List<byte[]> frames = new ArrayList<>();
    coordinator.showFramesTo(frames::add);
    Capture capture = new Capture();
    run(capture, coordinator, 3, _ -> capture.completeUntilMs(0) > nowMs.get() - 300);

    for (int epoch = 1; epoch <= EPOCHS; epoch++) {
      List<Answer> answers = merge(plan, epoch, frames);
      assertThat(answers).hasSize(2).allMatch(answer -> answer.status() == Answer.Status.OK);
      // Port 0 has the odd sources of both families.
      check(answers.getFirst().keys().getFirst(), 0, 65_536);
      check(answers.getLast().keys().getFirst(), epoch, PACKETS >> (epoch + 1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void admissionIsToldOfAShiftInTrafficThatNoQuerySamples(int furtherThreads) {
    Plan plan = planOf("SELECT dst_port WHERE dst_port = 7 HAVING SUM(packets) > 10% WITHIN 20%");
    StandInCoordinator coordinator = new StandInCoordinator(plan, 1);
    Capture capture = new Capture();
    capture.shiftsAtMs = Epochs.startMs(EPOCHS);
    run(capture, coordinator, furtherThreads, node -> node.status().getBehindMs() == 0);

    assertThat(coordinator.forecast().getEpoch()).isEqualTo(EPOCHS);
    assertThat(coordinator.forecast().getReshaped()).isTrue();
  }

  private static Plan planOf(String text) {
    return with(new Plan(1, 1, 0, 1, 1, List.of()), text, 0, PlannedQuery.STANDING);
  }

  private static Plan with(Plan plan, String text, long firstEpoch, long lastEpoch) {
    Query query = QueryText.parse(text);
    List<PlannedQuery> all = new ArrayList<>(plan.queries());
    long number = all.size() + 1L;
    all.add(
        new PlannedQuery(
            number,
            query,
            Planner.measurementFor(query, number, Plan.NONE),
            new Envelope(1e7, 1e7),
            firstEpoch,
            lastEpoch,
            1,
            1));
    return plan.withQueries(all);
  }

  private static List<Answer> merge(Plan plan, long epoch, List<byte[]> frames) {
    Catalog catalog = new Catalog(plan, DeviceSet.parse("0"), List.of(), Set.of());
    try (LocalMerge merge = new LocalMerge(epoch, catalog, 1, epoch)) {
      for (byte[] frame : frames) {
        if (Frame.fromSwitch(frame).head().epoch() == epoch) {
          merge.add(0, frame);
        }
      }
      return merge.merge();
    }
  }

  private void run(
      Capture capture,
      StandInCoordinator coordinator,
      int furtherThreads,
      Predicate<Switch> mayTick) {
    try (Switch node = coordinator.switchOn(capture, Clock.of(nowMs::get))) {
      node.allowHelpers(furtherThreads);
      while (coordinator.stats().getEpoch() < EPOCHS) {
        coordinator.speak(nowMs.get());
        node.poll();
        if (mayTick.test(node)) {
          nowMs.addAndGet(97);
        }
      }
    }
  }

  private static void check(Answer answer) {
    assertThat(answer.status()).isEqualTo(Answer.Status.OK);
    assertThat(answer.total()).isEqualTo(PACKETS);
    assertThat(answer.keys()).hasSize(3);
    for (int port = 0; port < 3; port++) {
      check(answer.keys().get(port), port, PACKETS >> (port + 1));
    }
  }

  private static void check(Answer.ListedKey key, int port, long truth) {
    assertThat(key.key()).containsExactly(port);
    assertThat((double) truth).isBetween(key.lower(), key.upper());
  }
}
