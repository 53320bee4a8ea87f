package org.highwater.agent.sample;

/** Some of the sums: those for which records wait, and so are not selected yet. */
public enum PreAggregatedSums {
  NONE(false, false),
  FILTERED(true, false),
  UNFILTERED(false, true),
  ALL(true, true);

  final boolean filtered;
  public final boolean unfiltered;

  PreAggregatedSums(boolean filtered, boolean unfiltered) {
    this.filtered = filtered;
    this.unfiltered = unfiltered;
  }
}
