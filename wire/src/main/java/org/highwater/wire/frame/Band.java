package org.highwater.wire.frame;

/**
 * One distinct count's pairs whose hashes lie in one octave.
 *
 * @param octave 0 for the upper half of the hashes below the planned cut, 1 for the next quarter,
 *     and so on
 * @param floorLevel the lowest level whose cut leaves all of them out
 */
public record Band(int slot, int octave, int floorLevel) {}
