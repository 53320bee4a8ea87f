package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.highwater.coordinator.api.call.Work;
import org.highwater.state.message.Token;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void aRequestThatHasAnIdleThreadIsNotBehindOthers() throws InterruptedException {
    Token ann = Token.newBuilder().setId("ann").setUnlimited(true).build();
    Semaphore ran = new Semaphore(0);
    try (Workers workers = Workers.of(Work.GENERAL, () -> {})) {
      // The first 64 each start a thread, and the rest pass through the pool's queue.
      for (int i = 0; i < 500; i++) {
        assertThat(workers.submit(ann, ran::release).withdrawIfBehindOthers()).isFalse();
        assertThat(ran.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  @Test
  void aRequestThatHasNoThreadIsBehindOthers() {
    Semaphore gate = new Semaphore(0);
    try (Workers workers = Workers.of(Work.PARSING, () -> {})) {
      workers.submit(Token.newBuilder().setId("ann").build(), gate::acquireUninterruptibly);
      Workers.Waiting second = workers.submit(Token.newBuilder().setId("bob").build(), () -> {});
      assertThat(second.withdrawIfBehindOthers()).isTrue();
      gate.release();
    }
  }

  @Test
  void aRequestThatWaitsBehindAnotherCallersCanBeWithdrawn() throws InterruptedException {
    Token ann = Token.newBuilder().setId("ann").build();
    Token bob = Token.newBuilder().setId("bob").build();
    Semaphore gate = new Semaphore(0);
    BlockingQueue<String> ran = new LinkedBlockingQueue<>();
    try (Workers workers = Workers.of(Work.PARSING, () -> {})) {
      workers.submit(ann, gate::acquireUninterruptibly);
      Workers.Waiting given = workers.submit(bob, () -> ran.add("given up"));
      workers.submit(bob, () -> ran.add("next"));

      assertThat(given.withdraw()).isTrue();
      assertThat(given.withdraw()).isFalse();
      gate.release();

      assertThat(ran.poll(30, TimeUnit.SECONDS)).isEqualTo("next");
    }
  }
}
