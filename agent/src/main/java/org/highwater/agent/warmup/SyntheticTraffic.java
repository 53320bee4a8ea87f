package org.highwater.agent.warmup;

import java.util.SplittableRandom;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;

/**
 * Endless traffic, with a few large flows among many small ones, both address families and the
 * common protocols. It only has to take the branches that real traffic takes.
 */
final class SyntheticTraffic implements RecordSource {
  static final long V4_BASE = 10L << 24;
  static final long V6_BASE = 0x2001_0db8L << 32;
  static final int[] PORTS = {443, 80, 53, 123, 22, 25, 1900, 8080};

  private static final int RECORDS_PER_MS = 10;
  private static final int[] PROTOCOLS = {6, 6, 6, 6, 6, 17, 17, 1};
  private static final int[] TCP_FLAGS = {0x10, 0x18, 0x02, 0x12};

  private final SplittableRandom random = new SplittableRandom(1);
  private final long firstEpoch;
  private long timeMs;
  private int inThisMs;

  SyntheticTraffic(long firstEpoch) {
    this.firstEpoch = firstEpoch;
    timeMs = Epochs.startMs(firstEpoch);
  }

  /** The first epoch is light, so that even a short warm-up reaches a close. */
  private long nextTimeMs() {
    if (++inThisMs >= RECORDS_PER_MS || Epochs.at(timeMs) == firstEpoch) {
      inThisMs = 0;
      timeMs++;
    }
    return timeMs;
  }

  /** Most batches are short, as the JVM compiles a method after so many calls, however long. */
  @Override
  public void read(RecordBatch batch) {
    batch.size = 0;
    int size = random.nextInt(16) == 0 ? RecordBatch.CAPACITY : 24;
    while (batch.size < size) {
      add(batch, random.nextLong());
    }
  }

  private void add(RecordBatch batch, long draw) {
    long flow = Hashing.scramble(1 + skewed(draw));
    long src = skewed(flow) * 0x9e3779 & 0xff_ffff;
    long dst = skewed(flow >>> 28) * 0x5bd1e9 & 0xff_ffff;
    boolean v6 = flow >>> 61 == 0;
    int service = PORTS[(int) (flow >>> 8) & 7];
    int client = (int) (flow >>> 40) & 0xffff;
    boolean reply = (flow & 1) == 0;
    // Every other epoch has only single packets, as a capture does.
    long packets = draw >>> 62 == 0 && Epochs.at(timeMs) % 2 == 0 ? 1 + (draw >>> 56) : 1;
    batch.add(
        nextTimeMs(),
        v6 ? V6_BASE | src << 8 : 0,
        v6 ? src : V4_BASE | src,
        v6 ? V6_BASE | dst << 8 : 0,
        v6 ? dst : V4_BASE | dst,
        Header.of(
            v6,
            reply ? service : client,
            reply ? client : service,
            PROTOCOLS[(int) (flow >>> 12) & 7],
            TCP_FLAGS[(int) (draw >>> 40) & 3]),
        packets,
        packets * (40 + (draw >>> 44 & 1023)));
  }

  /** A number of 8 to 23 bits, with each length equally likely. */
  private static long skewed(long bits) {
    return (bits >>> 4 & 0x7f_ffff) >>> (bits & 15);
  }

  @Override
  public void close() {}
}
