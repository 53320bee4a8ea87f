package org.highwater.traffic.live;

import java.util.Arrays;
import org.highwater.core.flow.HeldTraffic;
import org.highwater.core.time.Epochs;

/**
 * The totals so far of the epochs that a listener still waits for. They show a storm as soon as it
 * is exported, which is some seconds before the switch may measure it. Its owner guards it.
 */
final class HeldTotals {
  /** As many as the buffer can span, and a power of two. */
  private static final int EPOCHS = 64;

  /** An epoch's beginning is scaled up by at most two, as a switch does when its traffic surges. */
  private static final int MIN_COVERED_MS = Epochs.LENGTH_MS / 2;

  private static final class Totals {
    long epoch = Long.MIN_VALUE;
    int coveredMs;
    double records;
    double packets;
    double bytes;
  }

  private final Totals[] ring = new Totals[EPOCHS];

  HeldTotals() {
    Arrays.setAll(ring, unused -> new Totals());
  }

  void add(long timeMs, long packets, long bytes) {
    long epoch = Epochs.at(timeMs);
    int place = (int) epoch & EPOCHS - 1;
    if (ring[place].epoch != epoch) {
      ring[place] = new Totals();
      ring[place].epoch = epoch;
    }
    Totals totals = ring[place];
    totals.coveredMs = Math.max(totals.coveredMs, (int) (timeMs - Epochs.startMs(epoch)));
    totals.records++;
    totals.packets += (double) packets;
    totals.bytes += (double) bytes;
  }

  /** The highest of each figure, over this epoch and the later ones. */
  HeldTraffic busiestFrom(long epoch) {
    HeldTraffic busiest = HeldTraffic.NONE;
    for (Totals each : ring) {
      if (each.epoch >= epoch) {
        double times = Epochs.forecastFactor(each.coveredMs, MIN_COVERED_MS);
        busiest =
            new HeldTraffic(
                Math.max(busiest.lastEpoch(), each.epoch),
                Math.max(busiest.records(), (long) (times * each.records)),
                Math.max(busiest.packets(), (long) (times * each.packets)),
                Math.max(busiest.bytes(), (long) (times * each.bytes)));
      }
    }
    return busiest;
  }
}
