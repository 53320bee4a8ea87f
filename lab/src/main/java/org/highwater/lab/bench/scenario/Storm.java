package org.highwater.lab.bench.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.bench.score.Usage;
import org.highwater.lab.oracle.Demand;
import org.highwater.lab.oracle.Replay;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/** Hot keys and entry points change on all switches at once, and so does the volume. */
final class Storm implements RecordableScenario {
  private static final int EPOCHS_TO_RECOVER = 2;
  private static final int EPOCHS_WATCHED = 5;

  private final Event.Kind kind;

  Storm(Event.Kind kind) {
    this.kind = kind;
  }

  @Override
  public Defaults defaults() {
    return Defaults.wide(4);
  }

  @Override
  public Workload plant(Workload workload, long epoch) {
    return workload.with(new Event(kind, epoch + 1, Event.FOREVER));
  }

  @Override
  public long lastEpochNeeded(Workload workload) {
    return Criteria.eventOf(workload, kind).epoch() + EPOCHS_WATCHED - 1;
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    if (kind == Event.Kind.STORM_TENFOLD) {
      // It may cost accuracy and contributors.
      return List.of(Criteria.onTime(figures));
    }
    long storm = Criteria.eventOf(outcome.workload(), kind).epoch();
    double shareOk = Outcome.shareOk(outcome.between(storm, storm));
    double before = Usage.of(outcome.readings(), 0, storm - 2).coordinatorResidentBytes();
    double after = Usage.of(outcome.readings(), storm, Long.MAX_VALUE).coordinatorResidentBytes();
    return List.of(
        Criteria.onTime(figures),
        Criteria.nearlyAllContribute(figures),
        Check.of("95% ok in the storm's epoch", shareOk >= 0.95, "%.2f%%", 100 * shareOk),
        recovered(outcome, storm),
        Check.of(
            "coordinator memory at most triples, as the volume may",
            after <= 3 * before,
            "%,.0f MB before, %,.0f MB after",
            before / 0x1p20,
            after / 0x1p20));
  }

  /** No generator competes for the cores here, so every epoch is held to the full targets. */
  @Override
  public List<Check> recordedCriteria(Outcome outcome, Figures figures) {
    double shareOk = kind == Event.Kind.STORM_TENFOLD ? Criteria.OK_IN_THE_WORST_STORMS : 0.95;
    return List.of(
        Criteria.onTime(figures),
        Criteria.onlySlowSwitchesAreLeftOut(outcome),
        Criteria.okInEveryEpoch(figures, shareOk));
  }

  private static Check recovered(Outcome outcome, long storm) {
    int notOk = 0;
    int inside = 0;
    for (long epoch = storm + EPOCHS_TO_RECOVER; epoch < storm + EPOCHS_WATCHED; epoch++) {
      List<ExpectedAnswer> dues =
          outcome.between(epoch, epoch).stream().filter(due -> !due.isOk()).toList();
      if (dues.isEmpty()) {
        continue;
      }
      List<Demand> demands =
          Demand.of(
              Replay.of(outcome.workload()),
              epoch,
              outcome.healthy(),
              dues.stream().map(due -> due.submission().query()).toList());
      for (int i = 0; i < dues.size(); i++) {
        JsonNode envelope =
            requireNonNull(dues.get(i).submission().saved()).json().path("envelope");
        notOk++;
        if (demands.get(i).total() <= envelope.path("total").asDouble()
            && demands.get(i).busiestSwitch() <= envelope.path("busiest_switch").asDouble()) {
          inside++;
        }
      }
    }
    return Check.of(
        "two epochs on, all ok whose traffic is inside its envelope",
        inside == 0,
        "%d not ok, %d of them inside",
        notOk,
        inside);
  }
}
