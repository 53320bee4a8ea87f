package org.highwater.traffic.ipfix;

import org.highwater.core.time.TimeBudget;

/**
 * Tells from their values whether one template's flow times advance only in whole seconds, as
 * Huawei's do, though their elements are in milliseconds.
 *
 * <p>Two stamps at different points of a second prove a finer clock. Until then, only one other
 * thing explains them: an exporter that cuts all its flows on a timer, as it sends them. A flow
 * that ended before an earlier export rules that out. So do uptimes of whole seconds, and times of
 * whole seconds of which none was ever that of its own export.
 *
 * <p>A wrap, a restart or a correction moves a coarse clock to another point of the second too. So
 * unless a flow's duration has shown a fraction, the proof lapses when stamps keep to one point
 * again. And where the point wanders, flows of many lengths, all whole seconds, show a coarse
 * clock.
 */
public final class StampResolution {
  private static final int SECOND_MS = 1_000;
  private static final int UNSEEN = -1;

  /** A clock of hundredths gives so many new stamps in a row at one point once in 10 billion. */
  private static final int LAPSE_STAMPS = 5;

  /** Chosen, not measured: a correction of the clock changes a flow's duration by no more. */
  private static final int SLEW_MS = 2;

  /** Unrelated flows of so many lengths all last whole seconds once in 10 billion. */
  private static final int COARSE_LENGTHS = 5;

  /** A bit for each number of seconds, from 1 and modulo 64, that some flow has lasted. */
  private long lengths;

  /** The point in the second of the last stamp. */
  private int phaseMs = UNSEEN;

  private int stampsInPhase;
  private long newestInPhase;
  private boolean sawFraction;
  private boolean fine;
  private boolean believedADuration;
  private boolean endedBeforeAnExport;
  private boolean endedAtItsExport;
  private boolean ofUptimes;
  private long newestEnd = Long.MIN_VALUE;
  private long newestArrivalMs;

  /**
   * Takes a flow's stamps as its record states them, in milliseconds.
   *
   * @param atExport whether it ended in the second that its datagram's header gives
   * @return whether it shows that earlier flows were wrongly taken to have finer times
   */
  public boolean observe(long start, long end, boolean uptimes, boolean atExport, long arrivalMs) {
    if (fine && sawFraction) {
      // Nothing can undo this proof.
      return false;
    }
    phaseMs = phaseMs == UNSEEN ? Math.floorMod(start, SECOND_MS) : phaseMs;
    int endPhaseMs = Math.floorMod(end, SECOND_MS);
    int startPhaseMs = endPhaseMs;
    if (start != end) {
      startPhaseMs = Math.floorMod(start, SECOND_MS);
      sawFraction |= Math.floorMod(end - start + SLEW_MS, SECOND_MS) > 2 * SLEW_MS;
      long seconds = (end - start + SLEW_MS) / SECOND_MS;
      // A flow that is cut as it is sent has the length of the exporter's timer.
      lengths |= seconds > 0 && !atExport ? 1L << seconds : 0;
    }
    // Uptimes wrap at 32 bits.
    int advanceMs = newestEnd == Long.MIN_VALUE ? 1 : (int) (end - newestEnd);
    if (startPhaseMs != phaseMs || endPhaseMs != phaseMs) {
      fine = true;
      phaseMs = endPhaseMs;
      stampsInPhase = 0;
      newestInPhase = end;
    } else if (end > newestInPhase && stampsInPhase < LAPSE_STAMPS) {
      newestInPhase = end;
      stampsInPhase++;
      fine &= sawFraction || stampsInPhase < LAPSE_STAMPS;
    }
    ofUptimes = uptimes;
    endedAtItsExport |= atExport;
    // A fresh stamp that is earlier than the last shows a clock that was set back.
    if (advanceMs > 0 || (atExport && advanceMs < 0)) {
      newestEnd = end;
      newestArrivalMs = arrivalMs;
    }
    endedBeforeAnExport |=
        end != newestEnd || arrivalMs - newestArrivalMs > TimeBudget.CLOCK_ERROR_MS;
    // Only what is seen at the present point speaks against a timer.
    endedBeforeAnExport &= !fine || stampsInPhase > 0;
    boolean misjudged = believedADuration && isWholeSeconds();
    believedADuration = !isWholeSeconds() && (believedADuration || end > start);
    return misjudged;
  }

  public boolean isWholeSeconds() {
    return (!sawFraction && Long.bitCount(lengths) >= COARSE_LENGTHS)
        || (!fine && (endedBeforeAnExport || (phaseMs == 0 && (ofUptimes || !endedAtItsExport))));
  }
}
