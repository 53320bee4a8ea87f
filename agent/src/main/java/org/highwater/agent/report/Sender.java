package org.highwater.agent.report;

import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Downstream;

/**
 * Sends buffered frames to whichever route is the home, timely ones first and as the pacer allows,
 * and follows them until they are acknowledged.
 */
final class Sender {
  /** Nothing more is sent while a frame has been unacknowledged for this long. */
  private static final int STUCK_MS = 2_000;

  /** A backlog rests this long before a close, or it would leave the pacer nothing for it. */
  private static final int SAVE_FOR_CLOSE_MS = 1_100;

  /** It rests on after the close until the seal is made, but no longer than this. */
  private static final int WAIT_FOR_SEAL_MS = 700;

  private record InFlight(
      SendBuffer.Held held, int index, int wireBytes, long number, long sentMs) {}

  private final Clock clock;
  private final Pacer pacer;
  private final SendBuffer buffer;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();

  /** A frame that a full socket has not taken. More behind it would all leave at once, unpaced. */
  private int waitingBytes;

  private long lateCredit;
  private long sealedEpoch;

  Sender(Clock clock, Pacer pacer, Events events) {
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

  boolean hasInFlight() {
    return !inFlight.isEmpty();
  }

  int bytesInFlight() {
    return inFlight.stream().mapToInt(InFlight::wireBytes).sum();
  }

  /** How long the oldest frame in flight has waited; 0 if there is none. */
  long unacknowledgedForMs(long now) {
    return inFlight.isEmpty() ? 0 : now - inFlight.peek().sentMs();
  }

  /** Starts again from what was not acknowledged, or from all that is not settled. */
  void rewind(boolean distrustAcknowledgements) {
    inFlight.clear();
    buffer.rewind(distrustAcknowledgements);
  }

  /** Says whether frames are still waiting. */
  boolean sendTo(Route home, long now) {
    if (waitingBytes > 0 && !home.connection.isBackedUp()) {
      pacer.takeAnyway(waitingBytes, now);
      waitingBytes = 0;
    }
    long firstTimely = firstTimelyEpoch();
    boolean nearClose = isNearClose(clock.unixMs());
    for (SendBuffer.Held held;
        (held = buffer.next(firstTimely, nearClose || lateCredit <= 0)) != null; ) {
      byte[] frame = held.frames.get(held.sent);
      int wireBytes = Pacer.wireBytes(frame.length);
      boolean stuck = unacknowledgedForMs(now) > STUCK_MS;
      if (stuck || waitingBytes > 0 || !pacer.takeForReports(wireBytes, now)) {
        return true;
      }
      write(home, frame);
      waitingBytes = home.connection.isBackedUp() ? wireBytes : 0;
      lateCredit -= held.epoch < firstTimely ? frame.length : 0;
      inFlight.add(new InFlight(held, held.sent++, wireBytes, ++home.framesSent, now));
    }
    return false;
  }

  /** A switch that is epochs behind has no close to save for. */
  private boolean isNearClose(long unixMs) {
    long dueMs = Epochs.closeMs(sealedEpoch + 1);
    return unixMs >= dueMs - SAVE_FOR_CLOSE_MS && unixMs < dueMs + WAIT_FOR_SEAL_MS;
  }

  /** The caller has had the pacer's leave. */
  void write(Route route, byte[] message) {
    route.connection.sendAtOnce(message);
    pacer.written(clock.monotonicMs());
  }

  void hear(Route home, Downstream news, long now) {
    while (!inFlight.isEmpty() && inFlight.peek().number() <= news.getAcknowledged()) {
      InFlight done = inFlight.poll();
      done.held().acknowledged = Math.max(done.held().acknowledged, done.index() + 1);
    }
    lateCredit = Math.min(lateCredit + news.getLateCredit(), lateBytes());
    // If it ever counts a frame twice, that must not acknowledge each later one before its time.
    home.framesSent = Math.max(home.framesSent, news.getAcknowledged());
    if (news.getWindowStart() > 0) {
      buffer.settle(news, now);
    }
  }
}
