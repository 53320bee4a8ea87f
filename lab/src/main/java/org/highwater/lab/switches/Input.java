package org.highwater.lab.switches;

/** How generated traffic reaches a switch. */
public enum Input {
  DIRECT,
  /** Through pipes and sockets. */
  LIVE,
  /** The same, with records that are stamped wrongly or cannot be read. */
  FLAWED_LIVE,
  /** The same, and one router holds flows back for longer than the run lasts. */
  FLAWED_LIVE_WITH_HELD_FLOWS
}
