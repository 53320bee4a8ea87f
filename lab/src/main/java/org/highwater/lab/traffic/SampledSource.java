package org.highwater.lab.traffic;

import java.util.SplittableRandom;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;

/**
 * A router's packet sampler: it takes each packet of a source independently, with a chance of one
 * in {@code rate}, and gives it as a record that is scaled up by the rate, as an sFlow listener
 * does.
 */
final class SampledSource implements RecordSource {
  private final RecordSource traffic;
  private final InputSampling sampling;
  private final SplittableRandom random;
  private final RecordBatch trains = new RecordBatch();
  private int row;

  /** The next sampled packet, counted from the start of the train in {@link #row}. */
  private long nextPacket;

  SampledSource(RecordSource traffic, int rate, long seed) {
    this.traffic = traffic;
    sampling = new InputSampling(rate, InputSampling.STANDARD_PACKET_BYTES, 0, 0);
    random = new SplittableRandom(seed);
    nextPacket = packetsToSkip();
  }

  @Override
  public void read(RecordBatch samples) {
    samples.size = 0;
    while (!samples.isFull()) {
      if (row == trains.size) {
        traffic.read(trains);
        row = 0;
        if (trains.size == 0) {
          return;
        }
      }
      if (nextPacket >= trains.packets[row]) {
        nextPacket -= trains.packets[row++];
      } else {
        samples.add(trains, row);
        samples.packets[samples.size - 1] = sampling.rate();
        samples.bytes[samples.size - 1] = trains.bytes[row] / trains.packets[row] * sampling.rate();
        nextPacket += 1 + packetsToSkip();
      }
    }
  }

  /** Geometrically distributed. */
  private long packetsToSkip() {
    return (long) (random.nextExponential() / -Math.log1p(-1.0 / sampling.rate()));
  }

  @Override
  public void skipTo(long unixMs) {
    traffic.skipTo(unixMs);
  }

  @Override
  public InputQuality quality(long epoch) {
    return new InputQuality(true, sampling);
  }

  @Override
  public boolean maySample() {
    return true;
  }

  @Override
  public InputSampling recentSampling() {
    return sampling;
  }

  @Override
  public void close() {
    traffic.close();
  }
}
