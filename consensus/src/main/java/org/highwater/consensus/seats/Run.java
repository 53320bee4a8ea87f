package org.highwater.consensus.seats;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.random.RandomGenerator;

/**
 * One life of a coordinator in which it forgets nothing: an incarnation number that needs no stable
 * storage. A process that restarts with its durability mark continues the same run.
 *
 * <p>A ticket is a counter above 32 random bits, so two starts that draw on the same knowledge are
 * still ordered. The disk ticket counts first, so a replaced machine cannot win its seat back by
 * restarting.
 *
 * @param ended it lost its seat without a successor. That sorts just above the run itself
 */
public record Run(long disk, long start, boolean ended) implements Comparable<Run> {
  public static final Run NONE = new Run(0, 0, false);

  /** What every seat begins with, and so does each disk that holds the log from the beginning. */
  public static final Run FIRST = new Run(1, 1, false);

  static final int BYTES = 2 * Long.BYTES + 1;

  private static final Comparator<Run> ORDER =
      Comparator.comparingLong(Run::disk).thenComparingLong(Run::start).thenComparing(Run::ended);

  Run nextOnThisDisk(RandomGenerator random) {
    return new Run(disk, ticketAfter(start, random), false);
  }

  Run nextOnAnotherDisk(RandomGenerator random) {
    return new Run(ticketAfter(disk, random), ticketAfter(0, random), false);
  }

  private static long ticketAfter(long ticket, RandomGenerator random) {
    return (((ticket >>> 32) + 1) << 32) | Integer.toUnsignedLong(random.nextInt());
  }

  Run end() {
    return new Run(disk, start, true);
  }

  Run max(Run other) {
    return compareTo(other) >= 0 ? this : other;
  }

  static Run decode(ByteBuffer in) {
    return new Run(in.getLong(), in.getLong(), in.get() != 0);
  }

  void encode(ByteBuffer out) {
    out.putLong(disk).putLong(start).put((byte) (ended ? 1 : 0));
  }

  @Override
  public int compareTo(Run other) {
    return ORDER.compare(this, other);
  }
}
