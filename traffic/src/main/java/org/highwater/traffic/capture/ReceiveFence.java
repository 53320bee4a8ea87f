package org.highwater.traffic.capture;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.highwater.core.time.Epochs;

/**
 * Tells when no processor can still hold a frame that it stamped before a close. Linux stamps a
 * frame and hands it to a capture with bottom halves disabled, and a grace period of RCU outlasts
 * all such work, however long a processor stands still. One is awaited after each close.
 */
final class ReceiveFence {
  /** Chosen by judgement, so that a failing wait does not start a thread at every poll. */
  private static final long RETRY_NANOS = 20_000_000;

  /** Waits for a grace period, and returns true, or else returns false. */
  interface Wait {
    boolean await();
  }

  private final List<Wait> waits;
  private CompletableFuture<Boolean> pending = CompletableFuture.completedFuture(true);
  private long pendingCloseMs;
  private long passedMs;

  /**
   * @param waits are tried in turn on a thread of their own, since one takes tens of milliseconds
   */
  ReceiveFence(Wait... waits) {
    this.waits = List.of(waits);
  }

  static ReceiveFence ofLinux() {
    return new ReceiveFence(NativeSocket::awaitBarrier, ReceiveFence::closePacketSocket);
  }

  /** Linux must await a grace period before it frees such a socket, with nohz_full too. */
  private static boolean closePacketSocket() {
    try {
      new NativeSocket(PacketRing.AF_PACKET).close();
      return true;
    } catch (IOException e) {
      // The process is out of descriptors or memory. Epochs stay open until it has some.
      return false;
    }
  }

  /** The latest close before which every frame is in a ring, or dropped. It never waits. */
  long passedMs(long nowMs) {
    if (pending.isDone()) {
      passedMs = pending.join() ? pendingCloseMs : passedMs;
      if (passedMs != Epochs.startMs(Epochs.at(nowMs))) {
        pendingCloseMs = Epochs.startMs(Epochs.at(nowMs));
        pending =
            CompletableFuture.supplyAsync(
                this::awaitGracePeriod, Thread.ofPlatform().name("capture-fence").daemon()::start);
      }
    }
    return passedMs;
  }

  private boolean awaitGracePeriod() {
    boolean hasPassed = waits.stream().anyMatch(Wait::await);
    if (!hasPassed) {
      LockSupport.parkNanos(RETRY_NANOS);
    }
    return hasPassed;
  }
}
