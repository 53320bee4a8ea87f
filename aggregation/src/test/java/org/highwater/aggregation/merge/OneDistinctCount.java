package org.highwater.aggregation.merge;

import org.highwater.core.bound.PairSampling;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.PairPacker;

/** The one slot of a switch that has a single distinct count. */
public record OneDistinctCount(long measurement, PairSampling pairSampling, int samplingLevel)
    implements PairPacker.Slots {
  /** Puts all that the packer holds into frames. */
  public void flush(PairPacker packer, FrameBuilder frames) {
    packer.takeAll(this, frames::add);
  }

  @Override
  public int count() {
    return 1;
  }

  @Override
  public long id(int slot) {
    return measurement;
  }

  @Override
  public PairSampling sampling(int slot) {
    return pairSampling;
  }

  @Override
  public int level(int slot) {
    return samplingLevel;
  }
}
