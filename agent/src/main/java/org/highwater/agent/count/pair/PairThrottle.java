package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.highwater.agent.count.account.EnvelopeWatch;
import org.highwater.agent.count.account.Reporter;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.time.Epochs;

/**
 * Keeps sampled pairs within what the uplink can send by the close. Counts that are beyond their
 * envelope share what the others leave: the largest are thinned, step by step, until the present
 * rate fits. One that is inside is late rather than coarse, whatever the backlog. It is thinned
 * only if the switch would miss the answer even on a link that never failed.
 */
final class PairThrottle {
  /** Less than this is neither a fair sample of who is sending, nor worth spoiling an answer. */
  private static final int NOTABLE_BYTES = 20_000;

  /** The rate is judged over about this long. */
  private static final int SHORTEST_WINDOW_MS = 100;

  private static final int LONGEST_WINDOW_MS = 500;

  /** Pairs come fastest at first, so it waits until the room is this part of what can yet leave. */
  private static final double WAITS_UNTIL = 0.8;

  /** The same for those inside their envelope, which may all come at once. */
  private static final double LAST_RESORT = 1.0 / 3;

  /** One that is degraded already counts for so many times its bytes, which spares others. */
  private static final int SPOILT_WEIGHT = 4;

  private static final int STEP_LEVELS = PairSampling.LEVELS_PER_HALVING / 4;
  private static final double STEP = Math.pow(0.5, 0.25);

  /** What it needs of the distinct counts, by slot. */
  interface Slots {
    boolean isCoarsened(int slot);

    /** See {@link EnvelopeWatch#part}. */
    double envelopePart(int slot);

    /** Lowers its probability, as far as there are levels. */
    void raiseLevel(int slot, int levels);
  }

  private final Reporter reporter;
  private float[] recentBytes = {};
  private double recentTotal;
  private int recentSinceMs;

  PairThrottle(Reporter reporter) {
    this.reporter = reporter;
  }

  void open(int slots) {
    recentBytes = new float[slots];
    recentTotal = 0;
    recentSinceMs = 0;
  }

  void note(int slot, int bytes) {
    recentBytes[slot] += bytes;
    recentTotal += bytes;
  }

  void enforce(Slots slots) {
    int remainingMs = reporter.remainingMs();
    int nowMs = Epochs.LENGTH_MS - remainingMs;
    int windowMs = Math.max(SHORTEST_WINDOW_MS, nowMs - recentSinceMs);
    if (recentTotal < NOTABLE_BYTES || remainingMs <= 0) {
      return;
    }
    double drained = (double) Reporter.DRAIN_RATE * remainingMs;
    double windows = (double) remainingMs / windowMs;
    double least = (EnvelopeWatch.LEAST_PART * drained + 2 * NOTABLE_BYTES) / windows;
    double before = recentTotal;
    long room = reporter.roomUntilClose();
    if (room < WAITS_UNTIL * drained) {
      thin(slots, slot -> slots.envelopePart(slot) > 1 ? 1 : 0, room / windows, least);
    }
    if (reporter.lastRoom() < LAST_RESORT * drained) {
      thin(
          slots,
          slot -> Math.pow(slots.envelopePart(slot), 4),
          reporter.lastRoom() / windows,
          least);
    }
    if (recentTotal < before) {
      // The next cut needs evidence of its own.
      Arrays.fill(recentBytes, 0);
      recentTotal = 0;
      recentSinceMs = nowMs;
    } else if (windowMs > LONGEST_WINDOW_MS) {
      for (int slot = 0; slot < recentBytes.length; slot++) {
        recentBytes[slot] /= 2;
      }
      recentTotal /= 2;
      recentSinceMs += windowMs / 2;
    }
  }

  /**
   * @param blame for each byte of a slot; 0 spares it
   * @param allowed bytes in a window, for all slots
   * @param least bytes in a window that those to blame keep between them
   */
  private void thin(Slots slots, IntToDoubleFunction blame, double allowed, double least) {
    double[] weights = new double[recentBytes.length];
    Arrays.setAll(weights, blame);
    double spared = 0;
    for (int slot = 0; slot < weights.length; slot++) {
      spared += weights[slot] > 0 ? 0 : recentBytes[slot];
    }
    while (recentTotal > Math.max(allowed, spared + least)) {
      int slot = mostToBlame(slots, weights);
      slots.raiseLevel(slot, STEP_LEVELS);
      recentTotal -= (1 - STEP) * recentBytes[slot];
      recentBytes[slot] *= (float) STEP;
    }
  }

  private int mostToBlame(Slots slots, double[] weights) {
    int worst = 0;
    double most = 0;
    for (int slot = 0; slot < weights.length; slot++) {
      double blame =
          weights[slot] * recentBytes[slot] * (slots.isCoarsened(slot) ? SPOILT_WEIGHT : 1);
      if (blame > most) {
        most = blame;
        worst = slot;
      }
    }
    return worst;
  }
}
