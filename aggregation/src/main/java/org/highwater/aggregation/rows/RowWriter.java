package org.highwater.aggregation.rows;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.StoredFrame;
import org.highwater.aggregation.store.SwitchQuota;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.ListReading;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.KeyLayout;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.frame.UnpackedPairs;
import org.jspecify.annotations.Nullable;

/** Decodes frames into the rows of their measurements. Used by one thread, for one task. */
final class RowWriter {
  /** A thread does not keep buffers that have grown beyond this in all, which is 16 MB. */
  private static final int MAX_KEPT_WORDS = 1 << 21;

  static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  /** Some frames of one contribution, and what was made of them. */
  static final class Input {
    final Contribution from;
    private final int sender;
    private final List<StoredFrame> frames;
    private final SwitchQuota quota;
    private final Schema.Reading reading;

    int reports;

    /**
     * Some of its rows may have been written, so the contribution must be left out of every answer.
     */
    boolean damaged;

    /** What the quota has yet to hear of. */
    private int newReports;

    private long newWords;

    Input(
        Contribution from,
        int sender,
        List<StoredFrame> frames,
        SwitchQuota quota,
        Schema.Reading reading) {
      this.reading = reading;
      this.from = from;
      this.sender = sender;
      this.frames = frames;
      this.quota = quota;
    }

    /**
     * @param words no more than switches reckon with in {@link Budgets#wordsOfReport}. The rows
     *     really take up to twice that
     */
    private void count(int added, long words) {
      reports += added;
      newReports += added;
      newWords += words;
      if (newWords >= RowBuffers.FULL_WORDS) {
        takeFromQuota(0);
      }
    }

    private @Nullable ListReading relabelled(int measurement) {
      return reading.relabelled().isEmpty() ? null : reading.relabelled().get(measurement);
    }

    private void takeFromQuota(int steps) {
      damaged |= !quota.take(newReports, newWords, steps);
      newReports = 0;
      newWords = 0;
    }
  }

  /** What each thread keeps from one task to the next: up to 4 MB, and the buffers. */
  static final class Scratch {
    final FrameBatch batch = new FrameBatch();
    final RowBuffers ofBlocks = new RowBuffers();
    final SumColumns v4Reports = new SumColumns(batch, ofBlocks);
    final SumColumns v6Reports = new SumColumns(batch, ofBlocks);

    /**
     * Pairs cannot be read a measurement at a time, so each distinct count has its own, by its id.
     * Few counts are large, so few of these grow.
     */
    final Long2ObjectMap<RowBuffers> ofPairs = new Long2ObjectOpenHashMap<>();
  }

  /**
   * A distinct count for which the task has met pairs.
   *
   * @param majorityLevel as it was then. Pairs from its cut up are dropped
   */
  private record DistinctCount(RowBuffers buffers, int majorityLevel, long cut) {}

  private final Schema schema;
  private final List<MeasurementRows> measurements;
  private final List<Input> inputs;
  private final Scratch scratch = SCRATCH.get();
  private final Block block = new Block();

  /** By their index in the schema. */
  private final @Nullable DistinctCount[] counts;

  private boolean hadRoom = true;

  /**
   * @param measurements by their index in the schema
   */
  RowWriter(Schema schema, List<MeasurementRows> measurements, List<Input> inputs) {
    this.schema = schema;
    this.measurements = measurements;
    this.inputs = inputs;
    counts = new DistinctCount[schema.size()];
  }

  /** Returns false if the pool had no room for some of the rows. */
  boolean writeAll() {
    // If this task throws, the next one must not find its rows.
    SCRATCH.remove();

    scratch.batch.clear(schema.size());
    for (int input = 0; input < inputs.size(); input++) {
      for (StoredFrame frame : inputs.get(input).frames) {
        if (!scratch.batch.hasRoomFor(frame)) {
          writeBlocks();
        }
        addFrame(frame, input);
      }
    }
    writeBlocks();
    inputs.forEach(input -> input.takeFromQuota(0));
    for (DistinctCount count : counts) {
      hadRoom &= count == null || count.buffers().close();
    }
    scratch.ofPairs.keySet().removeIf((long id) -> schema.indexOf(id) < 0);
    if (scratch.ofPairs.values().stream().mapToLong(RowBuffers::capacityWords).sum()
            + scratch.batch.capacityWords()
        <= MAX_KEPT_WORDS) {
      SCRATCH.set(scratch);
    }
    return hadRoom;
  }

  /** Writes its pairs, and leaves its blocks for {@link #writeBlocks}. */
  private void addFrame(StoredFrame frame, int number) {
    Input input = inputs.get(number);
    if (input.damaged) {
      return;
    }
    try {
      UnpackedPairs pairs =
          scratch
              .batch
              .add(frame, number, schema, input.reading, block)
              .pairs(id -> cutOf(schema.indexOf(id, input.reading)));
      for (int place = 0; place < pairs.measurements(); place++) {
        int index = schema.indexOf(pairs.id(place), input.reading);
        if (index >= 0) {
          addPairs(index, pairs, place, input);
        }
      }
      input.takeFromQuota(pairs.steps());
    } catch (BadFrameException e) {
      input.damaged = true;
    }
  }

  private long cutOf(int index) {
    return index < 0 ? Long.MAX_VALUE : distinctCount(index).cut();
  }

  private DistinctCount distinctCount(int index) {
    DistinctCount count = counts[index];
    if (count == null) {
      count = open(schema.measurement(index).id(), measurements.get(index));
      counts[index] = count;
    }
    return count;
  }

  private DistinctCount open(long id, MeasurementRows rows) {
    PairSampling sampling = rows.sampling;
    if (sampling == null) {
      throw new BadFrameException("pairs for a sum");
    }
    RowBuffers buffers = scratch.ofPairs.computeIfAbsent(id, _ -> new RowBuffers());
    buffers.open(rows);
    int level = rows.declared().majorityLevel();
    return new DistinctCount(buffers, level, level == 0 ? Long.MAX_VALUE : sampling.cut(level));
  }

  private void addPairs(int index, UnpackedPairs pairs, int place, Input input) {
    DistinctCount count = distinctCount(index);
    RowBuffers buffers = count.buffers();
    int end = pairs.first(place + 1);
    ListReading lists = input.relabelled(index);
    for (int from = pairs.first(place), to; from < end; from = to) {
      to = pairs.endOfKind(from, end);
      RowFormat format = formatOf(index, pairs, from, to, input.sender);
      if (lists == null) {
        writePairs(buffers, format, pairs, from, to, input.sender);
      } else {
        for (int pair = from; pair < to; pair++) {
          writeRelabelled(buffers, format, pairs, pair, input.sender, schema.layout(index), lists);
        }
      }
      input.count(to - from, (long) format.stride * (to - from));
    }
    int levelsBehind = Math.max(0, count.majorityLevel() - pairs.level(place));
    double sent =
        (end - pairs.first(place)) / (levelsBehind == 0 ? 1 : PairSampling.keptPart(levelsBehind));
    buffers.declarePack(
        input.sender, pairs.level(place), (int) Math.min(sent, Character.MAX_VALUE));
    input.count(0, 1);
  }

  /** The shortest for some pairs whose keys are of one kind. */
  private RowFormat formatOf(int index, UnpackedPairs pairs, int from, int to, int sender) {
    RowFormat usual = schema.usualFormat(index, pairs.isV6(from));
    if (pairs.keyBytes(from) != usual.keyBytes) {
      throw new BadFrameException(
          "a key that measurement " + schema.measurement(index).id() + " cannot have");
    }
    long couponBits = 0;
    for (int pair = from; pair < to; pair++) {
      couponBits |= pairs.coupon(pair);
    }
    return usual.fit(couponBits, sender) ? usual : schema.format(index, usual.widerShape());
  }

  private static void writePairs(
      RowBuffers buffers, RowFormat format, UnpackedPairs pairs, int from, int to, int sender) {
    int start = buffers.extend(format, to - from);
    long[] rows = buffers.wordsOf(format);
    for (int pair = from, at = start; pair < to; pair++, at += format.stride) {
      format.write(rows, at, pairs.keyWord(pair, 0), pairs.coupon(pair), sender);
    }
    for (int word = 1; word < format.keyWords; word++) {
      for (int pair = from, at = start + word; pair < to; pair++, at += format.stride) {
        rows[at] = pairs.keyWord(pair, word);
      }
    }
  }

  private static void writeRelabelled(
      RowBuffers buffers,
      RowFormat format,
      UnpackedPairs pairs,
      int pair,
      int sender,
      KeyLayout layout,
      ListReading lists) {
    ByteBuffer key =
        ByteBuffer.allocate((format.keyWords + 1) * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int word = 0; word < format.keyWords; word++) {
      key.putLong(pairs.keyWord(pair, word));
    }
    if (layout.relabel(key.array(), format.keyBytes, lists)) {
      int at = buffers.extend(format, 1);
      long[] rows = buffers.wordsOf(format);
      format.write(rows, at, key.getLong(0), pairs.coupon(pair), sender);
      key.rewind().asLongBuffer().get(1, rows, at + 1, format.keyWords - 1);
    }
  }

  /** Writes the blocks of the batch, and empties it. */
  private void writeBlocks() {
    for (int index = 0; index < schema.size(); index++) {
      LongArrayList entries = scratch.batch.blocksOf(index);
      if (!entries.isEmpty()) {
        writeBlocksOf(index, entries);
      }
    }
    scratch.batch.clear(schema.size());
  }

  private void writeBlocksOf(int index, LongArrayList entries) {
    FrameBatch batch = scratch.batch;
    scratch.ofBlocks.open(measurements.get(index));
    scratch.v4Reports.open(schema, index, false);
    scratch.v6Reports.open(schema, index, true);
    boolean isDistinct = schema.isDistinct(index);
    for (int i = 0; i < entries.size(); i++) {
      Input input = inputs.get(batch.open(entries.getLong(i), block));
      try {
        if (!input.damaged) {
          block.readHead();
          if (isDistinct) {
            addSummaryOfPairs(schema.measurement(index), input);
          } else {
            addSums(index, input);
          }
        }
      } catch (BadFrameException e) {
        input.damaged = true;
      }
    }
    scratch.v4Reports.writeRows();
    scratch.v6Reports.writeRows();
    hadRoom &= scratch.ofBlocks.close();
  }

  private void addSummaryOfPairs(Measurement measurement, Input input) {
    Summary summary = block.summary();
    if (block.scale() > PairSampling.MAX_LEVEL || block.reports().remaining() > 0) {
      throw new BadFrameException("not a block of the distinct count " + measurement.id());
    }
    // Counting one filter's coupons by the other's rule would be wrong by a quarter or more.
    if (summary != null && summary.lossyFilter() != measurement.lossyFilter()) {
      throw new BadFrameException(
          "measurement " + measurement.id() + " ran another duplicate filter");
    }
    input.count(0, scratch.ofBlocks.declareBlock(input.sender, (int) block.scale(), summary));
  }

  private int addSums(int index, Input input, SumColumns columns, int report, int most) {
    int added = columns.add(block, report, most, input.sender);
    ListReading lists = input.relabelled(index);
    if (lists != null) {
      columns.relabel(added, schema.layout(index), lists);
    }
    return added;
  }

  private void addSums(int index, Input input) {
    int v4 = 0;
    while (v4 < block.v4Reports()) {
      v4 += addSums(index, input, scratch.v4Reports, v4, block.v4Reports() - v4);
    }
    int v6 = 0;
    while (block.reports().remaining() > 0) {
      v6 += addSums(index, input, scratch.v6Reports, v4 + v6, Integer.MAX_VALUE);
    }
    int declared = scratch.ofBlocks.declareBlock(input.sender, 0, block.summary());
    input.count(
        v4 + v6, scratch.v4Reports.usualWords(v4) + scratch.v6Reports.usualWords(v6) + declared);
  }
}
