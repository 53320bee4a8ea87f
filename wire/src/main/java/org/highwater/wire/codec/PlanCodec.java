package org.highwater.wire.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.FormerLimit;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Negations;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.query.ShortestLengths;
import org.highwater.core.query.Threshold;
import org.highwater.core.query.WideRange;
import org.highwater.wire.message.HashSecret;
import org.highwater.wire.message.ListEntry;
import org.highwater.wire.message.PlanEntry;
import org.highwater.wire.message.PlanUpdate;
import org.jspecify.annotations.Nullable;

/** The plan on the wire. A query's name does not travel: switches have no use for it. */
public final class PlanCodec {
  private PlanCodec() {}

  /** What a switch that holds the given plan lacks. */
  public static PlanUpdate update(Plan plan, long heldBaseVersion, long heldVersion) {
    long since = heldBaseVersion == plan.baseVersion() ? heldVersion : 0;
    PlanUpdate.Builder update =
        PlanUpdate.newBuilder()
            .setVersion(plan.version())
            .setBaseVersion(plan.baseVersion())
            .setSinceVersion(since)
            .setValidFromEpoch(plan.validFromEpoch())
            .addAllSecrets(map(plan.secrets().schedule(), PlanCodec::encodeSecret))
            .setSwitches(plan.switches());
    for (PlannedQuery query : plan.queries()) {
      if (query.changedVersion() > since) {
        update.addEntries(encode(query));
      }
    }
    plan.lists().forEach(list -> update.addLists(encode(list)));
    return update.addAllNumberRuns(since == 0 ? List.of() : numberRuns(plan)).build();
  }

  private static List<Long> numberRuns(Plan plan) {
    List<Long> runs = new ArrayList<>();
    long end = 0;
    for (long id : plan.queries().stream().mapToLong(PlannedQuery::entryId).sorted().toArray()) {
      if (runs.isEmpty() || id != end) {
        runs.add(id - end);
        runs.add(1L);
      } else {
        runs.set(runs.size() - 1, runs.get(runs.size() - 1) + 1);
      }
      end = id + 1;
    }
    return runs;
  }

  /** Drops the entries that are no longer in the plan from those that a switch holds, by id. */
  public static void dropRetired(NavigableMap<Long, PlannedQuery> held, PlanUpdate update) {
    long end = 0;
    for (int run = 0; run + 1 < update.getNumberRunsCount(); run += 2) {
      long first = end + update.getNumberRuns(run);
      if (first < end) {
        throw new BadFrameException("a plan's numbers do not rise");
      }
      held.subMap(end, first).clear();
      end = first + update.getNumberRuns(run + 1);
    }
    held.tailMap(end).clear();
  }

  /** Without its content. */
  public static ListEntry encode(ListVersion list) {
    return ListEntry.newBuilder()
        .setId(list.id())
        .setName(list.name())
        .setNumber(list.number())
        .setFirstEpoch(list.firstEpoch())
        .setLastEpoch(list.lastEpoch())
        .setBytes(list.bytes())
        .addAllFormerLimits(map(list.formerLimits(), PlanCodec::encodeLimit))
        .build();
  }

  private static ListEntry.FormerLimit encodeLimit(FormerLimit limit) {
    return ListEntry.FormerLimit.newBuilder()
        .setColumn(limit.column())
        .setNumber(limit.least().number())
        .setUnit(limit.least().unit().name())
        .setLastEpoch(limit.lastEpoch())
        .setLastQuery(limit.lastQuery())
        .addAllExemptEntries(limit.exemptEntries())
        .build();
  }

  private static FormerLimit decodeLimit(ListEntry.FormerLimit limit) {
    return new FormerLimit(
        limit.getColumn(),
        new ColumnValue(limit.getNumber(), ColumnValue.Unit.valueOf(limit.getUnit())),
        limit.getLastEpoch(),
        limit.getLastQuery() == 0 ? Long.MAX_VALUE : limit.getLastQuery(),
        List.copyOf(limit.getExemptEntriesList()));
  }

  /**
   * @param content null on a switch
   */
  public static ListVersion decode(ListEntry list, @Nullable PrefixList content) {
    return new ListVersion(
        list.getId(),
        list.getName(),
        list.getNumber(),
        list.getFirstEpoch(),
        list.getLastEpoch(),
        list.getBytes(),
        content,
        map(list.getFormerLimitsList(), PlanCodec::decodeLimit));
  }

  private static HashSecret encodeSecret(HashSecrets.Secret secret) {
    return HashSecret.newBuilder()
        .setVersion(secret.version())
        .setFirstEpoch(secret.firstEpoch())
        .setValue(secret.value())
        .setInherited(secret.inherited())
        .build();
  }

  public static HashSecrets secrets(PlanUpdate update) {
    if (update.getSecretsCount() == 0) {
      throw new BadFrameException("a plan without a hash secret");
    }
    return new HashSecrets(
        map(
            update.getSecretsList(),
            secret ->
                new HashSecrets.Secret(
                    secret.getVersion(),
                    secret.getFirstEpoch(),
                    secret.getValue(),
                    secret.getInherited())));
  }

  public static ByteString encode(PlannedQuery planned) {
    Query query = planned.query();
    Filter filter = query.filter();
    PlanEntry.Builder entry = PlanEntry.newBuilder();
    ListColumn column = query.threshold().byLabel();
    if (column != null) {
      entry.setThresholdColumn(column.column()).setThresholdLabel(encodePart(column.part()));
    }
    return entry
        .setId(planned.entryId())
        .setQuery(planned.number() == planned.entryId() ? 0 : planned.number())
        .setEdits(planned.queryVersion() - 1)
        .setMeasurement(planned.measurement().id())
        .setExactPairs(planned.measurement().exactPairs())
        .setLossyFilter(planned.measurement().lossyFilter())
        .setFirstEpoch(planned.firstEpoch())
        .setLastEpoch(planned.lastEpoch())
        .setAddedVersion(planned.addedVersion())
        .setChangedVersion(planned.changedVersion())
        .setEnvelopeTotal(planned.envelope().total())
        .setEnvelopeBusiestSwitch(planned.envelope().busiestSwitch())
        .setEpsilonPart(
            planned.envelope().leavesRoomForSampling() ? planned.envelope().epsilonPart() : 0)
        .setFloorPart(planned.envelope().floorPartUnlessUsual())
        .setNeedsFullWindow(planned.envelope().needsFullWindow())
        .setEnvelopeSpread(planned.envelope().spread())
        .setSamplesCoarsely(planned.envelope().samplesCoarsely())
        .setEarlyForAlerts(planned.envelope().earlyForAlerts())
        .setReservedCounters(planned.envelope().reserved().counters())
        .setReservedUplinkBytes(planned.envelope().reserved().uplinkBytes())
        .setFromReserve(planned.envelope().reserved().reserves())
        .addAllKey(map(query.key(), PlanCodec::encodePart))
        .setMeasure(query.measure().kind().ordinal())
        .addAllItems(map(query.measure().items(), PlanCodec::encodePart))
        .setBasis(
            switch (query.threshold()) {
              case Threshold.Absolute _ -> 0;
              case Threshold.ShareOfTotal _ -> 1;
              case Threshold.ShareOfMatched _ -> 2;
            })
        .setThreshold(query.threshold().stated())
        .setThresholdAtLeast(query.threshold().atLeast())
        .setEpsilon(query.epsilon())
        .setDelta(query.delta())
        .setEarlierEpochs(query.windowEpochs() - 1)
        .setLimit(query.limit())
        .setEarly(query.early())
        .setKeepDays(query.keepDays())
        .addAllSrcIp(map(filter.srcIp(), PlanCodec::encodePrefix))
        .addAllDstIp(map(filter.dstIp(), PlanCodec::encodePrefix))
        .addAllSrcPort(map(filter.srcPort(), PlanCodec::encodeRange))
        .addAllDstPort(map(filter.dstPort(), PlanCodec::encodeRange))
        .addAllProto(map(filter.proto(), PlanCodec::encodeRange))
        .setFlagMask(filter.flagMask())
        .setFlagValue(filter.flagValue())
        .addAllInIf(encodeEnds(filter.numbers(Field.IN_IF)))
        .addAllColumns(encodeColumns(filter))
        .addAllNotSrcIp(map(filter.not().srcIp(), PlanCodec::encodePrefix))
        .addAllNotDstIp(map(filter.not().dstIp(), PlanCodec::encodePrefix))
        .setNotFlagMask(filter.not().flagMask())
        .setNotFlagValue(filter.not().flagValue())
        .addAllNotLists(map(filter.not().lists(), PlanCodec::encodeCondition))
        .addAllLists(map(filter.lists(), PlanCodec::encodeCondition))
        .addAllDevice(encodeEnds(filter.numbers(Field.DEVICE)))
        .build()
        .toByteString();
  }

  public static PlannedQuery decode(ByteString bytes) {
    PlanEntry entry;
    try {
      entry = PlanEntry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new BadFrameException("plan entry: " + e.getMessage());
    }
    Filter filter =
        new Filter(
            map(entry.getSrcIpList(), PlanCodec::decodePrefix),
            map(entry.getDstIpList(), PlanCodec::decodePrefix),
            map(entry.getSrcPortList(), PlanCodec::decodeRange),
            map(entry.getDstPortList(), PlanCodec::decodeRange),
            map(entry.getProtoList(), PlanCodec::decodeRange),
            entry.getFlagMask(),
            entry.getFlagValue(),
            decodeEnds(entry.getDeviceList(), Range::new),
            decodeColumns(entry),
            map(entry.getListsList(), PlanCodec::decodeCondition),
            new Negations(
                map(entry.getNotSrcIpList(), PlanCodec::decodePrefix),
                map(entry.getNotDstIpList(), PlanCodec::decodePrefix),
                entry.getNotFlagMask(),
                entry.getNotFlagValue(),
                map(entry.getNotListsList(), PlanCodec::decodeCondition)));
    List<KeyPart> key = map(entry.getKeyList(), PlanCodec::decodePart);
    Measure measure =
        new Measure(
            constant(Measure.Kind.values(), entry.getMeasure()),
            map(entry.getItemsList(), PlanCodec::decodePart));
    Threshold threshold =
        switch (entry.getBasis()) {
          case 0 ->
              new Threshold.Absolute(
                  entry.getThreshold(), decodeByLabel(entry), entry.getThresholdAtLeast());
          case 1 -> Threshold.shareOfTotal(entry.getThreshold());
          case 2 -> Threshold.shareOfMatched(entry.getThreshold());
          default ->
              throw new BadFrameException("plan entry: unknown constant " + entry.getBasis());
        };
    Query query =
        new Query(
            "",
            key,
            measure,
            filter,
            threshold,
            entry.getEpsilon(),
            entry.getDelta(),
            entry.getEarlierEpochs() + 1,
            entry.getLimit(),
            entry.getEarly(),
            entry.getKeepDays());
    return new PlannedQuery(
        entry.getQuery() == 0 ? entry.getId() : entry.getQuery(),
        query,
        new Measurement(
            entry.getMeasurement(),
            query.effectiveFilter(),
            key,
            measure,
            entry.getExactPairs(),
            entry.getLossyFilter()),
        new Envelope(entry.getEnvelopeTotal(), entry.getEnvelopeBusiestSwitch())
            .withSpread(entry.getEnvelopeSpread())
            .withCoarseSampling(entry.getSamplesCoarsely())
            .withEarlyForAlerts(entry.getEarlyForAlerts())
            .withEpsilonPart(entry.getEpsilonPart())
            .withFloorPart(entry.getFloorPart())
            .withFullWindowNeeded(entry.getNeedsFullWindow())
            .withReservation(
                entry.getReservedCounters(),
                entry.getReservedUplinkBytes(),
                entry.getFromReserve()),
        entry.getFirstEpoch(),
        entry.getLastEpoch(),
        entry.getAddedVersion(),
        entry.getChangedVersion(),
        entry.getId(),
        entry.getEdits() + 1,
        false);
  }

  private static @Nullable ListColumn decodeByLabel(PlanEntry entry) {
    if (!entry.hasThresholdLabel()) {
      return null;
    }
    KeyPart label = decodePart(entry.getThresholdLabel());
    return new ListColumn(label.field(), label.list(), entry.getThresholdColumn());
  }

  private static List<Integer> encodeEnds(List<WideRange> ranges) {
    return ranges.stream()
        .flatMap(range -> Stream.of((int) range.low(), (int) range.high()))
        .toList();
  }

  private static List<PlanEntry.Numbers> encodeColumns(Filter filter) {
    return Field.ROUTING.stream()
        .filter(filter.columns()::containsKey)
        .map(
            field ->
                PlanEntry.Numbers.newBuilder()
                    .setField(field.ordinal())
                    .addAllEnds(encodeEnds(filter.numbers(field)))
                    .build())
        .toList();
  }

  private static Map<Field, List<WideRange>> decodeColumns(PlanEntry entry) {
    BiFunction<Integer, Integer, WideRange> unsigned =
        (low, high) -> new WideRange(Integer.toUnsignedLong(low), Integer.toUnsignedLong(high));
    Map<Field, List<WideRange>> columns = new EnumMap<>(Field.class);
    columns.put(Field.IN_IF, decodeEnds(entry.getInIfList(), unsigned));
    for (PlanEntry.Numbers column : entry.getColumnsList()) {
      columns.put(
          constant(Field.values(), column.getField()), decodeEnds(column.getEndsList(), unsigned));
    }
    columns.values().removeIf(List::isEmpty);
    return columns;
  }

  private static PlanEntry.Part encodePart(KeyPart part) {
    PlanEntry.Part.Builder encoded = PlanEntry.Part.newBuilder();
    if (part.isRange()) {
      encoded.setV4Shortest(part.shortest(false)).setV6Shortest(part.shortest(true));
    }
    return encoded
        .setField(part.field().ordinal())
        .setV4Length(part.v4Length())
        .setV6Length(part.v6Length())
        .setAsPrefix(part.asPrefix())
        .setList(part.list())
        .build();
  }

  private static KeyPart decodePart(PlanEntry.Part part) {
    Field field = constant(Field.values(), part.getField());
    return new KeyPart(
        field,
        part.getV4Length(),
        part.getV6Length(),
        part.getAsPrefix(),
        part.getList(),
        part.hasV4Shortest()
            ? new ShortestLengths(part.getV4Shortest(), part.getV6Shortest())
            : null);
  }

  private static PlanEntry.InList encodeCondition(ListCondition condition) {
    return PlanEntry.InList.newBuilder()
        .setField(condition.field().ordinal())
        .setList(condition.list())
        .addAllLabels(condition.labels())
        .build();
  }

  private static ListCondition decodeCondition(PlanEntry.InList condition) {
    return new ListCondition(
        constant(Field.values(), condition.getField()),
        condition.getList(),
        condition.getLabelsList());
  }

  private static PlanEntry.Network encodePrefix(Prefix prefix) {
    return PlanEntry.Network.newBuilder()
        .setV6(prefix.v6())
        .setHigh(prefix.high())
        .setLow(prefix.low())
        .setLength(prefix.length())
        .build();
  }

  private static Prefix decodePrefix(PlanEntry.Network network) {
    return new Prefix(network.getV6(), network.getHigh(), network.getLow(), network.getLength());
  }

  private static int encodeRange(Range range) {
    return range.low() << 16 | range.high();
  }

  private static Range decodeRange(int packed) {
    return new Range(packed >>> 16, packed & 0xffff);
  }

  private static <T> List<T> decodeEnds(List<Integer> ends, BiFunction<Integer, Integer, T> range) {
    return IntStream.range(0, ends.size() / 2)
        .mapToObj(i -> range.apply(ends.get(2 * i), ends.get(2 * i + 1)))
        .toList();
  }

  private static <T> T constant(T[] values, int ordinal) {
    if (ordinal < 0 || ordinal >= values.length) {
      throw new BadFrameException("plan entry: unknown constant " + ordinal);
    }
    return values[ordinal];
  }

  private static <A, B> List<B> map(List<A> list, Function<A, B> function) {
    return list.stream().map(function).toList();
  }
}
