package org.highwater.lab.bench.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.drive.Operators;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.bench.score.Figures;
import org.highwater.lab.bench.score.Outcome;
import org.highwater.lab.mix.Attack;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/** Attacks that no one switch can see, each beside decoys that stay just below the band. */
final class SpreadAttack implements RecordableScenario {
  static final List<Event.Kind> FORMS =
      List.of(Event.Kind.SPREAD_EVEN, Event.Kind.SPREAD_PROPORTIONAL, Event.Kind.SPREAD_SCAN);

  private static final int EPOCHS = 2;

  private final List<Event.Kind> forms;

  SpreadAttack(List<Event.Kind> forms) {
    this.forms = forms;
  }

  @Override
  public Defaults defaults() {
    return Defaults.wide(4);
  }

  @Override
  public Workload plant(Workload workload, long epoch) {
    Workload attacked = workload;
    for (int i = 0; i < forms.size(); i++) {
      attacked = attacked.with(new Event(forms.get(i), epoch + i, EPOCHS));
    }
    return attacked;
  }

  @Override
  public Workload plantForRecording(Workload workload, long eventEpoch) {
    Workload attacked = workload;
    for (Event.Kind form : forms) {
      attacked = attacked.with(new Event(form, eventEpoch, EPOCHS));
    }
    return attacked;
  }

  @Override
  public List<Query> watchedQueries(Workload workload) {
    return forms.stream().map(form -> Attack.of(form, workload).query()).toList();
  }

  @Override
  public long lastEpochNeeded(Workload workload) {
    return forms.stream()
        .mapToLong(form -> Criteria.eventOf(workload, form).epoch() + EPOCHS - 1)
        .max()
        .orElseThrow();
  }

  @Override
  public void beforeMix(Operators operators, Workload workload) {
    watchedQueries(workload).forEach(query -> operators.submit(Submission.Purpose.WATCH, 0, query));
  }

  @Override
  public List<Check> criteria(Outcome outcome, Figures figures) {
    List<Check> checks = new ArrayList<>();
    for (Event.Kind form : forms) {
      Attack attack = Attack.of(form, outcome.workload());
      long first = Criteria.eventOf(outcome.workload(), form).epoch();
      Submission watch = outcome.submitted(Submission.Purpose.WATCH).get(forms.indexOf(form));
      ToLongFunction<ExpectedAnswer> age =
          due -> outcome.trafficEpoch().applyAsLong(due.epoch()) - first;
      List<ExpectedAnswer> dues =
          outcome.dues().stream()
              .filter(due -> due.submission() == watch && !due.isMissing())
              .filter(due -> age.applyAsLong(due) >= 0 && age.applyAsLong(due) < EPOCHS)
              .toList();
      Optional<ExpectedAnswer> atOnce =
          dues.stream().filter(due -> age.applyAsLong(due) == 0).findFirst();
      checks.add(listedAtOnce(form, attack, watch, atOnce));
      long decoys =
          dues.stream()
              .flatMap(due -> due.answer().keys().stream())
              .filter(listed -> attack.decoys().contains(listed.key()))
              .count();
      checks.add(
          Check.of(
              form + ": no decoy listed", decoys == 0 && !dues.isEmpty(), "%d listed", decoys));
    }
    checks.add(Criteria.onTime(figures));
    return checks;
  }

  private static Check listedAtOnce(
      Event.Kind form, Attack attack, Submission watch, Optional<ExpectedAnswer> first) {
    String what = form + ": listed in its first epoch, in an ok answer";
    if (!watch.isAdmitted()) {
      return new Check(what, false, "its query was not admitted");
    }
    if (first.isEmpty()) {
      return new Check(what, false, "no answer for that epoch");
    }
    ExpectedAnswer due = first.get();
    for (ListedKey listed : due.answer().keys()) {
      if (listed.key().equals(attack.culprit())) {
        return Check.of(
            what,
            due.isOk(),
            "%s at %.2f times the threshold, epsilon %.3f, read after %.0f ms",
            listed.key().get(0),
            listed.estimate() / due.answer().threshold(),
            due.answer().epsilon(),
            due.readAfterMs());
      }
    }
    return new Check(what, false, "not listed");
  }
}
