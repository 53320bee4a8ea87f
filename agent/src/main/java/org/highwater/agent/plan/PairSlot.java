package org.highwater.agent.plan;

import org.highwater.core.bound.PairSampling;
import org.highwater.wire.frame.KeyLayout;

/**
 * A distinct count as a switch runs it.
 *
 * @param pair the key's and the item's fields together
 * @param level the sampling level that its strictest query needs
 * @param withholds whether each key's first report is withheld, and declared as slack
 * @param reservedPairs the most that its queries' envelopes allow at one switch
 * @param reservedBytes what admission expected those to take; 0 if that is not known
 */
public record PairSlot(
    long id,
    int filter,
    KeyLayout key,
    KeyLayout pair,
    PairSampling sampling,
    int level,
    boolean withholds,
    double reservedPairs,
    long reservedBytes) {

  /** How many pairs it would report at its envelope, on average. */
  public double reservedReports() {
    return reservedPairs * sampling.reportedPart(level);
  }

  /** The cut of a level, on the top 62 bits of a hash. */
  public long cut(int atLevel) {
    return sampling.hashCut(atLevel);
  }
}
