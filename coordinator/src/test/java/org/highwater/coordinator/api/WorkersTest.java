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
