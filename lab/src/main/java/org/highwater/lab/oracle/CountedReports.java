package org.highwater.lab.oracle;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;

/**
 * The reports that an answer says it counts: one for each contributor and epoch of its window, less
 * its gaps.
 *
 * @param byEpoch has every epoch of the window
 */
public record CountedReports(NavigableMap<Long, DeviceSet> byEpoch) {
  /** The contract's 300 s. An answer that states more is caught by {@link AnswerForm}. */
  private static final int LONGEST_EPOCHS = 60;

  public static CountedReports of(long epoch, DeviceSet contributors) {
    return new CountedReports(new TreeMap<>(Map.of(epoch, contributors)));
  }

  public static CountedReports of(Answer answer) {
    return of(
        answer.windowStartEpoch(),
        answer.epoch(),
        answer.contributors(),
        epoch -> answer.gaps().getOrDefault(epoch, DeviceSet.EMPTY));
  }

  public static CountedReports of(
      long first, long last, DeviceSet contributors, LongFunction<DeviceSet> gapIn) {
    NavigableMap<Long, DeviceSet> byEpoch = new TreeMap<>();
    for (long epoch = Math.clamp(first, last - LONGEST_EPOCHS + 1, last); epoch <= last; epoch++) {
      DeviceSet gap = gapIn.apply(epoch);
      byEpoch.put(epoch, gap.isEmpty() ? contributors : contributors.minus(gap));
    }
    return new CountedReports(byEpoch);
  }

  /** Empty outside the window. */
  public DeviceSet in(long epoch) {
    return byEpoch.getOrDefault(epoch, DeviceSet.EMPTY);
  }

  public long lastEpoch() {
    return byEpoch.lastKey();
  }

  public boolean isStrictSupersetOf(CountedReports other) {
    return containsAll(other) && !other.containsAll(this);
  }

  private boolean containsAll(CountedReports other) {
    return other.byEpoch.keySet().stream()
        .allMatch(epoch -> in(epoch).containsAll(other.in(epoch)));
  }
}
