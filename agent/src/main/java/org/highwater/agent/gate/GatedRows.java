package org.highwater.agent.gate;

import org.highwater.core.flow.RecordBatch;
import org.jspecify.annotations.Nullable;

/** What the {@link Gate} says about one batch that comes out of the {@link PacketQueue}. */
public final class GatedRows {
  /** In place of the serial number of a batch that the gate let through unseen. */
  static final long UNSEEN = -1;

  /** The {@link GatedEpoch} by whose rules the rows passed. */
  long serial = UNSEEN;

  final long[] draws = new long[RecordBatch.CAPACITY];

  /** The totals of a whole parcel, stopped records included, if this is its first batch. */
  long[] totals = {};

  /** How many of the parcel's records passed, if this is its first batch; otherwise 0. */
  int parcelRows;

  /** The rows of this batch. */
  int size;

  /**
   * Each row's draw; null if the gate let the batch through unseen. Otherwise the rows are in the
   * gate's totals and in the samples for admission already. They passed because of these draws, so
   * sampling them by any others would count too little.
   */
  public long @Nullable [] draws() {
    return serial == UNSEEN ? null : draws;
  }
}
