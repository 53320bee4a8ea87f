package org.highwater.lab.recording;

import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.Hashing;
import org.highwater.lab.traffic.Workload;

/**
 * How late a fleet's switches seal their epochs, beyond the time that their work takes. Each delay
 * is a function of the seed, the switch and the epoch, so every player agrees on it.
 *
 * <p>Any switch is now and then held up, by a Lomax distribution. Most delays are a few
 * milliseconds, but the longest among 4,000 is 250 ms at the median, and over 500 ms in one epoch
 * of ten. One switch in a thousand is also always late. journal/rough-fleet.md fits these figures
 * to a run with real switches.
 *
 * @param isRough if false, no switch is ever late, unless it is behind
 * @param behind switches that do all their work {@code behindMs} late, as on a starved machine
 */
public record SealDelays(
    boolean isRough,
    DeviceSet alwaysLate,
    int alwaysLateMs,
    long seed,
    DeviceSet behind,
    int behindMs) {
  public static final int USUAL_ALWAYS_LATE_MS = 550;
  public static final SealDelays NONE =
      new SealDelays(false, DeviceSet.EMPTY, 0, 0, DeviceSet.EMPTY, 0);

  private static final double SCALE_MS = 15;
  private static final double SHAPE = 3;

  /** The tail's end, short of the next close. */
  private static final int LONGEST_MS = 3_000;

  private static final int SWITCHES_PER_LATE_ONE = 1_000;

  /** The switches that are always late have somewhat less traffic than most. */
  public static SealDelays of(Workload workload, int alwaysLateMs) {
    BitSet late = new BitSet();
    IntStream.range(0, workload.switches())
        .boxed()
        .sorted(
            Comparator.comparingLong(id -> workload.records(id, FleetRecording.FIRST_CALM_EPOCH)))
        .skip(workload.switches() / 4)
        .limit(workload.switches() / SWITCHES_PER_LATE_ONE)
        .forEach(late::set);
    return new SealDelays(
        true, DeviceSet.copyOf(late), alwaysLateMs, workload.seed(), DeviceSet.EMPTY, 0);
  }

  public SealDelays withBehind(DeviceSet switches, int ms) {
    return new SealDelays(isRough, alwaysLate, alwaysLateMs, seed, switches, ms);
  }

  int behindMs(int switchId) {
    return behind.contains(switchId) ? behindMs : 0;
  }

  public int ms(int switchId, long epoch) {
    if (!isRough) {
      return 0;
    }
    double uniform = 1 - (Hashing.draw(Hashing.draw(seed, switchId), epoch) >>> 11) * 0x1p-53;
    int heldUpMs = (int) Math.min(LONGEST_MS, SCALE_MS * (Math.pow(uniform, -1 / SHAPE) - 1));
    return heldUpMs + (alwaysLate.contains(switchId) ? alwaysLateMs : 0);
  }

  public static SealDelays parse(String text) {
    String[] parts = text.split("/", -1);
    return new SealDelays(
        Boolean.parseBoolean(parts[0]),
        DeviceSet.parse(parts[1]),
        Integer.parseInt(parts[2]),
        Long.parseLong(parts[3]),
        DeviceSet.parse(parts[4]),
        Integer.parseInt(parts[5]));
  }

  /** As {@link #parse} reads it. */
  public String text() {
    return isRough
        + "/"
        + alwaysLate
        + "/"
        + alwaysLateMs
        + "/"
        + seed
        + "/"
        + behind
        + "/"
        + behindMs;
  }
}
