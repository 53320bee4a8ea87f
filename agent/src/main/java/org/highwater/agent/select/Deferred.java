package org.highwater.agent.select;

/** The sums for which records wait in the {@code FlowTally}, and so are not selected yet. */
public enum Deferred {
  NONE,
  UNFILTERED,
  ALL
}
