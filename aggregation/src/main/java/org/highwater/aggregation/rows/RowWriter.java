package org.highwater.aggregation.rows;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.aggregation.store.Arena;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.frame.UnpackedPairs;
import org.jspecify.annotations.Nullable;

/**
 * Decodes frames into one {@link RowBatch}. Runs are first written in the order of the frames, to a
 * buffer that each thread keeps, and then copied to pooled chunks by measurement and partition.
 */
final class RowWriter {
  /** Enough for a usual batch. A buffer that had to grow beyond this is not kept. */
  private static final int BUFFER_WORDS = 1 << 19;

  /** A run takes about as long to start as eight rows to read, so partitions leave it that long. */
  private static final int MIN_RUN_WORDS = 8;

  private static final ThreadLocal<long[]> BUFFER =
      ThreadLocal.withInitial(() -> new long[2 * Runs.MAX_WORDS]);

  private static final ThreadLocal<long[]> PARTITIONED = ThreadLocal.withInitial(() -> new long[0]);

  private final Schema schema;
  private final Block block = new Block();

  /**
   * For each finished run: twice its measurement's index, plus 1 unless it is a declaration; and
   * where its header is in the buffer.
   */
  private final IntArrayList runLists = new IntArrayList();

  private final IntArrayList runStarts = new IntArrayList();
  private long[] buffer = BUFFER.get();
  private int size;
  private long steps;

  private int contribution;
  private int list;
  private int shape;

  /** Of the open run; -1 if there is none. */
  private int runStart = -1;

  RowWriter(Schema schema) {
    this.schema = schema;
  }

  /**
   * Returns how many reports the frame had. If it throws, some of them may have been written, so
   * the contribution must be left out of every answer.
   */
  int add(int ofContribution, byte[] message) {
    contribution = ofContribution;
    runStart = -1;
    int reports = 0;
    Frame frame = Frame.fromSwitch(message);
    UnpackedPairs pairs = frame.pairs();
    steps += pairs.steps();
    for (int place = 0; place < pairs.measurements(); place++) {
      int index = schema.indexOf(pairs.id(place));
      reports += index >= 0 ? addPairs(index, pairs, place) : 0;
    }
    for (long shards = frame.sections(); shards != 0; shards &= shards - 1) {
      block.open(frame, Long.numberOfTrailingZeros(shards));
      while (block.skipToNext()) {
        int index = schema.indexOf(block.measurement());
        if (index >= 0) {
          block.readHead();
          reports += addBlock(index);
        }
      }
    }
    return reports;
  }

  /** How much has been written. */
  int words() {
    return size;
  }

  /**
   * The {@linkplain UnpackedPairs#steps work} of all packs so far, whether or not they gave rows.
   */
  long steps() {
    return steps;
  }

  private int addPairs(int index, UnpackedPairs pairs, int place) {
    if (!schema.isDistinct(index)) {
      throw new BadFrameException("pairs for the sum " + pairs.id(place));
    }
    list = 2 * index + 1;
    int v4Bytes = schema.keyBytes(index, false);
    int v6Bytes = schema.keyBytes(index, true);
    for (int pair = pairs.first(place), end = pairs.first(place + 1); pair < end; pair++) {
      boolean v6 = pairs.isV6(pair);
      int keyBytes = pairs.keyBytes(pair);
      if (keyBytes != (v6 ? v6Bytes : v4Bytes)) {
        throw new BadFrameException("a key that measurement " + pairs.id(place) + " cannot have");
      }
      int at = addRow(v6, keyBytes, pairs.keyWord(pair, 0), pairs.coupon(pair));
      for (int word = 1; Long.BYTES * word < keyBytes; word++) {
        buffer[at + word] = pairs.keyWord(pair, word);
      }
    }
    endRun(0);
    declare(index, pairs.level(place), null);
    return pairs.first(place + 1) - pairs.first(place);
  }

  private int addBlock(int index) {
    if (!schema.isDistinct(index)) {
      int reports = addSums(index);
      declare(index, 0, block.summary());
      return reports;
    }
    Summary summary = block.summary();
    if (block.scale() > PairSampling.MAX_LEVEL || block.reports().remaining() > 0) {
      throw new BadFrameException("not a block of the distinct count " + block.measurement());
    }
    // Counting one filter's coupons by the other's rule would be wrong by a quarter or more.
    if (summary != null && summary.lossyFilter() != schema.measurement(index).lossyFilter()) {
      throw new BadFrameException(
          "measurement " + block.measurement() + " ran another duplicate filter");
    }
    declare(index, (int) block.scale(), summary);
    return 0;
  }

  private int addSums(int index) {
    list = 2 * index + 1;
    ByteSource source = block.reports();
    byte[] bytes = source.array();
    int report = 0;
    for (; report < block.v4Reports() || source.remaining() > 0; report++) {
      boolean v6 = report >= block.v4Reports();
      int keyBytes = schema.keyBytes(index, v6);
      if (keyBytes == Schema.NO_SUCH_KEY) {
        throw new BadFrameException("IPv6 reports for a key without addresses");
      }
      int keyAt = source.skip(keyBytes);
      long count = block.count(report);
      long amount = count * block.scale();
      // One that wrapped around would take from what other switches reported for the key.
      if ((Math.multiplyHigh(count, block.scale()) | (amount >>> 62)) != 0) {
        throw new BadFrameException("a report of 2^62 or more");
      }
      long first = ByteSource.fixedAt(bytes, keyAt, Math.min(Long.BYTES, keyBytes));
      int at = addRow(v6, keyBytes, first, amount);
      for (int done = Long.BYTES; done < keyBytes; done += Long.BYTES) {
        buffer[at + done / Long.BYTES] =
            ByteSource.fixedAt(bytes, keyAt + done, Math.min(Long.BYTES, keyBytes - done));
      }
    }
    endRun(0);
    return report;
  }

  /** Returns where the row begins. The caller writes any words of the key after its first. */
  private int addRow(boolean v6, int keyBytes, long firstWord, long value) {
    int keyWords = Schema.keyWords(keyBytes);
    int wanted = v6 ? Runs.V6 : keyBytes <= 4 && value >>> 32 == 0 ? Runs.NARROW : Runs.V4;
    if (runStart < 0 || wanted != shape || size - runStart + keyWords >= Runs.MAX_WORDS) {
      endRun(0);
      beginRun(wanted);
    }
    int at = size;
    if (wanted == Runs.NARROW) {
      buffer[size++] = (firstWord << 32) | value;
    } else {
      buffer[at] = firstWord;
      buffer[at + keyWords] = value;
      size += keyWords + 1;
    }
    return at;
  }

  private void declare(int index, int level, @Nullable Summary summary) {
    if (level > 0 || summary != null) {
      list = 2 * index;
      beginRun(Runs.DECLARATION);
      if (summary != null) {
        Runs.write(summary, buffer, size);
        size += Runs.SUMMARY_WORDS;
      }
      endRun(level);
    }
  }

  private void beginRun(int ofShape) {
    if (buffer.length - size <= Runs.MAX_WORDS) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
      if (buffer.length <= BUFFER_WORDS) {
        BUFFER.set(buffer);
      }
    }
    shape = ofShape;
    runStart = size++;
  }

  private void endRun(int level) {
    if (runStart >= 0) {
      buffer[runStart] = Runs.header(contribution, shape, level, size - runStart - 1);
      runLists.add(list);
      runStarts.add(runStart);
      runStart = -1;
    }
  }

  /** Returns null if the pool has no room for it. */
  @Nullable RowBatch finish(Arena arena) {
    // Links the runs of each measurement's declarations, and of its rows, into a list.
    int[] first = new int[2 * schema.size()];
    int[] next = new int[runStarts.size()];
    Arrays.fill(first, -1);
    for (int run = next.length - 1; run >= 0; run--) {
      next[run] = first[runLists.getInt(run)];
      first[runLists.getInt(run)] = run;
    }
    Output output = new Output(arena);
    int[] firstSections = new int[schema.size() + 1];
    IntArrayList starts = new IntArrayList();
    for (int each = 0; each < first.length; each++) {
      starts.clear();
      int words = 0;
      for (int run = first[each]; run >= 0; run = next[run]) {
        starts.add(runStarts.getInt(run));
        words += Runs.wordsAfter(buffer[runStarts.getInt(run)]);
      }
      int partitions = each % 2 == 0 ? 1 : partitionsFor(words, starts.size());
      if (partitions > 1) {
        partition(each / 2, starts, words, partitions, output);
      } else {
        for (int run = 0; run < starts.size(); run++) {
          int at = starts.getInt(run);
          output.addRun(buffer[at], buffer, at + 1);
        }
        output.endSection();
      }
      firstSections[each / 2 + 1] = output.starts.size() - 1;
    }
    return output.full
        ? null
        : new RowBatch(
            output.chunks.toArray(long[][]::new), output.starts.toIntArray(), firstSections);
  }

  /** Rounds up where a merge rounds down, so that a merge seldom wants more than a batch has. */
  private int partitionsFor(int words, int runs) {
    long byShare = 2L * Partitioner.MAX_PARTITIONS * words / Math.max(1, size);
    return Partitioner.atMost(Math.min(byShare, words / Math.max(1, runs) / MIN_RUN_WORDS));
  }

  /** Sorts each run's rows by partition, and then copies each partition's part of every run. */
  private void partition(
      int measurement, IntArrayList starts, int words, int partitions, Output output) {
    long[] sorted = PARTITIONED.get().length < words ? new long[buffer.length] : PARTITIONED.get();
    if (sorted.length <= BUFFER_WORDS) {
      PARTITIONED.set(sorted);
    }
    // Run r's rows of partition p will begin at bounds[r * partitions + p].
    int[] bounds = new int[starts.size() * partitions + 1];
    byte[] ofRow = new byte[Runs.MAX_WORDS];
    for (int run = 0; run < starts.size(); run++) {
      sortRun(measurement, starts.getInt(run), partitions, ofRow, sorted, bounds, run * partitions);
    }
    for (int partition = 0; partition < partitions; partition++) {
      for (int run = 0, at = partition; run < starts.size(); run++, at += partitions) {
        if (bounds[at + 1] > bounds[at]) {
          long header = Runs.withWords(buffer[starts.getInt(run)], bounds[at + 1] - bounds[at]);
          output.addRun(header, sorted, bounds[at]);
        }
      }
      output.endSection();
    }
  }

  /** A counting sort. It keeps the order within a partition, where a key's rows are together. */
  private void sortRun(
      int measurement,
      int start,
      int partitions,
      byte[] ofRow,
      long[] sorted,
      int[] bounds,
      int firstBound) {
    long[] words = buffer;
    int length = Runs.wordsAfter(words[start]);
    int keyWords = schema.keyWords(measurement, Runs.shapeOf(words[start]));
    Partitioner partitioner = schema.partitioner();
    int ends = firstBound + 1;
    for (int at = 0; at < length; at += keyWords + 1) {
      ofRow[at] = (byte) partitioner.of(words, start + 1 + at, keyWords, partitions);
      bounds[ends + ofRow[at]] += keyWords + 1;
    }
    // Each partition's end starts at its beginning, and moves up as its rows are copied.
    for (int partition = 0, position = bounds[firstBound]; partition < partitions; partition++) {
      int partitionWords = bounds[ends + partition];
      bounds[ends + partition] = position;
      position += partitionWords;
    }
    for (int at = 0; at < length; at += keyWords + 1) {
      int to = bounds[ends + ofRow[at]];
      bounds[ends + ofRow[at]] = to + keyWords + 1;
      sorted[to] = words[start + 1 + at];
      for (int word = 1; word <= keyWords; word++) {
        sorted[to + word] = words[start + 1 + at + word];
      }
    }
  }

  /** The chunks and sections of a batch that is being written. */
  private static final class Output {
    final List<long[]> chunks = new ArrayList<>();
    final IntArrayList starts = IntArrayList.of(0);

    /** Whether the pool has refused a chunk, after which nothing is written. */
    boolean full;

    private final Arena arena;
    private long @Nullable [] chunk;
    private int used = ChunkPool.CHUNK_WORDS;

    Output(Arena arena) {
      this.arena = arena;
    }

    void addRun(long header, long[] words, int from) {
      int length = Runs.wordsAfter(header);
      if (used + length < ChunkPool.CHUNK_WORDS || nextChunk()) {
        requireNonNull(chunk)[used] = header;
        System.arraycopy(words, from, chunk, used + 1, length);
        used += 1 + length;
      }
    }

    private boolean nextChunk() {
      if (used < ChunkPool.CHUNK_WORDS) {
        requireNonNull(chunk)[used] =
            Runs.header(0, Runs.PADDING, 0, ChunkPool.CHUNK_WORDS - used - 1);
        used = ChunkPool.CHUNK_WORDS;
      }
      chunk = full ? null : arena.takeWords();
      full = chunk == null;
      if (!full) {
        chunks.add(chunk);
        used = 0;
      }
      return !full;
    }

    void endSection() {
      starts.add((chunks.size() - 1) * ChunkPool.CHUNK_WORDS + used);
    }
  }
}
