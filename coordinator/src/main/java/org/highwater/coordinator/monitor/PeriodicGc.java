package org.highwater.coordinator.monitor;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.highwater.core.time.Epochs;
import org.highwater.wire.process.FatalErrors;

/**
 * Starts a concurrent collection twice a minute, in mid-epoch. G1 gives memory back only after one,
 * and left to itself starts one only when the heap is nearly half full of garbage, which can take
 * an hour and can fall on an epoch's close. Its own periodic collection runs only in an idle
 * process.
 */
public final class PeriodicGc implements AutoCloseable {
  /** Chosen, not measured: memory follows the load within half a minute. */
  private static final long EVERY_MS = 6L * Epochs.LENGTH_MS;

  /** The epoch's answers are out, and the next ones are far off. */
  private static final long AFTER_CLOSE_MS = 3_000;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("periodic-gc", true));

  /** Does nothing in a JVM where asking for a collection would stop the world. */
  public PeriodicGc() {
    if (isOn("UseG1GC") && isOn("ExplicitGCInvokesConcurrent")) {
      scheduleNext();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleNext() {
    long late = Math.floorMod(System.currentTimeMillis() - AFTER_CLOSE_MS, Epochs.LENGTH_MS);
    thread.schedule(
        FatalErrors.essential(
            () -> {
              System.gc();
              scheduleNext();
            }),
        EVERY_MS - late,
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
