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
  FULL_LINKS(1),

  /** The standard load, with windows, a limit and thresholds by label among the queries. */
  WINDOWS(1),
  /** The standard load, with {@link PlanChanges} in place of new and cancelled queries. */
  CHANGES(1),

  /** Light traffic at 24 switches, with {@link Floods} and a query that gives early notices. */
  FLOODS(1),

  /** The same at 3,000 switches. */
  FLOODED_FLEET(1),

  /**
   * The standard load in three sites. Each pair of them has a round trip of its own, up to 120 ms.
   */
  SITES(1),

  /** The standard load, with totals and with ranks over a window among the queries. */
  TOTALS_AND_RANKS(1),

  /** As {@link #SITES}, with round trips of up to 300 ms. */
  FAR_SITES(1),
  /**
   * As {@link #SITES}, in five sites of three coordinators, of which one votes. The system property
   * {@code highwater.simulation.layout} gives another size, such as {@code 10x4}.
   */
  MANY_SITES(1),

  /** An {@link UnhealthyFleet} in three sites, under faults that leave long backlogs. */
  UNHEALTHY_FLEET(1);

  /** How many times its usual traffic a busy switch has in a storm. */
  final int stormFactor;

  Scenario(int stormFactor) {
    this.stormFactor = stormFactor;
  }

  public boolean hasStandardLoad() {
    return this == STANDARD
        || this == WINDOWS
        || this == CHANGES
        || hasSites()
        || this == TOTALS_AND_RANKS;
  }

  public boolean hasFloods() {
    return this == FLOODS || this == FLOODED_FLEET;
  }

  public boolean hasSites() {
    return this == SITES || this == FAR_SITES || this == MANY_SITES || this == UNHEALTHY_FLEET;
  }
}
