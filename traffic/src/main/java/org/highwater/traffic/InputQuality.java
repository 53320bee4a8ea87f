package org.highwater.traffic;

import org.highwater.core.flow.InputSampling;

/**
 * What a source knows about the records that it gave for one epoch.
 *
 * @param complete false if it knows of a gap that no bound covers; the switch is then no
 *     contributor to that epoch
 */
public record InputQuality(boolean complete, InputSampling sampling) {
  public static final InputQuality EXACT = new InputQuality(true, InputSampling.NONE);
}
