package org.highwater.admission.traffic;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The part of each switch's traffic that a filter matches, from a few sampled rows a switch.
 *
 * <p>One hit in eight rows means little if the filter hits everywhere at random, and much if all
 * its hits are at the same few switches. So each switch's rate is drawn towards the network's, by
 * as much as the hits' scatter warrants (the method of moments for a beta-binomial). Switches
 * without a hit are estimated a place at a time, so the work does not grow with the fleet.
 */
final class FilterSelectivity {
  /** A filter that no row matches is taken to have just missed this many. */
  private static final double UNSEEN_HITS = 1;

  /** So many standard errors of the hits' scatter are put down to chance. */
  private static final double SCATTER_ERRORS = 1.5;

  /** With no sample at all, a filter is taken to match this much. */
  private static final double UNSAMPLED_RATE = 0.002;

  /**
   * How many records or flows match, by place.
   *
   * @param highest at any one of its switches
   * @param variances of those sums; 0 if switches have counted them
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Matches(double[] highest, double[] sums, double[] variances) {
    /** The relative standard error of the network's total. */
    double error() {
      return errorAt(place -> true);
    }

    /** The same for the total of some places. */
    double errorAt(IntPredicate places) {
      double sum = 0;
      double variance = 0;
      for (int place = 0; place < sums.length; place++) {
        if (places.test(place)) {
          sum += sums[place];
          variance += variances[place];
        }
      }
      return sum > 0 ? Math.sqrt(variance) / sum : 0;
    }
  }

  final TrafficSample sample;
  private final SwitchGroups groups;

  /** By place, the mean of its switches' rows. */
  private final double[] rowsEach;

  private final double pairsOfRows;

  FilterSelectivity(TrafficSample sample, SwitchGroups groups) {
    this.sample = sample;
    this.groups = groups;
    rowsEach = groups.sums(Arrays.stream(sample.rowsAt).asDoubleStream().toArray());
    for (int place = 0; place < rowsEach.length; place++) {
      rowsEach[place] /= groups.members[place].length;
    }
    pairsOfRows = Arrays.stream(sample.rowsAt).mapToDouble(rows -> rows * (rows - 1.0)).sum();
  }

  boolean coversEverySwitch() {
    return sample.size > 0 && Arrays.stream(sample.rowsAt).allMatch(rows -> rows > 0);
  }

  /**
   * @param rows those that match, in order
   * @param population the records or flows that each switch's rows were drawn from
   */
  Matches of(int[] rows, SwitchFigure population) {
    int size = sample.size;
    double rate = size == 0 ? UNSAMPLED_RATE : Math.min(1, (rows.length + UNSEEN_HITS) / size);
    double priorWeight = priorWeight(rows, rate);
    double[] highest = new double[rowsEach.length];
    double[] sums = new double[rowsEach.length];
    for (int place = 0; place < highest.length; place++) {
      double withoutHits = priorWeight * rate / (rowsEach[place] + priorWeight);
      highest[place] = population.highest[place] * withoutHits;
      sums[place] = population.sums[place] * withoutHits;
    }
    for (int first = 0, hits; first < rows.length; first += hits) {
      hits = hitsFrom(rows, first);
      int at = sample.switchOf[rows[first]];
      int place = groups.placeOf[at];
      double aRow = population.bySwitch[at] / (sample.rowsAt[at] + priorWeight);
      highest[place] = Math.max(highest[place], aRow * (hits + priorWeight * rate));
      sums[place] += aRow * hits;
    }
    return new Matches(highest, sums, variances(sums, population));
  }

  /** How many of the rows from this one on are of its switch. */
  private int hitsFrom(int[] rows, int first) {
    int end = first + 1;
    while (end < rows.length && sample.switchOf[rows[end]] == sample.switchOf[rows[first]]) {
      end++;
    }
    return end - first;
  }

  /** The weight of the network's rate, in rows. */
  private double priorWeight(int[] rows, double rate) {
    double pairsOfHits = 0;
    for (int first = 0, hits; first < rows.length; first += hits) {
      hits = hitsFrom(rows, first);
      pairsOfHits += hits * (hits - 1.0);
    }
    double byChance = rate * rate * pairsOfRows;
    double excess = pairsOfHits - byChance - SCATTER_ERRORS * (1 - rate) * Math.sqrt(2 * byChance);
    double correlation = excess / pairsOfRows / (rate * (1 - rate));
    return correlation > 1e-6 ? Math.max(0.01, 1 / correlation - 1) : 1e6;
  }

  /** A row stands for many records at a busy switch, and for few at a light one. */
  private double[] variances(double[] sums, SwitchFigure population) {
    double[] variances = new double[sums.length];
    Arrays.setAll(
        variances,
        place ->
            rowsEach[place] == 0 ? 0 : sums[place] * population.highest[place] / rowsEach[place]);
    return variances;
  }
}
