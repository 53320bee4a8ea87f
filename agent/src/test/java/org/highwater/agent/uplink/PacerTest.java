package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.link.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacerTest {
  @Test
  void noSlidingSecondPassesTheBudgetAndLittleOfItIsWasted() {
    Pacer pacer = new Pacer();
    SplittableRandom random = new SplittableRandom(3);
    long[] sentByMs = new long[60_001];
    for (int ms = 1; ms < sentByMs.length; ms++) {
      sentByMs[ms] = sentByMs[ms - 1];
      int bytes = 5_000 + random.nextInt(10_000);
      while (pacer.takeForReports(bytes, ms - 30_000)) {
        sentByMs[ms] += bytes;
        bytes = 5_000 + random.nextInt(10_000);
      }
      sentByMs[ms] += ms % 400 == 0 && pacer.takeForControl(150, ms - 30_000) ? 150 : 0;
      assertThat(sentByMs[ms] - sentByMs[Math.max(0, ms - 1_040)])
          .isLessThan(Budgets.UPLINK_BYTES_PER_SECOND);
    }
    assertThat(sentByMs[60_000] / 12).isGreaterThan(Budgets.REPORT_BYTES_PER_EPOCH);
  }

  /** Sends some segments in each round trip, and loses a part of them, which it sends again. */
  private static final class LossySocket implements Connection {
    final SplittableRandom random = new SplittableRandom(1);
    int waiting;
    int lost;
    int inFlight;
    long resent;

    /** Returns the bytes that leave. */
    int roundTrip(int mostBytes, int lossPercent) {
      int again = Math.min(lost, mostBytes);
      int fresh = Math.min(waiting, mostBytes - again);
      lost -= again;
      waiting -= fresh;
      resent += again;
      inFlight = 0;
      for (int left = again + fresh; left > 0; left -= 1_448) {
        int segment = Math.min(left, 1_448);
        if (random.nextInt(100) < lossPercent) {
          lost += segment;
        } else {
          inFlight += segment;
        }
      }
      return again + fresh;
    }

    @Override
    public Transmission transmission() {
      return new Transmission(waiting, lost + inFlight, resent);
    }

    @Override
    public void send(byte[] message) {}

    @Override
    public void close() {}
  }

  /** The socket also stalls for 700 ms of every 2,300. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 30})
  void whatLeavesALossySocketIsWithinTheBudget(int lossPercent) {
    assertWithinTheBudget(new LossySocket(), lossPercent);
  }

  private static void assertWithinTheBudget(LossySocket socket, int lossPercent) {
    Pacer pacer = new Pacer();
    long[] sentByMs = new long[60_001];
    for (int ms = 1; ms < sentByMs.length; ms++) {
      while (socket.waiting + socket.lost < Budgets.UNACKNOWLEDGED_BYTES
          && pacer.takeForReports(Pacer.wireBytes(8_000), ms)) {
        socket.waiting += 8_026;
        pacer.written(socket, ms);
      }
      boolean sends = ms % 5 == 0 && ms % 2_300 >= 700;
      sentByMs[ms] = sentByMs[ms - 1] + (sends ? socket.roundTrip(30_000, lossPercent) : 0);
      pacer.observe(ms);
      assertThat(sentByMs[ms] - sentByMs[Math.max(0, ms - 1_000)])
          .isLessThanOrEqualTo(Budgets.UPLINK_BYTES_PER_SECOND);
      assertThat(pacer.mustEnd(socket, ms)).isFalse();
    }
    assertThat(sentByMs[60_000] / 60).isGreaterThan(170_000);
  }

  @Test
  void whatAResetDiscardsCountsAsOfWhenItWasWritten() {
    Pacer pacer = new Pacer();
    LossySocket socket = new LossySocket();
    int wholeRoom = pacer.roomForReports(0);
    pacer.takeForReports(Pacer.wireBytes(60_000), 0);
    socket.waiting = 60_000;
    pacer.written(socket, 0);

    pacer.forget(socket, 750);

    assertThat(pacer.takeForControl(190_000, 750)).isFalse();
    assertThat(pacer.roomForReports(TimeBudget.UPLINK_WINDOW_MS)).isEqualTo(wholeRoom);
  }

  @Test
  void aSocketThatKeepsSendingAgainIsEndedBeforeItPassesTheBudget() {
    Pacer pacer = new Pacer();
    LossySocket socket = new LossySocket();
    pacer.takeForReports(Pacer.wireBytes(60_000), 0);
    socket.waiting = 60_000;
    pacer.written(socket, 0);
    long sent = 0;
    for (int ms = 0; ms < 1_000 && !pacer.mustEnd(socket, ms); pacer.observe(ms += 10)) {
      sent += socket.roundTrip(3 * 1_448, 100);
    }

    assertThat(sent).isBetween(240_000L, (long) Budgets.UPLINK_BYTES_PER_SECOND);
  }
}
