package org.highwater.wire.frame;

/**
 * Ends a switch's frames for an epoch.
 *
 * @param planVersion of the plan that it measured the whole epoch by
 * @param bytes its whole traffic, exactly
 * @param samplingRate 1 if it saw every packet; 0 if it saw the epoch only in part, and abstains
 */
public record Seal(
    long planVersion, long planBaseVersion, long bytes, long packets, int samplingRate) {
  /** Tells mergers not to wait for this switch. */
  public static final Seal ABSTAIN = new Seal(0, 0, 0, 0, 0);

  public boolean abstains() {
    return samplingRate == 0;
  }
}
