package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampledSumBoundTest {
  private static final double TEN_GIGABITS = 6.25e9;

  private static Query query(Threshold threshold, double epsilon, double delta) {
    List<KeyPart> key = List.of(KeyPart.whole(Field.DST_IP));
    return new Query("q", key, Measure.BYTES, Filter.ALL, threshold, epsilon, delta);
  }

  private static double epsilon(
      double threshold, double exact, InputSampling sampling, Stratum... strata) {
    SampledVolume volume = new SampledVolume(true, exact, List.of(strata), sampling);
    SampledSumBound bound =
        new SampledSumBound(
            query(Threshold.absolute(threshold), 0.15, 1e-6), SumNoise.NONE, volume, volume);
    return bound.epsilonAt(bound.cutoff());
  }

  @Test
  void standardPacketsGiveATighterBoundThanJumboOnes() {
    Stratum all = new Stratum(1_024, 4 * TEN_GIGABITS);
    double standard = epsilon(TEN_GIGABITS, 0, new InputSampling(1_024, 9_216, 0, 0), all);
    double lossy = epsilon(TEN_GIGABITS, 0, new InputSampling(1_024, 9_216, 0, 180 * 1_024), all);
    double jumbo = epsilon(TEN_GIGABITS, 0, new InputSampling(1_024, 9_216, 1L << 34, 0), all);
    System.out.printf(
        "standard %.3f, ten datagrams lost %.3f, jumbo %.3f%n", standard, lossy, jumbo);
    assertThat(standard).isLessThan(0.125);
    assertThat(lossy).isBetween(standard, 0.15);
    assertThat(jumbo).isBetween(0.2, 0.3);
  }

  @Test
  void aSamplerThatSawNoneOfTheTrafficAddsOnlyWhatItCouldHaveMissed() {
    double gigabit = TEN_GIGABITS / 10;
    Stratum unseen = new Stratum(1_024, 0);
    double anySize = epsilon(gigabit, 4 * gigabit, new InputSampling(1_024, 9_216, 0, 0), unseen);
    double standard = epsilon(gigabit, 4 * gigabit, new InputSampling(1_024, 1_500, 0, 0), unseen);
    System.out.printf("unseen: any size %.3f, standard %.3f%n", anySize, standard);
    assertThat(anySize).isLessThan(0.14);
    assertThat(standard).isLessThan(0.025);

    InputSampling coarse = new InputSampling(16_384, 1_500, 0, 0);
    Stratum fine = new Stratum(1_024, 4 * TEN_GIGABITS);
    assertThat(epsilon(TEN_GIGABITS, 0, coarse, fine, new Stratum(16_384, 0))).isLessThan(0.15);
  }

  @Test
  void noDeclarationMakesItSayAnythingButANumber() {
    SplittableRandom random = new SplittableRandom(1);
    LongSupplier figure = () -> random.nextInt(3) == 0 ? 0 : Long.MAX_VALUE >>> random.nextInt(63);
    for (int trial = 0; trial < 5_000; trial++) {
      int rate = Math.max(2, Integer.MAX_VALUE >>> random.nextInt(31));
      InputSampling sampling =
          new InputSampling(
              rate, 0xffff >>> random.nextInt(17), figure.getAsLong(), figure.getAsLong());
      List<Stratum> strata = List.of(new Stratum(rate, (double) figure.getAsLong()));
      SampledVolume whole = new SampledVolume(true, (double) figure.getAsLong(), strata, sampling);
      SampledVolume matched =
          trial % 4 == 0 ? new SampledVolume(true, 0, List.of(), InputSampling.NONE) : whole;
      Threshold threshold = trial % 2 == 0 ? Threshold.shareOfTotal(0.1) : Threshold.absolute(1e6);
      SampledSumBound bound =
          new SampledSumBound(query(threshold, 0.1, 1e-6), SumNoise.NONE, matched, whole);
      long cutoff = bound.cutoff();
      assertThat(bound.epsilonAt(cutoff) + bound.lower(cutoff) + bound.upper(cutoff) + bound.most())
          .as("%s", whole)
          .isNotNaN();
    }
  }

  /**
   * Ten keys pass a router that samples 1 in 16, another at 1 in 128, and an exact switch. Half lie
   * at the threshold, and the others on both sides of it. Lost samples all come from the largest.
   */
  @ParameterizedTest
  @CsvSource({
    "false, 1500, 0,     0,     0",
    "true,  1500, 0,     0,     0",
    "true,  9216, 0.002, 0,     0",
    "false, 9216, 0.5,   0,     0",
    "true,  9216, 0.002, 0.002, 20",
    "false, 1500, 0,     0.5,   20"
  })
  void observedErrorStaysWithinTheBound(
      boolean share, int largest, double jumboPart, double coarsePart, int lost) {
    SplittableRandom random = new SplittableRandom(7);
    double delta = 0.3;
    double[] sizes = {1, 1, 1, 1, 1, 0.7, 0.85, 1.15, 1.3, 2};
    int trials = 1_000;
    int wrong = 0;
    double worst = 0;
    for (int trial = 0; trial < trials; trial++) {
      long[] truth = new long[sizes.length];
      long[] observed = new long[sizes.length];
      long[] masses = new long[3];
      long jumboBytes = 0;
      for (int key = 0; key < sizes.length; key++) {
        double bytes = sizes[key] * 3e7;
        truth[key] = observed[key] = (long) (bytes / 10);
        masses[0] += truth[key];
        for (int way = 0; way < 4; way++) {
          int rate = way < 2 ? 16 : 128;
          int packet = way % 2 == 0 ? 1_500 : largest;
          double part =
              (way < 2 ? 1 - coarsePart : coarsePart) * (way % 2 == 0 ? 1 - jumboPart : jumboPart);
          long packets = (long) (0.9 * bytes * part / packet);
          long samples = binomial(packets, rate, random) - (way == 0 && key == 9 ? lost : 0);
          truth[key] += packets * packet;
          observed[key] += samples * rate * packet;
          masses[1 + way / 2] += samples * rate * packet;
          jumboBytes += packet > 1_500 ? samples * rate * packet : 0;
        }
      }
      List<Stratum> strata = List.of(new Stratum(16, masses[1]), new Stratum(128, masses[2]));
      SampledVolume volume =
          new SampledVolume(
              true,
              masses[0],
              strata.subList(0, coarsePart > 0 ? 2 : 1),
              new InputSampling(128, largest, jumboBytes, lost * 16L));
      Threshold asked = share ? Threshold.shareOfTotal(1 / 11.0) : Threshold.absolute(3e7);
      SampledSumBound bound =
          new SampledSumBound(query(asked, 0.3, delta), SumNoise.NONE, volume, volume);
      double threshold = asked.value() * (share ? Arrays.stream(truth).sum() : 1);
      long cutoff = bound.cutoff();
      double epsilon = bound.epsilonAt(cutoff);
      boolean right = true;
      for (int key = 0; key < sizes.length; key++) {
        long seen = observed[key];
        right &=
            seen >= cutoff
                ? truth[key] >= (1 - epsilon) * threshold
                : truth[key] <= (1 + epsilon) * threshold;
        right &= truth[key] >= bound.lower(seen) && truth[key] <= bound.upper(seen);
        double end = truth[key] > seen ? bound.upper(seen) : bound.lower(seen);
        worst = Math.max(worst, (truth[key] - seen) / (end - seen));
      }
      wrong += right ? 0 : 1;
    }
    System.out.printf(
        "%d of %d wrong; the worst error is %.2f of its bound%n", wrong, trials, worst);
    assertThat(wrong).isLessThan((int) (delta * trials));
    assertThat(worst).as("the trials come near the bound").isGreaterThan(0.5);
  }

  /** Routers lose all samples of one large key, which are under a tenth of what they took. */
  @Test
  void lostSamplesWereThemselvesOnlyASample() {
    SplittableRandom random = new SplittableRandom(7);
    int rate = 16;
    long packets = 50_000L * rate;
    List<Stratum> others = List.of(new Stratum(rate, 20.0 * packets * 1_500));
    Query query = query(Threshold.absolute(4_000.0 * rate * 1_500), 0.15, 1e-6);
    int wrong = 0;
    for (int trial = 0; trial < 200; trial++) {
      long lost = binomial(packets, rate, random) * rate;
      SampledVolume volume =
          new SampledVolume(true, 0, others, new InputSampling(rate, 1_500, 0, lost));
      Bound bound = new SampledSumBound(query, SumNoise.NONE, volume, volume);
      wrong += bound.upper(0) < packets * 1_500 ? 1 : 0;
    }
    assertThat(wrong).isZero();
  }

  /** Counts the packets that a 1 in n sampler picks, by the gaps between them. */
  static long binomial(long packets, int rate, SplittableRandom random) {
    double meanGap = -1 / Math.log1p(-1.0 / rate);
    long picked = -1;
    for (long at = 0; at <= packets; at += 1 + (long) (meanGap * random.nextExponential())) {
      picked++;
    }
    return picked;
  }
}
