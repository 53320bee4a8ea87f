package org.highwater.coordinator.monitor;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.highwater.core.time.Epochs;
import org.highwater.wire.process.FatalErrors;

/**
 * Starts a concurrent collection twice a minute, in mid-epoch. G1 gives memory back only after one,
 * and left to itself starts one only when the heap is nearly half full of garbage, which can take
 * an hour and can fall on an epoch's close. Its own periodic collection runs only in an idle
 * process. In the other epochs, that is when the {@link YoungGeneration} is collected if need be.
 */
public final class PeriodicGc implements AutoCloseable {
  /** Chosen, not measured: memory follows the load within half a minute. */
  private static final int EVERY_EPOCHS = 6;

  /** The epoch's answers are out, and the next ones are far off. */
  private static final long AFTER_CLOSE_MS = 3_000;

  private static final int EARLY_MS = 100;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("periodic-gc", true));

  private final Optional<YoungGeneration> young = YoungGeneration.ofG1();
  private int epochs;

  /** Does nothing in a JVM where asking for a collection would stop the world. */
  public PeriodicGc() {
    if (isOn("UseG1GC") && isOn("ExplicitGCInvokesConcurrent")) {
      scheduleNext();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleNext() {
    // The timer may also have fired a little early by this clock.
    long sinceTurnMs = System.currentTimeMillis() - AFTER_CLOSE_MS + EARLY_MS;
    int lateMs = Math.floorMod(sinceTurnMs, Epochs.LENGTH_MS) - EARLY_MS;
    thread.schedule(
        FatalErrors.essential(
            () -> {
              if (++epochs % EVERY_EPOCHS == 0) {
                System.gc();
              }
              young.ifPresent(YoungGeneration::collectIfDue);
              scheduleNext();
            }),
        (long) Epochs.LENGTH_MS - lateMs,
        TimeUnit.MILLISECONDS);
  }

  private static boolean isOn(String option) {
    HotSpotDiagnosticMXBean jvm =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return jvm != null && Boolean.parseBoolean(jvm.getVMOption(option).getValue());
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
