package org.highwater.aggregation.kept;

import org.highwater.aggregation.rows.EpochRows;
import org.highwater.aggregation.rows.Senders;
import org.highwater.core.plan.Measurement;

/**
 * A moment in the decoding of one measurement. Every row of a sender from {@code nextSender} on is
 * in {@code generation} or a later one.
 */
public record RowMark(int generation, int nextSender) {
  /** Keeps the measurement's later rows apart from those so far. Any thread may call it. */
  public static RowMark set(EpochRows rows, Measurement measurement) {
    // In this order, since a sender has its number before any of its rows is written.
    int generation = rows.of(measurement).endGeneration();
    return new RowMark(generation, rows.senders());
  }

  /** The first generation that can have a row of these senders. */
  public int firstGenerationOf(Senders senders) {
    return senders.countsAnyBelow(nextSender) ? 0 : generation;
  }
}
