package org.highwater.agent.uplink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.message.Downstream;

/**
 * Sends buffered frames to whichever route is the home, timely ones first and as the pacer allows,
 * and follows them until they are acknowledged.
 */
final class Sender {
  /** A backlog rests after a close until the seal is made, but no longer than this. */
  private static final int WAIT_FOR_SEAL_MS = 700;

  private record InFlight(SendBuffer.Held held, int index, int wireBytes, long number) {}

  private final Clock clock;
  private final Pacer pacer;
  private final SendBuffer buffer;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();

  /** A frame that a full socket has not taken. More behind it would all leave at once, unpaced. */
  private int waitingBytes;

  private long lateCredit;
  private int bytesInFlight;
  private long waitingSinceMs;
  private long sealedEpoch;

  Sender(Clock clock, Pacer pacer, EventCounters events) {
    this.clock = clock;
    this.pacer = pacer;
    buffer = new SendBuffer(events);
  }

  void enqueue(long epoch, byte[] frame, boolean sealed) {
    buffer.add(epoch, frame, sealed);
    sealedEpoch = sealed ? epoch : sealedEpoch;
  }

  long timelyBytes() {
    return buffer.unsentBytes(firstTimelyEpoch());
  }

  long lateBytes() {
    return buffer.unsentBytes(Long.MIN_VALUE) - timelyBytes();
  }

  /** What it still needs credit for. */
  long uncreditedBytes() {
    return lateBytes() == 0 ? 0 : Math.max(0, lateBytes() - lateCredit);
  }

  private long firstTimelyEpoch() {
    return Epochs.at(clock.unixMs() - Epochs.DEADLINE_MS);
  }

  int bytesInFlight() {
    return bytesInFlight;
  }

  /** Since when the home has acknowledged nothing that it owes; Long.MAX_VALUE if it owes none. */
  long waitingSinceMs() {
    return inFlight.isEmpty() ? Long.MAX_VALUE : waitingSinceMs;
  }

  /** Starts again with a new home, from its answer to a probe. */
  void restart(Downstream probeAnswer) {
    inFlight.clear();
    bytesInFlight = 0;
    buffer.restart(probeAnswer);
  }

  boolean isAllHeldBy(Downstream probeAnswer) {
    return buffer.isAllHeldBy(probeAnswer);
  }

  /** Says whether frames are still waiting. */
  boolean sendTo(Route home, long now) {
    if (waitingBytes > 0 && !requireNonNull(home.connection).isBackedUp()) {
      pacer.takeAnyway(waitingBytes, now);
      waitingBytes = 0;
    }
    long firstTimely = firstTimelyEpoch();
    boolean nearClose = isNearClose(clock.unixMs());
    for (SendBuffer.Held held;
        (held = buffer.next(firstTimely, nearClose || lateCredit <= 0)) != null; ) {
      int index = held.nextUnsent();
      byte[] frame = held.frames.get(index);
      int wireBytes = Pacer.wireBytes(frame.length);
      // The home acknowledges at once from a third of the window on, and less only in its turn.
      boolean windowFull =
          2 * bytesInFlight > Budgets.UNACKNOWLEDGED_BYTES
              && bytesInFlight + wireBytes > Budgets.UNACKNOWLEDGED_BYTES;
      if (windowFull || waitingBytes > 0 || !pacer.takeForReports(wireBytes, now)) {
        return true;
      }
      write(home, frame);
      waitingBytes = requireNonNull(home.connection).isBackedUp() ? wireBytes : 0;
      waitingSinceMs = inFlight.isEmpty() ? now : waitingSinceMs;
      held.sent.set(index);
      lateCredit -= held.epoch < firstTimely ? frame.length : 0;
      bytesInFlight += wireBytes;
      inFlight.add(new InFlight(held, index, wireBytes, ++home.framesSent));
    }
    return false;
  }

  /**
   * A backlog rests for a window before a close, or it would leave the pacer nothing for that. A
   * switch that is epochs behind has no close to save for.
   */
  private boolean isNearClose(long unixMs) {
    long dueMs = Epochs.closeMs(sealedEpoch + 1);
    return unixMs >= dueMs - TimeBudget.UPLINK_WINDOW_MS && unixMs < dueMs + WAIT_FOR_SEAL_MS;
  }

  /** The caller has had the pacer's leave. */
  void write(Route route, byte[] message) {
    requireNonNull(route.connection).sendAtOnce(message);
    pacer.written(clock.monotonicMs());
  }

  void hear(Route home, Downstream news, long now) {
    while (!inFlight.isEmpty() && inFlight.peek().number() <= news.getAcknowledged()) {
      InFlight done = inFlight.poll();
      done.held().acknowledged.set(done.index());
      bytesInFlight -= done.wireBytes();
      waitingSinceMs = now;
    }
    if (news.getBackfillCredit() > 0) {
      lateCredit = Math.min(lateCredit + news.getBackfillCredit(), lateBytes());
    }
    // If it ever counts a frame twice, that must not acknowledge each later one before its time.
    home.framesSent = Math.max(home.framesSent, news.getAcknowledged());
    buffer.settle(news);
  }
}
