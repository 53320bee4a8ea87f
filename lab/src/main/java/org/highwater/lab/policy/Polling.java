package org.highwater.lab.policy;

import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.KeyLayout;

/**
 * The alternative to streaming: Cao and Wang's uniform-threshold rounds, with thresholds that
 * follow traffic. Switches count with local thresholds alone, and keep the result. In round one
 * each reports the keys above a part of its share of the cutoff. Keys that could still reach the
 * cutoff are the candidates, and in round two every switch is asked for those.
 *
 * <p>A key that is no candidate cannot be listed, so the answers are those that the coordinators
 * made of everything kept, and only the bytes are worked out here. This baseline is given every
 * advantage: memory to keep an epoch while it counts the next, the network's true traffic, and for
 * each measurement the best of several parts in hindsight. Sums only.
 */
final class Polling {
  private static final double[] PARTS = {0.3, 0.5, 0.7, 0.9};

  /** A reply names its candidate by a gap in the request's list. */
  private static final int INDEX_BYTES = 1;

  private static final int COUNT_BYTES = 1;
  private static final int SUMMARY_BYTES = 10;

  /** What one switch kept of one measurement. A key's lowest bit tells its family. */
  private record Kept(long mass, Long2LongOpenHashMap counts) {}

  /** Bytes up from each switch and down to all of them. */
  private record Traffic(long[] up, long down, long reports) {
    Traffic plus(Traffic other) {
      long[] both = up.clone();
      Arrays.setAll(both, device -> up[device] + other.up[device]);
      return new Traffic(both, down + other.down, reports + other.reports);
    }

    long upInAll() {
      return Arrays.stream(up).sum();
    }
  }

  private Polling() {}

  static EpochResult outcome(
      List<VirtualSwitch> switches,
      List<PlannedQuery> active,
      List<Claim> claims,
      List<TrafficStats> stats) {
    Map<Long, Measurement> ofQuery = new HashMap<>();
    active.forEach(planned -> ofQuery.put(planned.number(), planned.measurement()));
    Map<Measurement, Double> cutoffs = new HashMap<>();
    for (Claim claim : claims) {
      double cutoff = claim.answer().threshold() * (1 - Math.min(1, claim.answer().epsilon()));
      cutoffs.merge(ofQuery.get(claim.answer().query()), cutoff, Math::min);
    }
    Traffic all =
        cutoffs.entrySet().parallelStream()
            .map(entry -> cheapest(switches, entry.getKey(), entry.getValue()))
            .reduce(new Traffic(new long[switches.size()], 0, 0), Traffic::plus);
    long busiest = Arrays.stream(all.up).max().orElse(0);
    long drainMs = busiest / VirtualSwitch.DRAIN_BYTES_PER_MS;
    return new EpochResult(claims, stats, all.upInAll(), busiest, drainMs, all.reports, all.down);
  }

  private static Traffic cheapest(
      List<VirtualSwitch> switches, Measurement measurement, double cutoff) {
    KeyLayout layout = new KeyLayout(measurement.key());
    List<Kept> kept = new ArrayList<>();
    switches.forEach(each -> kept.add(read(each.frames, measurement, layout)));
    return DoubleStream.of(PARTS)
        .mapToObj(part -> poll(kept, layout, cutoff, part))
        .min(Comparator.comparingLong(Traffic::upInAll))
        .orElseThrow();
  }

  private static Traffic poll(List<Kept> kept, KeyLayout layout, double cutoff, double part) {
    double mass = Math.max(1, kept.stream().mapToLong(Kept::mass).sum());
    long[] up = new long[kept.size()];
    long reports = 0;
    Long2DoubleOpenHashMap excess = new Long2DoubleOpenHashMap();
    for (int device = 0; device < up.length; device++) {
      double threshold = part * cutoff * kept.get(device).mass / mass;
      up[device] = kept.get(device).mass > 0 ? SUMMARY_BYTES : 0;
      for (var entry : kept.get(device).counts.long2LongEntrySet()) {
        if (entry.getLongValue() > threshold) {
          excess.addTo(entry.getLongKey(), entry.getLongValue() - threshold);
          up[device] += keyBytes(layout, entry.getLongKey()) + COUNT_BYTES;
          reports++;
        }
      }
    }
    LongSet candidates = new LongOpenHashSet();
    long request = 0;
    for (var entry : excess.long2DoubleEntrySet()) {
      if (entry.getDoubleValue() >= (1 - part) * cutoff) {
        candidates.add(entry.getLongKey());
        request += keyBytes(layout, entry.getLongKey());
      }
    }
    long down = 0;
    for (int device = 0; device < up.length; device++) {
      double threshold = part * cutoff * kept.get(device).mass / mass;
      down += kept.get(device).mass > 0 ? request : 0;
      for (var entry : kept.get(device).counts.long2LongEntrySet()) {
        if (entry.getLongValue() <= threshold && candidates.contains(entry.getLongKey())) {
          up[device] += INDEX_BYTES + COUNT_BYTES;
          reports++;
        }
      }
    }
    return new Traffic(up, down, reports);
  }

  private static int keyBytes(KeyLayout layout, long key) {
    return layout.bytes((key & 1) != 0);
  }

  private static Kept read(List<byte[]> frames, Measurement measurement, KeyLayout layout) {
    Long2LongOpenHashMap counts = new Long2LongOpenHashMap(0);
    long mass = 0;
    Block block = new Block();
    for (byte[] message : frames) {
      Frame frame = Frame.fromSwitch(message);
      block.open(frame, measurement.shard());
      while (block.next()) {
        if (block.measurement() != measurement.id()) {
          continue;
        }
        mass += block.summary() == null ? 0 : block.summary().mass();
        ByteSource reports = block.reports();
        for (int report = 0; reports.remaining() > 0; report++) {
          boolean v6 = report >= block.v4Reports();
          long key = 0;
          for (int left = layout.bytes(v6); left > 0; left -= Long.BYTES) {
            long word = reports.fixed(Math.min(left, Long.BYTES));
            key = Hashing.mix(key ^ 0xa0761d6478bd642fL, word ^ 0xe7037ed1a0b428dbL);
          }
          counts.addTo(key << 1 | (v6 ? 1 : 0), block.count(report) * block.scale());
        }
      }
    }
    return new Kept(mass, counts);
  }
}
