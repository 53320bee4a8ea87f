package org.highwater.wire.frame;

import org.highwater.core.bound.PairSampling;

/**
 * One distinct count's pairs whose hashes lie in one octave.
 *
 * @param octave 0 for the upper half of the hashes below the planned cut, 1 for the next quarter,
 *     and so on
 * @param floorLevel the lowest level whose cut leaves all of them out
 */
public record Band(int slot, int octave, int floorLevel) {
  /** The level whose cut they are all below. */
  int topLevel() {
    return floorLevel - PairSampling.LEVELS_PER_HALVING;
  }
}
