package org.highwater.lab.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.history.Point;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.lab.oracle.SeriesRules;
import org.highwater.lab.simulation.fault.FaultKind;
import org.highwater.lab.simulation.fault.Faults;
import org.highwater.lab.simulation.invariant.Evidence;
import org.highwater.lab.simulation.invariant.Invariant;
import org.highwater.lab.simulation.world.Timeline;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.SeriesReader;
import org.highwater.state.history.StepFiles;
import org.highwater.state.machine.ClusterState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every sum without a window is kept, and each point is held to the exact counts. */
@Tag("slow")
class SeriesThroughFaultsTest {
  private static final int SEEDS = Integer.getInteger("highwater.seeds", 12);

  /** A minute to end the last step, and the 120 s within which its point is promised. */
  private static final int CALM_MS = 180_000;

  /** It stays empty, since a simulated coordinator's steps wait in memory. */
  @TempDir Path noFiles;

  @ParameterizedTest
  @EnumSource(names = {"STANDARD", "WINDOWS", "CHANGES", "TOTALS_AND_RANKS"})
  void pointsCountExactlyTheLastRevisionsAndKeepTheirBounds(Scenario scenario) {
    assertThat(
            LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> run(seed, scenario).stream().map(fault -> seed + ": " + fault))
                .flatMap(faults -> faults.limit(3))
                .toList())
        .isEmpty();
  }

  private List<String> run(long seed, Scenario scenario) {
    SplittableRandom random = new SplittableRandom(seed);
    Timeline timeline = new Timeline(null);
    SimulatedCluster cluster = new SimulatedCluster(scenario, timeline, random.split());
    Faults faults = new Faults(cluster, FaultKind.of(scenario), random.split());
    Operator operator = new Operator(cluster, random.split()).keepingSums();
    operator.workUntil(faults.endMs());
    operator.aimAt(faults.turnsMs());
    timeline.runUntil(faults.endMs() + CALM_MS);

    List<String> wrong =
        new ArrayList<>(new Evidence(cluster, faults).check(Invariant.of(scenario)).violations());
    int checked = 0;
    for (Observations.Asked asked : cluster.seen.queries.values()) {
      PlannedQuery query =
          cluster.seen.state().queries().find(asked.planned().number()).orElseThrow().planned();
      for (int minutes : query.query().isKept() ? List.of(1, 2, 5, 60) : List.<Integer>of()) {
        List<Point> points = points(cluster.seen.state(), query, minutes);
        for (CoordinatorProcess coordinator : cluster.coordinators) {
          List<Point> own = points(coordinator.state(), query, minutes);
          assertThat(points).as("seed %d", seed).containsAll(own);
          assertThat(own.size()).as("seed %d", seed).isGreaterThanOrEqualTo(points.size() - 1);
        }
        Map<Long, List<Answer>> steps = lastRevisions(cluster, query, minutes);
        for (Point point : points) {
          List<Answer> answers = steps.remove(point.startMs());
          SeriesRules.faults(
                  point,
                  answers == null ? List.of() : answers,
                  largestEpsilon(cluster, query),
                  answer -> exact(cluster, asked.question(), answer),
                  Question::keyOf)
              .forEach(
                  fault ->
                      wrong.add("q-" + query.number() + " at " + point.startMs() + " " + fault));
          checked++;
        }
        steps.keySet().stream()
            .filter(
                startMs ->
                    startMs + minutes * 60_000L + 120_000 < timeline.nowMs()
                        || query.lastEpoch() != PlannedQuery.STANDING)
            .forEach(startMs -> wrong.add("q-" + query.number() + " has no point at " + startMs));
      }
    }
    assertThat(checked).as("points of seed %d", seed).isGreaterThan(3);
    return wrong;
  }

  private static double largestEpsilon(SimulatedCluster cluster, PlannedQuery query) {
    return cluster.seen.state().queries().find(query.number()).orElseThrow().versions().stream()
        .mapToDouble(version -> version.query().epsilon())
        .max()
        .orElseThrow();
  }

  private static Map<Long, Long> exact(SimulatedCluster cluster, Question question, Answer answer) {
    List<Traffic.Flow> flows =
        answer.contributors().stream()
            .boxed()
            .flatMap(device -> cluster.traffic.flows(device, answer.epoch()).stream())
            .toList();
    return question.count(flows, cluster.seen.labelsIn(answer.epoch())).values();
  }

  /** By the start of their step. */
  private static Map<Long, List<Answer>> lastRevisions(
      SimulatedCluster cluster, PlannedQuery query, int minutes) {
    long stepMs = minutes * 60_000L;
    return cluster.seen.answers.values().stream()
        .map(revisions -> revisions.getLast().answer())
        .filter(answer -> answer.query() == query.number())
        .collect(
            Collectors.groupingBy(
                answer -> Epochs.startMs(answer.epoch()) / stepMs * stepMs,
                TreeMap::new,
                Collectors.toList()));
  }

  private List<Point> points(ClusterState state, PlannedQuery query, int minutes) {
    HistoryState history = state.history();
    try {
      return new SeriesReader(
              history.of(query),
              new StepFiles(noFiles, state.unwrittenSteps()),
              0,
              Long.MAX_VALUE,
              minutes,
              history.completeBelowMinute(query))
          .points(SeriesReader.Selection.ALL);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
