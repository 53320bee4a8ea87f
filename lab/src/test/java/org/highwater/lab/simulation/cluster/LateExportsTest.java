package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.highwater.core.answer.Answer;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Observations.Asked;
import org.highwater.lab.simulation.cluster.Observations.Revision;
import org.highwater.lab.simulation.world.Host;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switch 0 waits for a router's exports, while queries come and go. */
@Tag("slow")
class LateExportsTest {
  private static final long FIRST_EPOCH = Epochs.at(Timeline.START_MS) + 3;
  private static final long LAST_EPOCH = FIRST_EPOCH + 24;

  private Timeline timeline;
  private SimulatedCluster cluster;

  @BeforeEach
  void formCluster() {
    form(Scenario.STANDARD);
  }

  private void form(Scenario scenario) {
    long seed = 0;
    do {
      timeline = new Timeline(null);
      cluster = new SimulatedCluster(scenario, timeline, new SplittableRandom(++seed));
    } while (cluster.coordinators.size() != 3
        || (scenario == Scenario.STANDARD
            && cluster.enrolled().stream().anyMatch(cluster.traffic::isBusy)));
    new Operator(cluster, new SplittableRandom(seed)).workUntil(Epochs.closeMs(LAST_EPOCH));
  }

  @ParameterizedTest
  @ValueSource(ints = {36_000, 72_000, 89_000})
  void itIsInARevisionOfEveryEpoch(int delayMs) {
    delayExports(delayMs, 89_000);
    assertRevisedWithin(delayMs + 10_000);
    assertThat(cluster.seen.answers)
        .allSatisfy(
            (slot, revisions) ->
                assertThat(revisions.getFirst().committedMs())
                    .isLessThan(Epochs.closeMs(slot.epoch()) + Epochs.DEADLINE_MS));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSwitchWithLateExportsIsInARevisionOfEveryEpochThoughCoordinatorsRestart(int count) {
    delayExports(72_000, 89_000);
    for (Host host : cluster.coordinatorHosts().subList(0, count)) {
      timeline.after(101_000, () -> cluster.network.crash(host, false));
      timeline.after(106_000, host::start);
    }
    assertRevisedWithin(100_000);
  }

  @Test
  void aSwitchThatIsAMinuteBehindIsInARevisionOfEveryEpochThoughItStatesNoWait() {
    delayExports(72_000, 0);
    assertRevisedWithin(72_000 + 10_000);
  }

  @Test
  void aSwitchThatIsMinutesBehindAndStatesNoWaitKeepsNoEpochOpenForThatLong() {
    delayExports(200_000, 0);
    timeline.runUntil(Epochs.closeMs(LAST_EPOCH) + 230_000);
    assertThat(cluster.seen.revisions(1, LAST_EPOCH)).hasSize(1);
    assertThat(cluster.seen.plan().queries()).allMatch(each -> each.lastEpoch() > LAST_EPOCH + 2);
  }

  @Test
  void aBusyOneLosesNoneOfAMinutesEpochsThatAreReleasedTogether() {
    form(Scenario.FULL_UPLINKS);
    RecordSource held = heldUntil(Timeline.START_MS + 60_000);
    cluster.sources = id -> id == 0 ? held : cluster.traffic.sourceOf(id);

    timeline.runUntil(Timeline.START_MS + 130_000);

    for (long epoch = FIRST_EPOCH; epoch < FIRST_EPOCH + 8; epoch++) {
      assertThat(cluster.seen.revisions(1, epoch).getLast().answer().contributors())
          .as(Timeline.epochLabel(epoch))
          .isEqualTo(cluster.enrolled());
    }
  }

  /** As a listener that waits for a sampling rate, and from then on only for each close. */
  private RecordSource heldUntil(long releaseMs) {
    RecordSource prompt = cluster.traffic.sourceOf(0);
    prompt.skipTo(Timeline.START_MS);
    return new RecordSource() {
      private long nextEpoch = Epochs.at(Timeline.START_MS);
      private int released;

      @Override
      public void read(RecordBatch batch) {
        batch.size = 0;
        if (released == 0 && timeline.nowMs() >= Math.max(releaseMs, Epochs.closeMs(nextEpoch))) {
          released = cluster.traffic.flows(0, nextEpoch++).size();
        }
        if (released > 0) {
          prompt.read(batch);
          released -= batch.size;
        }
      }

      @Override
      public long completeUntilMs(long nowMs) {
        return Epochs.startMs(nextEpoch);
      }

      @Override
      public boolean isLive() {
        return true;
      }

      @Override
      public Holding holding() {
        return new Holding(60_000, 89_000, 0, 1_000_000);
      }

      @Override
      public void close() {}
    };
  }

  private void assertRevisedWithin(int ms) {
    timeline.runUntil(Epochs.closeMs(LAST_EPOCH) + ms);
    assertThat(cluster.seen.queries.values())
        .anyMatch(each -> each.planned().lastEpoch() < LAST_EPOCH);
    for (Asked asked : cluster.seen.queries.values()) {
      for (long epoch = FIRST_EPOCH; epoch <= LAST_EPOCH; epoch++) {
        if (asked.planned().isActiveIn(epoch)) {
          Revision last = cluster.seen.revisions(asked.planned().number(), epoch).getLast();
          assertThat(last.answer().contributors())
              .as("q-%d %s", asked.planned().number(), Timeline.epochLabel(epoch))
              .isEqualTo(cluster.enrolled());
          assertThat(last.committedMs()).isLessThanOrEqualTo(Epochs.closeMs(epoch) + ms);
          assertTrue(asked.question(), last.answer());
        }
      }
    }
  }

  private void assertTrue(Question question, Answer answer) {
    Question.Truth truth =
        question.count(
            cluster.enrolled().stream()
                .boxed()
                .flatMap(id -> cluster.traffic.flows(id, answer.epoch()).stream())
                .toList());
    for (Answer.ListedKey listed : answer.keys()) {
      assertThat((double) truth.values().get(Question.keyOf(listed)))
          .isBetween(listed.lower(), listed.upper());
    }
  }

  /** A quiet switch's epoch is one batch, which is held until the delay after its close. */
  private void delayExports(int delayMs, int statedWaitMs) {
    RecordSource prompt = cluster.traffic.sourceOf(0);
    RecordSource delayed =
        new RecordSource() {
          private long epoch = Epochs.at(Timeline.START_MS);

          @Override
          public void read(RecordBatch batch) {
            batch.size = 0;
            for (;
                batch.size == 0 && timeline.nowMs() >= Epochs.closeMs(epoch) + delayMs;
                epoch++) {
              if (!cluster.traffic.flows(0, epoch).isEmpty()) {
                prompt.skipTo(Epochs.startMs(epoch));
                prompt.read(batch);
              }
            }
          }

          @Override
          public long completeUntilMs(long nowMs) {
            return Epochs.startMs(epoch);
          }

          @Override
          public boolean isLive() {
            return true;
          }

          @Override
          public Holding holding() {
            return new Holding(delayMs, statedWaitMs, 0, 1_000_000);
          }

          @Override
          public void close() {}
        };
    cluster.sources = id -> id == 0 ? delayed : cluster.traffic.sourceOf(id);
  }
}
