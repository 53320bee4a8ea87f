package org.highwater.wire.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.ToIntFunction;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.query.Field;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/** A switch's statistics message on the wire. */
public final class TrafficStatsCodec {
  /** Numbers for each sampled record. */
  public static final int RECORD_WORDS = 7;

  public static final int FLOW_WORDS = 5;

  /** Numbers of 32 bits for each sampled record or flow, unless all of the message's are 0. */
  public static final int COLUMNS = Field.COLUMNS.size();

  /** As many as a switch of the largest fleet samples. */
  private static final int MIN_THINNED_ROWS = 4;

  private static final int VARIETY_SHIFT = Long.SIZE - Byte.SIZE;
  private static final long PAIR_HEADER = (1L << VARIETY_SHIFT) - 1;

  private TrafficStatsCodec() {}

  /** Refuses negative figures, which admission would set against other switches' traffic. */
  public static void check(StatsMessage stats) {
    long signs = stats.getRecords() | stats.getPackets() | stats.getBytes();
    signs |= stats.getFlows() | stats.getAddressPairs() | stats.getSamplingRate();
    signs |= stats.getCountersPeak() | stats.getCountersNeeded() | stats.getThrottled();
    signs |= stats.getReportBytes() | stats.getSampledPairs();
    signs |= stats.getLargestPacketBytes() | stats.getJumboBytes() | stats.getLostPackets();
    for (int at = 0; at + RECORD_WORDS <= stats.getSampleCount(); at += RECORD_WORDS) {
      signs |= stats.getSample(at + 5) | stats.getSample(at + 6);
    }
    signs |= stats.getLargeThresholdBytes();
    for (int at = 0; at + RECORD_WORDS <= stats.getLargeSampleCount(); at += RECORD_WORDS) {
      signs |= stats.getLargeSample(at + 5) | stats.getLargeSample(at + 6);
    }
    if (signs < 0) {
      throw new BadFrameException("statistics with a negative figure");
    }
  }

  /**
   * The same with one in so many of its samples. Any fixed places of a uniform sample are a uniform
   * sample too, and the totals stay exact. The large records are left out.
   */
  public static StatsMessage thin(StatsMessage stats, int divisor) {
    if (divisor < 2) {
      return stats;
    }
    int records = keptOf(stats.getSampleCount() / RECORD_WORDS, divisor);
    int flows = keptOf(stats.getFlowSampleCount() / FLOW_WORDS, divisor);
    return stats.toBuilder()
        .clearSample()
        .addAllSample(spread(stats.getSampleList(), RECORD_WORDS, records))
        .clearSampleColumns()
        .addAllSampleColumns(spread(stats.getSampleColumnsList(), COLUMNS, records))
        .clearLargeSample()
        .clearLargeSampleColumns()
        .clearPairSample()
        .addAllPairSample(
            spread(stats.getPairSampleList(), 1, keptOf(stats.getPairSampleCount(), divisor)))
        .clearFlowSample()
        .addAllFlowSample(spread(stats.getFlowSampleList(), FLOW_WORDS, flows))
        .clearFlowSampleColumns()
        .addAllFlowSampleColumns(spread(stats.getFlowSampleColumnsList(), COLUMNS, flows))
        .build();
  }

  public static StatsMessage.Builder withoutSamples(StatsMessage.Builder stats) {
    return stats
        .clearSample()
        .clearSampleColumns()
        .clearLargeSample()
        .clearLargeSampleColumns()
        .clearPairSample()
        .clearFlowSample()
        .clearFlowSampleColumns();
  }

  /**
   * The same with its samples left encoded until one is read. They are nearly all of a message,
   * every coordinator is sent every switch's, and most coordinators seldom read them. What a switch
   * has itself put in that field was not {@linkplain #check checked}, and is dropped.
   */
  public static StatsMessage withPackedSamples(StatsMessage stats) {
    StatsMessage samples =
        StatsMessage.newBuilder()
            .addAllSample(stats.getSampleList())
            .addAllSampleColumns(stats.getSampleColumnsList())
            .addAllLargeSample(stats.getLargeSampleList())
            .addAllLargeSampleColumns(stats.getLargeSampleColumnsList())
            .addAllPairSample(stats.getPairSampleList())
            .addAllFlowSample(stats.getFlowSampleList())
            .addAllFlowSampleColumns(stats.getFlowSampleColumnsList())
            .build();
    return withoutSamples(stats.toBuilder()).setPackedSamples(samples.toByteString()).build();
  }

  /** The samples of one message, which are unpacked on first use. Safe for any thread. */
  private static final class Samples {
    private final ByteString packed;
    private volatile @Nullable StatsMessage unpacked;

    Samples(StatsMessage stats) {
      packed = stats.getPackedSamples();
      unpacked = packed.isEmpty() ? stats : null;
    }

    private StatsMessage get() {
      StatsMessage samples = unpacked;
      if (samples == null) {
        try {
          samples = StatsMessage.parseFrom(packed);
        } catch (InvalidProtocolBufferException e) {
          throw new BadFrameException("packed samples: " + e.getMessage());
        }
        unpacked = samples;
      }
      return samples;
    }

    /** A view that makes each row as it is read. */
    List<SampledRecord> rows(ToIntFunction<StatsMessage> count, RowReader reader) {
      return new AbstractList<>() {
        @Override
        public SampledRecord get(int index) {
          return reader.read(Samples.this.get(), Objects.checkIndex(index, size()));
        }

        @Override
        public int size() {
          return count.applyAsInt(Samples.this.get());
        }
      };
    }
  }

  private interface RowReader {
    SampledRecord read(StatsMessage samples, int row);
  }

  private static int keptOf(int rows, int divisor) {
    return Math.min(rows, Math.max(MIN_THINNED_ROWS, rows / divisor));
  }

  /** So many rows at even distances, since a sample of few records is in the order of time. */
  private static <T> List<T> spread(List<T> numbers, int width, int kept) {
    int rows = numbers.size() / width;
    List<T> some = new ArrayList<>();
    for (int i = 0; i < Math.min(kept, rows); i++) {
      int at = i * rows / kept * width;
      some.addAll(numbers.subList(at, at + width));
    }
    return some;
  }

  public static StatsMessage.Builder put(InputSampling sampling, StatsMessage.Builder stats) {
    return stats
        .setSamplingRate(sampling.rate())
        .setLargestPacketBytes(sampling.largestPacketBytes())
        .setJumboBytes(sampling.jumboBytes())
        .setLostPackets(sampling.lostPackets());
  }

  private static SampledRecord recordAt(int row, IntToLongFunction word, List<Integer> columns) {
    int at = row * RECORD_WORDS;
    return new SampledRecord(
        word.applyAsLong(at),
        word.applyAsLong(at + 1),
        word.applyAsLong(at + 2),
        word.applyAsLong(at + 3),
        word.applyAsLong(at + 4),
        word.applyAsLong(at + 5),
        word.applyAsLong(at + 6),
        columnsOf(columns, row));
  }

  public static TrafficStats decode(StatsMessage stats) {
    Samples samples = new Samples(stats);
    return new TrafficStats(
        stats.getDevice(),
        stats.getEpoch(),
        stats.getPlanVersion(),
        stats.getRecords(),
        stats.getPackets(),
        stats.getBytes(),
        samples.rows(
            all -> all.getSampleCount() / RECORD_WORDS,
            (all, row) -> recordAt(row, all::getSample, all.getSampleColumnsList())),
        samples.rows(all -> all.getFlowSampleCount() / FLOW_WORDS, TrafficStatsCodec::flowAt),
        samples.rows(
            StatsMessage::getPairSampleCount, (all, row) -> ofPairRow(all.getPairSample(row))),
        stats.getFlows(),
        stats.getAddressPairs(),
        stats.getCountersPeak(),
        stats.getCountersNeeded(),
        stats.getReportBytes(),
        stats.getSampledPairs(),
        stats.getThrottled(),
        new TrafficStats.Input(
            new InputSampling(
                Math.max(1, stats.getSamplingRate()),
                stats.getLargestPacketBytes(),
                stats.getJumboBytes(),
                stats.getLostPackets()),
            stats.getBufferLimitBytes() > 0 ? stats.getSourceDelayMs() : 0,
            stats.getBufferedBytes(),
            stats.getBufferLimitBytes(),
            stats.getEpochUnknownFields() & (UnknownFields.ALL | UnknownFields.ROUTING),
            stats.getLackingFields() & (UnknownFields.ALL | UnknownFields.ROUTING),
            stats.getRingRecords()),
        stats.getHelpers(),
        stats.getForecast(),
        new TrafficStats.LargeRecords(
            samples.rows(
                all -> all.getLargeSampleCount() / RECORD_WORDS,
                (all, row) -> recordAt(row, all::getLargeSample, all.getLargeSampleColumnsList())),
            stats.getLargeThresholdBytes()));
  }

  /** A row of the sample of address pairs. */
  public static long pairRow(long header, int varietyCode) {
    return (header & PAIR_HEADER) | (long) varietyCode << VARIETY_SHIFT;
  }

  private static SampledRecord ofPairRow(long row) {
    return new SampledRecord(0, 0, 0, 0, row & PAIR_HEADER, row >>> VARIETY_SHIFT, 0);
  }

  private static SampledRecord flowAt(StatsMessage stats, int row) {
    int at = row * FLOW_WORDS;
    return new SampledRecord(
        stats.getFlowSample(at),
        stats.getFlowSample(at + 1),
        stats.getFlowSample(at + 2),
        stats.getFlowSample(at + 3),
        stats.getFlowSample(at + 4),
        0,
        0,
        columnsOf(stats.getFlowSampleColumnsList(), row));
  }

  private static List<Integer> columnsOf(List<Integer> all, int row) {
    return COLUMNS * (row + 1) <= all.size()
        ? List.copyOf(all.subList(COLUMNS * row, COLUMNS * (row + 1)))
        : List.of();
  }
}
