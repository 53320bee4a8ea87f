package org.highwater.traffic;

/**
 * What a source knows about the records that it gave for one epoch.
 *
 * @param complete false if some were lost, or came with an unknown sampling rate; the switch is
 *     then no contributor to that epoch
 * @param samplingRate the largest n, if packets were sampled 1 in n and their counts multiplied by
 *     n; otherwise 1
 */
public record Fidelity(boolean complete, int samplingRate) {
  public static final Fidelity EXACT = new Fidelity(true, 1);
}
