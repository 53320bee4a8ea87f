package org.highwater.coordinator.api;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Plain requests get their turn, however busy other clients are. */
class ChurnTest extends TwoNodes {
  @Test
  void aQueryIsSavedThoughOneOfItsKindIsCancelledDuringEachAttempt() {
    AtomicReference<String> standing = new AtomicReference<>(a.submit().text("id"));
    b.log().applyAll();
    b.log().beforeAppend =
        () -> {
          a.send(ADMIN, "DELETE", "/v1/queries/" + standing.get(), null);
          standing.set(a.submit().text("id"));
          return null;
        };

    assertThat(b.submit().status()).isEqualTo(201);
  }

  @Test
  void changesThatLostARaceDoNotRaceEachOtherAgain() throws Exception {
    int clients = 8;
    CountDownLatch together = new CountDownLatch(clients);
    AtomicInteger attempts = new AtomicInteger();
    b.log().applyAll();
    b.log().beforeAppend =
        () -> {
          attempts.incrementAndGet();
          together.countDown();
          together.await();
          // As long as a commit may take.
          Thread.sleep(30);
          return null;
        };
    Callable<Integer> put =
        () -> b.send(ADMIN, "PUT", "/v1/lists/l", "{\"entries\": {\"::/0\": \"x\"}}").status();

    ExecutorService threads = Executors.newFixedThreadPool(clients);
    try {
      for (Future<Integer> status : threads.invokeAll(nCopies(clients, put))) {
        assertThat(status.get()).isIn(200, 201);
      }
    } finally {
      threads.shutdownNow();
    }
    assertThat(attempts).hasValue(2 * clients - 1);
  }
}
