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
   * Sixty switches send about 100 kB/s each. A coordinator can send only 0.4 to 1.2 times what its
   * own switches send to it, where its spare copies would need 1 or 2 times.
   */
  FULL_LINKS(1);

  /** How many times its usual traffic a busy switch has in a storm. */
  final int stormFactor;

  Scenario(int stormFactor) {
    this.stormFactor = stormFactor;
  }
}
