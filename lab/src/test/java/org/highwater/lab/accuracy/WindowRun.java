package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.WindowMemory;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Replay;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;

/** One query on real meters and merges, epoch after epoch, with every answer held to the oracle. */
final class WindowRun {
  static final int SWITCHES = 4;
  static final long FIRST = Pipeline.EPOCH;
  private static final DeviceSet ALL = DeviceSet.parse("0-" + (SWITCHES - 1));

  private final SplittableRandom random;
  private final Envelope envelope;
  private final List<Meter> meters = new ArrayList<>();
  private final List<PlannedQuery> versions = new ArrayList<>();
  private final NavigableMap<Long, Map<Prefix, String>> entries = new TreeMap<>();
  private final Map<Long, List<List<Row>>> traffic = new HashMap<>();
  private final List<Oracle.Claim> claims = new ArrayList<>();
  private List<ListVersion> lists = List.of();
  private HashSecrets secrets;
  private InputQuality quality = InputQuality.EXACT;
  private long epoch = FIRST;
  private long reservedByOthers;
  private boolean rowsAreSamples;
  private LocalMerge merge;

  /**
   * @param envelope of the whole network, and of each switch
   */
  WindowRun(String text, double envelope, long seed) {
    this(text, new Envelope(envelope, envelope), seed);
  }

  WindowRun(String text, Envelope envelope, long seed) {
    random = new SplittableRandom(seed);
    this.envelope = envelope;
    secrets = HashSecrets.of(random.nextLong());
    for (int id = 0; id < SWITCHES; id++) {
      int device = id;
      meters.add(new Meter(id, (_, frame, _) -> merge.add(device, frame), random.split(), false));
    }
    edit(text);
  }

  /** From the next epoch on. The plan forgets the version before at once. */
  void edit(String text) {
    Query query = QueryText.parse(text);
    int version = versions.size() + 1;
    Measurement measurement = Planner.measurementFor(query, version, Plan.NONE);
    versions.add(
        new PlannedQuery(
            1,
            query,
            measurement,
            envelope,
            epoch,
            PlannedQuery.STANDING,
            1,
            1,
            version,
            version,
            false));
  }

  /** Saves the list named "names", from the next epoch on. */
  void saveList(Map<Prefix, String> labels) {
    entries.put(epoch, labels);
    lists =
        List.of(
            new ListVersion(
                entries.size(),
                "names",
                entries.size(),
                epoch,
                PlannedQuery.STANDING,
                1,
                PrefixList.of(labels)));
  }

  void rotateSecret(boolean wasExposed) {
    long inherited = wasExposed ? 0 : secrets.newest().valueForWindows();
    secrets =
        secrets.with(new HashSecrets.Secret(epoch, epoch, random.nextLong(), inherited), epoch);
  }

  /** From now on switches see one row in so many. Each row must be one packet. */
  void sampleOneIn(int rate) {
    quality =
        new InputQuality(true, new InputSampling(rate, InputSampling.STANDARD_PACKET_BYTES, 0, 0));
  }

  /** From now on the rows are what switches see: samples of one packet in so many, scaled up. */
  void seeOnlySamplesOfOneIn(int rate) {
    sampleOneIn(rate);
    rowsAreSamples = true;
  }

  PlannedQuery version(int number) {
    return versions.get(number - 1);
  }

  /** Another query reserves all of the memory for windows but this much a pane. */
  void leaveForAPane(long bytes) {
    reservedByOthers = WindowMemory.LIMIT_BYTES - WindowMemory.FEWEST_PANES * bytes;
  }

  private List<PlannedQuery> standing() {
    Query other = QueryText.parse("SELECT proto HAVING SUM(bytes) > 50% OVER 1m WITHIN 50%");
    return reservedByOthers == 0
        ? List.of(versions.getLast())
        : List.of(
            versions.getLast(),
            new PlannedQuery(
                2,
                other,
                Planner.measurementFor(other, 99, Plan.NONE),
                envelope,
                FIRST,
                PlannedQuery.STANDING,
                1,
                1));
  }

  /** Measures the next epoch, with each row at a random switch, and returns its answer. */
  Answer play(List<Row> rows) {
    return play(rows, ALL);
  }

  Answer play(List<Row> rows, DeviceSet onTime) {
    Plan plan = new Plan(epoch, 1, 0, secrets, SWITCHES, standing(), lists);
    Catalog catalog =
        new Catalog(
            plan,
            ALL,
            List.of(),
            Set.of(),
            FleetChanges.NONE,
            Map.of(2L, new Cost(0, 0, 0, 0, 0, 0, 0, reservedByOthers, 0)));
    if (merge != null) {
      merge.close();
    }
    merge =
        merge == null ? new LocalMerge(epoch, catalog, 2, random.nextLong()) : merge.next(catalog);
    List<List<Row>> bySwitch = Stream.<List<Row>>generate(ArrayList::new).limit(SWITCHES).toList();
    rows.forEach(row -> bySwitch.get(random.nextInt(SWITCHES)).add(row));
    traffic.put(epoch, bySwitch);
    PlanCompiler compiler = new PlanCompiler();
    for (int id = 0; id < SWITCHES; id++) {
      Meter meter = meters.get(id);
      meter.open(epoch, plan, compiler.compile(plan, epoch, id));
      Pipeline.measure(meter, seen(bySwitch.get(id)), null);
      meter.seal(quality);
    }
    epoch++;
    return claim(merge.merge(onTime));
  }

  private List<Row> seen(List<Row> rows) {
    int rate = rowsAreSamples ? 1 : quality.sampling().rate();
    return rows.stream()
        .filter(_ -> random.nextInt(rate) == 0)
        .map(
            row ->
                new Row(
                    row.srcHigh(),
                    row.srcLow(),
                    row.dstHigh(),
                    row.dstLow(),
                    row.header(),
                    rate * row.packets(),
                    rate * row.bytes()))
        .toList();
  }

  /** Revises the last epoch with all its switches. */
  Answer revise() {
    return claim(merge.merge());
  }

  private Answer claim(List<Answer> answers) {
    assertThat(answers).hasSameSizeAs(standing());
    Query query = versions.getLast().query();
    assertThat(AnswerForm.faults(query, answers.getFirst(), ALL)).isEmpty();
    claims.add(new Oracle.Claim(query, answers.getFirst()));
    return answers.getFirst();
  }

  List<Answer> answers() {
    return claims.stream().map(Oracle.Claim::answer).toList();
  }

  List<Oracle.Wrong> wrong() {
    Replay replay =
        (device, at, consumer) -> Pipeline.inBatches(traffic.get(at).get(device), consumer);
    return new Oracle(replay, (_, at) -> entries.floorEntry(at).getValue(), 10_000).check(claims);
  }

  void assertAllOkAndRight() {
    assertThat(answers()).extracting(Answer::reason).containsOnlyNulls();
    assertThat(wrong()).isEmpty();
  }
}
