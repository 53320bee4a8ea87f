package org.highwater.aggregation.answer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToLongFunction;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.SampledSumBound;
import org.highwater.core.bound.SampledVolume;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.wire.frame.EpochTrailer;

/** Those of an answer's contributors that saw only a router's packet samples, with their seals. */
final class SampledContributors {

  private final List<Contributor> all = new ArrayList<>();
  private final BitSet devices = new BitSet();

  /** Ignores a switch that saw every packet. */
  void add(int device, EpochTrailer seal) {
    if (seal.sampling().isSampled()) {
      all.add(new Contributor(device, seal));
      devices.set(device);
    }
  }

  List<Contributor> all() {
    return all;
  }

  /** Those that an answer rests on. A share of the total has all of them in its threshold. */
  DeviceSet behind(Query query) {
    BitSet ids = (BitSet) devices.clone();
    if (!(query.threshold() instanceof Threshold.ShareOfTotal)) {
      devices.stream().filter(id -> !query.filter().includesDevice(id)).forEach(ids::clear);
    }
    return DeviceSet.copyOf(ids);
  }

  /** How many strata those switches are in. */
  long strata(Query query) {
    DeviceSet behind = behind(query);
    return all.stream()
        .filter(each -> behind.contains(each.device()))
        .mapToInt(each -> Stratum.numberOf(each.seal().samplingRate()))
        .distinct()
        .count();
  }

  /**
   * Those that an answer rests on, but that sampled none of its traffic. Masses are known only by
   * stratum, so a switch stays if another with a like rate sampled some.
   */
  DeviceSet withoutMatches(Query query, ErrorSummary declared) {
    BitSet ids = new BitSet();
    for (Contributor each : all) {
      ids.set(
          each.device(),
          declared.sampledMass(Stratum.numberOf(each.seal().samplingRate())) == 0
              && !isAllInBound(each.seal()));
    }
    return behind(query).intersect(DeviceSet.copyOf(ids));
  }

  /** Its many samples all came in batches that span a close, so it may have any traffic. */
  private static boolean isAllInBound(EpochTrailer seal) {
    return seal.packets() == 0
        && seal.sampling().lostPackets()
            > (long) InputSampling.FEW_LOST_SAMPLES * seal.samplingRate();
  }

  /**
   * @param whole all contributors' bytes or packets, whichever the query measures
   */
  SampledSumBound bound(Query query, ErrorSummary declared, long whole) {
    boolean inBytes = query.measure().kind() == Measure.Kind.BYTES;
    long[] wholes = new long[Stratum.LIMIT];
    for (Contributor each : all) {
      int number = Stratum.numberOf(each.seal().samplingRate());
      long own = inBytes ? each.seal().bytes() : each.seal().packets();
      wholes[number] += Math.min(own, Long.MAX_VALUE - wholes[number]);
    }
    return new SampledSumBound(
        query,
        declared.noise(),
        volume(
            inBytes,
            query.filter(),
            declared.mass(),
            declared::sampledMass,
            declared.unmatchedJumboBytes()),
        volume(inBytes, Filter.ALL, whole, number -> wholes[number], 0));
  }

  /** Some of them, taken together. */
  InputSampling samplingOf(DeviceSet some) {
    return all.stream()
        .filter(each -> some.contains(each.device()))
        .map(each -> each.seal().sampling())
        .reduce(InputSampling.NONE, InputSampling::plus);
  }

  /** What the sampling was, for the reason of a degraded answer. */
  String describe(Query query, ErrorSummary declared) {
    DeviceSet behind = behind(query);
    InputSampling sampling = InputSampling.NONE;
    int coarsest = -1;
    for (Contributor each : all) {
      if (behind.contains(each.device())) {
        coarsest = each.seal().samplingRate() > sampling.rate() ? each.device() : coarsest;
        sampling = sampling.plus(each.seal().sampling());
      }
    }
    return String.format(
        Locale.ROOT,
        "too few samples: switch %d sees only 1 packet in %d; lost samples stood for up to %d"
            + " packets, and jumbo frames had up to %d bytes",
        coarsest,
        sampling.rate(),
        sampling.lostPackets(),
        sampling.lessJumboBytes(declared.unmatchedJumboBytes()).jumboBytes());
  }

  private SampledVolume volume(
      boolean inBytes,
      Filter filter,
      long mass,
      IntToLongFunction massOfStratum,
      long unmatchedJumboBytes) {
    InputSampling sampling = InputSampling.NONE;
    int[] rates = new int[Stratum.LIMIT];
    double[] jumboBytes = new double[Stratum.LIMIT];
    for (Contributor each : all) {
      if (filter.includesDevice(each.device())) {
        int rate = each.seal().samplingRate();
        sampling = sampling.plus(each.seal().sampling());
        rates[Stratum.numberOf(rate)] = Math.max(rates[Stratum.numberOf(rate)], rate);
        jumboBytes[Stratum.numberOf(rate)] += (double) each.seal().sampling().jumboBytes();
      }
    }
    sampling = sampling.lessJumboBytes(unmatchedJumboBytes);
    List<Stratum> strata = new ArrayList<>();
    long exact = mass;
    for (int number = 1; number < Stratum.LIMIT; number++) {
      if (rates[number] > 0) {
        strata.add(
            new Stratum(
                rates[number],
                (double) massOfStratum.applyAsLong(number),
                Math.min(jumboBytes[number], (double) sampling.jumboBytes())));
        exact = Math.max(0, exact - massOfStratum.applyAsLong(number));
      }
    }
    return new SampledVolume(inBytes, (double) exact, strata, sampling);
  }
}
