package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.agent.stats.StartupSample;
import org.highwater.agent.stats.TrafficForecast;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceCursorTest {
  private static final long FIRST_MS = 5_000;

  /** A record each millisecond. */
  private static final class Steady implements RecordSource {
    private long nextMs = FIRST_MS;

    @Override
    public void read(RecordBatch batch) {
      for (batch.size = 0; !batch.isFull(); ) {
        batch.add(nextMs++, 0, 1, 0, 2, 0, 1, 60);
      }
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void noRecordIsHandedOutBeforeItsTimeWhoeverReadItsBatch(int helpers) {
    Steady source = new Steady();
    HelperThreads threads = new HelperThreads(source);
    if (helpers > 0) {
      threads.startHelpers(helpers, (batch, sampler, into) -> {}, () -> 0, new SplittableRandom(1));
    }
    List<Long> handedOut = new ArrayList<>();
    SourceCursor.Sink sink =
        (batch, from, to) ->
            IntStream.range(from, to).forEach(row -> handedOut.add(batch.timeMs[row]));
    SourceCursor cursor = new SourceCursor(threads, sink, (batch, from, to) -> {});
    try {
      cursor.showTo(
          new StartupSample(source, 0, 1, new TrafficForecast(), new SplittableRandom(2)), 1);

      for (long fromMs = FIRST_MS; fromMs < 2 * FIRST_MS; fromMs += 100) {
        handedOut.clear();
        cursor.read(FIRST_MS, fromMs + 100, fromMs + 100, () -> false);

        assertThat(handedOut).isEqualTo(LongStream.range(fromMs, fromMs + 100).boxed().toList());
      }
    } finally {
      threads.close();
    }
  }
}
