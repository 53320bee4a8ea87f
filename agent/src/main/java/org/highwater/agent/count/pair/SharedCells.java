package org.highwater.agent.count.pair;

/**
 * Estimates how many of a count's pairs the lossy filter took for repeats, as they shared a cell
 * with another pair of their key. A key's cells fill once it has tens of thousands of sampled
 * items.
 *
 * <p>Cells are narrower the lower their hashes are, so the few lowest pairs hardly ever share one.
 * This counts new cells below a second cut, which falls as the count rises, and divides each by its
 * chance (Horvitz and Thompson). journal/bugs/PF-960 has the measurements.
 */
final class SharedCells {
  /** About so many reports lie below the second cut. More would share cells themselves. */
  private static final int SAMPLE = 1_024;

  /** Even of those up to 3% share a cell, if all have one key. This makes up for half. */
  private static final double LOST_IN_SAMPLE = 1.015;

  /** The estimate's standard error is 2.2%, so a smaller excess than this may be chance. */
  private static final double BEYOND_CHANCE = 1.07;

  /** By slot, the reports that the planned level would have given, had no cell been shared. */
  private final double[] unshared;

  SharedCells(int slots) {
    unshared = new double[slots];
  }

  /**
   * Notes a pair that has passed the filter.
   *
   * @param weight 1 over the part of the planned cut that the present one lets through
   */
  void note(int slot, long hash, long plannedCut, double weight) {
    double thinning = unshared[slot] / SAMPLE;
    if (thinning <= weight) {
      unshared[slot] += weight;
    } else if ((hash >>> 2) * thinning < (double) plannedCut) {
      unshared[slot] += thinning;
    }
  }

  /**
   * How many pairs a report stands for, or 1 unless that is surely more.
   *
   * @param reports the sum of the weights that were noted
   */
  double pairsACell(int slot, double reports) {
    return unshared[slot] > BEYOND_CHANCE * reports ? LOST_IN_SAMPLE * unshared[slot] / reports : 1;
  }
}
