package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportDisk;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.core.time.TimeMemory;
import org.junit.jupiter.api.Test;

/** The coordinator that starts the merges comes back, and finds its log hours further on. */
class LongAbsenceTest implements AnswerLog {
  private static final long LEFT = 100;
  private static final long BACK = LEFT + 2 * 720;

  private final Catalog catalog = oneCoordinatorWithAStandingQuery();
  private final Set<Long> lookedAt = new HashSet<>();
  private long nowMs = Epochs.startMs(LEFT) - 3_000;
  private long firstUnpublished = LEFT;

  /** Each look costs as much again for every other epoch, on the thread that sends heartbeats. */
  @Test
  void itLooksForRevisionsOnlyAtBothEndsOfItsAbsence() {
    ReportNode.Environment on =
        new ReportNode.Environment(
            Clock.of(() -> nowMs),
            (address, listener) -> {
              throw new UnsupportedOperationException();
            },
            task -> {},
            task -> {},
            1,
            new SplittableRandom(1),
            new ChunkPool(1 << 20),
            ReportDisk.NONE,
            TimeBudget.DEFAULT);
    ReportNode node = new ReportNode("a", this, on, new CompositeMeterRegistry());
    // It first waits 5 s for the switches' clocks.
    for (int half = 0; half < 11; half++) {
      tickForHalfASecond(node);
    }
    nowMs = Epochs.startMs(BACK) + 2_000;
    tickForHalfASecond(node);
    firstUnpublished = BACK;
    lookedAt.clear();

    tickForHalfASecond(node);

    assertThat(lookedAt).contains(LEFT - 1, BACK - 40, BACK - 2).hasSizeLessThan(200);
  }

  private void tickForHalfASecond(ReportNode node) {
    for (int i = 0; i < 10; i++) {
      node.tick();
      nowMs += 50;
    }
  }

  private static Catalog oneCoordinatorWithAStandingQuery() {
    PlannedQuery like = FuzzTargets.PLAN.queries().get(0);
    PlannedQuery standing =
        new PlannedQuery(
            1, like.query(), like.measurement(), like.envelope(), 0, PlannedQuery.STANDING, 2, 2);
    return new Catalog(
        new Plan(2, 1, 0, 7, 2, List.of(standing)),
        DeviceSet.parse("0-1"),
        List.of(new Member("a", "a", "a", "a", "a", true)),
        Set.of());
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public int installedSwitches() {
    return 2;
  }

  /** They have vouched for its clock, on which Unix time and monotonic time are equal. */
  @Override
  public TimeMemory timeMemory() {
    TimeMemory memory = new TimeMemory();
    memory.keep(0);
    return memory;
  }

  @Override
  public boolean inTouch() {
    return true;
  }

  @Override
  public void yieldLead() {}

  @Override
  public boolean caughtUp() {
    return true;
  }

  @Override
  public long finalizedBelowEpoch() {
    return LEFT - Epochs.revisableEpochs(0);
  }

  @Override
  public long firstUnpublishedEpoch(long query) {
    return firstUnpublished;
  }

  @Override
  public Published latest(long query, long epoch) {
    lookedAt.add(epoch);
    return epoch < firstUnpublished ? new Published(0, DeviceSet.parse("0")) : null;
  }

  @Override
  public CompletableFuture<Void> propose(List<Answer> answers, Catalog madeBy) {
    throw new UnsupportedOperationException();
  }
}
