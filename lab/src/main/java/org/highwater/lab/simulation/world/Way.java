package org.highwater.lab.simulation.world;

/** The way from one host to another, in one direction. Faults add to these and take away again. */
public final class Way {
  public int cuts;
  public int delayMs;

  /** While positive, frames are repeated and change places. */
  public int scrambles;
}
