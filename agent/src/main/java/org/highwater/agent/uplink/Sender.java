package org.highwater.agent.uplink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.core.time.EpochSchedule;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.FrameFragments;
import org.highwater.wire.message.CreditRequest;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.jspecify.annotations.Nullable;

/**
 * Sends buffered frames to whichever route is the home, timely ones first and as the pacer allows,
 * and follows them until they are acknowledged. Progress and statistics messages go ahead of the
 * frames, so that a full uplink does not starve them.
 */
final class Sender {

  /** A shorter fragment would spend over 2.5% of its bytes on headers. */
  private static final int MIN_FRAGMENT_BYTES = 4_000;

  /** A frame that the home has not acknowledged. */
  private static final class InFlight {
    final SendBuffer.Held held;
    final int index;
    final byte[] frame;
    int sentBytes;
    int wireBytes;
    long number;
    long sentMs;

    InFlight(SendBuffer.Held held, int index, byte[] frame) {
      this.held = held;
      this.index = index;
      this.frame = frame;
    }
  }

  private final Clock clock;
  private final Pacer pacer;
  private final SendBuffer buffer;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();

  private final Deque<byte[]> controlMessages = new ArrayDeque<>();

  /** The frame of which only some fragments have been sent. */
  private @Nullable InFlight unfinished;

  /**
   * A message that a full socket has not taken. More behind it would all leave at once, unpaced.
   */
  private int waitingBytes;

  /** A statistics message that waits for credit. */
  private byte @Nullable [] stats;

  /** By the last statistics, and as it is stated for the newest epoch and for those before. */
  private long trafficBytes;

  private long newestEpoch;
  private long newestTrafficBytes;
  private long formerTrafficBytes;

  private EpochSchedule schedule = TimeBudget.DEFAULT.schedule();
  private long backfillCredit;
  private int bytesInFlight;
  private long waitingSinceMs;
  private long sealedEpoch;

  /** Whether that epoch's frames were more than one window of the pacer. */
  private boolean isBusy;

  /** Since when frames have been waiting though the pacer had room for them. */
  private long heldUpSinceMs = Long.MAX_VALUE;

  Sender(Clock clock, Pacer pacer, SendBuffer buffer) {
    this.clock = clock;
    this.pacer = pacer;
    this.buffer = buffer;
  }

  /** Takes the schedule that the coordinators follow. */
  void follow(EpochSchedule told) {
    schedule = told;
  }

  EpochSchedule schedule() {
    return schedule;
  }

  void enqueue(long epoch, byte[] frame, boolean sealed) {
    buffer.add(epoch, frame, sealed);
    if (sealed && epoch > sealedEpoch) {
      sealedEpoch = epoch;
      isBusy = buffer.bytesOf(epoch) > Budgets.CLOSING_BYTES;
    }
    if (epoch > newestEpoch) {
      newestEpoch = epoch;
      formerTrafficBytes = newestTrafficBytes;
      newestTrafficBytes = trafficBytes;
    }
  }

  /** A fleet's statistics are enough to fill a narrow link, so on one they need credit too. */
  boolean enqueueStats(Route home, byte[] message, long epochTrafficBytes) {
    trafficBytes = epochTrafficBytes;
    if (stats != null) {
      return false;
    }
    stats = home.credit.isPaced() ? message : null;
    return stats != null || enqueueControl(message);
  }

  /** Returns false if too many bytes of such messages are waiting already. */
  boolean enqueueControl(byte[] message) {
    int queuedBytes = controlMessages.stream().mapToInt(each -> each.length).sum();
    return queuedBytes < Budgets.UNACKNOWLEDGED_BYTES / 2 && controlMessages.add(message);
  }

  /** Returns false, and keeps nothing, unless the message can leave now. */
  boolean sendControlAtOnce(Route home, byte[] message, long now) {
    return controlMessages.isEmpty() && tryToWrite(home, message, now);
  }

  /** Whether the coordinators may be waiting for this switch to seal an epoch, or to send it. */
  boolean isAwaited() {
    return sealedEpoch < Math.min(firstTimelyEpoch(), Epochs.at(clock.unixMs()) - 1)
        || timelyBytes() > 0;
  }

  long timelyBytes() {
    int restBytes = unfinished == null ? 0 : unfinished.frame.length - unfinished.sentBytes;
    long firstTimely = firstTimelyEpoch();
    return buffer.unsentBytes(firstTimely, Long.MAX_VALUE, firstTimely) + restBytes;
  }

  long lateBytes() {
    long firstTimely = firstTimelyEpoch();
    return buffer.unsentBytes(Long.MIN_VALUE, firstTimely - 1, firstTimely);
  }

  /** Whether it has yet to send a late epoch whose revision can still be in time. */
  boolean owesARecentEpoch() {
    long firstTimely = firstTimelyEpoch();
    long firstRecent = Epochs.at(clock.unixMs() - Epochs.LATE_REPORT_MS - Epochs.REVISION_MS) - 1;
    return buffer.unsentBytes(firstRecent, firstTimely - 1, firstTimely) > 0;
  }

  /** Tells what it still owes, and what it needs credit for. */
  SwitchStatus.Builder describeBacklog(SwitchStatus.Builder status) {
    buffer.describeDebts(firstTimelyEpoch(), status);
    long lateBytes = lateBytes();
    return status.setBackfillBytes(lateBytes == 0 ? 0 : Math.max(0, lateBytes - backfillCredit));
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

  /** Whether the home, and not the budget, has kept a frame waiting or unacknowledged so long. */
  boolean isHeldUpFor(int ms, long now) {
    long oldestMs = inFlight.isEmpty() ? Long.MAX_VALUE : inFlight.peek().sentMs;
    return Math.min(oldestMs, heldUpSinceMs) < now - ms;
  }

  /** Starts again with a new home, from its answer to a probe. */
  void restart(Downstream probeAnswer) {
    inFlight.clear();
    unfinished = null;
    bytesInFlight = 0;
    heldUpSinceMs = Long.MAX_VALUE;
    buffer.restart(probeAnswer);
  }

  /** How many fewer timely bytes there would be left to send, with that coordinator as the home. */
  long bytesSavedBy(Downstream probeAnswer) {
    return timelyBytes() - buffer.bytesLackedBy(probeAnswer, firstTimelyEpoch());
  }

  /**
   * Whether that coordinator lacks more of the closed epoch than the uplink can send by the cutoff,
   * and more than the home does. However slow the home is, it is then the epoch's only chance.
   */
  boolean wouldMissTheCutoffWith(Downstream probeAnswer) {
    long closed = firstTimelyEpoch();
    long dueMs = Epochs.closeMs(closed) + schedule.cutoffMs();
    long lackedBytes =
        buffer.bytesLackedBy(probeAnswer, closed) - buffer.bytesLackedBy(probeAnswer, closed + 1);
    return closed <= sealedEpoch
        && clock.unixMs() < dueMs
        && lackedBytes > unsentBytesOf(closed) + bytesInFlight
        && !canLeaveBy(dueMs, lackedBytes);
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
    while (!controlMessages.isEmpty()) {
      if (!tryToWrite(home, controlMessages.element(), now)) {
        return true;
      }
      controlMessages.remove();
    }
    if (stats != null
        && areStatsNext(home)
        && home.credit.left() >= Math.min(stats.length, Budgets.UNACKNOWLEDGED_BYTES)) {
      if (!tryToWrite(home, stats, now)) {
        return true;
      }
      home.credit.spend(stats.length);
      stats = null;
    }
    boolean waiting = !areStatsNext(home) && sendFrames(home, now);
    boolean heldUp = waiting && pacer.roomForReports(now) > 2 * MIN_FRAGMENT_BYTES;
    heldUpSinceMs = heldUp ? Math.min(heldUpSinceMs, now) : Long.MAX_VALUE;
    if (home.credit.isPaced()) {
      askForCredit(home, now);
    }
    return waiting || stats != null;
  }

  /** They wait for the frames of an epoch that has closed and can still be on time. */
  private boolean areStatsNext(Route home) {
    if (stats == null || !home.credit.isPaced()) {
      return stats != null;
    }
    SendBuffer.Held next = buffer.next(firstTimelyEpoch(), true);
    return (next == null || next.epoch > sealedEpoch)
        && (unfinished == null
            || unfinished.held.epoch != sealedEpoch
            || sealedEpoch < firstTimelyEpoch());
  }

  private void askForCredit(Route home, long now) {
    CreditRequest.Builder purpose = CreditRequest.newBuilder().setTimelyBytes(timelyBytes());
    purpose.setUnixMs(clock.unixMs());
    long bytes;
    if (stats != null && areStatsNext(home)) {
      bytes = stats.length;
      purpose.setStatistics(true);
    } else {
      SendBuffer.Held next = nextToSend(firstTimelyEpoch());
      // A frame that has been begun holds up all others, so it is as urgent as they are.
      long epoch = next == null ? Long.MIN_VALUE : next.epoch;
      bytes = 0;
      if (unfinished != null) {
        bytes = (long) unfinished.frame.length - unfinished.sentBytes;
        boolean timely = unfinished.held.epoch >= firstTimelyEpoch();
        epoch = timely || next == null ? unfinished.held.epoch : epoch;
      }
      bytes += unsentBytesOf(epoch);
      purpose.setEpoch(epoch);
      purpose.setTrafficBytes(epoch < newestEpoch ? formerTrafficBytes : newestTrafficBytes);
    }
    CreditRequest request = home.credit.requestFor(bytes, purpose);
    if (request != null
        && tryToWrite(
            home, Messages.control(Upstream.newBuilder().setCreditRequest(request).build()), now)) {
      home.credit.onAsked(request);
    }
  }

  private SendBuffer.@Nullable Held nextToSend(long firstTimely) {
    return buffer.next(
        givesWayToNext(firstTimely) ? firstTimely + 1 : firstTimely,
        isNearClose(clock.unixMs()) || backfillCredit <= 0);
  }

  /**
   * An epoch that will miss its cutoff anyway must not make the next miss its own. It gives way
   * only when more of that one is waiting than can be made up after its close, since first answers
   * wait longer after an outage, and a full uplink has little room for late frames.
   */
  private boolean givesWayToNext(long epoch) {
    return unsentBytesOf(epoch + 1) > (long) Budgets.REPORT_BYTES_PER_MS * schedule.cutoffMs()
        && !canLeaveBy(Epochs.closeMs(epoch) + schedule.lastMergeMs(), unsentBytesOf(epoch));
  }

  private long unsentBytesOf(long epoch) {
    return buffer.unsentBytes(epoch, epoch, firstTimelyEpoch());
  }

  /** At best: one window of the pacer at once, and another after each window's time. */
  private boolean canLeaveBy(long unixMs, long bytes) {
    long leftMs = unixMs - clock.unixMs();
    return leftMs > 0
        && bytes <= Budgets.CLOSING_BYTES * (1 + leftMs / TimeBudget.UPLINK_WINDOW_MS);
  }

  private boolean sendFrames(Route home, long now) {
    long firstTimely = firstTimelyEpoch();
    while (true) {
      InFlight next = unfinished;
      if (next == null) {
        SendBuffer.Held held = nextToSend(firstTimely);
        byte[] frame = held == null ? null : buffer.nextFrameOf(held);
        if (held == null || frame == null) {
          return false;
        }
        next = new InFlight(held, held.nextUnsent(), frame);
      }
      int before = next.sentBytes;
      if ((before == 0 && isWindowFull(next)) || !sendWhatFits(home, next, now)) {
        return true;
      }
      next.held.sent.set(next.index);
      backfillCredit -= next.held.epoch < firstTimely ? next.sentBytes - before : 0;
      unfinished = next.sentBytes < next.frame.length ? next : null;
      if (unfinished == null) {
        waitingSinceMs = inFlight.isEmpty() ? now : waitingSinceMs;
        home.expectBy(now + TimeBudget.ANSWER_MS);
        next.number = ++home.framesSent;
        next.sentMs = now;
        inFlight.add(next);
      }
    }
  }

  /**
   * The home acknowledges at once from a third of the window on, and less only in its turn. Every
   * answer waits for a seal, so an epoch that is sealed and can be on time may have two windows if
   * that ends it: see journal/one-schedule.md.
   */
  private boolean isWindowFull(InFlight next) {
    long epoch = next.held.epoch;
    boolean endsAnEpoch =
        epoch <= sealedEpoch
            && epoch >= firstTimelyEpoch()
            && bytesInFlight + unsentBytesOf(epoch) <= 2 * Budgets.UNACKNOWLEDGED_BYTES;
    return !endsAnEpoch
        && 2 * bytesInFlight > Budgets.UNACKNOWLEDGED_BYTES
        && bytesInFlight + Pacer.wireBytes(next.frame.length) > Budgets.UNACKNOWLEDGED_BYTES;
  }

  /** Sends the whole frame if the pacer has room for it, and otherwise a fragment, or nothing. */
  private boolean sendWhatFits(Route home, InFlight next, long now) {
    int restBytes = next.frame.length - next.sentBytes;
    int bytes = Math.min(restBytes, pacer.roomForReports(now) - FrameFragments.MAX_HEADER_BYTES);
    bytes = (int) Math.min(bytes, home.credit.left());
    if (waitingBytes > 0 || bytes < Math.min(restBytes, MIN_FRAGMENT_BYTES)) {
      return false;
    }
    byte[] message =
        bytes == next.frame.length
            ? next.frame
            : FrameFragments.cut(next.frame, next.sentBytes, bytes);
    if (!tryToWrite(home, message, now)) {
      return false;
    }
    home.credit.spend(bytes);
    next.sentBytes += bytes;
    next.wireBytes += Pacer.wireBytes(message.length);
    bytesInFlight += Pacer.wireBytes(message.length);
    return true;
  }

  private boolean tryToWrite(Route home, byte[] message, long now) {
    int wireBytes = Pacer.wireBytes(message.length);
    if (waitingBytes > 0 || !pacer.takeForReports(wireBytes, now)) {
      return false;
    }
    write(home, message);
    waitingBytes = requireNonNull(home.connection).isBackedUp() ? wireBytes : 0;
    return true;
  }

  /**
   * A backlog rests from a window before a close until the seal is made, or it would leave the
   * pacer nothing for that. At a busy switch it rests a window sooner, since the open epoch's
   * frames that it displaced would fill the last window in its place
   * (journal/storms-and-failures.md). A switch that is epochs behind has no close to save for.
   */
  private boolean isNearClose(long unixMs) {
    long dueMs = Epochs.closeMs(sealedEpoch + 1);
    int restMs = (isBusy ? 2 : 1) * TimeBudget.UPLINK_WINDOW_MS;
    return unixMs >= dueMs - restMs && unixMs < dueMs + TimeBudget.SILENCE_MS;
  }

  /** The caller has had the pacer's leave. */
  void write(Route route, byte[] message) {
    requireNonNull(route.connection).sendAtOnce(message);
    route.sentMs = clock.monotonicMs();
    pacer.written(route.connection, route.sentMs);
  }

  void hear(Route home, Downstream downstream, long now) {
    while (!inFlight.isEmpty() && inFlight.peek().number <= downstream.getAcknowledged()) {
      InFlight done = inFlight.poll();
      done.held.acknowledged.set(done.index);
      bytesInFlight -= done.wireBytes;
      waitingSinceMs = now;
    }
    if (downstream.getBackfillCredit() > 0) {
      backfillCredit = Math.min(backfillCredit + downstream.getBackfillCredit(), lateBytes());
    }
    // If it ever counts a frame twice, that must not acknowledge each later one before its time.
    home.framesSent = Math.max(home.framesSent, downstream.getAcknowledged());
    buffer.hear(downstream);
    if (downstream.getSendAgain()) {
      restart(downstream);
    }
  }
}
