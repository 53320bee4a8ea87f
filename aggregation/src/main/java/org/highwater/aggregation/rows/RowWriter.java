package org.highwater.aggregation.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.frame.UnpackedPairs;
import org.jspecify.annotations.Nullable;

/** Decodes frames into the rows of their measurements. Used by one thread, for one task. */
final class RowWriter {
  /** A buffer is emptied at this size, while it is still in the core's cache. */
  private static final int FULL_WORDS = 1 << 14;

  /** A thread does not keep buffers that have grown beyond this in all, which is 16 MB. */
  private static final int MAX_KEPT_WORDS = 1 << 21;

  /** A measurement has a buffer for each shape, and this one for its declarations. */
  private static final int DECLARATIONS = RowFormat.SHAPES;

  private static final int BUFFERS_EACH = DECLARATIONS + 1;
  private static final ThreadLocal<List<RowBuffer>> BUFFERS =
      ThreadLocal.withInitial(ArrayList::new);

  /**
   * A thread's new rows of one measurement and shape, or its new declarations. A block has about 30
   * rows, which is too few to be worth a lock that other threads take.
   */
  private static final class RowBuffer {
    long[] words = {};
    int size;

    /** Returns {@link #words}, with room for so many more. */
    long[] reserve(int more) {
      if (words.length - size < more) {
        words = Arrays.copyOf(words, Math.max(2 * words.length, size + more));
      }
      return words;
    }
  }

  private final Schema schema;
  private final List<MeasurementRows> measurements;
  private final List<RowBuffer> buffers = BUFFERS.get();
  private final Block block = new Block();
  private int sender;
  private long words;
  private long steps;
  private boolean hadRoom = true;

  /**
   * @param measurements by their index in the schema
   */
  RowWriter(Schema schema, List<MeasurementRows> measurements) {
    this.schema = schema;
    this.measurements = measurements;
    // If this task throws, the next one must not find its rows.
    BUFFERS.remove();
    while (buffers.size() < BUFFERS_EACH * schema.size()) {
      buffers.add(new RowBuffer());
    }
  }

  /**
   * Returns how many reports the frame had. If it throws, some of them may have been written, so
   * the contribution must be left out of every answer.
   */
  int add(int ofSender, byte[] message) {
    sender = ofSender;
    int reports = 0;
    Frame frame = Frame.fromSwitch(message);
    UnpackedPairs pairs = frame.pairs(this::cutOf);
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

  /**
   * How much has been written, by no more than switches reckon with in {@link
   * Budgets#wordsOfReport}. The rows really take up to twice that.
   */
  long words() {
    return words;
  }

  /**
   * The {@linkplain UnpackedPairs#steps work} of all packs so far, whether or not they gave rows.
   */
  long steps() {
    return steps;
  }

  private long cutOf(long measurementId) {
    int index = schema.indexOf(measurementId);
    PairSampling sampling = index < 0 ? null : measurements.get(index).sampling;
    int level = sampling == null ? 0 : measurements.get(index).declared().majorityLevel();
    return sampling == null || level == 0 ? Long.MAX_VALUE : sampling.cut(level);
  }

  private int addPairs(int index, UnpackedPairs pairs, int place) {
    if (!schema.isDistinct(index)) {
      throw new BadFrameException("pairs for the sum " + pairs.id(place));
    }
    int end = pairs.first(place + 1);
    for (int pair = pairs.first(place); pair < end; ) {
      RowFormat format = schema.usualFormat(index, pairs.isV6(pair));
      if (pairs.keyBytes(pair) != format.keyBytes) {
        throw new BadFrameException("a key that measurement " + pairs.id(place) + " cannot have");
      }
      int first = pair;
      pair =
          format.fit(pairs.coupon(pair), sender)
              ? addLikePairs(index, format, pairs, pair, end)
              : addLikePairs(index, schema.format(index, format.widerShape()), pairs, pair, end);
      words += (long) format.stride * (pair - first);
    }
    int levelsBehind =
        Math.max(0, measurements.get(index).declared().majorityLevel() - pairs.level(place));
    double sent =
        (end - pairs.first(place)) / (levelsBehind == 0 ? 1 : PairSampling.keptPart(levelsBehind));
    RowBuffer declared = bufferWithRoom(index, DECLARATIONS);
    declared.reserve(1)[declared.size++] =
        DeclaredErrors.ofPack(
            sender, pairs.level(place), (int) Math.min(sent, Character.MAX_VALUE));
    words++;
    return end - pairs.first(place);
  }

  /** Adds pairs for as long as they suit the format, and returns the next. */
  private int addLikePairs(int index, RowFormat format, UnpackedPairs pairs, int first, int end) {
    RowBuffer buffer = bufferWithRoom(index, format.shape);
    long[] rows = buffer.reserve((end - first) * format.stride);
    int at = buffer.size;
    int pair = first;
    do {
      format.write(rows, at, pairs.keyWord(pair, 0), pairs.coupon(pair), sender);
      for (int word = 1; word < format.keyWords; word++) {
        rows[at + word] = pairs.keyWord(pair, word);
      }
      at += format.stride;
      pair++;
    } while (pair < end
        && pairs.isV6(pair) == format.v6
        && pairs.keyBytes(pair) == format.keyBytes
        && format.fit(pairs.coupon(pair), sender));
    buffer.size = at;
    return pair;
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
    int report = 0;
    while (report < block.v4Reports()) {
      report = addSums(index, schema.usualFormat(index, false), report, block.v4Reports());
    }
    while (block.reports().remaining() > 0) {
      RowFormat format = schema.usualFormat(index, true);
      if (format.keyBytes == Schema.NO_SUCH_KEY) {
        throw new BadFrameException("IPv6 reports for a key without addresses");
      }
      report = addSums(index, format, report, Integer.MAX_VALUE);
    }
    return report;
  }

  /** Adds at least one report of a family, and returns the next. */
  private int addSums(int index, RowFormat usual, int first, int end) {
    ByteSource source = block.reports();
    int stop = first + Math.min(end - first, FULL_WORDS / usual.stride);
    RowBuffer usualBuffer = bufferWithRoom(index, usual.shape);
    int report = first;
    do {
      // Reports whose count is left out are only a row of keys.
      int alike = Math.min(block.onesFrom(report), stop - report);
      alike =
          alike <= 1
              ? 1
              : usual.v6
                  ? Math.clamp(source.remaining() / Math.max(1, usual.keyBytes), 1, alike)
                  : alike;
      int keysAt = source.skip(alike * usual.keyBytes);
      long amount = amountOf(block.count(report));
      boolean fits = usual.fit(amount, sender);
      RowFormat format = fits ? usual : schema.format(index, usual.widerShape());
      addRows(
          format, fits ? usualBuffer : bufferWithRoom(index, format.shape), keysAt, alike, amount);
      report += alike;
    } while (report < stop && (!usual.v6 || source.remaining() > 0));
    words += (long) usual.stride * (report - first);
    return report;
  }

  private long amountOf(long count) {
    long amount = count * block.scale();
    // One that wrapped around would take from what other switches reported for the key.
    if ((Math.multiplyHigh(count, block.scale()) | (amount >>> 62)) != 0) {
      throw new BadFrameException("a report of 2^62 or more");
    }
    return amount;
  }

  /** Adds a row with this amount for each of so many keys that follow one another in the block. */
  private void addRows(RowFormat format, RowBuffer buffer, int keysAt, int count, long amount) {
    byte[] bytes = block.reports().array();
    int keyBytes = format.keyBytes;
    long[] rows = buffer.reserve(count * format.stride);
    int at = buffer.size;
    int end = at + count * format.stride;
    int keyAt = keysAt;
    do {
      format.write(
          rows,
          at,
          ByteSource.fixedAt(bytes, keyAt, Math.min(Long.BYTES, keyBytes)),
          amount,
          sender);
      for (int word = 1; word != format.keyWords; word++) {
        int done = word * Long.BYTES;
        rows[at + word] =
            ByteSource.fixedAt(bytes, keyAt + done, Math.min(Long.BYTES, keyBytes - done));
      }
      keyAt += keyBytes;
      at += format.stride;
    } while (at < end);
    buffer.size = end;
  }

  private void declare(int index, int level, @Nullable Summary summary) {
    if (level > 0 || summary != null) {
      RowBuffer buffer = bufferWithRoom(index, DECLARATIONS);
      int written =
          DeclaredErrors.write(
              buffer.reserve(DeclaredErrors.MAX_WORDS), buffer.size, sender, level, summary);
      buffer.size += written;
      words += written;
    }
  }

  private RowBuffer bufferWithRoom(int index, int shape) {
    RowBuffer buffer = buffers.get(index * BUFFERS_EACH + shape);
    if (buffer.size >= FULL_WORDS) {
      flush(buffer, index, shape);
    }
    return buffer;
  }

  private void flush(RowBuffer buffer, int index, int shape) {
    MeasurementRows to = measurements.get(index);
    hadRoom =
        hadRoom
            && (shape == DECLARATIONS
                ? to.declared().append(buffer.words, buffer.size)
                : to.append(schema.format(index, shape), buffer.words, buffer.size));
    buffer.size = 0;
  }

  /** Hands over the last rows. Returns false if the pool had no room for some of the task's. */
  boolean finish() {
    long kept = 0;
    for (int each = 0; each < buffers.size(); each++) {
      RowBuffer buffer = buffers.get(each);
      if (buffer.size > 0) {
        flush(buffer, each / BUFFERS_EACH, each % BUFFERS_EACH);
      }
      kept += buffer.words.length;
    }
    if (kept <= MAX_KEPT_WORDS) {
      BUFFERS.set(buffers);
    }
    return hadRoom;
  }
}
