package org.highwater.agent.count.sum;

/**
 * Absorbs one sum's light keys, so that they need no entry, and keeps any key from losing more than
 * the <em>slack</em>.
 *
 * <p>It is Estan and Varghese's multistage filter with conservative update, turned upside down.
 * Nearly all of that filter's cells are just under the slack, so a bucket holds only its distance
 * from there: up to 15 <em>tokens</em>, each worth one <em>unit</em>. A light key's traffic takes
 * tokens, and new slack refills all buckets at once.
 *
 * <p>So 4 bits serve for single packets. Flow records and long bursts would overflow those, and as
 * many keys would need entries as in Misra-Gries. Buckets are then <em>deep</em>, with 8 bits.
 *
 * <p>Each key has two buckets, and has lost at most {@code slack - unit * tokens} for the fuller
 * one, whatever the hashes do. docs/accuracy.md has the proof, and journal/token-buckets.md the
 * measurements behind the constants.
 */
final class TokenBuckets {
  /** A width of buckets, with the settings that suit it. */
  enum Depth {
    SHALLOW(4, 1.9, 0.5, 0.1),
    DEEP(8, 2.2, 0.2, 0.7);

    final int bits;

    /** Buckets for each token that is asked for while the slack grows by one unit. */
    final double sparseness;

    /** The unit over the usual weight. A finer one wastes less, but holds a shorter burst. */
    final double unitPart;

    /**
     * Buckets are sized for at least this part of the mean supply of slack, as more of them do not
     * help while that stops. It is low for packets, since a fast link's head start inflates the
     * mean.
     */
    final double minSupply;

    Depth(int bits, double sparseness, double unitPart, double minSupply) {
      this.minSupply = minSupply;
      this.bits = bits;
      this.sparseness = sparseness;
      this.unitPart = unitPart;
    }
  }

  /** A new size or unit loses tokens, so they follow the traffic only in steps of this ratio. */
  private static final double STEP = 1.25;

  /** A small slack is divided into at least so many units, or little of it could be used. */
  private static final double MIN_UNITS = 12;

  /** Shallow buckets that are many enough become deep if they refuse this part of the demand. */
  private static final double BURSTY_PART = 0.2;

  /** Until the slack is so many full buckets, refusals are mostly of heavy keys as they turn up. */
  private static final int SETTLED_CAPACITIES = 16;

  private static final int MAX_GROWTH = 4;
  private static final int MIN_WORDS = 4;

  /** Its fields. */
  private static final int OWN_COUNTERS = 8;

  static final int MIN_COUNTERS = OWN_COUNTERS + MIN_WORDS;

  /** So many tokens show the demand well enough, and are worth the time that a refill takes. */
  private static final int ENOUGH_TOKENS = 512;

  private Depth depth;
  private TokenArray tokens;
  private long slack;
  private long unit = 1;

  /** 2^62 over the unit, rounded up. */
  private long reciprocal;

  /** Slack that has been granted, but makes no whole unit yet. */
  private double remainder;

  private float trafficAtRefill;
  private int tokensUntilRefill;

  // Since the size was last reviewed.
  private int tokensAsked;
  private int tokensRefused;
  private int weightsOffered;
  private float weightOffered;
  private float slackGranted;
  private float trafficAtReview;

  /**
   * Has no tokens yet.
   *
   * @param lightTraffic what came while the sum earned {@code firstSlack}
   * @param mostCounters at least {@link #MIN_COUNTERS}
   */
  TokenBuckets(
      Depth depth,
      double usualWeight,
      long samplingThreshold,
      double lightTraffic,
      double firstSlack,
      int mostCounters) {
    this.depth = depth;
    double buckets = STEP * depth.sparseness * lightTraffic / Math.max(1, firstSlack);
    long firstUnit = unitFor(usualWeight, samplingThreshold, firstSlack);
    int bits = bitsFor(firstSlack / (double) firstUnit);
    tokens = new TokenArray(wordsFor(buckets, bits, mostCounters), bits);
    setUnit(firstUnit);
  }

  /** For sampled packets, with a size that is known to suit them. Has no tokens yet. */
  TokenBuckets(int counters, long samplingThreshold) {
    depth = Depth.SHALLOW;
    tokens = new TokenArray(counters - OWN_COUNTERS, depth.bits);
    setUnit(samplingThreshold);
  }

  /** Its counters if the constructor above makes buckets like these, or else 0. */
  int countersForSampled(long samplingThreshold) {
    return depth == Depth.SHALLOW && unit == samplingThreshold ? counters() : 0;
  }

  /** A sampled record weighs just the sampling threshold, and so takes one token without waste. */
  private long unitFor(double usualWeight, long samplingThreshold, double ofSlack) {
    double wanted = Math.min(depth.unitPart * usualWeight, ofSlack / MIN_UNITS);
    return Math.max(Math.max(1, samplingThreshold), (long) wanted);
  }

  /** A slack of few units has no use for deep buckets. */
  private int bitsFor(double unitsOfSlack) {
    return unitsOfSlack > 2 << Depth.SHALLOW.bits ? depth.bits : Depth.SHALLOW.bits;
  }

  private static int wordsFor(double buckets, int bits, int mostCounters) {
    double words = Math.ceil(buckets * bits / Long.SIZE);
    return (int) Math.min(mostCounters - OWN_COUNTERS, Math.max(MIN_WORDS, words));
  }

  int counters() {
    return OWN_COUNTERS + tokens.words();
  }

  /** The most that any key has lost here. */
  long slack() {
    return slack;
  }

  /** Whether {@link #takeUnits} can take such a weight. */
  boolean takesInRuns(long weight) {
    return weight == unit && tokens.bits() == TokenArray.FEW_BITS;
  }

  long unit() {
    return unit;
  }

  /** What a full bucket is worth. */
  long capacity() {
    return tokens.capacity() * unit;
  }

  double remainder() {
    return remainder;
  }

  double trafficAtRefill() {
    return trafficAtRefill;
  }

  /** Absorbs a weight of a key that has no entry, if there are tokens for all of it. */
  boolean take(long keyHash, long weight) {
    long wholeUnits = Math.multiplyHigh(4 * (weight - 1), reciprocal);
    int needed = (int) Math.min(tokens.capacity(), wholeUnits) + 1;
    tokensUntilRefill -= needed;
    tokensAsked += needed;
    weightsOffered++;
    weightOffered += (float) (wholeUnits < tokens.capacity() ? weight : capacity());
    if (tokens.take(firstOf(keyHash), secondOf(keyHash), needed)) {
      return true;
    }
    tokensRefused += needed;
    return false;
  }

  /**
   * As {@link #take}, for as long as each weight is one unit, it succeeds, and no refill is due.
   * Returns where it stopped.
   */
  int takeUnits(long[] keyHashes, long[] weights, int from, int to) {
    long one = unit;
    int end = Math.min(to, from + Math.max(0, tokensUntilRefill));
    int at = tokens.takeOneEach(keyHashes, weights, one, from, end);
    tokensUntilRefill -= at - from;
    tokensAsked += at - from;
    weightsOffered += at - from;
    weightOffered += (float) one * (at - from);
    return at;
  }

  /** The most that this key has lost here. */
  long mostLost(long keyHash) {
    return slack - unit * tokensOf(keyHash);
  }

  /**
   * Absorbs an entry's count, if the slack covers all of it.
   *
   * @param lostBefore at least {@link #mostLost} when the entry was made
   */
  boolean absorbEntry(long keyHash, long count, long lostBefore) {
    long left = slack - Math.min(lostBefore, mostLost(keyHash)) - count;
    if (left >= 0 && left < capacity()) {
      lower(keyHash, (int) (left / unit));
    }
    return left >= 0;
  }

  private int tokensOf(long keyHash) {
    return Math.max(tokens.get(firstOf(keyHash)), tokens.get(secondOf(keyHash)));
  }

  private void lower(long keyHash, int most) {
    tokens.lower(firstOf(keyHash), most);
    tokens.lower(secondOf(keyHash), most);
  }

  private int firstOf(long keyHash) {
    return TokenArray.firstOf(keyHash, tokens.size());
  }

  private int secondOf(long keyHash) {
    return TokenArray.secondOf(keyHash, tokens.size());
  }

  boolean isRefillDue() {
    return tokensUntilRefill <= 0;
  }

  /**
   * Turns slack into tokens, and returns how much of it that took.
   *
   * @param granted what may be added to the slack, the {@link #remainder} included
   * @param traffic the sum's so far, which is only remembered
   */
  long refill(double granted, double traffic) {
    slackGranted += (float) Math.clamp(granted - remainder, 0, (double) capacity());
    trafficAtRefill = (float) traffic;
    trafficAtReview = weightsOffered == 0 ? trafficAtRefill : trafficAtReview;
    tokensUntilRefill =
        Math.min(Math.max(ENOUGH_TOKENS, tokens.size() / 2), tokens.size() * tokens.capacity() / 8);
    long units = (long) granted / unit;
    remainder = Math.max(0, granted - (double) (units * unit));
    slack += units * unit;
    if (units > 0) {
      tokens.addToAll(units);
    }
    return units * unit;
  }

  boolean isReviewDue() {
    return tokensAsked >= tokens.size() && weightsOffered >= ENOUGH_TOKENS;
  }

  /**
   * Fits the size, the depth and the unit to the demand and the supply since the last review. It
   * follows a refill.
   *
   * @param earned all the slack that the sum's traffic has earned. A supply faster than that is a
   *     lump, which will not come again
   */
  void review(long samplingThreshold, double earned, int mostCounters) {
    double recentPart = 1 - trafficAtReview / (double) trafficAtRefill;
    double supply =
        Math.max(
            depth.minSupply * recentPart * (double) slack,
            Math.min(slackGranted, recentPart * earned));
    trafficAtReview = trafficAtRefill;
    if (supply > 0) {
      resize(depth.sparseness * tokensAsked * (double) unit / supply, mostCounters);
    }
    long best =
        unitFor(weightOffered / weightsOffered, samplingThreshold, (double) slack + remainder);
    if (best == samplingThreshold || best > STEP * unit || unit > STEP * best) {
      setUnit(best);
    }
    tokensAsked = 0;
    tokensRefused = 0;
    weightsOffered = 0;
    weightOffered = 0;
    slackGranted = 0;
  }

  private void resize(double wanted, int mostCounters) {
    double size = tokens.size();
    if (wanted > size) {
      size = Math.clamp(wanted, STEP * size, MAX_GROWTH * size);
    } else if (wanted * STEP * STEP < size) {
      size /= STEP;
    }
    if (wanted <= tokens.size()
        && slack / SETTLED_CAPACITIES > capacity()
        && tokensRefused > BURSTY_PART * tokensAsked) {
      depth = Depth.DEEP;
    }
    int bits = Math.max(tokens.bits(), bitsFor((double) slack / (double) unit));
    if (tokens.size() * bits > (mostCounters - OWN_COUNTERS) * Long.SIZE) {
      bits = tokens.bits();
    }
    tokens = tokens.resized(wordsFor(size, bits, mostCounters), bits);
  }

  /** For a sum that will earn slack twice as fast from now on. */
  void halve() {
    tokens = tokens.resized(Math.max(MIN_WORDS, (tokens.words() + 1) / 2), tokens.bits());
  }

  /** Keeps a sampled record at one token. */
  void follow(long samplingThreshold) {
    if (samplingThreshold > unit) {
      setUnit(samplingThreshold);
    }
  }

  private void setUnit(long next) {
    if (next > unit) {
      // Slightly low, so that no rounding can add a token.
      double ratio = (1 - 1e-9) * (double) unit / (double) next;
      tokens.lowerAll(held -> (int) (held * ratio));
      tokensAsked = (int) (tokensAsked * ratio);
      tokensRefused = (int) (tokensRefused * ratio);
    }
    unit = next;
    reciprocal = Math.ceilDiv(1L << 62, next);
  }
}
