package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.core.query.QueryRequest.USEFUL_EPSILON;
import static org.highwater.core.query.QueryRequest.USEFUL_SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.agent.count.Meter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.aggregation.tune.Tuner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.oracle.Demand;
import org.highwater.language.QueryText;
import org.highwater.traffic.InputQuality;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Promise 5 on random queries and random steady traffic, with the real meters, admission and merge.
 * The oracle counts the traffic. {@code -Dmixtures=N} tries more of them.
 */
@Tag("slow")
class SteadyMixturesTest {
  private static final int MIXTURES = Integer.getInteger("mixtures", 12);
  private static final int QUERIES = 120;
  private static final int STEPS = 10;

  @Test
  void envelopesCoverTheirTrafficAndEveryAnswerInsideOneIsOk() {
    List<Network> networks =
        LongStream.rangeClosed(1, MIXTURES).parallel().mapToObj(Network::new).toList();
    int admitted = networks.stream().mapToInt(each -> each.admitted.size()).sum();
    List<String> tooLow = networks.stream().flatMap(each -> each.tooLow.stream()).toList();
    List<String> degraded = networks.stream().flatMap(each -> each.degraded.stream()).toList();
    System.out.printf(
        "%d admitted, %d too low, %d degraded%n", admitted, tooLow.size(), degraded.size());
    Stream.concat(tooLow.stream(), degraded.stream()).forEach(System.out::println);

    assertThat(networks).flatMap(each -> each.chosenTooHigh).isEmpty();
    assertThat(admitted).isGreaterThan(MIXTURES * QUERIES / 2);
    assertThat(tooLow).hasSizeLessThanOrEqualTo(admitted / 50);
    assertThat(tooLow.stream().filter(each -> each.contains("DISTINCT")))
        .hasSizeLessThanOrEqualTo(networks.stream().mapToInt(Network::distinctCounts).sum() / 50);
    assertThat(degraded).isEmpty();
  }

  /**
   * Carries one mixture for two epochs, admits what fits, and answers it for two more and for one
   * that nearly uses up the headroom.
   */
  private static final class Network {
    final List<PlannedQuery> admitted = new ArrayList<>();
    final List<String> tooLow = new ArrayList<>();
    final List<String> degraded = new ArrayList<>();
    final List<String> chosenTooHigh = new ArrayList<>();

    private final long seed;
    private final SteadyMixture mixture;
    private final List<Meter> meters = new ArrayList<>();
    private final List<TrafficStats> stats = new ArrayList<>();
    private final PlanCompiler compiler = new PlanCompiler();
    private final Tuner tuner = new Tuner();
    private LocalMerge merge;
    private List<List<Row>> records;
    private long epoch = Pipeline.EPOCH;

    Network(long seed) {
      this.seed = seed;
      mixture = new SteadyMixture(seed);
      SplittableRandom random = new SplittableRandom(seed);
      for (int id = 0; id < mixture.switches; id++) {
        int device = id;
        meters.add(new Meter(id, (_, frame, _) -> merge.add(device, frame), random.split(), false));
      }
      runEpoch(1);
      runEpoch(1);
      admit();
      for (double load : List.of(1.0, 1.0, 1.9)) {
        runEpoch(load);
        merge.merge().stream()
            .filter(answer -> answer.status() != Answer.Status.OK)
            .forEach(this::noteIfInside);
      }
      meters.clear();
      records = List.of();
      merge = null;
    }

    int distinctCounts() {
      return (int) admitted.stream().filter(each -> each.query().measure().isDistinct()).count();
    }

    private void admit() {
      List<String> forms = Stream.generate(mixture::nextQuery).limit(QUERIES).toList();
      List<Query> shapes = forms.stream().map(form -> QueryText.parse(form.formatted(99))).toList();
      List<Demand> demands = demandsOf(shapes);
      AdmissionPolicy policy = new AdmissionPolicy(AdmissionSettings.withHeadroom(2));
      AdmissionPolicy ofEmptyPlan = new AdmissionPolicy(AdmissionSettings.withHeadroom(2));
      Catalog empty = catalog();
      policy.refresh(stats, empty);
      ofEmptyPlan.refresh(stats, empty);
      for (int i = 0; i < QUERIES; i++) {
        Demand demand = demands.get(i);
        noteChoice(ofEmptyPlan, empty, shapes.get(i), demand);
        String threshold =
            mixture.nextThreshold(shapes.get(i).measure().isDistinct(), demand.total());
        Query query = QueryText.parse(forms.get(i).formatted(threshold));
        if (policy.assess(query, catalog()) instanceof Verdict.Admitted verdict) {
          long number = admitted.size() + 1L;
          Plan sharing = verdict.ownMeasurement() ? Plan.NONE : catalog().plan();
          admitted.add(
              new PlannedQuery(
                  number,
                  query,
                  Planner.measurementFor(query, number, sharing),
                  verdict.envelope(),
                  epoch,
                  PlannedQuery.STANDING,
                  number + 1,
                  number + 1));
          if (!demand.isInside(verdict.envelope())) {
            tooLow.add(describe(admitted.getLast(), demand));
          }
        }
      }
    }

    /** Of a sum that leaves its threshold and its epsilon to admission. */
    private void noteChoice(AdmissionPolicy policy, Catalog catalog, Query shape, Demand demand) {
      if (shape.measure().isDistinct()) {
        return;
      }
      Query draft =
          shape.withThreshold(Threshold.shareOfMatched(USEFUL_SHARE)).withEpsilon(USEFUL_EPSILON);
      Query chosen =
          policy.choose(new QueryRequest(draft, true, true), OptionalLong.empty(), 1, catalog);
      double ceiling =
          chosen.threshold() instanceof Threshold.Absolute
              ? USEFUL_SHARE * demand.total()
              : USEFUL_SHARE;
      if (chosen.threshold().value() > ceiling
          && policy.assess(chosen.withThreshold(chosen.threshold().withValue(ceiling)), catalog)
              instanceof Verdict.Admitted) {
        chosenTooHigh.add("mixture %d: %s had %s".formatted(seed, QueryText.print(chosen), demand));
      }
    }

    private void noteIfInside(Answer answer) {
      PlannedQuery planned = admitted.get((int) answer.query() - 1);
      Demand demand = demandsOf(List.of(planned.query())).getFirst();
      if (demand.isInside(planned.envelope())) {
        degraded.add(describe(planned, demand) + ", and " + answer.reason());
      }
    }

    private String describe(PlannedQuery planned, Demand demand) {
      Envelope envelope = planned.envelope();
      return "mixture %d on %d switches: %s had %s against %.0f and %.0f"
          .formatted(
              seed,
              mixture.switches,
              QueryText.print(planned.query()),
              demand,
              envelope.total(),
              envelope.busiestSwitch());
    }

    /** In the last epoch. */
    private List<Demand> demandsOf(List<Query> queries) {
      return Demand.of(
          (device, _, consumer) -> Pipeline.inBatches(records.get(device), consumer),
          epoch - 1,
          catalog().enrolled(),
          queries);
    }

    private Catalog catalog() {
      Plan plan = new Plan(admitted.size() + 1L, 1, 0, seed, mixture.switches, admitted);
      return new Catalog(plan, DeviceSet.parse("0-" + (mixture.switches - 1)), List.of(), Set.of());
    }

    private void runEpoch(double load) {
      Catalog catalog = catalog();
      merge = new LocalMerge(epoch, catalog, 2, 1);
      records = mixture.recordsOf(epoch, load);
      tuner.setPlan(catalog.plan());
      for (int id = 0; id < meters.size(); id++) {
        meters.get(id).open(epoch, catalog.plan(), compiler.compile(catalog.plan(), epoch, id));
      }
      for (int step = 0; step < STEPS; step++) {
        Tuning tuning = tuner.tuning(Epochs.startMs(epoch) + step * Epochs.LENGTH_MS / STEPS);
        int elapsedMs = (step + 1) * Epochs.LENGTH_MS / STEPS - 1;
        for (int id = 0; id < meters.size(); id++) {
          Meter meter = meters.get(id);
          List<Row> rows = records.get(id);
          meter.tune(tuning);
          Pipeline.measure(
              meter,
              rows.subList(step * rows.size() / STEPS, (step + 1) * rows.size() / STEPS),
              null);
          meter.observe(elapsedMs, 0);
          Progress progress = meter.progress(elapsedMs);
          if (progress != null) {
            tuner.hearSwitch(id, progress);
          }
        }
      }
      for (int id = 0; id < meters.size(); id++) {
        meters.get(id).seal(InputQuality.EXACT);
        stats.add(
            TrafficStatsCodec.decode(
                TrafficStatsCodec.put(InputQuality.EXACT.sampling(), meters.get(id).stats())
                    .setDevice(id)
                    .build()));
      }
      epoch++;
    }
  }
}
