package org.highwater.core.time;

/** Epoch {@code e} covers Unix milliseconds {@code [5000e, 5000(e+1))}. */
public final class Epochs {
  public static final int LENGTH_MS = 5_000;

  /** An answer must be readable this long after its epoch's close. */
  public static final int DEADLINE_MS = 3_000;

  /** Reports that arrive up to this long after the close are promised a place in a revision. */
  public static final int LATE_REPORT_MS = 30_000;

  /** The same for a switch that waits for a router's flow exports. */
  public static final int LATE_EXPORT_MS = 90_000;

  /**
   * Series and alerts wait this long for a silent switch's reports. With a revision's time and a
   * tick of the log, that is as long as a series' point may wait, which is 120 s.
   */
  public static final int LONGEST_CUT_MS = 90_000;

  /** A late report is in a revision within this long. */
  public static final int REVISION_MS = 10_000;

  /**
   * A report that waits, or whose switch is silent, keeps its epoch open for at most this long,
   * counted while the cluster makes revisions, unless older reports keep arriving. Chosen by
   * judgement.
   */
  public static final int LONGEST_CLAIM_MS = 600_000;

  /** The same while older reports do keep arriving. A switch keeps its reports for this long. */
  public static final int LONGEST_BACKLOG_MS = 3_600_000;

  /** A forecast from less of an epoch than this would be mostly noise. Chosen by judgement. */
  public static final int MIN_FORECAST_MS = 250;

  /** The most that {@link #revisableEpochs} gives. */
  public static final int MAX_REVISABLE_EPOCHS = revisableEpochs(LATE_EXPORT_MS);

  private Epochs() {}

  /**
   * Returns the factor that extrapolates an amount so far, linearly, to the whole epoch. Before
   * {@link #MIN_FORECAST_MS} it underestimates.
   */
  public static double forecastFactor(int elapsedMs) {
    return forecastFactor(elapsedMs, MIN_FORECAST_MS);
  }

  /**
   * The same for a caller that fears a low forecast more than a noisy one, and so starts sooner.
   */
  public static double forecastFactor(int elapsedMs, int minElapsedMs) {
    return (double) LENGTH_MS / Math.max(minElapsedMs, elapsedMs);
  }

  /** For how many epochs after its own an epoch takes revisions, if a source may wait this long. */
  public static int revisableEpochs(long sourceWaitMs) {
    return Math.ceilDiv(
        Math.clamp(sourceWaitMs, LATE_REPORT_MS, LATE_EXPORT_MS) + REVISION_MS, LENGTH_MS);
  }

  public static long at(long unixMs) {
    return Math.floorDiv(unixMs, LENGTH_MS);
  }

  public static long startMs(long epoch) {
    return epoch * LENGTH_MS;
  }

  public static long closeMs(long epoch) {
    return (epoch + 1) * LENGTH_MS;
  }
}
