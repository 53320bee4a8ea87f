package org.highwater.lab.compare;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.bench.score.Quantiles;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.traffic.Workload;

/** Highwater and pmacct side by side on the same epochs, with ideal samplers scored afterwards. */
public final class SideBySideRun {
  private final Workload workload;
  private final List<Query> queries;
  private final int epochs;
  private final double samplesPerSecond;

  private long firstEpoch;

  @SuppressWarnings("NullAway.Init")
  private Trial.Result highwater;

  @SuppressWarnings("NullAway.Init")
  private Sampling fed;

  @SuppressWarnings("NullAway.Init")
  private SampleFeed feed;

  @SuppressWarnings("NullAway.Init")
  private Pmacct pmacct;

  @SuppressWarnings("NullAway.Init")
  private Duration pmacctCpu;

  /**
   * @param samplesPerSecond the most that pmacct is sent, so that it keeps up
   */
  public SideBySideRun(Workload workload, int epochs, double samplesPerSecond) {
    this.workload = workload;
    this.queries = ComparisonQueries.queries(workload);
    this.epochs = epochs;
    this.samplesPerSecond = samplesPerSecond;
  }

  public void run(Cluster cluster, Path directory) throws IOException, InterruptedException {
    WallClock.epochs(3);
    try (Pmacct collector = new Pmacct(directory, queries);
        Trial watch = new Trial(cluster, workload.switches(), queries)) {
      pmacct = collector;
      firstEpoch = watch.firstEpoch();
      fed =
          Sampling.fillingUplinks(workload, firstEpoch, SampleExporter.SAMPLE_BYTES)
              .thinnedTo(samplesPerSecond, firstEpoch);
      feed = new SampleFeed(fed, workload.switches());
      // One more epoch on either side, to warm it up and to prompt its last purge.
      feed.start(collector.address(), firstEpoch - 1, firstEpoch + epochs);
      WallClock.until(Epochs.startMs(firstEpoch) + Epochs.DEADLINE_MS);
      Duration before = collector.cpuTime();
      WallClock.until(Epochs.startMs(firstEpoch + epochs) + Epochs.DEADLINE_MS);
      pmacctCpu = collector.cpuTime().minus(before);
      highwater = watch.until(firstEpoch + epochs - 1);
      feed.await();
    }
  }

  /** Takes all cores. */
  public void print(PrintWriter out) {
    Sampling full = Sampling.fillingUplinks(workload, firstEpoch, Sampling.IDEAL_SAMPLE_BYTES);
    AccuracyScorer scorer =
        new AccuracyScorer(workload, queries, highwater.dues(), pmacct, List.of(fed, full));
    for (long epoch = firstEpoch; epoch < firstEpoch + epochs; epoch++) {
      scorer.score(epoch);
    }
    out.printf("%d epochs of %s. Keys missed / falsely listed:%n%n", epochs, workload);
    out.println(
        "| query | keys due | Highwater | pmacct | its samples, lossless | full uplinks, lossless |");
    out.println("| --- | ---: | ---: | ---: | ---: | ---: |");
    for (int i = 0; i < queries.size(); i++) {
      List<Mistakes> mistakes = scorer.mistakes(i);
      out.printf("| %s | %d |", queries.get(i).name(), mistakes.get(1).due());
      mistakes.forEach(one -> out.printf(" %d / %d |", one.missed(), one.wrongly()));
      out.println();
    }
    out.printf(
        Locale.ROOT,
        "| upstream bytes an epoch | | %,.0f | %,d | | %,.0f |%n",
        highwater.usage().upstreamBytesPerEpoch(),
        feed.payloadBytes() / (epochs + 2),
        full.expectedSamples(firstEpoch) * Sampling.IDEAL_SAMPLE_BYTES);
    out.printf(
        Locale.ROOT,
        "| a switch's peak second, bytes | | %,.0f | %,d | | |%n",
        highwater.usage().upstreamBytesPerSecondPeak(),
        feed.peakBytesPerSecond());
    out.printf(
        Locale.ROOT,
        "| collector CPU an epoch, ms | | %,.0f | %,d | | |%n",
        highwater.usage().coordinatorCpuMsPerEpoch(),
        pmacctCpu.toMillis() / epochs);
    Quantiles ours =
        Quantiles.of(highwater.dues().stream().mapToDouble(ExpectedAnswer::readAfterMs));
    Quantiles theirs = pmacctWait();
    out.printf(
        Locale.ROOT,
        "| wait p50 / max, ms | | %,.0f / %,.0f | %,.0f / %,.0f | | |%n",
        ours.p50(),
        ours.max(),
        theirs.p50(),
        theirs.max());
    out.printf("| sampling | | | %s | the same | %s |%n", fed.rates(), full.rates());
    out.printf(
        "%n%d of Highwater's %d answers were ok.%n",
        highwater.dues().stream().filter(ExpectedAnswer::isOk).count(), epochs * queries.size());
    for (Submission one : highwater.submissions()) {
      if (!one.isAdmitted()) {
        out.printf(
            "It refused %s: %s%n",
            one.query().name(), requireNonNull(one.problem()).path("detail").asText());
      }
    }
    out.flush();
  }

  /** Until its files are written. Reading them and applying thresholds is not counted. */
  private Quantiles pmacctWait() {
    List<Long> waitsMs = new ArrayList<>();
    for (long epoch = firstEpoch; epoch < firstEpoch + epochs; epoch++) {
      for (Query query : queries) {
        List<Path> files = pmacct.files(query, epoch);
        if (!files.isEmpty()) {
          waitsMs.add(PmacctOutput.lastWrittenAtMs(files) - Epochs.closeMs(epoch));
        }
      }
    }
    return Quantiles.of(waitsMs.stream().mapToDouble(ms -> ms));
  }
}
