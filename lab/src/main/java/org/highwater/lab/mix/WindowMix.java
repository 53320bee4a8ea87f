package org.highwater.lab.mix;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.traffic.Workload;
import org.highwater.language.QueryText;

/**
 * Queries with windows, to stand beside the {@link StandardMix}. They have its make-up and its
 * rates, over one minute and five in turn, and every third keeps only its top 20.
 */
public final class WindowMix {
  /** Churn would take days to reach these queries. */
  private static final long FIRST_ARRIVAL = 498_000;

  private static final Query TOP_NETWORKS =
      QueryText.parse("SELECT src_ip/16 HAVING SUM(bytes) > 0.1% OVER 5m WITHIN 20% LIMIT 20")
          .withName("top-networks");

  private WindowMix() {}

  public static List<Query> queries(Workload workload, int count) {
    StandardMix mix = new StandardMix(workload, StandardMix.QUERIES);
    return IntStream.range(0, count)
        .mapToObj(
            n -> n == 0 ? TOP_NETWORKS : withWindow(mix.arrival(FIRST_ARRIVAL + n).query(), n))
        .toList();
  }

  private static Query withWindow(Query query, int n) {
    int epochs = n % 2 == 0 ? Query.MAX_WINDOW_EPOCHS : 12;
    // Many of a key's items come again in the next epoch.
    double growth = query.measure().isDistinct() ? epochs / 2.0 : epochs;
    return query
        .withName(query.name() + "-window")
        .withWindowEpochs(epochs)
        .withThreshold(
            query.threshold().value()
                * switch (query.threshold()) {
                  case Threshold.Absolute _ -> growth;
                  case Threshold.Share _ -> 1;
                })
        .withLimit(n % 3 == 0 ? 20 : Query.NO_LIMIT);
  }
}
