package org.highwater.lab.bench.scenario;

import java.util.List;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.traffic.Botnet;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Profile;
import org.highwater.lab.traffic.Workload;

/** The {@link Botnet}'s flood beside the standard mix, with a query that watches every /22. */
final class BotnetAttack implements RecordableScenario {
  /** The flood is this many times the watching query's threshold. */
  private static final int TIMES_THRESHOLD = 10;

  @Override
  public Defaults defaults() {
    return new Defaults(Profile.KESTREL, 4, 2, 3_600);
  }

  @Override
  public Workload plant(Workload workload, long epoch) {
    return workload.with(new Event(Event.Kind.BOTNET, epoch + 1, Botnet.EPOCHS));
  }

  @Override
  public long lastEpochNeeded(Workload workload) {
    return Criteria.eventOf(workload, Event.Kind.BOTNET).epoch() + Botnet.EPOCHS - 1;
  }

  @Override
  public List<Query> watchedQueries(Workload workload) {
    return List.of(
        new Query(
            "flooded-networks",
            List.of(KeyPart.prefix(Field.DST_IP, 22, 44)),
            Measure.PACKETS,
            Filter.ALL,
            Threshold.absolute(Math.rint(Botnet.packets(workload) / TIMES_THRESHOLD)),
            0.2,
            Query.DEFAULT_DELTA));
  }

  @Override
  public void beforeMix(Operators operators, Workload workload) {
    watchedQueries(workload).forEach(query -> operators.submit(Submission.Purpose.WATCH, 0, query));
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    long first = Criteria.eventOf(outcome.workload(), Event.Kind.BOTNET).epoch();
    boolean listed =
        outcome.dues().stream()
            .filter(due -> due.submission().purpose() == Submission.Purpose.WATCH)
            .filter(
                due -> outcome.trafficEpoch().applyAsLong(due.epoch()) == first && !due.isMissing())
            .flatMap(due -> due.answer().keys().stream())
            .anyMatch(key -> key.key().equals(List.of(Botnet.VICTIM)));
    return List.of(
        new Check("the /22 listed in its first epoch", listed, listed ? "listed" : "not listed"),
        Criteria.onTime(figures),
        Criteria.onlySlowSwitchesAreLeftOut(outcome),
        Criteria.okInEveryEpoch(figures, Criteria.OK_IN_THE_WORST_STORMS));
  }
}
