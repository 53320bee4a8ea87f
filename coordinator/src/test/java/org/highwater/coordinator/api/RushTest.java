package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.Test;

class RushTest extends TwoNodes {
  @Test
  void aRushOfSubmissionsWaitsOutsideTheLogAndKeepsNobodyFromReading() throws Exception {
    long epoch = a.submit().number("first_epoch");
    a.publish(List.of(Samples.answer(1, epoch, 0, "0-15")));
    List<String> tokens =
        IntStream.range(0, 80)
            .mapToObj(
                n -> a.issue("\"role\": \"operator\", \"owner\": \"op" + n + "\"").text("token"))
            .toList();
    Semaphore atTheLog = new Semaphore(0);
    CountDownLatch logMoves = new CountDownLatch(1);
    a.log().beforeAppend =
        () -> {
          atTheLog.release();
          return logMoves.await(100, TimeUnit.SECONDS);
        };

    try (ExecutorService operators = Executors.newCachedThreadPool()) {
      var replies =
          tokens.stream()
              .map(
                  token ->
                      CompletableFuture.supplyAsync(
                          () -> a.send(token, "POST", "/v1/queries", Node.QUERY), operators))
              .toList();
      try {
        atTheLog.acquire(8);
        assertThat(atTheLog.tryAcquire(500, TimeUnit.MILLISECONDS)).isFalse();
        assertThat(a.get("/v1/queries/q-1/answers/" + epoch).status()).isEqualTo(200);
      } finally {
        logMoves.countDown();
      }
      assertThat(replies).allMatch(reply -> reply.join().status() == 201);
    }
  }

  @Test
  void aBacklogWaitsForTheClosedEpochsAnswersButNotPastTheirDeadline() throws Exception {
    long epoch = a.submit().number("first_epoch");
    List<Runnable> releases =
        List.of(
            () -> a.publish(List.of(Samples.answer(1, epoch, 0, "0-15"))),
            () -> fleet.nowMs += Epochs.DEADLINE_MS);
    for (int i = 0; i < releases.size(); i++) {
      fleet.nowMs = Epochs.closeMs(epoch + i);
      Thread waiting = Thread.ofPlatform().daemon().start(new AnswersFirst(a.backend));
      assertThat(waiting.join(Duration.ofMillis(100))).isFalse();
      releases.get(i).run();
      waiting.join();
    }
  }
}
