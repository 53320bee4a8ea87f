package org.highwater.agent.process;

import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.highwater.agent.lanes.Lanes;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.process.FatalErrors;

/**
 * Keeps a switch's heap close to what is live. An epoch's filters and plan outlive the young
 * generation, and Java 25's serial collector enlarges the old one up to the heap's limit before it
 * collects any of that. No option changes this, so a full collection is asked for once the heap has
 * grown. See journal/switch-process.md.
 */
final class HeapTrimmer {
  /**
   * It is off by default, as other collectors need no help, and would pause for nothing. The
   * options that choose the serial collector turn it on.
   */
  private static final String PROPERTY = "highwater.trimHeap";

  /** The backlog of an epoch's start is gone by then, and its last reports are not yet due. */
  private static final int AT_MS = 3_300;

  /** A collection takes about 40 ms, and an epoch with a new plan leaves about 1 MB. */
  private static final long GROWTH_BYTES = 8 << 20;

  /** A fast link may have more memory, and a pause takes most of its input buffer. */
  private static final long FAST_LINK_GROWTH_BYTES = 12 << 20;

  /** A large heap takes long to collect, so it may grow by one part in so many. */
  private static final int GROWTH_ONE_IN = 8;

  private long trimmedBytes = Runtime.getRuntime().totalMemory();

  static void start() {
    if (Boolean.getBoolean(PROPERTY)) {
      var unused =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().daemon().name("heap-trimmer").factory())
              .scheduleAtFixedRate(
                  FatalErrors.essential(new HeapTrimmer()::trim),
                  Math.floorMod(AT_MS - Clock.SYSTEM.unixMs(), Epochs.LENGTH_MS),
                  Epochs.LENGTH_MS,
                  TimeUnit.MILLISECONDS);
    }
  }

  private void trim() {
    long least = Lanes.wereVectorsDemanded() ? FAST_LINK_GROWTH_BYTES : GROWTH_BYTES;
    long growth = Runtime.getRuntime().totalMemory() - trimmedBytes;
    if (growth > Math.max(least, trimmedBytes / GROWTH_ONE_IN)) {
      System.gc();
      trimmedBytes = Runtime.getRuntime().totalMemory();
    }
  }
}
