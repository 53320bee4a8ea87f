package org.highwater.lab.policy;

import java.util.Locale;
import org.highwater.wire.message.Tuning;
import org.jspecify.annotations.Nullable;

/** A way to spend a switch's budgets: ours, ours with one mechanism switched off, or a baseline. */
public enum Policy {
  OURS("ours"),
  NO_TUNING("ours, with switches told nothing of the network's traffic"),
  NO_BUDGET_TRANSFER("ours, with no error budget transferred to busy switches"),
  NO_EARLY_FLUSH("ours, with no sums reported before the close"),
  NO_SHARING("ours, with a measurement for every query"),
  NO_GATE("ours, with every record counted"),
  NO_RANDOM("ours, with local thresholds alone"),
  NO_THRESHOLDS("ours, with probability alone"),
  EVEN_CREDIT("ours, with the allowed error dealt evenly over switches"),
  EXACT("exact counting"),
  FIXED("fixed local thresholds, shared memory"),
  EVEN_MEMORY("thresholds that follow traffic, even split of memory"),
  FIXED_EVEN_MEMORY("fixed local thresholds, even split of memory"),
  POLLING("two rounds: coarse thresholds, then polling for candidates");

  private final String description;

  Policy(String description) {
    this.description = description;
  }

  public String description() {
    return description;
  }

  /** Whether each switch gets the same part of the error, sized by the last epoch's threshold. */
  boolean dealsEvenly() {
    return this == EVEN_CREDIT || this == FIXED || this == FIXED_EVEN_MEMORY;
  }

  boolean splitsMemoryEvenly() {
    return this == EVEN_MEMORY || this == FIXED_EVEN_MEMORY;
  }

  /** Whether it adds no random error, and so may spend all of the allowed error on thresholds. */
  boolean isDeterministic() {
    return this == NO_RANDOM
        || this == EXACT
        || this == FIXED
        || this == POLLING
        || splitsMemoryEvenly();
  }

  /** What switches are told of a tuning; null for nothing. */
  @Nullable Tuning heard(@Nullable Tuning tuning) {
    if (tuning == null || this == NO_TUNING) {
      return null;
    }
    boolean transfers = this != NO_BUDGET_TRANSFER && this != EXACT && !dealsEvenly();
    return transfers ? tuning : tuning.toBuilder().clearLightBytes().clearShortBytes().build();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
