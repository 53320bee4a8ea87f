package org.highwater.aggregation.answer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.bound.Bound;

/**
 * Gives keys of any size their narrowest intervals. An answer's bound is tightest at its threshold,
 * but a series is read for all its keys, so each octave of sizes gets the bound that is {@linkplain
 * Bound#tunedTo tuned} to it. For one thread.
 */
public final class KeyIntervals {
  private final Question question;
  private final Map<Long, KeyListing> byOctave = new HashMap<>();

  public KeyIntervals(Question question) {
    this.question = question;
  }

  /**
   * @param least a key, and the least that was observed of it
   * @param most the most that was observed of it
   */
  public ListedKey of(KeyTable.Observed least, long most) {
    Bound bound = question.bound();
    if (bound == null) {
      return new ListedKey(least.key(), 0, 0, 0);
    }
    KeyListing listing =
        byOctave.computeIfAbsent(
            Long.highestOneBit(Math.max(1, most)),
            octave ->
                new KeyListing(question, bound.tunedTo(Math.sqrt(2) * octave), Optional::of, 0));
    return listing.listed(least.key(), least, listing.interval(least.value(), most));
  }

  /** The largest true value of any key that was observed at this or less. */
  public double upperAt(long observed) {
    return of(new KeyTable.Observed(List.of(), 0, _ -> 0), observed).upper();
  }
}
