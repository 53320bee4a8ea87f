package org.highwater.lab.firstmessage;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.recorded.Recordings;
import org.highwater.lab.firstmessage.MeasurementTrial.Cost;
import org.highwater.lab.firstmessage.MeasurementTrial.Outcome;
import org.highwater.lab.firstmessage.MeasurementTrial.Result;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.policy.MarkdownTable;
import org.highwater.lab.policy.Study;
import org.highwater.lab.recording.FleetRecording;
import org.highwater.lab.recording.Tape;
import org.highwater.wire.codec.Messages;

/**
 * Answers the standard mix from first messages alone, in each epoch of a recording and for several
 * floors, and prints how many answers are {@code ok} and what the messages cost.
 */
public final class FirstMessageStudy {
  /** What the aggregators' floors add up to, as parts of the threshold. */
  private static final double[] FLOORS = {0.75, 0.5, 0.35, 0.25, 0.15, 0.1, 0.05, 0.02, 0};

  private static final int AGGREGATORS = 5;
  private static final int SITES = 3;
  private static final List<String> KINDS =
      List.of("volume", "sent", "received", "service", "distinct");

  /** How many of one epoch's answers were not {@code ok} with these floors, and for what bytes. */
  public record Row(String floors, boolean usesSketch, int notOk, long bytes) {}

  /** One measurement's results by floor, and last with the floors that assure its answers. */
  private record Tried(Cost exactRound, boolean hasSeveralLevels, List<Result> results) {}

  private final FleetRecording recording;
  private final List<Query> admitted;
  private final int switches;
  private final PrintWriter out;
  private final List<Row> rows = new ArrayList<>();

  private FirstMessageStudy(
      FleetRecording recording, List<Query> mix, int switches, PrintWriter out) {
    admitted = mix.stream().filter(recording::has).toList();
    this.recording = recording;
    this.switches = switches;
    this.out = out;
  }

  /**
   * Throws if a bound disagrees with the exact merge.
   *
   * @param recordings where the workload is recorded, unless it has been
   */
  public static void run(Study study, Path recordings) throws IOException {
    List<Query> mix = StandardMix.queries(study.workload(), study.queries());
    run(
        study,
        new Recordings(recordings)
            .of(study.workload(), mix, study.headroom(), AGGREGATORS, study.out()::println));
  }

  /** The same on a recording of the study's mix. Returns the rows of all its tables. */
  public static List<Row> run(Study study, FleetRecording recording) {
    List<Query> mix = StandardMix.queries(study.workload(), study.queries());
    var trial = new FirstMessageStudy(recording, mix, study.workload().switches(), study.out());
    for (long epoch = FleetRecording.FIRST_CALM_EPOCH;
        Files.exists(FleetRecording.tapeFile(recording.directory(), epoch));
        epoch++) {
      trial.run(epoch);
    }
    return trial.rows;
  }

  /** Each site has a third of the switches, and the last has one aggregator instead of two. */
  private int homeOf(int device) {
    int site = device * SITES / switches;
    return site == SITES - 1 ? AGGREGATORS - 1 : 2 * site + device % 2;
  }

  private void run(long epoch) {
    Plan plan = recording.plan();
    Map<Long, Answer> merged = mergeAsToday(epoch);
    List<Aggregator> aggregators =
        IntStream.range(0, AGGREGATORS)
            .parallel()
            .mapToObj(at -> IntStream.range(0, switches).filter(id -> homeOf(id) == at).toArray())
            .map(own -> new Aggregator(plan, epoch, recording.tape(epoch), own, switches))
            .toList();
    var basis =
        AnswerBuilder.Basis.of(aggregators.stream().flatMap(a -> a.contributors.stream()).toList());
    List<Tried> tried =
        List.copyOf(
                plan.activeIn(epoch).stream()
                    .collect(groupingBy(q -> q.measurement().id()))
                    .values())
            .parallelStream()
            .map(queries -> tryFloors(new MeasurementTrial(queries, aggregators, basis, merged)))
            .toList();
    print(tried);
  }

  private static Tried tryFloors(MeasurementTrial trial) {
    return new Tried(
        trial.ofExactRound(),
        trial.hasSeveralLevels(),
        Stream.concat(
                Arrays.stream(FLOORS).mapToObj(trial::withFloors),
                Stream.of(trial.withAssuredFloors(FLOORS[0])))
            .toList());
  }

  /** The second merge has the first one's guesses, and so sends early counts. */
  private Map<Long, Answer> mergeAsToday(long epoch) {
    var catalog =
        new Catalog(recording.plan(), DeviceSet.parse("0-" + (switches - 1)), List.of(), Set.of());
    try (LocalMerge merge = new LocalMerge(epoch, catalog, AGGREGATORS, epoch)) {
      for (int id = 0; id < switches; id++) {
        for (Tape.Entry entry : recording.tape(epoch).entriesOf(id)) {
          if (Messages.isFrame(entry.message())) {
            merge.add(id, entry.message());
          }
        }
      }
      merge.sortAhead();
      merge.merge();
      merge.forgetAnswers();
      merge.sortAhead();
      List<Answer> answers = merge.merge();
      out.printf(
          Locale.ROOT,
          "%nEpoch %d has %,d bytes of reports. The merge makes %d of %d answers ok, and sends %s.%n",
          epoch,
          merge.bytes(),
          answers.stream().filter(answer -> answer.status() == Answer.Status.OK).count(),
          answers.size(),
          merge.sentBytes());
      return answers.stream().collect(toMap(Answer::query, answer -> answer));
    }
  }

  private void print(List<Tried> tried) {
    Cost exact = tried.stream().map(Tried::exactRound).reduce(Cost.NONE, Cost::plus);
    out.printf(
        Locale.ROOT,
        "Here the exact round has %.1f MB of sums, %.1f of coupons and %.1f of sketches, and takes %d ms to count and"
            + " %d to add. %d measurements have several levels. Each floor is checked on %,d keys.%n",
        exact.sumBytes() / 1e6,
        exact.couponBytes() / 1e6,
        exact.sketchBytes() / 1e6,
        exact.countNanos() / 1_000_000,
        exact.addNanos() / 1_000_000,
        tried.stream().filter(Tried::hasSeveralLevels).count(),
        tried.stream().mapToLong(each -> each.results().getFirst().checkedKeys()).sum());
    for (String kind : KINDS) {
      out.printf(
          "Headroom of %s queries, as a part of the cutoff: %s.%n",
          kind, spread(ofKind(outcomes(tried, 0), kind).stream().map(Outcome::headroom).toList()));
    }
    var table =
        new MarkdownTable(
            out,
            "floors",
            "the rest by",
            "ok",
            "volume",
            "sent",
            "received",
            "service",
            "distinct",
            "assured: sums",
            "assured: distinct",
            "epsilon of the others",
            "times the asked",
            "MB",
            "of coupons",
            "count, ms",
            "add, ms");
    for (int floor = 0; floor <= FLOORS.length; floor++) {
      int index = floor;
      Cost cost =
          tried.stream().map(t -> t.results().get(index).cost()).reduce(Cost.NONE, Cost::plus);
      for (boolean usesSketch : List.of(false, true)) {
        printRow(
            table,
            floor < FLOORS.length ? Double.toString(FLOORS[floor]) : "assured",
            usesSketch,
            outcomes(tried, floor),
            cost);
      }
    }
  }

  private void printRow(
      MarkdownTable table, String floors, boolean usesSketch, List<Outcome> all, Cost cost) {
    Predicate<Outcome> isOk = each -> each.isOk(usesSketch);
    List<Outcome> others = all.stream().filter(isOk.negate()).toList();
    long bytes = cost.sumBytes() + cost.couponBytes() + (usesSketch ? cost.sketchBytes() : 0);
    rows.add(new Row(floors, usesSketch, others.size(), bytes));
    table.row(
        floors,
        usesSketch ? "sketch" : "floor",
        part(all, isOk),
        part(ofKind(all, "volume"), isOk),
        part(ofKind(all, "sent"), isOk),
        part(ofKind(all, "received"), isOk),
        part(ofKind(all, "service"), isOk),
        part(ofKind(all, "distinct"), isOk),
        part(
            all.stream().filter(o -> !o.planned().query().measure().isDistinct()).toList(),
            Outcome::isAssured),
        part(ofKind(all, "distinct"), Outcome::isAssured),
        spread(others.stream().map(each -> each.epsilon(usesSketch)).toList()),
        spread(
            others.stream()
                .map(each -> each.epsilon(usesSketch) / each.planned().query().epsilon())
                .toList()),
        bytes / 1e6,
        cost.couponBytes() / 1e6,
        cost.countNanos() / 1_000_000,
        cost.addNanos() / 1_000_000);
  }

  private static List<Outcome> outcomes(List<Tried> tried, int floor) {
    return tried.stream().flatMap(each -> each.results().get(floor).outcomes().stream()).toList();
  }

  private List<Outcome> ofKind(List<Outcome> all, String kind) {
    return all.stream().filter(each -> kindOf(each.planned()).equals(kind)).toList();
  }

  /** The mix's names tell the kinds of sums apart, and a recorded plan has none. */
  private String kindOf(PlannedQuery planned) {
    String name = admitted.get((int) planned.number() - 1).name();
    return planned.query().measure().isDistinct()
        ? "distinct"
        : KINDS.stream().filter(name::contains).findFirst().orElse("volume");
  }

  private static String part(List<Outcome> some, Predicate<Outcome> test) {
    return some.stream().filter(test).count() + "/" + some.size();
  }

  /** The median, and then the least and the largest. */
  private static String spread(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return sorted.isEmpty()
        ? ""
        : String.format(
            Locale.ROOT,
            "%.2f (%.2f to %.2f)",
            sorted.get(sorted.size() / 2),
            sorted.getFirst(),
            sorted.getLast());
  }
}
