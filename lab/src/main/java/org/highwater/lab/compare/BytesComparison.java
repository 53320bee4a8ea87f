package org.highwater.lab.compare;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.WallClock;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;

/**
 * Highwater's measured upstream bytes against those that {@link TunedSampling} would need, on the
 * standard mix's sums that sampling can answer within the uplinks.
 */
public final class BytesComparison {
  private final Map<String, List<Query>> sets = new LinkedHashMap<>();
  private final TunedSampling sampling;
  private final Workload workload;

  /**
   * Counts an epoch on all cores, so is best made before the cluster starts.
   *
   * @param wanted of the sets {@code none}, {@code heavy-prefixes}, {@code unfiltered} and {@code
   *     all}
   */
  public BytesComparison(Workload workload, List<String> wanted) {
    this.workload = workload;
    sampling =
        new TunedSampling(
            workload, WallClock.epoch(), StandardMix.queries(workload, StandardMix.QUERIES));
    List<Query> answerable = sampling.answerable();
    sets.put("none", List.of());
    sets.put(
        "heavy-prefixes", answerable.stream().filter(Examples.HEAVY_PREFIXES::equals).toList());
    sets.put("unfiltered", answerable.stream().filter(q -> q.filter().equals(Filter.ALL)).toList());
    sets.put("all", answerable);
    if (!sets.keySet().containsAll(wanted)) {
      throw new IllegalArgumentException("the sets are " + String.join(", ", sets.keySet()));
    }
    sets.keySet().retainAll(wanted);
    sets.entrySet().removeIf(set -> set.getValue().isEmpty() && !set.getKey().equals("none"));
  }

  public void run(Cluster cluster, int epochs, PrintWriter out) throws InterruptedException {
    out.printf(
        "%nUpstream bytes an epoch. Sampling within 2 Mbps can answer %d of the mix's %d sums.%n%n",
        sampling.answerable().size(), sampling.sums().size());
    out.println("| of those | queries | admitted | ok | Highwater | tuned sampling | ratio |");
    out.println("| --- | ---: | ---: | ---: | ---: | ---: | ---: |");
    for (Map.Entry<String, List<Query>> set : sets.entrySet()) {
      try (Trial watch = new Trial(cluster, workload.switches(), set.getValue())) {
        Trial.Result result = watch.until(watch.firstEpoch() + epochs - 1);
        List<Query> admitted =
            result.submissions().stream()
                .filter(Submission::isAdmitted)
                .map(Submission::query)
                .toList();
        double ours = result.usage().upstreamBytesPerEpoch();
        double theirs = sampling.bytesPerEpoch(admitted);
        String row =
            String.format(
                Locale.ROOT,
                "| %s | %d | %d | %.1f%% | %,.0f | %,.0f | %.3f |",
                set.getKey(),
                set.getValue().size(),
                admitted.size(),
                100 * Outcome.shareOk(result.dues()),
                ours,
                theirs,
                ours / theirs);
        out.println(row.replaceAll("NaN%|Infinity", "-"));
        out.flush();
      }
    }
  }
}
