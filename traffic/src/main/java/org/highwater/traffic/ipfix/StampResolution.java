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
 */
public final class StampResolution {
  private static final int SECOND_MS = 1_000;
  private static final int UNSEEN = -1;

  /** The point in the second of the first stamp. */
  private int phaseMs = UNSEEN;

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
    phaseMs = phaseMs == UNSEEN ? Math.floorMod(start, SECOND_MS) : phaseMs;
    fine |= Math.floorMod(start, SECOND_MS) != phaseMs || Math.floorMod(end, SECOND_MS) != phaseMs;
    ofUptimes = uptimes;
    endedAtItsExport |= atExport;
    // A fresh stamp that is earlier than the last shows a clock that was set back.
    if (end > newestEnd || (atExport && end < newestEnd)) {
      newestEnd = end;
      newestArrivalMs = arrivalMs;
    }
    endedBeforeAnExport |=
        end < newestEnd || arrivalMs - newestArrivalMs > TimeBudget.CLOCK_ERROR_MS;
    boolean misjudged = believedADuration && isWholeSeconds();
    believedADuration = !isWholeSeconds() && (believedADuration || end > start);
    return misjudged;
  }

  public boolean isWholeSeconds() {
    return !fine && (endedBeforeAnExport || (phaseMs == 0 && (ofUptimes || !endedAtItsExport)));
  }
}
