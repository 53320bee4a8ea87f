package org.highwater.admission.decision;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.highwater.admission.Shortage;
import org.highwater.core.answer.DeviceSet;

/**
 * Finds the fewest switches that a refused query must do without. Those whose input lacks one of
 * its fields always go. Then go those with sampled input, the coarsest first. At each step the one
 * switch that is shortest of room may go too, so that no one switch, honest or not, can keep a
 * query from running on all the others.
 */
final class DeviceExclusion {
  /** Trying to take one switch back costs an assessment, so it is done for only so many. */
  private static final int MAX_TRIED_SINGLY = 16;

  /** A query without some switches, and its assessment. */
  record Narrowed(DeviceSet leftOut, AdmissionCheck check) {}

  private final AdmissionCheck refused;
  private final DeviceSet enrolled;

  DeviceExclusion(AdmissionCheck refused, DeviceSet enrolled) {
    this.refused = refused;
    this.enrolled = enrolled;
  }

  /** Empty if no switch need go, or if whatever passes the test would watch nothing. */
  Optional<Narrowed> least(Predicate<AdmissionCheck> test) {
    for (DeviceSet leftOut : candidates()) {
      Optional<Narrowed> plain = without(leftOut);
      Optional<Narrowed> found =
          plain
              .filter(each -> test.test(each.check()))
              .or(
                  () ->
                      plain.flatMap(this::withoutTightest).filter(each -> test.test(each.check())));
      if (found.isPresent()) {
        return found.map(each -> takingBack(each, test)).filter(each -> !each.leftOut().isEmpty());
      }
    }
    return Optional.empty();
  }

  /** Each holds the one before. */
  private List<DeviceSet> candidates() {
    DeviceSet leftOut = refused.inputs.lackingFields.unfitFor(refused.query);
    List<DeviceSet> candidates = new ArrayList<>(List.of(leftOut));
    for (DeviceSet group : refused.inputs.coarsestFirst(refused.query.filter())) {
      leftOut = leftOut.plus(group);
      candidates.add(leftOut);
    }
    return candidates;
  }

  /** Empty if that switch is the only one where the query's traffic has been seen. */
  private Optional<Narrowed> withoutTightest(Narrowed from) {
    return Optional.ofNullable(from.check().shortage(1))
        .map(Shortage::budget)
        .map(from.check()::tightestSwitch)
        .filter(tightest -> !tightest.isEmpty())
        .flatMap(tightest -> without(from.leftOut().plus(tightest)))
        .filter(rest -> rest.check().matchesTraffic() || !from.check().matchesTraffic());
  }

  private Narrowed takingBack(Narrowed found, Predicate<AdmissionCheck> test) {
    Narrowed least = found;
    if (found.leftOut().size() > 1 && found.leftOut().size() <= MAX_TRIED_SINGLY) {
      for (int device : found.leftOut().stream().toArray()) {
        DeviceSet fewer = least.leftOut().minus(DeviceSet.parse(Integer.toString(device)));
        least = without(fewer).filter(each -> test.test(each.check())).orElse(least);
      }
    }
    return least;
  }

  private Optional<Narrowed> without(DeviceSet leftOut) {
    return refused.without(leftOut, enrolled).map(check -> new Narrowed(leftOut, check));
  }
}
