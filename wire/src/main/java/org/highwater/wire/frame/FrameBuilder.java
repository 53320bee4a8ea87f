package org.highwater.wire.frame;

import java.util.Arrays;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.ByteSink;
import org.jspecify.annotations.Nullable;

/** Collects one switch's blocks, and cuts them into numbered {@link Frame}s. */
public final class FrameBuilder {

  /** A frame is sent once it has this many bytes, which is just under one TLS record. */
  private static final int FULL_BYTES = 14_000;

  /** Coordinators cut long runs of rows, and give each part a header, no more often than this. */
  private static final int WORDS_A_HEADER = 1_024;

  /** Receives each finished frame. */
  public interface Output {
    void frame(long epoch, byte[] message, boolean sealed);
  }

  private final Output output;
  private final ByteSink[] sections = new ByteSink[Measurement.SHARDS];
  private final ByteSink scratch = new ByteSink();
  private final ByteSink pack = new ByteSink();
  private int packCount;
  private int packedReports;
  private int packedMeasurements;
  private long present;
  private int size;
  private long epoch;
  private int sequence;
  private long words;

  public FrameBuilder(Output output) {
    this.output = output;
    Arrays.setAll(sections, shard -> new ByteSink());
  }

  /** The previous epoch, if any, has been sealed. */
  public void open(long newEpoch) {
    epoch = newEpoch;
    sequence = 0;
    words = 0;
  }

  /** How many frames of the epoch have been sent. */
  public int frames() {
    return sequence;
  }

  /** The most words that a coordinator decodes the epoch's reports so far into. */
  public long words() {
    return words + words / WORDS_A_HEADER;
  }

  /** Empties the block into the frame, and returns the bytes that it took. */
  public int add(long measurement, BlockBuilder block, long scale, @Nullable Summary summary) {
    int shard = (int) (measurement % Measurement.SHARDS);
    int before = sections[shard].size();
    words += block.words(scale);
    block.writeTo(sections[shard], measurement, scale, summary, scratch);
    int added = sections[shard].size() - before;
    present |= 1L << shard;
    size += added;
    if (size >= FULL_BYTES) {
      flush();
    }
    return added;
  }

  /** Puts the pack into a frame, and returns the bytes that it took. */
  public int add(EncodedPack pairs) {
    if (packCount == Frame.MAX_PACKS
        || packedReports + pairs.reports() > PairPack.MAX_REPORTS
        || packedMeasurements + pairs.measurements() > PairPack.MAX_REPORTS
        || size + pairs.bytes() > 2 * FULL_BYTES) {
      flush();
    }
    int before = pack.size();
    pack.varint(pairs.bytes()).append(pairs.encoded, 0, pairs.bytes());
    packCount++;
    packedReports += pairs.reports();
    packedMeasurements += pairs.measurements();
    words += pairs.words();
    int added = pack.size() - before;
    size += added;
    if (size >= FULL_BYTES) {
      flush();
    }
    return added;
  }

  /** Sends what has been added so far, if anything. */
  public void flush() {
    if (size > 0) {
      emit(null);
    }
  }

  public void seal(EpochTrailer seal) {
    emit(seal);
  }

  private void emit(@Nullable EpochTrailer seal) {
    scratch.clear();
    Frame.writeHead(scratch, epoch, sequence++, seal);
    scratch.fixed(present | (pack.size() > 0 ? Frame.HAS_PACK : 0), 8);
    for (; present != 0; present &= present - 1) {
      ByteSink section = sections[Long.numberOfTrailingZeros(present)];
      scratch.varint(section.size()).append(section);
      section.clear();
    }
    scratch.append(pack);
    pack.clear();
    packCount = 0;
    packedReports = 0;
    packedMeasurements = 0;
    size = 0;
    output.frame(epoch, scratch.toArray(), seal != null);
  }
}
