package org.highwater.lab.simulation.cluster;

/** The load that a simulated cluster is under while its faults happen. */
public enum Scenario {
  /** Light traffic, which never leaves the envelope. A few runs have busy switches. */
  STANDARD(1),

  /**
   * Two busy switches whose traffic triples in four epochs of every six. They then shed load until
   * it just fits their uplinks, so they have no time to spare for a failover.
   */
  FULL_UPLINKS(3),

  /** The same, with ten times the traffic. */
  TENFOLD_STORM(10),

  /**
   * Every switch is busy, and each coordinator's link carries only 0.7 to 2 times its own switches'
   * reports. With all spare copies it would need 2 or 3 times.
   */
  FULL_LINKS(1);

  /** How many times its usual traffic a busy switch has in a storm. */
  final int stormFactor;

  Scenario(int stormFactor) {
    this.stormFactor = stormFactor;
  }
}
