package org.highwater.lab.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Workload;

/**
 * The least packet sampling that answers some sums as accurately as they ask. Each switch samples
 * at the highest rate needed by a query that has traffic there.
 *
 * <p>A key at the band's edge is misjudged with a chance of at most exp(-n e^2 / (2 + 2e)), by
 * Chernoff's bound, where n is the samples that a key at the threshold gets. The union is only over
 * as many keys as could be at the threshold, which flatters sampling a little.
 */
final class TunedSampling {
  private static final double LARGEST_PACKET_BYTES = 1_500;

  private final Workload workload;
  private final long epoch;
  private final List<Query> sums;
  private final List<long[]> traffic;
  private final double[] rates;

  TunedSampling(Workload workload, long epoch, List<Query> queries) {
    this.workload = workload;
    this.epoch = epoch;
    sums = queries.stream().filter(query -> !query.measure().isDistinct()).toList();
    List<Query> measured = new ArrayList<>(sums);
    measured.add(everything(Measure.BYTES));
    measured.add(everything(Measure.PACKETS));
    traffic =
        devices()
            .parallel()
            .mapToObj(id -> Demand.at(Replay.of(workload), id, epoch, measured))
            .toList();
    rates = IntStream.range(0, sums.size()).mapToDouble(this::rateNeeded).toArray();
  }

  List<Query> sums() {
    return sums;
  }

  /** The sums whose rate every switch with their traffic could carry. */
  List<Query> answerable() {
    Sampling most = Sampling.fillingUplinks(workload, epoch, Sampling.IDEAL_SAMPLE_BYTES);
    return IntStream.range(0, sums.size())
        .filter(i -> devices().allMatch(id -> rateAt(id, i) <= 1.0 / most.oneIn(id)))
        .mapToObj(sums::get)
        .toList();
  }

  double bytesPerEpoch(List<Query> some) {
    int[] indexes = some.stream().mapToInt(sums::indexOf).toArray();
    return devices()
        .mapToDouble(
            id ->
                IntStream.of(indexes).mapToDouble(i -> rateAt(id, i)).max().orElse(0)
                    * traffic.get(id)[sums.size() + 1]
                    * Sampling.IDEAL_SAMPLE_BYTES)
        .sum();
  }

  private double rateAt(int device, int query) {
    return traffic.get(device)[query] > 0 ? rates[query] : 0;
  }

  private double rateNeeded(int index) {
    Query query = sums.get(index);
    boolean inBytes = query.measure().equals(Measure.BYTES);
    double threshold =
        query.threshold().value()
            * switch (query.threshold()) {
              case Threshold.Absolute _ -> 1;
              case Threshold.ShareOfMatched _ -> total(index);
              case Threshold.ShareOfTotal _ -> total(sums.size() + (inBytes ? 0 : 1));
            };
    double keys = Math.max(1, total(index) / threshold);
    double epsilon = query.epsilon();
    double samples = (2 + 2 * epsilon) * Math.log(keys / query.delta()) / (epsilon * epsilon);
    return Math.min(1, samples * (inBytes ? LARGEST_PACKET_BYTES : 1) / threshold);
  }

  private double total(int index) {
    return traffic.stream().mapToLong(amounts -> amounts[index]).sum();
  }

  private IntStream devices() {
    return IntStream.range(0, workload.switches());
  }

  private static Query everything(Measure measure) {
    return new Query("", List.of(), measure, Filter.ALL, Threshold.absolute(1), 0.5, 0.5);
  }
}
