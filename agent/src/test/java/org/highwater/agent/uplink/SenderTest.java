package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.HeldFrames;
import org.highwater.wire.message.SwitchStatus;
import org.junit.jupiter.api.Test;

class SenderTest implements Connection {
  private static final int FRAME_BYTES = 10_000;

  private long nowMs;
  private final EventCounters events = new EventCounters();
  private final Clock clock = Clock.of(() -> nowMs);
  private final Sender sender = new Sender(clock, new Pacer(), new SendBuffer(clock, events));
  private final Route home = new Route("home");
  private final List<Byte> sentEpochs = new ArrayList<>();

  SenderTest() {
    home.connection = this;
  }

  @Test
  void aBacklogDoesNotTakeTheUplinkBetweenTheCloseAndTheSeal() {
    enqueue(9, 100);
    nowMs = Epochs.closeMs(10) + 20;
    sender.hear(home, Downstream.newBuilder().setBackfillCredit(1_000_000).build(), nowMs);
    sender.sendTo(home, nowMs);
    enqueue(10, 15);
    sendAndAcknowledge();

    assertThat(sentEpochs.subList(0, 15)).containsOnly((byte) 10);
    assertThat(sentEpochs).contains((byte) 9);
  }

  @Test
  void creditThatCannotBeUsedYetIsKeptAndNotAskedForAgain() {
    enqueue(9, 10);
    nowMs = Epochs.closeMs(10) - 500;
    for (int grant = 0; grant < 3; grant++) {
      sender.hear(home, Downstream.newBuilder().setBackfillCredit(FRAME_BYTES).build(), nowMs);
    }

    assertThat(sender.describeBacklog(SwitchStatus.newBuilder()).getBackfillBytes())
        .isEqualTo(7 * FRAME_BYTES);
  }

  @Test
  void sendsNoMoreThanTheWindowBeyondWhatIsAcknowledged() {
    nowMs = Epochs.closeMs(8);
    enqueue(8, 20);

    sender.sendTo(home, nowMs);

    assertThat(sender.bytesInFlight()).isBetween(50_000, Budgets.UNACKNOWLEDGED_BYTES);
    assertThat(sender.waitingSinceMs()).isEqualTo(nowMs);
  }

  @Test
  void theLastFramesOfASealedEpochWaitForNoAcknowledgement() {
    nowMs = Epochs.closeMs(8);
    enqueue(8, 8);

    sender.sendTo(home, nowMs);

    assertThat(sender.bytesInFlight()).isGreaterThan(Budgets.UNACKNOWLEDGED_BYTES);
    assertThat(sender.timelyBytes()).isZero();
  }

  @Test
  void aNewHomeIsSentExactlyWhatItLacks() {
    nowMs = Epochs.closeMs(8);
    enqueue(8, 8);
    sendAndAcknowledge();
    HeldFrames.Builder held =
        HeldFrames.newBuilder()
            .setEpoch(8)
            .setSequences(ByteString.copyFrom(new byte[] {0b0011_0111}));
    Downstream answer = Downstream.newBuilder().addHeld(held).build();
    assertThat(sender.isAllHeldBy(answer)).isFalse();

    sender.restart(answer);

    assertThat(sender.timelyBytes()).isEqualTo(3 * FRAME_BYTES);
    assertThat(events.snapshot()).containsEntry("frames_resent", 3L);
  }

  @Test
  void aFullBufferWithoutASpoolDropsWhatCoordinatorsHoldBeforeWhatTheyLack() {
    nowMs = Epochs.closeMs(8);
    enqueue(7, 10);
    enqueue(8, 20);
    sendAndAcknowledge();
    enqueue(9, 185);
    sender.restart(Downstream.getDefaultInstance());

    assertThat(sender.lateBytes()).isEqualTo(10 * FRAME_BYTES);
    assertThat(sender.timelyBytes()).isEqualTo(185 * FRAME_BYTES);
    assertThat(events.snapshot()).doesNotContainKey("epochs_dropped_from_send_buffer");
  }

  /** Whole frames of this size fill five sixths of a window, which is less than the plan. */
  @Test
  void aFullUplinkCarriesMoreThanItsBudgetEvenInTheLargestFrames() {
    long startMs = Epochs.startMs(8);
    for (nowMs = startMs; nowMs < startMs + 10 * Epochs.LENGTH_MS; nowMs += 10) {
      if (sender.timelyBytes() < Budgets.CLOSING_BYTES) {
        for (int frame = 0; frame < 8; frame++) {
          sender.enqueue(Epochs.at(nowMs), new byte[39_000], false);
        }
      }
      sendAndAcknowledge();
    }

    assertThat(39_000 * home.framesSent / 10)
        .isGreaterThan(Budgets.REPORT_BYTES_PER_EPOCH * 108L / 100);
  }

  @Test
  void aControlMessageGoesAheadOfWaitingFrames() {
    nowMs = Epochs.closeMs(8);
    enqueue(8, 60);
    sendAndAcknowledge();
    sender.enqueueControl(new byte[20_000]);
    sentEpochs.clear();

    nowMs += TimeBudget.UPLINK_WINDOW_MS;
    sendAndAcknowledge();

    assertThat(sentEpochs).startsWith((byte) 0).contains((byte) 8);
  }

  /** Until the pacer's window is used up. */
  private void sendAndAcknowledge() {
    do {
      sender.hear(home, Downstream.newBuilder().setAcknowledged(home.framesSent).build(), nowMs);
      sender.sendTo(home, nowMs);
    } while (sender.waitingSinceMs() != Long.MAX_VALUE);
  }

  private void enqueue(int epoch, int frames) {
    for (int frame = 1; frame <= frames; frame++) {
      byte[] bytes = new byte[FRAME_BYTES];
      bytes[0] = (byte) epoch;
      sender.enqueue(epoch, bytes, frame == frames);
    }
  }

  @Override
  public void send(byte[] message) {
    sentEpochs.add(message[0]);
  }

  @Override
  public void close() {}
}
