package org.highwater.lab.bench.score;

import java.util.stream.DoubleStream;

/** Quantiles by nearest rank, so that each is a value that was really seen. NaN if none was. */
public record Quantiles(double p50, double p99, double max) {
  public static Quantiles of(DoubleStream values) {
    double[] sorted = values.filter(value -> !Double.isNaN(value)).sorted().toArray();
    return new Quantiles(rank(sorted, 0.5), rank(sorted, 0.99), rank(sorted, 1));
  }

  private static double rank(double[] sorted, double quantile) {
    return sorted.length == 0 ? Double.NaN : sorted[(int) Math.ceil(quantile * sorted.length) - 1];
  }
}
