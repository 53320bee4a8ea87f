package org.highwater.core.bound;

/**
 * The error bound of a sum of bytes or packets, from what its contributors declare. It is a
 * martingale bound for threshold sampling (Duffield, Lund and Thorup 2005); docs/accuracy.md has
 * the proof.
 *
 * <p>A key's reported sum is its true value {@code v}, less at most the slack, plus a zero-mean
 * term. A Chernoff bound at tilt {@code θ} limits that term to {@code L(v)/θ + θV/2 + βv}:
 * Hoeffding for roundings, Bennett for record sampling, and an exponential tail for eviction
 * sampling. A key gets the share {@code v / mass} of delta, which covers all keys, unseen ones too,
 * however many there are. The tilt is picked from a fixed grid after the fact, and pays for that
 * with its own share, so switches may adapt in any way they like.
 */
public final class SumBound implements Bound {
  /**
   * The central tilt spends this much of the allowed error on {@code L/θ}. See docs/accuracy.md.
   */
  static final double TAIL_PART = 0.20;

  /** Looser requests are served at this, which keeps the lower end of the band away from 0. */
  static final double LOOSEST_EPSILON = 0.5;

  /** A large delta is planned for as if its logarithm were this, or tiny keys could not be told. */
  static final double MIN_LOG_UNION = 11;

  /** The variance of eviction sampling holds for tilts up to this over its threshold. */
  static final double MAX_TILT_TIMES_EVICTION = 0.3;

  /** {@code (-x - ln(1 - x)) / (x² / 2)} there, rounded up. */
  static final double EVICTION_VARIANCE = 1.26;

  /** The grid reaches 2⁴⁰ times to either side of the central tilt, as in the proof. */
  static final int GRID_STEPS = 40;

  private final double centralTilt;
  private final SumNoise noise;
  private final double logDelta;
  private final double mass;
  private final double slack;
  private final boolean random;
  private double logUnion;
  private double tilt;
  private double offset;
  private double slope;

  /**
   * @param mass at least the sum of all keys' true values
   * @param threshold positive
   */
  public SumBound(SumNoise noise, double mass, double threshold, double epsilon, double delta) {
    this(centralTilt(mass, threshold, epsilon, delta), noise, mass, threshold, Math.log(delta));
  }

  /**
   * With a grid of tilts around this one, which must not depend on any coin. The mass and threshold
   * then may.
   */
  static SumBound around(
      double centralTilt, SumNoise noise, double mass, double threshold, double logDelta) {
    return new SumBound(centralTilt, noise, mass, threshold, logDelta);
  }

  private SumBound(
      double centralTilt, SumNoise noise, double mass, double threshold, double logDelta) {
    this.centralTilt = centralTilt;
    this.noise = noise;
    this.logDelta = logDelta;
    this.mass = mass;
    slack = noise.slack();
    random = noise.isRandom();
    if (!random) {
      return;
    }
    double logMass = logMass(mass, logDelta);
    double logThreshold = logThreshold(threshold, mass);
    double recordThreshold = noise.recordThreshold() > 1 ? noise.recordThreshold() : 0;
    double least = Double.POSITIVE_INFINITY;
    slope = 1;
    tilt = centralTilt;
    for (int step = -GRID_STEPS; step <= GRID_STEPS; step++) {
      double logShare = logGridShare(step);
      double candidate = Math.scalb(centralTilt, step);
      double candidateSlope = bennettSlope(candidate * recordThreshold);
      double candidateOffset = candidate * noise.variance() / 2;
      double error =
          ((logMass + logShare - logThreshold) / candidate
                  + candidateOffset
                  + candidateSlope * threshold)
              / (1 - candidateSlope);
      double smallestKeysMargin = (logMass + logShare) / candidate + candidateOffset;
      if (smallestKeysMargin + slack / 2 > 0.9 * threshold) {
        error = Math.max(error, smallestKeysMargin);
      }
      boolean holds =
          candidateSlope < 1 && candidate * noise.evictionThreshold() <= MAX_TILT_TIMES_EVICTION;
      if (holds && error < least) {
        least = error;
        logUnion = logMass + logShare;
        tilt = candidate;
        offset = candidateOffset;
        slope = candidateSlope;
      }
    }
  }

  /** Minus the logarithm of the part of delta that a tilt gets, so many steps from the centre. */
  static double logGridShare(int step) {
    int distance = Math.abs(step);
    return Math.log(distance == 0 ? 2 : 4.0 * distance * (distance + 1));
  }

  private static double centralTilt(double mass, double threshold, double epsilon, double delta) {
    double logUnion = logMass(mass, Math.log(delta)) + Math.log(2) - logThreshold(threshold, mass);
    double allowed = Math.min(epsilon, LOOSEST_EPSILON) * threshold;
    return Math.max(MIN_LOG_UNION, logUnion) / (TAIL_PART * allowed);
  }

  private static double logMass(double mass, double logDelta) {
    return Math.log(2 * Math.max(mass, 1)) - logDelta;
  }

  private static double logThreshold(double threshold, double mass) {
    return Math.log(Math.max(1, Math.min(threshold, mass)));
  }

  /**
   * What a switch declares for sampling light keys any number of times, up to this eviction
   * threshold.
   */
  public static double varianceOfEviction(double evictionThreshold) {
    return EVICTION_VARIANCE * evictionThreshold * evictionThreshold;
  }

  /** {@code (e^x - 1 - x) / x}, or a hair more where the subtraction would lose its digits. */
  private static double bennettSlope(double x) {
    return x < 1e-3 ? x / 2 * (1 + x) : (Math.expm1(x) - x) / x;
  }

  /** The error apart from {@code βv}, for every key whose true value is at least the one given. */
  private double margin(double atLeast) {
    return Math.max(0, logUnion - Math.log(Math.max(1, atLeast))) / tilt + offset;
  }

  /** The union covers the whole grid, so any of its tilts may be picked for each key. */
  @Override
  public Bound tunedTo(double value) {
    return new Both(this, new SumBound(centralTilt, noise, mass, value, logDelta));
  }

  @Override
  public double lower(long observed) {
    if (!random) {
      return observed;
    }
    if (slope >= 1) {
      return 0;
    }
    // Each round is valid, and a higher lower bound on the true value shrinks the next round's
    // margin.
    double lower = 0;
    for (int round = 0; round < 3; round++) {
      lower = Math.max(lower, (observed - margin(lower)) / (1 + slope));
    }
    return Math.floor(lower);
  }

  @Override
  public double upper(long observed) {
    if (!random) {
      return observed + slack;
    }
    return slope >= 1
        ? 0x1p63
        : Math.ceil((observed + slack + margin(observed + slack)) / (1 - slope));
  }

  @Override
  public double estimate(long observed) {
    return Math.rint(observed + slack / 2);
  }

  @Override
  public double most() {
    return mass;
  }
}
