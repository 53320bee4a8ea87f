package org.highwater.aggregation.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;
import org.junit.jupiter.api.Test;

/** One core is given three switches with a million reports each. The second is the busiest. */
class HurriedMergeTest {
  private static final long EPOCH = 20;
  private static final int REPORTS = 1_000_000;
  private static final Query QUERY =
      QueryJson.parse(
          "{'key': ['dst_port'], 'measure': 'bytes', 'threshold': {'share': 0.1}, 'epsilon': 0.1}"
              .replace('\'', '"')
              .getBytes(UTF_8));
  private static final Measurement MEASUREMENT = Planner.measurementFor(QUERY, 1, Plan.NONE);

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final ChunkPool pool = new ChunkPool(Long.MAX_VALUE);
  private final ReportStore store = new ReportStore(pool, () -> EPOCH, metrics);
  private final Queue<Runnable> work = new ArrayDeque<>();
  private final List<MergeMessage> sent = new ArrayList<>();
  private long nowMs = Epochs.closeMs(EPOCH);
  private String switches = "0-2";
  private boolean isRevision;

  @Test
  void withTimeToDecodeOnlyOneSwitchItTakesTheBusiest() {
    startMerge(1_000);
    nowMs += 1_000;

    assertThat(contributors()).isEqualTo("1");
  }

  @Test
  void withTimeForAllItTakesAll() {
    startMerge(1_000);

    assertThat(contributors()).isEqualTo("0-2");
  }

  /** Or it would improve nothing, and those reports would never be tried again. */
  @Test
  void aRevisionFailsIfAReportThatItWasGivenHasBeenDropped() {
    switches = "0-3";
    isRevision = true;

    startMerge(0);

    assertThat(sent).singleElement().matches(MergeMessage::hasFailed);
  }

  private String contributors() {
    while (!work.isEmpty()) {
      work.remove().run();
    }
    return DeviceSet.copyOf(SwitchSets.read(sent.get(0).getDeclarations().getContributors(0)))
        .toString();
  }

  private void startMerge(int withinMs) {
    store.setFirstEpoch(EPOCH);
    report(0, REPORTS);
    report(1, 1_000L * REPORTS);
    report(2, 2L * REPORTS);
    MergeRequest.Builder request =
        MergeRequest.newBuilder()
            .setEpoch(EPOCH)
            .setInitiator("a")
            .addParticipants("a")
            .addSwitches(SwitchSets.write(DeviceSet.parse(switches).toBitSet()))
            .setRevision(isRevision)
            .addQueries(1)
            .setGroups(1)
            .setWithinMs(withinMs);
    new MergeDispatcher(host()).onMessage(MergeMessage.newBuilder().setRequest(request).build());
  }

  private void report(int device, long bytes) {
    FrameBuilder frames =
        new FrameBuilder((epoch, frame, last) -> store.add(device, 1, frame, false));
    frames.open(EPOCH);
    BlockBuilder block = new BlockBuilder();
    KeyLayout layout = new KeyLayout(MEASUREMENT.key());
    for (int report = 1; report <= REPORTS; report++) {
      block.addV4(layout, 0, 0, 1);
      if (block.size() > BlockBuilder.FULL_BYTES || report == REPORTS) {
        frames.add(MEASUREMENT.id(), block, 1, null);
      }
    }
    frames.seal(new EpochTrailer(1, 1, bytes, REPORTS, 1));
  }

  private MergeDispatcher.Host host() {
    PlannedQuery planned =
        new PlannedQuery(1, QUERY, MEASUREMENT, new Envelope(1e6, 1e6), EPOCH, EPOCH, 1, 1);
    Catalog catalog =
        new Catalog(
            new Plan(1, 1, 0, 7, 3, List.of(planned)), DeviceSet.parse("0-2"), List.of(), Set.of());
    AnswerLog log =
        (AnswerLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AnswerLog.class},
                (proxy, method, arguments) -> method.getName().equals("latest") ? null : catalog);
    Clock clock = Clock.of(() -> nowMs);
    Workers workers = new Workers(work::add, 1, Runnable::run);
    return new MergeDispatcher.Host(
        "a",
        log,
        new Decoder(store, pool, workers, clock::unixMs, metrics),
        workers,
        (to, message) -> sent.add(message),
        Runnable::run,
        clock,
        clock::unixMs,
        new MergeDispatcher.Meters(metrics));
  }
}
