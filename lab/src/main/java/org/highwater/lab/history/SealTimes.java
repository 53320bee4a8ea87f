package org.highwater.lab.history;

import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;

/**
 * What the lab itself knows of when switches sealed, and so which of them the promises let revision
 * 0 leave out. It never rests on what the product says of a switch.
 */
public interface SealTimes {
  /** For a run in which the lab delays no seal, and cannot see any. */
  SealTimes ALL_TIMELY = (_, _) -> 0;

  /** The checker keeps its own copy of these two, so that the product cannot loosen them. */
  int LATE_MS = 500;

  int AT_MOST_ONE_IN = 1_000;

  /** The switch is known to have sealed the epoch at least so long after its close. */
  long lateMs(int device, long epoch);

  /**
   * The slow switches among {@code expected} if together they are at most 0.1% of the enrolled ones
   * and of each measure of the epoch's traffic, and otherwise none.
   *
   * @param measures each gives a switch's traffic in the epoch
   */
  default DeviceSet mayBeLeftOut(
      long epoch, DeviceSet expected, DeviceSet enrolled, IntToDoubleFunction... measures) {
    BitSet slow = new BitSet();
    if (enrolled.size() >= AT_MOST_ONE_IN) {
      expected.stream()
          .filter(id -> lateMs(id, epoch - 1) > LATE_MS && lateMs(id, epoch - 2) > LATE_MS)
          .forEach(slow::set);
    }
    boolean areSmall =
        !slow.isEmpty()
            && slow.cardinality() <= enrolled.size() / AT_MOST_ONE_IN
            && Stream.of(measures)
                .allMatch(
                    measure ->
                        slow.stream().mapToDouble(measure).sum() * AT_MOST_ONE_IN
                            <= enrolled.stream().mapToDouble(measure).sum());
    return areSmall ? DeviceSet.copyOf(slow) : DeviceSet.EMPTY;
  }
}
