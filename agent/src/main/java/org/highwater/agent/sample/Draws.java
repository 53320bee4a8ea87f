package org.highwater.agent.sample;

import java.util.stream.LongStream;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.RecordBatch;

/**
 * The random draws that decide which records sums sample, each uniform in [0, 2^63). A record's
 * draw follows from a secret seed and its <em>ticket</em>, which no other record has under that
 * seed. So a record that waits keeps its draw in two bytes.
 */
public final class Draws {
  /** A seed serves so many records. */
  public static final int TICKETS = 1 << Character.SIZE;

  private static final long[] STEPS =
      LongStream.range(0, RecordBatch.CAPACITY).map(Hashing::drawStep).toArray();

  private Draws() {}

  /** Draws for rows {@code [from, to)}, whose tickets are {@code firstTicket} plus their row. */
  public static void drawAll(long seed, int firstTicket, int from, int to, long[] draws) {
    long first = seed + Hashing.drawStep(firstTicket);
    for (int row = from; row < to; row++) {
      draws[row] = Hashing.scramble(first + STEPS[row]) >>> 1;
    }
  }

  /** Draws for so many rows, by their tickets. */
  public static void drawAll(long seed, char[] tickets, int count, long[] draws) {
    putSteps(seed, tickets, count, draws);
    scrambleAll(count, draws);
  }

  private static void putSteps(long seed, char[] tickets, int count, long[] steps) {
    for (int row = 0; row < count; row++) {
      steps[row] = seed + Hashing.drawStep(tickets[row]);
    }
  }

  private static void scrambleAll(int count, long[] steps) {
    for (int row = 0; row < count; row++) {
      steps[row] = Hashing.scramble(steps[row]) >>> 1;
    }
  }
}
