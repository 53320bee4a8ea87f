package org.highwater.traffic;

import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.UnknownFields;

/**
 * What a source knows about the records that it gave for one epoch.
 *
 * @param complete false if it knows of a gap that no bound covers; the switch is then no
 *     contributor to that epoch
 * @param unknownFields the {@link UnknownFields} of packets that it has not counted in {@code
 *     loss}; the switch is then no contributor to the queries that read one
 * @param loss the gaps whose size it knows, which widen the bounds
 */
public record InputQuality(
    boolean complete, InputSampling sampling, int unknownFields, InputLoss loss) {
  public static final InputQuality EXACT = new InputQuality(true, InputSampling.NONE);

  /** With no counted loss. */
  public InputQuality(boolean complete, InputSampling sampling, int unknownFields) {
    this(complete, sampling, unknownFields, InputLoss.NONE);
  }

  /** With every field known. */
  public InputQuality(boolean complete, InputSampling sampling) {
    this(complete, sampling, UnknownFields.NONE);
  }

  /** The same, with this loss added. */
  public InputQuality plus(InputLoss more) {
    return new InputQuality(complete, sampling, unknownFields, loss.plus(more));
  }

  public InputQuality withUnknown(int moreFields) {
    return new InputQuality(complete, sampling, unknownFields | moreFields, loss);
  }
}
