package org.highwater.agent.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class GateThreadTest {
  private static final int QUEUE_BYTES = 8_000_000;

  /** They go round the queue twice. */
  private static final int BATCHES = 2 * QUEUE_BYTES / 4_096;

  /** Stamps each batch with its number, now and then has none, and at last fails. */
  private static final class Stuttering implements RecordSource {
    private final SplittableRandom random = new SplittableRandom(1);
    volatile long given;

    @Override
    public void read(RecordBatch batch) {
      if (given == BATCHES) {
        throw new IllegalStateException("damaged");
      }
      batch.size = 0;
      if (random.nextInt(100) > 0) {
        while (!batch.isFull()) {
          batch.add(given, 0, 0, 0, 0, 0, 1, 1);
        }
        given = batch.timeMs[0] + 1;
      }
    }

    @Override
    public long completeUntilMs(long nowMs) {
      return given;
    }

    @Override
    public int queueBytes() {
      return QUEUE_BYTES;
    }

    @Override
    public boolean rewind() {
      given = 0;
      return true;
    }

    @Override
    public void close() {}
  }

  private final Stuttering source = new Stuttering();
  private final GateThread gate =
      new GateThread(source, Clock.SYSTEM, () -> null, new SplittableRandom(2));
  private final RecordBatch batch = new RecordBatch();
  private final GatedRows rows = new GatedRows();

  /** The number of the next batch. */
  private long expected;

  @AfterEach
  void stop() {
    gate.stop();
  }

  @Test
  void deliversAllInOrderBeforeAFailureAndNeverSaysThatAnUnreadTimeIsComplete() {
    readUntil(BATCHES);

    assertThatThrownBy(() -> readUntil(BATCHES + 1)).hasMessage("damaged");
  }

  @Test
  void aFullQueueLeavesTheRecordsInTheSource() throws InterruptedException {
    while (source.given < BATCHES * 40L / 100) {
      Thread.sleep(1);
    }
    Thread.sleep(100);

    assertThat(source.given).isLessThan(BATCHES / 2);
    readUntil(BATCHES);
  }

  @Test
  void aRewindDropsWhatWaitedAndWhatWasKnownToBeComplete() {
    readUntil(1_000);

    assertThat(gate.rewind()).isTrue();
    expected = 0;

    readUntil(1_000);
  }

  private void readUntil(int batches) {
    while (expected < batches) {
      gate.read(batch, rows);
      if (batch.size == 0) {
        assertThat(gate.completeUntilMs()).isLessThanOrEqualTo(expected);
      } else {
        assertThat(batch.timeMs[0]).isEqualTo(expected++);
      }
    }
  }
}
