package org.highwater.agent.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.agent.classify.Classifier;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.bound.SingletonSuppression;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Threshold;
import org.highwater.wire.frame.KeyLayout;

/**
 * The plan compiled for one epoch: each filter once, each measurement once. Immutable, so switches
 * in one process share it. A <em>slot</em> is a measurement's index among those of its kind, by
 * rising id.
 */
public final class CompiledPlan {
  public final Classifier classifier;
  public final int filters;

  /** The filter that passes everything. It comes last, and is not in the classifier. */
  public final int unfiltered;

  public final SumSlot[] sums;
  public final PairSlot[] pairs;
  public final List<EarlySlot> early;

  /** Whether any of those {@linkplain PairSlot#withholds withholds}. */
  public final boolean withholds;

  /** By sum: its key's mask over a header, and over both IPv4 addresses. */
  public final long[] sumHeaderMasks;

  public final long[] sumV4Masks;

  /** For sum {@code s}, from {@code 4s}: its key's masks over the halves of both IPv6 addresses. */
  public final long[] sumV6Masks;

  /** The classifier's classes, and last that of all records. */
  public final int classes;

  public final int[][] classesOfFilter;

  /** By unit, bytes first: the slots of the sums without a filter. */
  public final int[][] unfilteredSums;

  public final SlotLists sumLists;
  public final PairShapes shapes;

  /** By slot: whether the distinct count serves windows, and so hashes by their secret. */
  public final boolean[] pairsOfWindows;

  /**
   * By slot: the parts of a sum's key, and of a distinct count's key and item, beyond the header.
   */
  public final ExtendedKeyFields[] sumKeyParts;

  public final ExtendedKeyFields[] pairKeyParts;
  public final ExtendedKeyFields[] pairItemParts;

  /** By slot: 1 if the sum's key is wide, or else 0. */
  public final byte[] sumIsWide;

  public final boolean hasWideSums;

  /** Whether any sum filters or groups by the input interface. */
  public final boolean sumsReadInterface;

  /** The routing fields that any query names, as bits of {@link UnknownFields}. */
  public final int routingRead;

  public final boolean sumsReadRouting;

  /** The ids of the versions of prefix lists in force, and then those of its alternatives. */
  public final List<Long> listIds;

  /** The sums' ids, then the distinct counts'. */
  private final long[] ids;

  /** For queries that use no prefix list. */
  public CompiledPlan(
      List<PlannedQuery> queries, ToIntFunction<PlannedQuery> levelOf, int switches) {
    this(queries, levelOf, switches, Map.of(), List.of());
  }

  /**
   * @param lists by name, all that the queries use
   * @param queries whose filters include the switches that will run it
   * @param levelOf the sampling level that a distinct query needs
   * @param switches how many are enrolled
   */
  public CompiledPlan(
      List<PlannedQuery> queries,
      ToIntFunction<PlannedQuery> levelOf,
      int switches,
      Map<String, PrefixList> lists,
      List<Long> listIds) {
    this.listIds = listIds;
    early = EarlySlot.among(queries);
    List<Filter> distinctFilters =
        queries.stream()
            .map(planned -> planned.measurement().filter().onAnyDevice())
            .filter(filter -> !filter.equals(Filter.ALL))
            .distinct()
            .toList();
    Map<Filter, Integer> indexOf = new HashMap<>();
    distinctFilters.forEach(filter -> indexOf.put(filter, indexOf.size()));
    classifier = new Classifier(distinctFilters, lists);
    unfiltered = distinctFilters.size();
    indexOf.put(Filter.ALL, unfiltered);
    filters = unfiltered + 1;

    Map<Long, List<PlannedQuery>> served = new TreeMap<>();
    for (PlannedQuery planned : queries) {
      served.computeIfAbsent(planned.measurement().id(), id -> new ArrayList<>()).add(planned);
    }
    List<SumSlot> sumSlots = new ArrayList<>();
    List<PairSlot> pairSlots = new ArrayList<>();
    int[][] sumsOfFilter = new int[2 * filters][0];
    int[][] pairsOfFilter = new int[filters][0];
    for (List<PlannedQuery> sharing : served.values()) {
      Measurement measurement = sharing.get(0).measurement();
      int filter = requireNonNull(indexOf.get(measurement.filter().onAnyDevice()));
      if (measurement.measure().isDistinct()) {
        int level = sharing.stream().mapToInt(levelOf).min().orElseThrow();
        append(pairsOfFilter, filter, pairSlots.size());
        pairSlots.add(pairSlot(measurement, filter, level, switches, sharing));
      } else {
        SumSlot slot = sumSlot(measurement, filter, sharing);
        append(sumsOfFilter, 2 * filter + (slot.countsBytes() ? 0 : 1), sumSlots.size());
        sumSlots.add(slot);
      }
    }
    sums = sumSlots.toArray(SumSlot[]::new);
    pairs = pairSlots.toArray(PairSlot[]::new);
    withholds = pairSlots.stream().anyMatch(PairSlot::withholds);
    List<Measurement> all =
        served.values().stream().map(sharing -> sharing.get(0).measurement()).toList();
    List<Measurement> ofSums = all.stream().filter(each -> !each.measure().isDistinct()).toList();
    List<Measurement> ofPairs = all.stream().filter(each -> each.measure().isDistinct()).toList();
    pairsOfWindows = new boolean[pairs.length];
    for (int slot = 0; slot < pairs.length; slot++) {
      pairsOfWindows[slot] =
          requireNonNull(served.get(pairs[slot].id())).getFirst().query().hasWindow();
    }
    sumKeyParts = wideParts(ofSums, Measurement::key, lists);
    pairKeyParts = wideParts(ofPairs, Measurement::key, lists);
    pairItemParts = wideParts(ofPairs, each -> each.measure().items(), lists);
    sumIsWide = new byte[sums.length];
    for (int slot = 0; slot < sums.length; slot++) {
      sumIsWide[slot] = (byte) (sums[slot].key().isWide() ? 1 : 0);
    }
    hasWideSums = Arrays.stream(sums).anyMatch(sum -> sum.key().isWide());
    sumsReadInterface = ofSums.stream().anyMatch(CompiledPlan::readsInterface);
    routingRead = routingReadBy(queries.stream());
    sumsReadRouting =
        routingReadBy(queries.stream().filter(each -> !each.query().measure().isDistinct()))
            != UnknownFields.NONE;
    sumHeaderMasks = Arrays.stream(sums).mapToLong(sum -> sum.key().headerMask).toArray();
    sumV4Masks = Arrays.stream(sums).mapToLong(sum -> sum.key().v4Mask).toArray();
    sumV6Masks =
        Arrays.stream(sums)
            .map(SumSlot::key)
            .flatMapToLong(
                key ->
                    LongStream.of(key.srcHighMask, key.srcLowMask, key.dstHighMask, key.dstLowMask))
            .toArray();
    unfilteredSums = Arrays.copyOfRange(sumsOfFilter, 2 * unfiltered, 2 * filters);
    classes = classifier.classes() + 1;
    classesOfFilter = new int[filters][0];
    int[][] sumsOfClass = new int[classes][];
    int[][] pairsOfClass = new int[classes][];
    for (int at = 0; at < classes; at++) {
      int[] own = at + 1 < classes ? classifier.filtersOf(at).toArray() : new int[] {unfiltered};
      for (int filter : own) {
        append(classesOfFilter, filter, at);
      }
      sumsOfClass[at] =
          join(own, filter -> join(new int[] {0, 1}, unit -> sumsOfFilter[2 * filter + unit]));
      pairsOfClass[at] = join(own, filter -> pairsOfFilter[filter]);
    }
    sumLists = SlotLists.of(sumsOfClass);
    shapes = new PairShapes(pairs, pairsOfWindows, unfiltered, SlotLists.of(pairsOfClass));
    ids = new long[sums.length + pairs.length];
    Arrays.setAll(ids, i -> i < sums.length ? sums[i].id() : pairs[i - sums.length].id());
  }

  /** Negative if the compiled plan has no such sum. */
  public int sumSlotOf(long id) {
    return Arrays.binarySearch(ids, 0, sums.length, id);
  }

  /** Negative if the compiled plan has no such distinct count. */
  public int pairSlotOf(long id) {
    return Arrays.binarySearch(ids, sums.length, ids.length, id) - sums.length;
  }

  private static SumSlot sumSlot(Measurement measurement, int filter, List<PlannedQuery> sharing) {
    return new SumSlot(
        measurement.id(),
        filter,
        measurement.measure().kind() == Measure.Kind.BYTES,
        new KeyLayout(measurement.key()),
        measurement.key().stream().anyMatch(KeyPart::isRange),
        sharing.stream()
            .map(planned -> new ErrorBudgetAllocator(planned.query(), planned.envelope()))
            .toArray(ErrorBudgetAllocator[]::new),
        sharing.stream()
            .anyMatch(planned -> !(planned.query().threshold() instanceof Threshold.ShareOfTotal)));
  }

  private static PairSlot pairSlot(
      Measurement measurement, int filter, int level, int switches, List<PlannedQuery> sharing) {
    return new PairSlot(
        measurement.id(),
        filter,
        new KeyLayout(measurement.key()),
        new KeyLayout(pairPartsOf(measurement).toList()),
        PairSampling.of(measurement),
        level,
        measurement.lossyFilter()
            && SingletonSuppression.slack(
                    sharing.stream().map(PlannedQuery::query).toList(), switches)
                > 0,
        sharing.stream()
            .mapToDouble(planned -> planned.envelope().busiestSwitch())
            .max()
            .orElseThrow(),
        sharing.stream()
            .mapToLong(planned -> planned.envelope().reserved().uplinkBytes())
            .max()
            .orElseThrow());
  }

  private static Stream<KeyPart> pairPartsOf(Measurement measurement) {
    return Stream.concat(measurement.key().stream(), measurement.measure().items().stream());
  }

  private static ExtendedKeyFields[] wideParts(
      List<Measurement> measurements,
      Function<Measurement, List<KeyPart>> partsOf,
      Map<String, PrefixList> lists) {
    return measurements.stream()
        .map(each -> ExtendedKeyFields.of(partsOf.apply(each), lists))
        .toArray(ExtendedKeyFields[]::new);
  }

  private static int routingReadBy(Stream<PlannedQuery> queries) {
    return queries
        .mapToInt(each -> UnknownFields.routingReadBy(each.query()))
        .reduce(UnknownFields.NONE, (a, b) -> a | b);
  }

  private static boolean readsInterface(Measurement measurement) {
    return measurement.filter().columns().containsKey(Field.IN_IF)
        || measurement.key().contains(KeyPart.whole(Field.IN_IF));
  }

  private static int[] join(int[] filters, IntFunction<int[]> slotsOf) {
    return Arrays.stream(filters).flatMap(filter -> Arrays.stream(slotsOf.apply(filter))).toArray();
  }

  private static void append(int[][] lists, int list, int value) {
    lists[list] = Arrays.copyOf(lists[list], lists[list].length + 1);
    lists[list][lists[list].length - 1] = value;
  }
}
