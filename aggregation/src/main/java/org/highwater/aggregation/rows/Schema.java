package org.highwater.aggregation.rows;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.plan.ListReading;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.KeyLayout;

/** The measurements of one epoch, numbered from 0. Blocks of any other are not decoded. */
public final class Schema {
  /** The length of an IPv6 key that has no address. */
  static final int NO_SUCH_KEY = -1;

  private final List<Measurement> measurements = new ArrayList<>();
  private final List<KeyLayout> layouts = new ArrayList<>();
  private final Long2IntOpenHashMap indexes = new Long2IntOpenHashMap();

  private final Partitioner partitioner;
  private final Plan plan;
  private final long epoch;

  /** The indexes of the measurements that use a prefix list. */
  private final BitSet withLists = new BitSet();

  private final long couponSeed;

  /** By measurement, and then by shape. Like keys share theirs, so that they stay in the cache. */
  private final List<List<RowFormat>> formats = new ArrayList<>();

  private final BitSet distinct = new BitSet();

  /** By the ids of lists in a seal. Only the thread that owns the rows uses it. */
  private final Map<List<Long>, Reading> readings = new HashMap<>();

  /**
   * How the frames of a switch that used other versions of prefix lists differ from the usual.
   *
   * @param indexes by a reported id, its measurement; -1 if those reports are to be skipped
   * @param relabelled by measurement, the lists whose label numbers are of older versions
   */
  record Reading(Map<Long, Integer> indexes, Map<Integer, ListReading> relabelled) {
    static final Reading USUAL = new Reading(Map.of(), Map.of());
  }

  public Schema(Plan plan, long epoch) {
    this.plan = plan;
    this.epoch = epoch;
    partitioner = partitionerOf(plan, epoch);
    couponSeed = Hashing.draw(partitioner.seed(), -1);
    indexes.defaultReturnValue(-1);
    List<PlannedQuery> measured = new ArrayList<>(plan.activeIn(epoch));
    measured.addAll(plan.asMeasuredEarlier(epoch));
    for (PlannedQuery query : measured) {
      if (indexes.putIfAbsent(query.measurement().id(), measurements.size()) < 0) {
        measurements.add(query.measurement());
        layouts.add(new KeyLayout(query.measurement().key()));
      }
    }
    Map<List<Integer>, List<RowFormat>> byKeyBytes = new HashMap<>();
    for (int index = 0; index < measurements.size(); index++) {
      KeyLayout key = layouts.get(index);
      int v4Bytes = key.bytes(false);
      int v6Bytes = (key.headerMask & Header.V6) == 0 ? NO_SUCH_KEY : key.bytes(true);
      int v4Placing = placingLength(measurements.get(index), false, v4Bytes);
      int v6Placing = placingLength(measurements.get(index), true, v6Bytes);
      formats.add(
          byKeyBytes.computeIfAbsent(
              List.of(v4Bytes, v6Bytes, v4Placing, v6Placing),
              _ ->
                  IntStream.range(0, RowFormat.SHAPES)
                      .mapToObj(
                          shape ->
                              RowFormat.isV6(shape)
                                  ? new RowFormat(shape, v6Bytes, v6Placing)
                                  : new RowFormat(shape, v4Bytes, v4Placing))
                      .toList()));
      withLists.set(index, !measurements.get(index).filter().listsRead().isEmpty());
      distinct.set(index, measurements.get(index).measure().isDistinct());
    }
  }

  /** A range's bucket holds whole prefixes of the shortest length, so it bounds all inside them. */
  private static int placingLength(Measurement measurement, boolean v6, int keyBytes) {
    return measurement.key().stream()
        .filter(KeyPart::isRange)
        .mapToInt(range -> range.shortest(v6))
        .findAny()
        .orElse(Byte.SIZE * keyBytes);
  }

  /** The seed is secret, so that nobody can choose traffic that all falls in one partition. */
  private static Partitioner partitionerOf(Plan plan, long epoch) {
    return new Partitioner(Hashing.draw(plan.secrets().inForce(epoch).value(), epoch));
  }

  /** Whether rows that were decoded by this schema will do for that plan. */
  boolean covers(Plan plan, long epoch) {
    return partitioner.equals(partitionerOf(plan, epoch))
        && listsOf(this.plan).equals(listsOf(plan))
        && Stream.concat(plan.activeIn(epoch).stream(), plan.asMeasuredEarlier(epoch).stream())
            .allMatch(query -> indexOf(query.measurement().id()) >= 0);
  }

  /** The ids of the versions that its measurements are by. */
  private List<Long> listsOf(Plan some) {
    return withLists.stream()
        .boxed()
        .flatMap(index -> measurements.get(index).filter().listNames().stream())
        .distinct()
        .flatMap(name -> some.list(name, epoch).stream())
        .map(ListVersion::id)
        .toList();
  }

  Reading readingOf(EpochTrailer seal) {
    return readings.computeIfAbsent(seal.lists(), this::readingOf);
  }

  private Reading readingOf(List<Long> listIds) {
    Map<Long, Integer> moved = new HashMap<>();
    Map<Integer, ListReading> relabelled = new HashMap<>();
    for (int index : withLists.stream().toArray()) {
      Measurement measurement = measurements.get(index);
      ListReading lists = ListReading.of(measurement, plan, epoch, listIds).orElse(null);
      if (lists != null && lists.reportedId() != measurement.id()) {
        moved.put(lists.reportedId(), index);
        moved.put(measurement.id(), -1);
      } else if (lists != null
          && measurement.key().stream().anyMatch(part -> lists.older().containsKey(part.list()))) {
        relabelled.put(index, lists);
      }
    }
    return moved.isEmpty() && relabelled.isEmpty() ? Reading.USUAL : new Reading(moved, relabelled);
  }

  /** For the coins that count coupons. It is secret, and the same in every merge of the epoch. */
  public long couponSeed() {
    return couponSeed;
  }

  public Partitioner partitioner() {
    return partitioner;
  }

  /** By shape. */
  List<RowFormat> formats(int measurement) {
    return formats.get(measurement);
  }

  RowFormat format(int measurement, int shape) {
    return formats.get(measurement).get(shape);
  }

  /** The shortest that a key of this family can have. */
  RowFormat usualFormat(int measurement, boolean v6) {
    RowFormat format = format(measurement, v6 ? RowFormat.V6 : RowFormat.V4);
    return !v6 && format.keyBytes <= Integer.BYTES ? format(measurement, RowFormat.NARROW) : format;
  }

  boolean isDistinct(int measurement) {
    return distinct.get(measurement);
  }

  int size() {
    return measurements.size();
  }

  /** Returns -1 for a measurement that no query of the epoch has. */
  public int indexOf(long measurementId) {
    return indexes.get(measurementId);
  }

  int indexOf(long reportedId, Reading reading) {
    Integer moved = reading.indexes().isEmpty() ? null : reading.indexes().get(reportedId);
    return moved == null ? indexOf(reportedId) : moved;
  }

  Measurement measurement(int index) {
    return measurements.get(index);
  }

  public KeyLayout layout(int index) {
    return layouts.get(index);
  }

  /** The words that a packed key takes in a row. */
  public static int keyWords(int keyBytes) {
    return Math.max(1, (keyBytes + 7) / 8);
  }
}
