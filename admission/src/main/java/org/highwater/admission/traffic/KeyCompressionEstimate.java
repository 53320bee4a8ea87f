package org.highwater.admission.traffic;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.frame.EncodedPack;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.PairPacker;

/**
 * Predicts how well the keys of a distinct count will compress on a switch's uplink. It runs the
 * real {@link PairPacker} on the busiest switches' own sampled flows, or <em>rows</em>, and
 * extrapolates from so few keys to a full pack. Keys repeat more, and lie closer, within a switch
 * than across the network.
 */
public final class KeyCompressionEstimate {
  /** The estimate is a mean over this many switches, since one switch's few rows can be 10% off. */
  private static final int AVERAGED_SWITCHES = 12;

  /** So many of the busiest switches are also looked at alone, if they have enough rows. */
  private static final int MAX_ON_THEIR_OWN = 48;

  private static final int ENOUGH_ROWS = 200;

  /**
   * A switch gets an estimate of its own if its keys take this many times the usual size, which is
   * well beyond the 10% of chance.
   */
  private static final double CLEARLY_WORSE = 1.25;

  /** The bits that a coupon's exponent takes on average, beside its mantissa. */
  public static final int EXPONENT_BITS = 2;

  /** A floor for the extrapolation, which could otherwise go below 0. */
  private static final double MIN_KEY_BITS = 3;

  private static final PairSampling SAMPLING = PairSampling.COMPACT;

  private final TrafficSample flowSample;
  private final List<int[]> busiestRows;
  private final Map<Integer, KeyCompressionEstimate> byPlace;
  private final Map<List<KeyPart>, Double> keptPartByKey = new ConcurrentHashMap<>();
  private final Map<List<KeyPart>, List<DistinctKeyCurve>> keyCurves = new ConcurrentHashMap<>();

  /**
   * @param bySwitch each switch's recent statistics messages
   * @param placeOf each switch's place, which is its group in {@link SwitchGroups}
   */
  KeyCompressionEstimate(List<List<TrafficStats>> bySwitch, int[] placeOf) {
    this(
        busiestOf(bySwitch).stream().map(KeyCompressionEstimate::rowsOf).toList(), new HashMap<>());
    long[] flows = bySwitch.stream().mapToLong(KeyCompressionEstimate::mostFlows).toArray();
    IntStream.range(0, bySwitch.size())
        .boxed()
        .sorted(Comparator.comparingLong(at -> -flows[at]))
        .limit(MAX_ON_THEIR_OWN)
        .forEach(
            at -> {
              List<SampledRecord> rows = rowsOf(bySwitch.get(at));
              if (rows.size() >= ENOUGH_ROWS) {
                byPlace.putIfAbsent(
                    placeOf[at], new KeyCompressionEstimate(List.of(rows), Map.of()));
              }
            });
  }

  private KeyCompressionEstimate(
      List<List<SampledRecord>> rowsBySwitch, Map<Integer, KeyCompressionEstimate> byPlace) {
    List<List<SampledRecord>> sampled =
        rowsBySwitch.stream().filter(rows -> !rows.isEmpty()).toList();
    flowSample = new TrafficSample(sampled);
    busiestRows = IntStream.range(0, sampled.size()).mapToObj(flowSample::rowsOf).toList();
    this.byPlace = byPlace;
  }

  /**
   * A switch's sample is sized by its last epoch, so one that has just become busy has only a few
   * rows, which pack badly.
   */
  private static List<List<TrafficStats>> busiestOf(List<List<TrafficStats>> bySwitch) {
    int mostRows = bySwitch.stream().mapToInt(KeyCompressionEstimate::rowCount).max().orElse(0);
    List<List<TrafficStats>> wellSampled =
        bySwitch.stream().filter(all -> 2 * rowCount(all) >= mostRows).toList();
    long most = wellSampled.stream().mapToLong(KeyCompressionEstimate::mostFlows).max().orElse(0);
    return wellSampled.stream()
        .filter(all -> 2 * mostFlows(all) >= most)
        .sorted(Comparator.comparingLong(KeyCompressionEstimate::mostFlows).reversed())
        .limit(AVERAGED_SWITCHES)
        .toList();
  }

  private static int rowCount(List<TrafficStats> recentStats) {
    return recentStats.stream().mapToInt(one -> one.flowSample().size()).sum();
  }

  private static List<SampledRecord> rowsOf(List<TrafficStats> recentStats) {
    return recentStats.stream().flatMap(one -> one.flowSample().stream()).distinct().toList();
  }

  /**
   * By place in the snapshot, the switches whose own keys pack clearly worse than the busiest's.
   */
  public Map<Integer, KeyCompressionEstimate> unlike(List<KeyPart> key) {
    Map<Integer, KeyCompressionEstimate> unlike = new HashMap<>(byPlace);
    unlike.values().removeIf(own -> own.keptPart(key) < CLEARLY_WORSE * keptPart(key));
    return unlike;
  }

  private static long mostFlows(List<TrafficStats> recentStats) {
    return recentStats.stream().mapToLong(TrafficStats::flows).max().orElse(0);
  }

  /**
   * Returns a key's compressed size in a full pack, for each pair, as a fraction of its plain size.
   */
  public double keptPart(List<KeyPart> key) {
    return keptPartByKey.computeIfAbsent(
        key,
        unused ->
            IntStream.range(0, busiestRows.size())
                .mapToDouble(at -> kept(key, busiestRows.get(at), keysOf(key).get(at)))
                .average()
                .orElse(1));
  }

  /** About how many different keys so many pairs of one switch have. */
  public double keysIn(List<KeyPart> key, double pairs) {
    return keysOf(key).stream().mapToDouble(keys -> keys.keysIn(pairs)).average().orElse(pairs);
  }

  /** For each of the busiest switches. */
  private List<DistinctKeyCurve> keysOf(List<KeyPart> key) {
    return keyCurves.computeIfAbsent(
        key,
        unused ->
            busiestRows.stream()
                .map(rows -> new DistinctKeyCurve(flowSample, rows, new KeyFields(key), 1))
                .toList());
  }

  private double kept(List<KeyPart> key, int[] rows, DistinctKeyCurve keys) {
    KeyLayout layout = new KeyLayout(key);
    double sampledKeys = keys.keysIn(rows.length);
    double packedKeys = keys.keysIn(PairPacker.SORTED_TOGETHER);
    double couponBits = (double) rows.length * (SAMPLING.mantissaBits() + EXPONENT_BITS);
    double keyBits = (Byte.SIZE * packedBytes(layout, rows) - couponBits) / sampledKeys;
    // With twice as many keys, sorted neighbours share one more bit.
    keyBits -= Math.log(packedKeys / sampledKeys) / Math.log(2);
    double plainBytes =
        IntStream.of(rows).map(row -> layout.bytes(Header.isV6(flowSample.header[row]))).sum();
    double bitsAPair = Math.max(MIN_KEY_BITS, keyBits) * packedKeys / PairPacker.SORTED_TOGETHER;
    return Math.min(1, bitsAPair / Byte.SIZE * rows.length / plainBytes);
  }

  private int packedBytes(KeyLayout layout, int[] rows) {
    PairPacker packer = new PairPacker();
    RecordBatch batch = new RecordBatch();
    SplittableRandom hashes = new SplittableRandom(0);
    List<EncodedPack> packs = new ArrayList<>();
    for (int i = 0; i < rows.length; i++) {
      batch.srcHigh[0] = flowSample.high(rows[i], TrafficSample.SOURCE);
      batch.srcLow[0] = flowSample.low(rows[i], TrafficSample.SOURCE);
      batch.dstHigh[0] = flowSample.high(rows[i], TrafficSample.DESTINATION);
      batch.dstLow[0] = flowSample.low(rows[i], TrafficSample.DESTINATION);
      batch.header[0] = flowSample.header[rows[i]];
      packer.add(0, layout, batch, 0, SAMPLING, SAMPLING.coupon(hashes.nextLong()));
      while (packer.isFull() || (i == rows.length - 1 && !packer.isEmpty())) {
        packer.takeAll(new OneSlot(), packs::add);
      }
    }
    return packs.stream().mapToInt(EncodedPack::bytes).sum();
  }

  private static final class OneSlot implements PairPacker.Slots {
    @Override
    public int count() {
      return 1;
    }

    @Override
    public long id(int slot) {
      return 1;
    }

    @Override
    public PairSampling sampling(int slot) {
      return SAMPLING;
    }

    @Override
    public int level(int slot) {
      return 0;
    }
  }
}
