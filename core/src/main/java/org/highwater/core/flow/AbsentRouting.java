package org.highwater.core.flow;

/** The routing fields that some record of an epoch lacked, as bits of {@link UnknownFields}. */
public final class AbsentRouting {
  private int inEpoch;
  private int lately;

  public void open() {
    inEpoch = UnknownFields.NONE;
  }

  /** A source without them costs one batch an epoch. */
  public void note(RecordBatch batch, int from, int to) {
    if (inEpoch != UnknownFields.ROUTING) {
      int shown = UnknownFields.ROUTING;
      for (int row = from; row < to; row++) {
        shown &= batch.routingShown[row];
      }
      inEpoch |= shown ^ UnknownFields.ROUTING;
      lately = inEpoch;
    }
  }

  public int inEpoch() {
    return inEpoch;
  }

  /** In the last epoch that had any record. */
  public int lately() {
    return lately;
  }
}
