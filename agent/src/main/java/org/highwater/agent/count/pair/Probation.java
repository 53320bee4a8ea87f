package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.highwater.core.time.Epochs;

/**
 * A measurement that overran gets the start of the next epoch to show that its traffic has fallen.
 * A level cannot be lowered within an epoch, so a handicap from the first record on would degrade
 * the epoch after every storm, though that one is inside the envelope.
 */
final class Probation {
  private static final int LENGTH_MS = 200;

  /** The overload is over if records now come at less than this part of last epoch's rate. */
  private static final double FALLEN = 0.7;

  private short[] handicapped = {};
  private long[] records = {};
  private boolean running;

  void open(short[] handicappedLevels, int[] previousSlot) {
    long[] last = records;
    handicapped = handicappedLevels.clone();
    records = new long[previousSlot.length];
    Arrays.setAll(records, slot -> previousSlot[slot] < 0 ? 0 : last[previousSlot[slot]]);
    running = true;
  }

  /** True once in an epoch. */
  boolean ends(int elapsedMs) {
    boolean ends = running && elapsedMs >= LENGTH_MS;
    running &= !ends;
    return ends;
  }

  /** The least level for the rest of the epoch. */
  int levelFor(int slot, long recordsSoFar, int elapsedMs) {
    double pace = (double) recordsSoFar * Epochs.LENGTH_MS / elapsedMs;
    return pace < FALLEN * records[slot] ? 0 : handicapped[slot];
  }

  void close(IntToLongFunction matchedRecords) {
    Arrays.setAll(records, matchedRecords::applyAsLong);
  }
}
