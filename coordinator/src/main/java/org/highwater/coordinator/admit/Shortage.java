package org.highwater.coordinator.admit;

import java.util.Locale;

/** A budget that does not cover what is needed, and the sentence that tells an operator so. */
record Shortage(Budget budget, double needed, double available, String sentence) {
  /**
   * @param format of the sentence, which takes what is needed and then what is available
   */
  @SuppressWarnings("AnnotateFormatMethod")
  static Shortage of(Budget budget, double needed, double available, String format) {
    return new Shortage(
        budget, needed, available, String.format(Locale.ROOT, format, needed, available));
  }

  /** Completes a sentence that so far names only the place. */
  Shortage described(Limits limits) {
    return of(
        budget,
        needed,
        available,
        "It needs %,.0f "
            + budget.unit()
            + sentence
            + String.format(
                Locale.ROOT, ", and %%,.0f of %,d are free for it.", limits.of(budget)));
  }
}
