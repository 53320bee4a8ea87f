package org.highwater.aggregation.window;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.core.bound.SampledVolume.Stratum;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.query.Filter;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.message.PooledSeal;

/**
 * Shrinks an epoch's seals to the few that a pane keeps. A bound reads only sums and maxima over
 * switches of one kind, so each kind is added up under the id of one of its switches.
 */
final class PooledSeals {
  /**
   * @param isWorst for the switch that lost most, which stays apart so that a reason can name it
   */
  private record Kind(int stratum, boolean passesFilter, int unreadFields, boolean isWorst) {}

  private PooledSeals() {}

  static List<PooledSeal> of(AnswerBuilder.Basis basis, Filter filter) {
    int worst =
        basis.withLosses().stream()
            .max(
                Comparator.comparingDouble(
                    each ->
                        (double) each.seal().loss().dropped().packets()
                            + each.seal().loss().partlyRead().packets()))
            .map(Contributor::device)
            .orElse(-1);
    Map<Kind, Contributor> pools = new LinkedHashMap<>();
    long plainBytes = basis.bytes();
    long plainPackets = basis.packets();
    for (Contributor each : basis.inexact()) {
      EpochTrailer seal = each.seal();
      Kind kind =
          new Kind(
              Stratum.numberOf(seal.samplingRate()),
              filter.includesDevice(each.device()),
              seal.loss().unreadFields(),
              each.device() == worst);
      pools.merge(kind, each, PooledSeals::together);
      plainBytes = Math.max(0, plainBytes - seal.bytes());
      plainPackets = Math.max(0, plainPackets - seal.packets());
    }
    // Nothing depends on which switches saw and read every packet.
    Contributor plain = pool(0, plainBytes, plainPackets, InputSampling.NONE, InputLoss.NONE);
    return Stream.concat(Stream.of(plain), pools.values().stream())
        .map(PooledSeals::write)
        .toList();
  }

  private static Contributor together(Contributor one, Contributor other) {
    EpochTrailer a = one.seal();
    EpochTrailer b = other.seal();
    return pool(
        b.samplingRate() > a.samplingRate() ? other.device() : one.device(),
        a.bytes() + Math.min(b.bytes(), Long.MAX_VALUE - a.bytes()),
        a.packets() + Math.min(b.packets(), Long.MAX_VALUE - a.packets()),
        a.sampling().plus(b.sampling()),
        a.loss().plus(b.loss()));
  }

  private static Contributor pool(
      int device, long bytes, long packets, InputSampling sampling, InputLoss loss) {
    return new Contributor(
        device, new EpochTrailer(0, 0, bytes, packets, sampling, List.of(), 0).withLoss(loss));
  }

  private static PooledSeal write(Contributor pool) {
    InputSampling sampling = pool.seal().sampling();
    InputLoss loss = pool.seal().loss();
    return PooledSeal.newBuilder()
        .setDevice(pool.device())
        .setBytes(pool.seal().bytes())
        .setPackets(pool.seal().packets())
        .setSamplingRate(sampling.rate())
        .setLargestPacketBytes(sampling.largestPacketBytes())
        .setJumboBytes(sampling.jumboBytes())
        .setLostPackets(sampling.lostPackets())
        .setDroppedPackets(loss.dropped().packets())
        .setDroppedBytes(loss.dropped().bytes())
        .setUnreadFields(loss.unreadFields())
        .setPartlyReadPackets(loss.partlyRead().packets())
        .setPartlyReadBytes(loss.partlyRead().bytes())
        .build();
  }

  static Contributor read(PooledSeal seal) {
    return pool(
        seal.getDevice(),
        seal.getBytes(),
        seal.getPackets(),
        new InputSampling(
            seal.getSamplingRate(),
            seal.getLargestPacketBytes(),
            seal.getJumboBytes(),
            seal.getLostPackets()),
        new InputLoss(
            new InputLoss.Amount(seal.getDroppedPackets(), seal.getDroppedBytes()),
            seal.getUnreadFields(),
            new InputLoss.Amount(seal.getPartlyReadPackets(), seal.getPartlyReadBytes())));
  }
}
