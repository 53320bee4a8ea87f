package org.highwater.core.bound;

import java.util.List;
import java.util.function.DoublePredicate;
import org.highwater.core.flow.InputSampling;

/**
 * Bytes or packets of which a part was seen only through routers' packet samples, and the range in
 * which their true sum lies: Chernoff's bounds for a sum of independent terms of bounded size.
 *
 * @param exact the part that was counted at switches which see every packet
 * @param strata the other switches, grouped by sampling rate, from the finest up
 * @param sampling those switches taken together
 */
public record SampledVolume(
    boolean inBytes, double exact, List<Stratum> strata, InputSampling sampling) {
  /** {@link #atLeast} and {@link #atMost} together rest on so many events. */
  static final int EVENTS = 5;

  /** They leave a range 2⁻⁴⁰ of its width too wide. */
  private static final int BISECTIONS = 40;

  /**
   * Switches whose rates lie within a factor of two.
   *
   * @param rate the coarsest of them
   * @param mass their samples, multiplied by their rates
   * @param jumboBytes at least the part of that mass which is in jumbo packets
   */
  public record Stratum(int rate, double mass, double jumboBytes) {
    /** Strata are numbered from 1 to below this. */
    public static final int LIMIT = Integer.SIZE;

    /** Any of its packets may be jumbo ones. */
    public Stratum(int rate, double mass) {
      this(rate, mass, mass);
    }

    public static int numberOf(int rate) {
      return Integer.SIZE - Integer.numberOfLeadingZeros(rate - 1);
    }
  }

  public double estimate() {
    return exact + sampledMass();
  }

  double sampledMass() {
    return strata.stream().mapToDouble(Stratum::mass).sum();
  }

  /** The strata from this index on, and nothing else. */
  SampledVolume from(int first) {
    return new SampledVolume(inBytes, 0, strata.subList(first, strata.size()), sampling);
  }

  /** The most that one packet adds: any packet, or one of standard size. */
  double packetWeight(boolean standard) {
    int largest = standard ? 0 : sampling.largestPacketBytes();
    return inBytes ? Math.max(InputSampling.STANDARD_PACKET_BYTES, largest) : 1;
  }

  boolean mayHaveJumbos() {
    return packetWeight(false) > packetWeight(true);
  }

  /** The most that jumbo packets can have added to the samples. */
  double jumboMass() {
    return mayHaveJumbos() ? Math.min(sampling.jumboBytes(), sampledMass() + lost(false)) : 0;
  }

  /** The most that lost samples would have added, if all were of standard size or of any. */
  double lost(boolean standard) {
    return sampling.lostPackets() * packetWeight(standard);
  }

  /** Each event that these bounds rest on fails with a chance of at most {@code e^-logOdds}. */
  double atLeast(double logOdds) {
    return exact
        + Math.max(
            leastMean(sampledMass(), recordThreshold(false), logOdds),
            leastMean(sampledMass() - jumboMass(), recordThreshold(true), logOdds));
  }

  double atMost(double logOdds) {
    if (strata.isEmpty()) {
      return exact;
    }
    return exact
        + Math.min(
            mostMean(sampledMass() + lost(false), recordThreshold(false), logOdds),
            mostMean(sampledMass() + lost(true), recordThreshold(true), logOdds)
                + jumbosAtMost(logOdds));
  }

  /** The true bytes in jumbo packets. For them, the loss of samples is part of the sampling. */
  double jumbosAtMost(double logOdds) {
    return mayHaveJumbos()
        ? mostMean(jumboMass(), recordThreshold(false), logOdds) / (1 - InputSampling.MAX_LOST_PART)
        : 0;
  }

  private double recordThreshold(boolean standard) {
    return (strata.isEmpty() ? 1 : strata.get(strata.size() - 1).rate()) * packetWeight(standard);
  }

  private static double mostMean(double observed, double recordThreshold, double logOdds) {
    double seen = observed / recordThreshold;
    double safe = seen + 2 * logOdds + Math.sqrt(2 * logOdds * seen);
    return recordThreshold * nearest(safe, seen, mean -> divergence(seen, mean) >= logOdds);
  }

  private static double leastMean(double observed, double recordThreshold, double logOdds) {
    double seen = observed / recordThreshold;
    return seen <= 0
        ? 0
        : recordThreshold * nearest(0, seen, mean -> divergence(seen, mean) >= logOdds);
  }

  /** Minus the logarithm of Chernoff's bound on seeing this much, or anything further from mean. */
  private static double divergence(double seen, double mean) {
    return mean - seen + (seen > 0 ? seen * Math.log(seen / mean) : 0);
  }

  /** Moves from a mean that is ruled out towards one that is not, and stays among the first. */
  private static double nearest(double ruledOut, double possible, DoublePredicate isRuledOut) {
    for (int step = 0; step < BISECTIONS; step++) {
      double middle = (ruledOut + possible) / 2;
      if (isRuledOut.test(middle)) {
        ruledOut = middle;
      } else {
        possible = middle;
      }
    }
    return ruledOut;
  }
}
