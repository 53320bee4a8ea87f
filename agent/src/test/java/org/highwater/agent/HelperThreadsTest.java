package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.Test;

class HelperThreadsTest {
  private static final int BATCHES = 20_000;

  /** Numbers its records, now and then has none, and at last fails. */
  private static final class Stuttering implements RecordSource {
    private final SplittableRandom random = new SplittableRandom(1);
    private long given;

    @Override
    public void read(RecordBatch batch) {
      if (given == BATCHES) {
        throw new IllegalStateException("damaged");
      }
      batch.size = 0;
      if (random.nextInt(100) > 0) {
        batch.add(given++, 0, 0, 0, 0, 0, 1, 1);
      }
    }

    @Override
    public long completeUntilMs(long nowMs) {
      return given;
    }

    @Override
    public void close() {}
  }

  @Test
  void deliversInOrderAndHoldsNothingBackWhenItSaysThereIsNoMore() {
    HelperThreads lookahead = new HelperThreads(new Stuttering());
    lookahead.startHelpers(2, () -> null, helper -> false, batch -> {}, new SplittableRandom(2));
    try {
      for (long expected = 0; expected < BATCHES; ) {
        RecordBatch batch = lookahead.next().batch;
        long found = batch.size == 0 ? lookahead.completeUntilMs(0) : batch.timeMs[0];
        assertThat(found).isEqualTo(expected);
        expected += batch.size;
      }
      assertThatThrownBy(lookahead::next).hasMessage("damaged");
    } finally {
      lookahead.close();
    }
  }
}
