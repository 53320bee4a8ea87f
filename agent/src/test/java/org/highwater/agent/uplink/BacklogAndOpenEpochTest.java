package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A real sender and pacer in virtual time. Each epoch has an uneven stream of pairs, an early flush
 * of its sums, and closing reports.
 */
class BacklogAndOpenEpochTest {
  private static final int FIRST = 100;
  private static final int EPOCHS = 6;
  private static final int STEP_MS = 10;
  private static final int FRAME_BYTES = 25_000;
  private static final int FLUSH_MS = 3_850;
  private static final int LAST_PAIRS_MS = 4_600;

  @ParameterizedTest
  @ValueSource(ints = {200_000, 400_000, 550_000, 700_000, 850_000})
  void anEndlessBacklogDelaysNoSealByMuchAndGetsMostOfTheSpareUplink(int epochBytes) {
    for (int seed = 0; seed < 5; seed++) {
      Run alone = new Run(epochBytes, /* hasBacklog= */ false, seed);
      Run behind = new Run(epochBytes, /* hasBacklog= */ true, seed);

      assertThat(behind.latestSealMs).isLessThan(alone.latestSealMs + 150);
      assertThat(behind.lateBytesSent / EPOCHS)
          .isGreaterThan((Budgets.REPORT_BYTES_PER_EPOCH - epochBytes) * 3L / 4);
    }
  }

  private static final class Run implements Connection {
    private long nowMs;
    private final Clock clock = Clock.of(() -> nowMs);
    private final SendBuffer buffer = new SendBuffer(clock, new EventCounters());
    private final Sender sender = new Sender(clock, new Pacer(), buffer);
    private final Route home = new Route("home");
    private double pairBytes;
    long latestSealMs;
    long lateBytesSent;

    Run(int epochBytes, boolean hasBacklog, int seed) {
      home.connection = this;
      SplittableRandom random = new SplittableRandom(seed);
      for (nowMs = Epochs.startMs(FIRST - 1);
          nowMs < Epochs.startMs(FIRST + EPOCHS);
          nowMs += STEP_MS) {
        long open = Epochs.at(nowMs);
        report(epochBytes, random);
        if (hasBacklog && open >= FIRST && sender.lateBytes() < Budgets.CLOSING_BYTES) {
          sender.enqueue(open - 2, new byte[FRAME_BYTES], true);
        }
        Downstream.Builder news = Downstream.newBuilder().setWindowStart(open - 2);
        news.setAcknowledged(home.framesSent).setBackfillCredit(Budgets.CLOSING_BYTES);
        sender.hear(home, news.build(), nowMs);
        long lateBytes = sender.lateBytes();
        sender.sendTo(home, nowMs);
        lateBytesSent += lateBytes - sender.lateBytes();
        if (buffer.unsentBytes(open - 1, open - 1, open - 1) > 0) {
          latestSealMs = Math.max(latestSealMs, nowMs - Epochs.startMs(open));
        }
      }
    }

    private void report(int epochBytes, SplittableRandom random) {
      long open = Epochs.at(nowMs);
      long elapsedMs = nowMs - Epochs.startMs(open);
      int flushBytes = Math.min(150_000, epochBytes / 4);
      int closingBytes = Math.min(Budgets.PROMPT_CLOSING_BYTES, epochBytes / 6);
      if (elapsedMs == 0) {
        enqueue(open - 1, closingBytes, true);
      } else if (elapsedMs == FLUSH_MS) {
        enqueue(open, flushBytes, false);
      }
      double part = 2 * random.nextDouble() * STEP_MS / Epochs.LENGTH_MS;
      pairBytes += part * (epochBytes - flushBytes - closingBytes);
      if (pairBytes > FRAME_BYTES || elapsedMs == LAST_PAIRS_MS) {
        enqueue(open, (int) pairBytes, false);
        pairBytes = 0;
      }
    }

    private void enqueue(long epoch, int bytes, boolean seals) {
      for (int left = bytes; left > 0; left -= FRAME_BYTES) {
        sender.enqueue(epoch, new byte[Math.min(FRAME_BYTES, left)], seals && left <= FRAME_BYTES);
      }
    }

    @Override
    public void send(byte[] message) {}

    @Override
    public void close() {}
  }
}
