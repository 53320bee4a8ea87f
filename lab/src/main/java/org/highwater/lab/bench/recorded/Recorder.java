package org.highwater.lab.bench.recorded;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.lab.policy.Policy;
import org.highwater.lab.policy.VirtualFleet;
import org.highwater.lab.policy.VirtualSwitch;
import org.highwater.lab.recording.FleetRecording;
import org.highwater.lab.recording.Tape;
import org.highwater.lab.traffic.Workload;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.message.Progress;

/**
 * Makes a {@link FleetRecording} with the product's admission, meters and tuner, in virtual time.
 * Two epochs without queries show admission the traffic, and a third warms the meters up. Where
 * those would take hours, a {@link TrafficPreview} takes their place.
 *
 * <p>A large fleet is recorded in parts, each of which runs twice. The first run only tallies its
 * progress, so that in the second the tuner knows the whole fleet's. One part is no fair sample of
 * a customer who enters at a few switches, and local thresholds would be far too high for those.
 */
final class Recorder {
  private static final long FIRST_QUERIED_EPOCH = FleetRecording.FIRST_CALM_EPOCH - 1;

  /** More do not fit in memory at once. */
  private static final int SWITCHES_PER_PASS = 4_000;

  private final Load load;
  private final Workload workload;
  private final Consumer<String> progress;
  private final SplittableRandom random;
  private final long secret;
  private final int passes;
  private final AdmissionPolicy admission;

  Recorder(Load load, Consumer<String> progress) {
    this.load = load;
    this.progress = progress;
    workload = load.workload();
    random = new SplittableRandom(~workload.seed());
    secret = random.nextLong();
    passes = Math.ceilDiv(workload.switches(), SWITCHES_PER_PASS);
    admission = new AdmissionPolicy(AdmissionSettings.withHeadroom(load.headroom()));
  }

  void recordInto(Path directory) throws IOException {
    Plan plan;
    if (load.isCountedOnce()) {
      VirtualFleet fleet = new VirtualFleet(workload, 1, 0, Policy.OURS, random.split());
      plan = admit(TrafficPreview.run(fleet, workload, FIRST_QUERIED_EPOCH, planOf(List.of())));
      record(fleet, FleetRecording.FIRST_CALM_EPOCH, plan, directory);
    } else {
      plan = admit();
      for (int pass = 0; passes > 1 && pass < passes; pass++) {
        tally(new FleetPart(pass, passes), plan, directory);
      }
      for (int pass = 0; pass < passes; pass++) {
        record(new FleetPart(pass, passes), plan, directory, directory);
      }
    }
    FleetRecording.writePlan(directory, plan);
  }

  Plan admit() {
    return admit(trafficWithoutQueries());
  }

  void tally(FleetPart part, Plan plan, Path tallies) throws IOException {
    progress.accept("tallying part " + part);
    VirtualFleet fleet = fleet(part);
    List<Progress> steps = new ArrayList<>();
    fleet.tally = steps::add;
    fleet.tuner.setMergeCapacity(mergeCapacity(plan));
    for (long epoch = FIRST_QUERIED_EPOCH; epoch <= load.lastEpoch(); epoch++) {
      run(fleet, epoch, plan);
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (Progress step : steps) {
      step.writeDelimitedTo(bytes);
    }
    DurableFiles.write(tallyFile(tallies, part), bytes.toByteArray());
  }

  void record(FleetPart part, Plan plan, Path tallies, Path directory) throws IOException {
    List<Iterator<Progress>> others = new ArrayList<>();
    for (int index = 0; index < part.count(); index++) {
      if (index != part.index()) {
        others.add(readTally(tallyFile(tallies, new FleetPart(index, part.count()))).iterator());
      }
    }
    VirtualFleet fleet = fleet(part);
    fleet.otherParts = others;
    record(fleet, FIRST_QUERIED_EPOCH, plan, directory);
  }

  private static Path tallyFile(Path tallies, FleetPart part) {
    return tallies.resolve("part-" + part.index() + "-of-" + part.count() + ".tally");
  }

  private static List<Progress> readTally(Path file) throws IOException {
    List<Progress> steps = new ArrayList<>();
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      for (Progress step; (step = Progress.parseDelimitedFrom(in)) != null; ) {
        steps.add(step);
      }
    }
    return steps;
  }

  private long mergeCapacity(Plan plan) {
    return admission.capacity(load.catalog(plan)).budgets().get(Budget.MERGE.ordinal()).limit();
  }

  private void record(VirtualFleet fleet, long firstEpoch, Plan plan, Path directory)
      throws IOException {
    progress.accept(
        "recording %d queries on %,d of %,d switches"
            .formatted(plan.queries().size(), fleet.switches.size(), workload.switches()));
    fleet.tuner.setMergeCapacity(mergeCapacity(plan));
    for (long epoch = firstEpoch; epoch <= load.lastEpoch(); epoch++) {
      run(fleet, epoch, plan);
      if (epoch >= FleetRecording.FIRST_CALM_EPOCH) {
        append(fleet, FleetRecording.tapeFile(directory, epoch));
        progress.accept("recorded epoch %d of %d".formatted(epoch, load.lastEpoch()));
      }
    }
  }

  private List<TrafficStats> trafficWithoutQueries() {
    List<TrafficStats> stats = new ArrayList<>();
    for (int pass = 0; pass < passes; pass++) {
      progress.accept("counting the traffic of part %d of %d".formatted(pass + 1, passes));
      VirtualFleet fleet = fleet(new FleetPart(pass, passes));
      for (long epoch = 0; epoch < FIRST_QUERIED_EPOCH; epoch++) {
        run(fleet, epoch, planOf(List.of()));
        fleet.switches.forEach(each -> stats.add(requireNonNull(each.stats)));
      }
    }
    return stats;
  }

  /**
   * Admission under the traffic decides which queries fit, and their envelopes. But the real
   * cluster will be given those queries while it is idle, and frames name its measurements. So an
   * idle admission decides which queries share one.
   */
  private Plan admit(List<TrafficStats> traffic) {
    admission.refresh(traffic, load.catalog(planOf(List.of())));
    AdmissionPolicy idle = new AdmissionPolicy(AdmissionSettings.withHeadroom(load.headroom()));
    List<PlannedQuery> admitted = new ArrayList<>();
    List<PlannedQuery> whenIdle = new ArrayList<>();
    idle.refresh(List.of(), load.catalog(planOf(admitted)));
    for (Query query : load.offered()) {
      Catalog catalog = load.catalog(planOf(admitted));
      if (admission.assess(query, catalog) instanceof Verdict.Admitted underTraffic) {
        if (!(idle.assess(query, load.catalog(planOf(whenIdle)))
            instanceof Verdict.Admitted ifIdle)) {
          throw new IllegalStateException("an idle cluster would refuse " + query.name());
        }
        long number = admitted.size() + 1L;
        Measurement measurement =
            Planner.measurementFor(
                query, number, ifIdle.ownMeasurement() ? Plan.NONE : catalog.plan());
        admitted.add(planned(number, query, measurement, underTraffic));
        whenIdle.add(planned(number, query, measurement, ifIdle));
      }
    }
    return planOf(admitted);
  }

  private static PlannedQuery planned(
      long number, Query query, Measurement measurement, Verdict verdict) {
    return new PlannedQuery(
        number,
        query,
        measurement,
        verdict.envelope(),
        FIRST_QUERIED_EPOCH,
        PlannedQuery.STANDING,
        number + 1,
        number + 1);
  }

  private Plan planOf(List<PlannedQuery> queries) {
    return new Plan(queries.size() + 1L, 1, 0, secret, workload.switches(), queries);
  }

  /** Parts that are recorded by different processes must not draw the same numbers. */
  private VirtualFleet fleet(FleetPart part) {
    SplittableRandom own = random.split();
    for (int before = 0; before < part.index(); before++) {
      own = random.split();
    }
    return new VirtualFleet(workload, part.count(), part.index(), Policy.OURS, own);
  }

  private void run(VirtualFleet fleet, long epoch, Plan plan) {
    fleet.run(workload, epoch, plan, new PlanCompiler().compile(plan, epoch));
  }

  private static void append(VirtualFleet fleet, Path file) throws IOException {
    try (var tape =
        new DataOutputStream(
            new BufferedOutputStream(
                Files.newOutputStream(
                    file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)))) {
      for (VirtualSwitch each : fleet.switches) {
        for (VirtualSwitch.Made made : each.messages) {
          Tape.append(tape, each.id, made.atMs(), made.message());
        }
      }
    }
  }
}
