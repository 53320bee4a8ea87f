package org.highwater.lab.simulation.world;

/** The way from one host to another, in one direction. Faults add to these and take away again. */
public final class NetworkPath {
  public int cuts;
  public int delayMs;

  /** The part of the delay that lies between two sites, and never changes. */
  public int distanceMs;

  /** Frames leave their process so much later, as if they waited behind others. */
  public int frameDelayMs;

  /** The chance in a hundred that a segment must be retransmitted. */
  public int lossPercent;

  /** While positive, frames are repeated and change places. */
  public int scrambles;
}
