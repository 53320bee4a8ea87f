package org.highwater.agent.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.api.Test;

class SenderTest implements Connection {
  private static final int FRAME_BYTES = 10_000;

  private long nowMs;
  private final Events events = new Events();
  private final Sender sender = new Sender(Clock.of(() -> nowMs), new Pacer(), events);
  private final Route home = new Route("home");
  private final List<Byte> sentEpochs = new ArrayList<>();

  SenderTest() {
    home.connection = this;
  }

  @Test
  void aBacklogDoesNotTakeTheUplinkBetweenTheCloseAndTheSeal() {
    enqueue(9, 100);
    nowMs = Epochs.closeMs(10) + 20;
    sender.hear(home, Downstream.newBuilder().setLateCredit(1_000_000).build(), nowMs);
    sender.sendTo(home, nowMs);
    enqueue(10, 15);
    sender.sendTo(home, nowMs);

    assertThat(sentEpochs.subList(0, 15)).containsOnly((byte) 10);
    assertThat(sentEpochs).contains((byte) 9);
  }

  @Test
  void creditThatCannotBeUsedYetIsKeptAndNotAskedForAgain() {
    enqueue(9, 10);
    nowMs = Epochs.closeMs(10) - 500;
    for (int grant = 0; grant < 3; grant++) {
      sender.hear(home, Downstream.newBuilder().setLateCredit(FRAME_BYTES).build(), nowMs);
    }

    assertThat(sender.uncreditedBytes()).isEqualTo(7 * FRAME_BYTES);
  }

  @Test
  void aFullBufferDropsWhatCoordinatorsHoldBeforeWhatTheyLack() {
    nowMs = Epochs.closeMs(8);
    enqueue(8, 100);
    sender.sendTo(home, nowMs);
    sender.hear(home, Downstream.newBuilder().setAcknowledged(20).build(), nowMs);
    enqueue(9, 135);
    sender.rewind(true);

    assertThat(sender.timelyBytes()).isEqualTo(220 * FRAME_BYTES);
    assertThat(events.snapshot()).doesNotContainKey("epochs_dropped_from_send_buffer");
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
