package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.flow.InputSampling;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StratifiedLowerBoundTest {
  private static final int FINE = 16;
  private static final int COARSE = 1_024;

  /** One key has all the traffic, so it has all of delta, and the bound is at its tightest. */
  @ParameterizedTest
  @CsvSource({"10000, 0, 0", "10000, 3000, 0", "0, 100000, 0", "10000, 10000, 50", "0, 500, 9000"})
  void itPassesTheTrueValueLessOftenThanDelta(long finePackets, long coarsePackets, long jumbos) {
    SplittableRandom random = new SplittableRandom(3);
    double delta = 0.5;
    long truth = (finePackets + coarsePackets) * 1_500 + jumbos * 9_000;
    int trials = 2_000;
    int wrong = 0;
    double highest = 0;
    for (int trial = 0; trial < trials; trial++) {
      long jumboBytes = SampledSumBoundTest.binomial(jumbos, FINE, random) * FINE * 9_000;
      long fine =
          SampledSumBoundTest.binomial(finePackets, FINE, random) * FINE * 1_500 + jumboBytes;
      long coarse = SampledSumBoundTest.binomial(coarsePackets, COARSE, random) * COARSE * 1_500;
      List<Stratum> strata =
          List.of(
              new Stratum(FINE, (double) fine, (double) jumboBytes),
              new Stratum(COARSE, (double) coarse, 0));
      SampledVolume volume =
          new SampledVolume(true, 0, strata, new InputSampling(COARSE, 9_000, jumboBytes, 0));

      double lower =
          new StratifiedLowerBound(4e-6, SumNoise.NONE, volume, (double) truth, Math.log(delta))
              .lower(fine + coarse, number -> number == Stratum.numberOf(FINE) ? fine : coarse);

      wrong += lower > truth ? 1 : 0;
      highest = Math.max(highest, lower);
    }

    assertThat(wrong)
        .as("Chernoff's bound is loose by a factor of over 10")
        .isLessThan((int) (delta * trials / 10));
    assertThat(highest).as("the trials come near the bound").isGreaterThan(0.8 * truth);
  }
}
