package org.highwater.agent.count.account;

import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import org.highwater.core.time.Epochs;

/**
 * Tells which measurements are beyond their envelope at this switch, and so may be degraded to make
 * room. A fast start is no evidence, since it may be all that comes. One is beyond once it has
 * really used its envelope up, or if it did so in the last epoch and its traffic has not eased.
 */
public final class EnvelopeMonitor {
  private final IntToDoubleFunction used;
  private final IntToLongFunction traffic;
  private final double margin;

  /**
   * If it was clearly beyond in the last epoch, the part of its envelope that a unit of traffic
   * took.
   */
  private float[] partEach = {};

  /**
   * @param used by slot, the part of its envelope that it has used in this epoch, at least
   * @param traffic by slot, anything that grows evenly with its traffic through the epoch
   * @param margin times its envelope that it must have used, for that to count in the next epoch
   */
  public EnvelopeMonitor(IntToDoubleFunction used, IntToLongFunction traffic, double margin) {
    this.margin = margin;
    this.used = used;
    this.traffic = traffic;
  }

  /** Remembers the epoch that ends. */
  public void close() {
    for (int slot = 0; slot < partEach.length; slot++) {
      double part = used.applyAsDouble(slot) / margin;
      partEach[slot] = part > 1 ? (float) (part / Math.max(1, traffic.applyAsLong(slot))) : 0;
    }
  }

  public void open(int[] previousSlot) {
    float[] last = partEach;
    partEach = new float[previousSlot.length];
    for (int slot = 0; slot < partEach.length; slot++) {
      partEach[slot] = previousSlot[slot] < 0 ? 0 : last[previousSlot[slot]];
    }
  }

  /** How much of its envelope the evidence says that it will use. Above 1 it is beyond. */
  public double part(int slot, int elapsedMs) {
    double pace = Epochs.forecastFactor(elapsedMs) * traffic.applyAsLong(slot);
    return Math.max(used.applyAsDouble(slot), pace * partEach[slot]);
  }
}
