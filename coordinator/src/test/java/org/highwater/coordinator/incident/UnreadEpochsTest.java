package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Replica;
import org.highwater.state.machine.Samples;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.store.Tables;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two rules' queries, whose answers are published one by one. */
class UnreadEpochsTest {
  private final KnownAlerts known = new KnownAlerts();
  private Runnable beforeWrite = () -> {};
  private Replica replica;
  private long epoch;

  @BeforeEach
  void submitBoth(@TempDir Path directory) throws IOException {
    replica = new Replica(directory, this::hooked).formed(1);
    for (int number = 1; number <= 2; number++) {
      epoch = replica.submit().firstEpoch();
      AlertRule rule =
          AlertRule.newBuilder()
              .setNumber(number)
              .setQuery(number)
              .setLastEpoch(PlannedQuery.STANDING)
              .build();
      known.add(rule, "", AlertProgress.getDefaultInstance(), List.of());
    }
  }

  @AfterEach
  void close() throws IOException {
    replica.close();
  }

  @Test
  void anEpochIsNotReadWhileItsLastAnswerIsBeingWritten() throws Exception {
    UnreadEpochs unread = afterTheFirstAnswer();
    FutureTask<byte[]> read =
        new FutureTask<>(() -> take(unread, 0).getFirst().read(replica.state.answers(), 2));
    beforeWrite =
        () -> {
          Thread reader = Thread.ofPlatform().start(read);
          while (reader.isAlive() && reader.getState() != Thread.State.BLOCKED) {
            Thread.onSpinWait();
          }
        };

    replica.publish(Samples.answer(2, epoch, 0, "0-14"));

    assertThat(read.get()).isNotNull();
  }

  @Test
  void anAnswerIsWaitedForHoweverLateItIs() {
    UnreadEpochs unread = afterTheFirstAnswer();
    assertThat(take(unread, 60_000)).isEmpty();

    replica.publish(Samples.answer(2, epoch, 0, "0-14"));
    assertThat(take(unread, 60_000)).hasSize(1);
  }

  @Test
  void aQueryThatHasEndedIsNotWaitedFor() {
    epoch = Math.max(epoch, replica.cancel(2).lastEpoch() + 1);
    assertThat(take(afterTheFirstAnswer(), 0)).hasSize(1);
  }

  @Test
  void theQueryOfARemovedRuleIsLeftOut() {
    AlertRule removed = AlertRule.newBuilder().setNumber(3).setQuery(3).setLastEpoch(epoch).build();
    known.add(removed, "", AlertProgress.getDefaultInstance(), List.of());
    assertThat(known.queries()).containsExactly(1L, 2L);
  }

  @Test
  void theRevisionsForOneLateSwitchAreReadTogether() {
    UnreadEpochs unread = afterTheFirstAnswer();
    replica.publish(Samples.answer(2, epoch, 0, "0-14"), Samples.answer(2, epoch, 1, "0-15"));
    assertThat(take(unread, Epochs.REVISION_MS - 1)).isEmpty();

    replica.publish(Samples.answer(1, epoch, 1, "0-15"));
    assertThat(take(unread, Epochs.REVISION_MS - 1)).hasSize(1);
  }

  @Test
  void aSwitchThatCountsInOnlyOneQueryCostsTime() {
    UnreadEpochs unread = afterTheFirstAnswer();
    replica.publish(Samples.answer(2, epoch, 0, "0-15"));
    assertThat(take(unread, Epochs.REVISION_MS)).hasSize(1);
  }

  private UnreadEpochs afterTheFirstAnswer() {
    replica.nowMs = Epochs.closeMs(epoch);
    replica.publish(Samples.answer(1, epoch, 0, "0-14"));
    return new UnreadEpochs(replica.state, epoch, replica.nowMs);
  }

  private List<UnreadEpochs.Whole> take(UnreadEpochs unread, long afterCloseMs) {
    return unread.take(known, query -> true, Epochs.closeMs(epoch) + afterCloseMs);
  }

  private Tables hooked(Tables store) {
    return (Tables)
        Proxy.newProxyInstance(
            Tables.class.getClassLoader(),
            new Class<?>[] {Tables.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("write")) {
                beforeWrite.run();
              }
              return method.invoke(store, arguments);
            });
  }
}
