package org.highwater.wire.process;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PeriodicTaskTest {
  @Test
  @Timeout(60)
  void goesOnAfterAnException() throws InterruptedException {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    CountDownLatch runs = new CountDownLatch(3);
    try {
      PeriodicTask.start(
          executor,
          1,
          () -> {
            runs.countDown();
            throw new IllegalStateException("on purpose");
          });
      runs.await();
    } finally {
      executor.shutdownNow();
    }
  }
}
