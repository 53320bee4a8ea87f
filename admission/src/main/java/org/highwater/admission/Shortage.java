package org.highwater.admission;

import java.util.Locale;
import org.highwater.core.budget.Budget;

/** A budget that does not cover what is needed, and the sentence that tells an operator so. */
public record Shortage(Budget budget, double needed, double available, String sentence) {
  /**
   * @param format of the sentence, which takes what is needed and then what is available
   */
  @SuppressWarnings("AnnotateFormatMethod")
  public static Shortage of(Budget budget, double needed, double available, String format) {
    return new Shortage(
        budget, needed, available, String.format(Locale.ROOT, format, needed, available));
  }

  /** Completes a sentence that so far names only the place. */
  public Shortage described(BudgetLimits limits) {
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
