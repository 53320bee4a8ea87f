package org.highwater.lab.compare;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.drive.ResourceMonitor;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.bench.score.Transcript;
import org.highwater.lab.bench.score.Usage;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.mix.StandardMix;

/** Some queries standing alone on a cluster for some epochs, and what that cost. */
final class Trial implements AutoCloseable {
  private static final int WARM_UP_EPOCHS = 3;

  private final Operators operators;
  private final ResourceMonitor gauges;
  private final List<Submission> submissions;
  private final long firstEpoch;

  /** Only the measured epochs' answers are among the dues. */
  record Result(List<Submission> submissions, List<ExpectedAnswer> dues, Usage usage) {}

  Trial(Cluster cluster, int switches, List<Query> queries) {
    operators = new Operators(cluster.apis(), cluster.token());
    gauges = new ResourceMonitor(cluster, switches);
    submissions =
        operators.submitAll(
            Submission.Purpose.WATCH,
            IntStream.range(0, queries.size())
                .mapToObj(i -> new StandardMix.Entry(i, i % StandardMix.OPERATORS, queries.get(i)))
                .toList());
    operators.follow(submissions);
    firstEpoch = WallClock.epoch() + 2 + WARM_UP_EPOCHS;
  }

  long firstEpoch() {
    return firstEpoch;
  }

  Result until(long lastEpoch) throws InterruptedException {
    WallClock.until(Epochs.closeMs(lastEpoch) + ResourceMonitor.AFTER_CLOSE_MS + 200);
    Usage usage = Usage.of(gauges.stop(), firstEpoch, lastEpoch);
    Transcript transcript = new Transcript();
    transcript.add(operators.audience().drain());
    List<ExpectedAnswer> dues = transcript.dues(submissions, lastEpoch);
    return new Result(
        submissions, dues.stream().filter(due -> due.epoch() >= firstEpoch).toList(), usage);
  }

  @Override
  public void close() {
    operators.cancelAll();
    operators.close();
    gauges.close();
  }
}
