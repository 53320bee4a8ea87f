package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.EpochNeeds;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.FrameFragments;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.HeldFrames;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a switch leaves a home that is still there. */
class UplinkTest implements Uplink.Owner {
  private static final long EPOCH = 100;
  private static final int FRAMES = 30;

  private final Queue<Runnable> events = new ArrayDeque<>();
  private final Coordinator first = new Coordinator();
  private final Coordinator second = new Coordinator();
  private long nowMs = Epochs.startMs(EPOCH - 2);
  private final Uplink uplink =
      new Uplink(
          0,
          List.of("a", "b"),
          (address, listener) -> (address.equals("a") ? first : second).open(),
          Clock.of(() -> nowMs),
          new SplittableRandom(1),
          this,
          new EventCounters());

  private final class Coordinator implements Connection {
    final Downstream.Builder state = Downstream.newBuilder().setServing(true).setHasRoom(true);
    final BitSet held = new BitSet();
    final FrameFragments fragments = new FrameFragments();
    boolean wasHome;
    boolean isSilent;

    Connection open() {
      events.add(
          () -> uplink.opened(this, new Identity(Identity.Role.COORDINATOR, "c", BigInteger.ONE)));
      return this;
    }

    @Override
    public void send(byte[] part) {
      byte[] message = fragments.reassemble(part);
      if (message == null) {
        return;
      }
      if (Messages.isFrame(message)) {
        state.setAcknowledged(state.getAcknowledged() + 1);
        return;
      }
      SwitchStatus status = Messages.parseControl(message, Upstream.parser()).getStatus();
      wasHome |= status.getHome();
      if (status.getProbe()) {
        ByteString sequences = ByteString.copyFrom(held.toByteArray());
        HeldFrames.Builder frames = HeldFrames.newBuilder().setEpoch(EPOCH).setSequences(sequences);
        say(state.clone().setProbed(true).addHeld(frames));
      }
    }

    void say(Downstream.Builder news) {
      byte[] message = Messages.control(news.build());
      if (!isSilent) {
        events.add(() -> uplink.received(this, message));
      }
    }

    @Override
    public void close() {}
  }

  @Test
  void aSlowHomeIsLeftForAStandbyThatCanHaveTheEpochInTime() {
    second.held.set(0, FRAMES);
    withholdCreditAtTheClose();

    assertThat(second.wasHome).isTrue();
  }

  @Test
  void aSlowHomeIsNotLeftForAStandbyThatLacksMoreThanTheUplinkCanSendByTheCutoff() {
    withholdCreditAtTheClose();

    assertThat(second.wasHome).isFalse();
  }

  @Test
  void aHomeThatStoredThroughAnOutageHasAMomentToServeAgain() {
    runUntil(nowMs + 100);
    first.state.setServing(false).setStoring(true);
    second.state.setServing(false);
    runUntil(nowMs + 3_000);
    second.state.setServing(true);

    runUntil(nowMs + 500);
    assertThat(second.wasHome).isFalse();
    runUntil(nowMs + 500);
    assertThat(second.wasHome).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"40, true", "300, false"})
  void theWaitForASilentHomeFollowsARoundTripThatIsToldByItself(int roundTripMs, boolean leaves) {
    runUntil(Epochs.startMs(EPOCH));
    first.say(first.state.clone().setRoundTripMs(roundTripMs));
    runUntil(nowMs + 100);

    first.isSilent = true;
    runUntil(nowMs + 1_100);

    assertThat(second.wasHome).isEqualTo(leaves);
  }

  @Test
  void aHomeThatHadNoRoomIsSentExactlyWhatItLacksAgain() {
    runUntil(Epochs.startMs(EPOCH));
    for (int frame = 0; frame < 5; frame++) {
      enqueue(frame == 4);
    }
    runUntil(nowMs + 500);
    first.held.set(0, 3);
    HeldFrames.Builder held =
        HeldFrames.newBuilder()
            .setEpoch(EPOCH)
            .setSequences(ByteString.copyFrom(first.held.toByteArray()));
    Downstream.Builder asking = first.state.clone().setWindowStart(EPOCH).addHeld(held);
    new EpochNeeds.Writer(asking).add(EPOCH, EpochNeeds.Need.WANTED);
    first.say(asking);
    runUntil(nowMs + 2_000);

    assertThat(first.state.getAcknowledged()).isEqualTo(5 + 2);
    assertThat(second.wasHome).isFalse();
  }

  private void withholdCreditAtTheClose() {
    runUntil(Epochs.startMs(EPOCH));
    for (int frame = 0; frame < FRAMES; frame++) {
      enqueue(false);
      runUntil(nowMs + 150);
    }
    first.state.setPaced(true);
    runUntil(Epochs.closeMs(EPOCH));
    enqueue(true);
    runUntil(nowMs + 1_200);
    assertThat(first.state.getAcknowledged()).isEqualTo(FRAMES);
  }

  private void enqueue(boolean sealed) {
    byte[] frame = new byte[15_000];
    frame[0] = Messages.FRAME;
    uplink.enqueue(EPOCH, frame, sealed);
  }

  private void runUntil(long endMs) {
    for (; nowMs < endMs; nowMs += 10) {
      uplink.poll();
      first.say(first.state);
      second.say(second.state);
      while (!events.isEmpty()) {
        events.remove().run();
      }
    }
  }

  @Override
  public SwitchStatus.Builder status() {
    return SwitchStatus.newBuilder().setUnixMs(nowMs);
  }

  @Override
  public void hear(Downstream downstream) {}
}
