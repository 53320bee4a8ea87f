package org.highwater.admission;

import java.util.Locale;
import org.highwater.core.budget.Budget;

/**
 * A budget that does not cover what is needed, and the sentence that tells an operator so.
 *
 * @param kept what is free beyond {@code available}, but kept for cheaper queries
 */
public record Shortage(
    Budget budget, double needed, double available, double kept, String sentence) {
  public Shortage(Budget budget, double needed, double available, String sentence) {
    this(budget, needed, available, 0, sentence);
  }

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
    String text =
        String.format(
            Locale.ROOT,
            "It needs %,.0f %s%s, and %,.0f of %,d are free for it.",
            needed,
            budget.unit(),
            sentence,
            available,
            limits.of(budget));
    if (kept >= 1) {
      text += String.format(Locale.ROOT, " Another %,.0f are kept for cheaper queries.", kept);
    }
    return new Shortage(budget, needed, available, kept, text);
  }
}
