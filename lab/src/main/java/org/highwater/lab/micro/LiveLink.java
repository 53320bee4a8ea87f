package org.highwater.lab.micro;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;

/**
 * A capture whose packets come from memory, each once its millisecond has passed. They wait in an
 * imagined ring, which drops the oldest when it is full. A flood's packets are mixed with the
 * others within each batch, as they would be on a wire.
 */
final class LiveLink implements RecordSource {
  private static final int ROWS = RecordBatch.CAPACITY;

  /** 100 Gbps of the smallest frames. */
  private static final double LINE_RATE_AN_EPOCH = 148.8e6 * Epochs.LENGTH_MS / 1_000;

  /** A flood's digests come round after so many, which no cache holds. */
  private static final int FLOOD_PACKETS = 1 << 24;

  private static final long SMALLEST_PACKET_BYTES = 46;

  /** What fills the link up. Sources and their ports are forged. */
  enum Flood {
    NONE,
    /** To one port of one host. */
    SYN,
    /** To any port in a /22. */
    UDP
  }

  /** What happened in the ring during one epoch. */
  static final class Ring {
    long packets;
    long dropped;
    long mostWaiting;
  }

  private final StoredEpoch usual;
  private final Clock clock;
  private final int ringRecords;
  private final int queueBytes;
  private final long floodFromMs;
  private final MemorySegment flood;
  private final int usualInFloodedBatch;
  private final RecordBatch mixed = new RecordBatch();
  private final Map<Long, Ring> rings = new ConcurrentHashMap<>();
  private Ring ring = new Ring();
  private long epoch;
  private int mixedRow;
  private int floodAt;
  private long nowMs;

  LiveLink(
      StoredEpoch usual,
      Clock clock,
      int ringRecords,
      int queueBytes,
      Flood kind,
      long floodFromMs) {
    this.usual = usual;
    this.clock = clock;
    this.ringRecords = ringRecords;
    this.queueBytes = queueBytes;
    this.floodFromMs = kind == Flood.NONE ? Long.MAX_VALUE : floodFromMs;
    flood = digestsOf(kind);
    usualInFloodedBatch = (int) Math.ceil(ROWS * usual.packets() / LINE_RATE_AN_EPOCH);
  }

  /** For each batch, a column of addresses and one of headers. */
  private static MemorySegment digestsOf(Flood kind) {
    int packets = kind == Flood.NONE ? 0 : FLOOD_PACKETS;
    MemorySegment all = Arena.global().allocate(JAVA_LONG, 2L * packets);
    SplittableRandom random = new SplittableRandom(packets);
    for (long packet = 0; packet < packets; packet++) {
      long at = 2 * packet - packet % ROWS;
      long victim = kind == Flood.SYN ? 0x6480_054dL : 0xc613_4000L + random.nextInt(1_024);
      int port = random.nextInt(1_024, 65_536);
      long header =
          kind == Flood.SYN
              ? Header.of(false, port, 443, Header.TCP, 2)
              : Header.of(false, port, random.nextInt(1_024, 65_536), Header.UDP, 0);
      all.setAtIndex(JAVA_LONG, at, (long) random.nextInt() << 32 | victim);
      all.setAtIndex(JAVA_LONG, at + ROWS, header | SMALLEST_PACKET_BYTES << 48);
    }
    return all;
  }

  Ring ringIn(long someEpoch) {
    return rings.computeIfAbsent(someEpoch, unused -> new Ring());
  }

  private long nextMs() {
    return mixedRow < mixed.size ? mixed.timeMs[0] : usual.nextMs();
  }

  @Override
  public void read(RecordBatch batch) {
    nowMs = clock.unixMs();
    for (batch.size = 0; batch.size == 0 && nextMs() < nowMs; ) {
      long timeMs = nextMs();
      if (epoch != Epochs.at(timeMs)) {
        epoch = Epochs.at(timeMs);
        ring = ringIn(epoch);
      }
      double anEpoch = timeMs >= floodFromMs ? LINE_RATE_AN_EPOCH : (double) usual.packets();
      long waiting = (long) (anEpoch * (double) (nowMs - timeMs) / Epochs.LENGTH_MS);
      if (timeMs >= floodFromMs) {
        readFlooded(batch, timeMs);
      } else {
        usual.read(batch);
      }
      ring.packets += batch.size;
      ring.mostWaiting = Math.max(ring.mostWaiting, Math.min(waiting, ringRecords));
      if (waiting > ringRecords) {
        ring.dropped += batch.size;
        batch.size = 0;
      }
    }
  }

  private void readFlooded(RecordBatch batch, long timeMs) {
    MemorySegment.copy(flood, JAVA_LONG, 2L * Long.BYTES * floodAt, batch.dstLow, 0, ROWS);
    MemorySegment.copy(flood, JAVA_LONG, Long.BYTES * (2L * floodAt + ROWS), batch.header, 0, ROWS);
    floodAt = (floodAt + ROWS) % FLOOD_PACKETS;
    split(batch.dstLow, 32, batch.srcLow);
    split(batch.header, 48, batch.bytes);
    Arrays.fill(batch.timeMs, timeMs);
    Arrays.fill(batch.srcHigh, 0);
    Arrays.fill(batch.dstHigh, 0);
    if (batch.packets[ROWS - 1] != 1) {
      Arrays.fill(batch.packets, 1);
    }
    for (int i = 0; i < usualInFloodedBatch; i++) {
      if (mixedRow == mixed.size) {
        if (usual.nextMs() != timeMs) {
          break;
        }
        usual.read(mixed);
        mixedRow = 0;
      }
      // An odd step visits each row once.
      int row = (floodAt / ROWS + 97 * i) & (ROWS - 1);
      batch.srcHigh[row] = mixed.srcHigh[mixedRow];
      batch.srcLow[row] = mixed.srcLow[mixedRow];
      batch.dstHigh[row] = mixed.dstHigh[mixedRow];
      batch.dstLow[row] = mixed.dstLow[mixedRow];
      batch.header[row] = mixed.header[mixedRow];
      batch.bytes[row] = mixed.bytes[mixedRow++];
    }
    batch.size = ROWS;
  }

  private static void split(long[] both, int bits, long[] uppers) {
    long mask = (1L << bits) - 1;
    for (int row = 0; row < ROWS; row++) {
      uppers[row] = both[row] >>> bits;
      both[row] &= mask;
    }
  }

  @Override
  public long completeUntilMs(long unused) {
    return nowMs;
  }

  @Override
  public InputQuality quality(long sealed) {
    return new InputQuality(ringIn(sealed).dropped == 0, InputSampling.NONE);
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public int ringRecords() {
    return ringRecords;
  }

  @Override
  public int queueBytes() {
    return queueBytes;
  }

  @Override
  public void close() {}
}
