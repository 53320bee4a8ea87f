package org.highwater.traffic.capture;

import java.util.concurrent.CompletableFuture;
import org.highwater.core.time.Epochs;

/**
 * Tells when no processor can still hold a frame that it stamped before a close. Linux stamps a
 * frame and hands it to a capture with bottom halves disabled, and a grace period of RCU outlasts
 * all such work, however long a processor stands still. One is awaited after each close.
 */
final class ReceiveFence {
  private final Runnable awaitGracePeriod;
  private CompletableFuture<Void> pending = CompletableFuture.completedFuture(null);
  private long pendingCloseMs;
  private long passedMs;

  /**
   * @param awaitGracePeriod is run on a thread of its own, since it takes tens of milliseconds
   */
  ReceiveFence(Runnable awaitGracePeriod) {
    this.awaitGracePeriod = awaitGracePeriod;
  }

  /** The latest close before which every frame is in a ring, or dropped. It never waits. */
  long passedMs(long nowMs) {
    if (pending.isDone()) {
      passedMs = pendingCloseMs;
      if (pendingCloseMs != Epochs.startMs(Epochs.at(nowMs))) {
        pendingCloseMs = Epochs.startMs(Epochs.at(nowMs));
        pending =
            CompletableFuture.runAsync(
                awaitGracePeriod, Thread.ofPlatform().name("capture-fence").daemon()::start);
      }
    }
    return passedMs;
  }
}
