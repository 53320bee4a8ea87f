package org.highwater.admission.decision;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Budgets;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;

/**
 * A plan and its switches' statistics messages, as a test wants them. Switch n's sources are in
 * n.0.0.0/8.
 */
final class TestNetwork {
  static final int SWITCHES = 16;
  static final int RECORD_BYTES = 1_000;

  final AdmissionPolicy policy;

  /** Where a tenth of the records go. */
  int rarePort = 53;

  /** Of the first record in switch 0's sample, which goes to the rare port. */
  long firstRecordBytes = RECORD_BYTES;

  int switchesWithFirstRecord = 1;

  private final List<PlannedQuery> queries = new ArrayList<>();
  private final List<ListVersion> lists = new ArrayList<>();
  private final Map<Long, Cost> booked = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final int switches;
  private long version = 1;
  private long epoch = 100;

  TestNetwork() {
    this(AdmissionSettings.withHeadroom(2));
  }

  TestNetwork(AdmissionSettings settings) {
    this(settings, SWITCHES);
  }

  TestNetwork(AdmissionSettings settings, int switches) {
    this.switches = switches;
    policy = new AdmissionPolicy(settings);
    policy.refresh(List.of(), catalog());
  }

  Catalog catalog() {
    Plan bare = new Plan(version, 1, 0, 0, switches, queries);
    Plan plan = new Plan(version, 1, 0, bare.secrets(), switches, queries, lists);
    return new Catalog(plan, DeviceSet.parse("0-" + (switches - 1)), List.of(), Set.of());
  }

  /** An epoch in which every switch has this many records, each a flow of its own. */
  TestNetwork carry(long records) {
    return carry(device -> stats(device, records, 0, 1));
  }

  TestNetwork carry(IntFunction<TrafficStats> stats) {
    epoch++;
    List<TrafficStats> all = new ArrayList<>();
    for (int device = 0; device < switches; device++) {
      all.add(stats.apply(device));
    }
    policy.refresh(all, catalog());
    return this;
  }

  /** Epochs of so many records at every switch, all of which are still recent. */
  void carryInTurn(long... recordsByEpoch) {
    List<TrafficStats> all = new ArrayList<>();
    for (long records : recordsByEpoch) {
      epoch++;
      IntStream.range(0, switches).forEach(device -> all.add(stats(device, records, 0, 1)));
    }
    policy.refresh(all, catalog());
  }

  /** Every switch has sealed an epoch of so many records, and forecasts the next. */
  void forecast(long sealedRecords, long records) {
    List<TrafficStats> all = new ArrayList<>();
    IntStream.range(0, switches).forEach(device -> all.add(stats(device, sealedRecords, 0, 1)));
    epoch++;
    IntStream.range(0, switches).forEach(device -> all.add(forecastOf(device, records)));
    policy.refresh(all, catalog());
  }

  private TrafficStats forecastOf(int device, long records) {
    TrafficStats whole = stats(device, records, 0, 1);
    return new TrafficStats(
        device,
        epoch,
        version,
        records,
        records,
        whole.bytes(),
        whole.sample(),
        whole.sample(),
        List.of(),
        records,
        records,
        0,
        0,
        0,
        0,
        0,
        whole.input(),
        0,
        true);
  }

  TrafficStats stats(int device, long records, int reportBytes, int samplingRate) {
    return stats(
        device,
        records,
        reportBytes,
        new TrafficStats.Input(
            new InputSampling(samplingRate, InputSampling.JUMBO_PACKET_BYTES, 0, 0), 0, 0, 0));
  }

  TrafficStats stats(int device, long records, int reportBytes, TrafficStats.Input input) {
    List<SampledRecord> sample = new ArrayList<>();
    for (int row = 0; row < Math.min(Budgets.sampleSize(0, switches), records); row++) {
      long header = Header.of(false, random.nextInt(65536), row % 10 == 0 ? rarePort : 443, 17, 0);
      long src = (long) device << 24 | random.nextInt(1 << 24);
      long bytes = device < switchesWithFirstRecord && row == 0 ? firstRecordBytes : RECORD_BYTES;
      sample.add(
          new SampledRecord(
              0, src, 0, random.nextLong(1L << 32), header, 1, bytes, List.of(row % 4)));
    }
    return new TrafficStats(
        device,
        epoch,
        version,
        records,
        records,
        records * RECORD_BYTES,
        sample,
        sample,
        List.of(),
        records,
        records,
        0,
        0,
        reportBytes,
        0,
        0,
        input,
        0,
        false);
  }

  void putList(String name, Map<Prefix, String> entries) {
    putList(name, PrefixList.of(entries));
  }

  void putList(String name, PrefixList content) {
    lists.add(new ListVersion(++version, name, 1, 0, PlannedQuery.STANDING, 0, content));
  }

  void replaceList(ListVersion next) {
    version++;
    lists.removeIf(list -> list.name().equals(next.name()));
    lists.add(next);
  }

  Verdict assess(Query query) {
    return policy.assess(query, catalog());
  }

  boolean submit(Query query) {
    return assess(query) instanceof Verdict.Admitted admitted && apply(query, admitted);
  }

  /** What the state machine does. */
  boolean apply(Query query, Verdict.Admitted admitted) {
    Plan plan = catalog().plan();
    if (!admitted.claim().holds(plan, booked::get)) {
      return false;
    }
    long number = ++version;
    booked.put(number, admitted.cost());
    queries.add(
        new PlannedQuery(
            number,
            query,
            Planner.measurementFor(query, number, admitted.ownMeasurement() ? Plan.NONE : plan),
            admitted.claim().envelopeIn(plan, admitted.envelope()),
            epoch + 1,
            PlannedQuery.STANDING,
            version,
            version));
    return true;
  }

  /** As a version with other rules might have saved it. */
  void install(Query query, Envelope envelope) {
    CapacityClaim any = new CapacityClaim(version, Cost.NONE, Cost.NONE);
    apply(query, new Verdict.Admitted(envelope, any, false));
  }

  /** Of the first query. */
  Envelope envelope() {
    return queries.get(0).envelope();
  }

  /** Publishes an answer to the first query, with this matching traffic. */
  void answer(double total, double busiest) {
    answer(total, busiest, "0");
  }

  void answer(double total, double busiest, String contributors) {
    answer(total, busiest, contributors, "");
  }

  /** The same, with traffic that cost as if it were half of the envelope. */
  void answerWithSharedReports(double total, double busiest) {
    String priced =
        ", \"priced_total\": %d, \"priced_busiest_switch\": %d"
            .formatted((long) envelope().total() / 2, (long) envelope().busiestSwitch() / 2);
    answer(total, busiest, "0", priced);
  }

  private void answer(double total, double busiest, String contributors, String priced) {
    String json =
        """
        {"query": "%s", "epoch": %d, "revision": 0, "status": "ok", "published_at_ms": 0,
         "contributors": "%s", "missing": "", "threshold": 1, "epsilon": 0, "delta": 0, "keys": [],
         "traffic": {"total": %d, "busiest_switch": %d%s}}"""
            .formatted(
                QueryIds.of(queries.get(0).number()),
                epoch,
                contributors,
                (long) total,
                (long) busiest,
                priced);
    policy.hear(AnswerJson.parse(json.getBytes(StandardCharsets.UTF_8)));
  }

  /** Whether the first query's envelope was raised. */
  boolean raise() {
    Optional<EnvelopeIncrease> raise = policy.raise(catalog());
    PlannedQuery first = queries.get(0);
    raise.ifPresent(
        found ->
            queries.set(0, first.withEnvelope(found.envelopes().get(first.number()), ++version)));
    return raise.isPresent();
  }

  void cancelAll() {
    version++;
    queries.replaceAll(
        was ->
            new PlannedQuery(
                was.number(),
                was.query(),
                was.measurement(),
                was.envelope(),
                was.firstEpoch(),
                epoch,
                was.addedVersion(),
                version));
  }

  Capacity.Use use(Budget budget) {
    return policy.capacity(catalog()).budgets().get(budget.ordinal());
  }
}
