package org.highwater.admission.traffic;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Filter;

/**
 * The samples of one epoch at each switch. A pooled estimate evens out epochs, switches and the
 * sizes of records. These show what a filter matched whatever was usual, which an envelope must
 * cover too.
 */
final class EpochSample {
  /** A large record that is less likely than this to match unseen is not allowed for. */
  private static final double LIKELY = 0.02;

  /** Fewer sampled flows at one of thousands of switches show only chance. */
  private static final int TELLING_FLOWS = 16;

  /** What does not match is taken to be so many standard errors below the sample's estimate. */
  private static final double UNMATCHED_ERRORS = 2;

  /** Bytes or packets, in the network and at one switch. */
  record Amount(double total, double busiest) {
    static final Amount NONE = new Amount(0, 0);

    Amount max(Amount other) {
      return new Amount(Math.max(total, other.total), Math.max(busiest, other.busiest));
    }
  }

  private final List<TrafficStats> bySwitch;
  private final TrafficSample uniform;
  private final TrafficSample large;
  private final TrafficSample flows;

  /** The large rows that also stand for others, the largest first. */
  private final int[] standIns;

  EpochSample(List<TrafficStats> bySwitch) {
    this.bySwitch = bySwitch;
    uniform = new TrafficSample(bySwitch.stream().map(TrafficStats::sample).toList());
    large = new TrafficSample(bySwitch.stream().map(each -> each.large().sample()).toList());
    flows = new TrafficSample(bySwitch.stream().map(TrafficStats::flowSample).toList());
    standIns =
        IntStream.range(0, large.size)
            .filter(row -> recordsOfLarge(row) > 1)
            .boxed()
            .sorted(Comparator.comparingDouble(row -> -large.bytes[row]))
            .mapToInt(Integer::intValue)
            .toArray();
  }

  /** The exact bytes or packets of these switches. */
  double total(IntPredicate includesSwitch, boolean inBytes) {
    return IntStream.range(0, bySwitch.size())
        .filter(includesSwitch)
        .mapToObj(bySwitch::get)
        .mapToDouble(stats -> (double) (inBytes ? stats.bytes() : stats.packets()))
        .sum();
  }

  private double recordsOfLarge(int row) {
    return Math.max(
        1,
        bySwitch.get(large.switchOf[row]).large().thresholdBytes() / Math.max(1, large.bytes[row]));
  }

  /**
   * The largest record that may well match without being in the sample.
   *
   * @param matchingPart by switch, of its records
   */
  double largestUnseen(IntToDoubleFunction matchingPart, boolean inBytes) {
    double expected = 0;
    for (int row : standIns) {
      expected += (recordsOfLarge(row) - 1) * matchingPart.applyAsDouble(large.switchOf[row]);
      if (expected >= LIKELY) {
        return inBytes ? large.bytes[row] : large.packets[row];
      }
    }
    return 0;
  }

  /** The rows that pass one filter. */
  final class Matching {
    private final Filter filter;
    private final Map<String, PrefixList> lists;
    private final IntPredicate includesSwitch;

    Matching(Filter filter, Map<String, PrefixList> lists, IntPredicate includesSwitch) {
      this.filter = filter;
      this.lists = lists;
      this.includesSwitch = includesSwitch;
    }

    private int[] rowsOf(TrafficSample sample) {
      int[] rows = sample.select(filter, lists);
      return filter.device().isEmpty()
          ? rows
          : IntStream.of(rows).filter(row -> includesSwitch.test(sample.switchOf[row])).toArray();
    }

    /**
     * The large records themselves, or the uniform sample's estimate less so many standard errors.
     */
    Amount atLeast(boolean inBytes, double errors) {
      IntToDoubleFunction recordsARow =
          at -> (double) bySwitch.get(at).records() / uniform.rowsAt[at];
      return sum(large, inBytes, at -> 1, errors).max(sum(uniform, inBytes, recordsARow, errors));
    }

    private Amount sum(
        TrafficSample sample, boolean inBytes, IntToDoubleFunction recordsARow, double errors) {
      int[] rows = rowsOf(sample);
      double total = 0;
      double variance = 0;
      double busiest = 0;
      for (int next = 0; next < rows.length; ) {
        int at = sample.switchOf[rows[next]];
        double sum = 0;
        double squares = 0;
        for (; next < rows.length && sample.switchOf[rows[next]] == at; next++) {
          double size = inBytes ? sample.bytes[rows[next]] : sample.packets[rows[next]];
          sum += size;
          squares += size * size;
        }
        double times = Math.max(1, recordsARow.applyAsDouble(at));
        double ownVariance = times * (times - 1) * squares;
        double whole = (double) (inBytes ? bySwitch.get(at).bytes() : bySwitch.get(at).packets());
        total += Math.min(whole, times * sum);
        variance += ownVariance;
        busiest = Math.max(busiest, Math.min(whole, times * sum - errors * Math.sqrt(ownVariance)));
      }
      return new Amount(Math.max(busiest, total - errors * Math.sqrt(variance)), busiest);
    }

    /** By switch, the bytes or packets that its sample shows not to match, at least. */
    double[] unmatchedAtLeast(boolean inBytes) {
      double[] sizes = inBytes ? uniform.bytes : uniform.packets;
      int[] matching = uniform.select(filter, lists);
      double[] sums = new double[bySwitch.size()];
      double[] squares = new double[bySwitch.size()];
      for (int row = 0, next = 0; row < uniform.size; row++) {
        if (next < matching.length && matching[next] == row) {
          next++;
        } else {
          sums[uniform.switchOf[row]] += sizes[row];
          squares[uniform.switchOf[row]] += sizes[row] * sizes[row];
        }
      }
      double[] unmatched = new double[sums.length];
      Arrays.setAll(
          unmatched,
          at ->
              Math.max(0, sums[at] - UNMATCHED_ERRORS * Math.sqrt(squares[at]))
                  * (double) bySwitch.get(at).records()
                  / Math.max(1, uniform.rowsAt[at]));
      return unmatched;
    }

    /** The most flows that one switch's sample clearly shows; 0 if none does. */
    double busiestFlows() {
      int[] hits = new int[bySwitch.size()];
      double most = 0;
      for (int row : rowsOf(flows)) {
        int at = flows.switchOf[row];
        if (++hits[at] >= TELLING_FLOWS) {
          double part = (hits[at] - Math.sqrt(hits[at])) / flows.rowsAt[at];
          most = Math.max(most, part * (double) bySwitch.get(at).flows());
        }
      }
      return most;
    }

    /** How many records the large ones stand for. */
    double largeRecords() {
      return IntStream.of(rowsOf(large)).mapToDouble(EpochSample.this::recordsOfLarge).sum();
    }

    DistinctKeyCurve largeKeys(KeyFields key, double v6Share) {
      return new DistinctKeyCurve(large, rowsOf(large), key, v6Share);
    }
  }
}
