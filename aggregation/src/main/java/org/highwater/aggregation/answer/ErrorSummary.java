package org.highwater.aggregation.answer;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.DistinctBound;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.bound.SumNoise;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.ExactSum;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.frame.Summary;
import org.jspecify.annotations.Nullable;

/** The contributors' summaries of one measurement, added up: all that its bound depends on. */
public final class ErrorSummary {
  private long mass;
  private long busiestMass;
  private final ExactSum slack = new ExactSum();
  private final ExactSum variance = new ExactSum();
  private int recordThresholdCode;
  private int evictionThresholdCode;
  private int startLevel;
  private int level;
  private double droppedCoupons;

  /**
   * Of a distinct count: each switch's different pairs by its own estimate, and the most of one.
   */
  private long pairs;

  private long busiestPairs;

  /** The same, as if no two pairs had shared a report. */
  private long pricedPairs;

  private long busiestPriced;

  private int coarsestDevice = -1;
  private double coarsest = -1;
  private long coarsestMass;

  /** No stratum has this number, so its place has the {@link #unmatchedJumboBytes}. */
  private static final int UNMATCHED_JUMBOS = 0;

  /** By {@link Stratum} number; null while no switch with sampled input has declared any. */
  private long @Nullable [] sampledMass;

  public void add(Summary summary, int device, int samplingRate) {
    mass += Math.min(summary.mass(), Long.MAX_VALUE - mass);
    busiestMass = Math.max(busiestMass, summary.mass());
    if (samplingRate > 1) {
      addSampledMass(Stratum.numberOf(samplingRate), summary.mass());
    }
    slack.add((double) summary.slack());
    variance.add(summary.variance());
    recordThresholdCode = Math.max(recordThresholdCode, summary.recordThresholdCode());
    evictionThresholdCode = Math.max(evictionThresholdCode, summary.evictionThresholdCode());
    startLevel = Math.max(startLevel, summary.startLevel());
    blame(summary.slack() + Math.sqrt(summary.variance()), device, summary.mass());
  }

  /** Adds a distinct count's. */
  public void addPairs(Summary summary, int device, PairSampling sampling) {
    add(
        Summary.ofPairs(
            summary.mass(), summary.slack(), summary.startLevel(), summary.lossyFilter()),
        device,
        1);
    double priced = summary.massAtStartLevel() / sampling.reportedPart(summary.startLevel());
    pricedPairs = AnswerExtension.sum(pricedPairs, Math.round(priced));
    busiestPriced = Math.max(busiestPriced, Math.round(priced));
    long own = Math.round(priced * summary.pairsACell());
    pairs = AnswerExtension.sum(pairs, own);
    busiestPairs = Math.max(busiestPairs, own);
  }

  public void add(ErrorSummary others) {
    pairs = AnswerExtension.sum(pairs, others.pairs);
    busiestPairs = Math.max(busiestPairs, others.busiestPairs);
    pricedPairs = AnswerExtension.sum(pricedPairs, others.pricedPairs);
    busiestPriced = Math.max(busiestPriced, others.busiestPriced);
    mass += Math.min(others.mass, Long.MAX_VALUE - mass);
    busiestMass = Math.max(busiestMass, others.busiestMass);
    for (int number = 0; others.sampledMass != null && number < Stratum.LIMIT; number++) {
      addSampledMass(number, others.sampledMass[number]);
    }
    slack.add(others.slack);
    variance.add(others.variance);
    recordThresholdCode = Math.max(recordThresholdCode, others.recordThresholdCode);
    evictionThresholdCode = Math.max(evictionThresholdCode, others.evictionThresholdCode);
    startLevel = Math.max(startLevel, others.startLevel);
    level = Math.max(level, others.level);
    blame(others.coarsest, others.coarsestDevice, others.coarsestMass);
  }

  /**
   * Adds one epoch of a window.
   *
   * @param floor its pane may have left out so much of any key
   * @param paneLevel of a distinct count, that of the pane
   */
  public void addPane(ErrorSummary epoch, long floor, int paneLevel, boolean isDistinct) {
    add(epoch);
    level = Math.max(level, paneLevel);
    if (isDistinct) {
      droppedCoupons += (double) floor;
    } else {
      slack.add((double) floor);
    }
  }

  /** A copy, as if no contributor had begun below this planned level. */
  public ErrorSummary startingAt(int least) {
    ErrorSummary copy = new ErrorSummary();
    copy.add(this);
    copy.startLevel = Math.max(startLevel(), least);
    copy.level = Math.max(level, least);
    return copy;
  }

  /** For a window's distinct count, once its last pane is added. */
  public void allowAnyStartLevel() {
    startLevel = DistinctBound.ANY_LEVEL;
  }

  private void addSampledMass(int stratum, long more) {
    sampledMass = sampledMass == null ? new long[Stratum.LIMIT] : sampledMass;
    sampledMass[stratum] += Math.min(more, Long.MAX_VALUE - sampledMass[stratum]);
  }

  /** The part of the {@link #mass} that came from the switches of this stratum. */
  long sampledMass(int stratum) {
    return sampledMass == null ? 0 : sampledMass[stratum];
  }

  public void addUnmatchedJumboBytes(long bytes) {
    if (bytes > 0) {
      addSampledMass(UNMATCHED_JUMBOS, bytes);
    }
  }

  /** Of the jumbo bytes in the contributors' seals, at least so many did not pass the filter. */
  long unmatchedJumboBytes() {
    return sampledMass(UNMATCHED_JUMBOS);
  }

  /** A copy for fewer contributors. The others matched nothing, and sealed so many jumbo bytes. */
  ErrorSummary withoutSealsOf(long jumboBytes) {
    ErrorSummary copy = new ErrorSummary();
    copy.add(this);
    if (copy.sampledMass != null) {
      copy.sampledMass[UNMATCHED_JUMBOS] = Math.max(0, unmatchedJumboBytes() - jumboBytes);
    }
    return copy;
  }

  /** As it crosses between coordinators, and as the panes of windows store it. */
  public ByteString toBytes() {
    ByteSink sink = new ByteSink().varint(mass).varint(busiestMass);
    slack.write(sink);
    variance.write(sink);
    sink.varint(recordThresholdCode).varint(evictionThresholdCode).varint(startLevel).varint(level);
    sink.varint(coarsestDevice + 1L)
        .fixed(Double.doubleToLongBits(coarsest), 8)
        .varint(coarsestMass);
    // A sum may end with its strata, and a distinct count with its pairs.
    if (sampledMass != null) {
      Arrays.stream(sampledMass).forEach(sink::varint);
    } else if (pairs > 0) {
      sink.varint(pairs).varint(busiestPairs);
      if (pricedPairs != pairs || busiestPriced != busiestPairs) {
        sink.varint(pricedPairs).varint(busiestPriced);
      }
    }
    return sink.toByteString();
  }

  public static ErrorSummary parse(ByteString bytes) {
    ByteSource source = new ByteSource(bytes.toByteArray());
    ErrorSummary read = new ErrorSummary();
    read.mass = source.varint();
    read.busiestMass = source.varint();
    read.slack.read(source);
    read.variance.read(source);
    read.recordThresholdCode = (int) source.varint();
    read.evictionThresholdCode = (int) source.varint();
    read.startLevel = (int) source.varint();
    read.level = (int) source.varint();
    read.coarsestDevice = (int) source.varint() - 1;
    read.coarsest = Double.longBitsToDouble(source.fixed(8));
    read.coarsestMass = source.varint();
    LongList rest = new LongArrayList();
    while (source.remaining() > 0) {
      rest.add(source.varint());
    }
    if (rest.size() == Stratum.LIMIT) {
      read.sampledMass = rest.toLongArray();
    } else if (!rest.isEmpty()) {
      read.pairs = rest.getLong(0);
      read.busiestPairs = rest.getLong(1);
      read.pricedPairs = rest.getLong(rest.size() - 2);
      read.busiestPriced = rest.getLong(rest.size() - 1);
    }
    return read;
  }

  public void raiseLevel(int to, int device) {
    level = Math.max(level, to);
    blame(to, device, 0);
  }

  private void blame(double coarseness, int device, long itsMass) {
    if (coarseness > coarsest) {
      coarsest = coarseness;
      coarsestDevice = device;
      coarsestMass = itsMass;
    } else if (coarseness == coarsest && device != coarsestDevice) {
      coarsestDevice = -1;
    }
  }

  /** The matching bytes or packets, or for a distinct count the pairs reported. */
  public long mass() {
    return mass;
  }

  /**
   * About how much of that a merge counts. In a storm most pairs are sent before the cut has
   * fallen.
   *
   * @param unsampledPairs how many pairs there would have been at level 0
   */
  public double countedMass(double unsampledPairs) {
    return level == 0
        ? (double) mass
        : Math.min((double) mass, unsampledPairs * PairSampling.keptPart(level));
  }

  /** The largest part of the {@link #mass} that one switch declared. */
  public long busiestMass() {
    return busiestMass;
  }

  public SumNoise noise() {
    return new SumNoise(
        slack.value(),
        variance.value(),
        LogScale.value(recordThresholdCode),
        LogScale.value(evictionThresholdCode));
  }

  /** The highest sampling level of any block. */
  public int level() {
    return level;
  }

  /** Of a window's distinct count, how many of a key's coupons its panes may have left out. */
  double droppedCoupons() {
    return droppedCoupons;
  }

  /** Of a distinct count, about how many different pairs its switches had, added up. */
  long pairs() {
    return pairs;
  }

  Answer.Traffic trafficInPairs() {
    return new Answer.Traffic(pairs, busiestPairs, pricedPairs, busiestPriced);
  }

  public int startLevel() {
    return Math.min(startLevel, level);
  }

  /** Of a sum, the worst that any switch declared. */
  Summary.Strain strain() {
    return Summary.Strain.of(startLevel);
  }

  /** The switch that added most to the error; -1 if several added as much. */
  public int coarsestDevice() {
    return coarsestDevice;
  }

  /** Of a sum's traffic, the part that the coarsest switch has. */
  double coarsestTrafficPart() {
    return (double) coarsestMass / Math.max(1, mass);
  }

  /** Of a sum's declared error, the part that the coarsest switch has. */
  double coarsestPart() {
    return coarsest / Math.max(1, slack.value() + Math.sqrt(variance.value()));
  }
}
