package org.highwater.admission.traffic;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One figure of every switch, such as its bytes, with the highest and the sum at each place. */
final class SwitchFigure {
  final double[] bySwitch;
  final double[] highest;
  final double[] sums;
  private final SwitchGroups groups;

  SwitchFigure(double[] bySwitch, SwitchGroups groups) {
    this.bySwitch = bySwitch;
    this.groups = groups;
    highest = groups.highest(bySwitch);
    sums = groups.sums(bySwitch);
  }

  /** With 0 at the other switches. */
  SwitchFigure onlyAt(IntPredicate included) {
    return new SwitchFigure(
        IntStream.range(0, bySwitch.length)
            .mapToDouble(at -> included.test(at) ? bySwitch[at] : 0)
            .toArray(),
        groups);
  }
}
