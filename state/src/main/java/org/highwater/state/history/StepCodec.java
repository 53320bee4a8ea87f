package org.highwater.state.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.StoredKey;
import org.highwater.core.history.Point;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;

/**
 * The stored form of a step: one or more points, whose sum is the step's. A point has its keys'
 * texts in one sorted and compressed column, and then each key's lower end, width and estimate.
 *
 * <p>An instance reads steps, on one thread. It numbers keys from 0 as they first come.
 * Neighbouring steps mostly have the same keys, so it compares whole runs of a column with the last
 * one, and hashes only where they part.
 */
public final class StepCodec {
  private static final int ZSTD_LEVEL = 3;

  /** An estimate is stored as a place in its interval, in two bytes. */
  private static final int ESTIMATE_PLACES = 0xffff;

  /** Takes what a step holds. Each point's keys follow its head. */
  interface Visitor {
    void point(int epochs, long gaps, double delta, double unlistedUpper);

    void key(int number, double estimate, double lower, double upper);
  }

  private final List<String> texts = new ArrayList<>();
  private final Map<String, Integer> numbers = new HashMap<>();

  /**
   * The last column: compressed, plain, where each key begins and the last ends, and each key's
   * number.
   */
  private byte[] packed = {};

  private int packedLength;
  private byte[] column = {};
  private int[] starts = {0};
  private int[] columnNumbers = {};

  /** For a step and its plain column. Fresh arrays of this size would each miss the cache. */
  private byte[] content = {};

  private byte[] spare = {};

  /** By number, a key's place in the last column that had it. */
  private int[] places = {};

  public static ByteString write(List<Point> points) {
    ByteSink step = new ByteSink();
    for (Point point : points) {
      Map<byte[], ListedKey> sorted = new TreeMap<>(Arrays::compareUnsigned);
      point.keys().forEach(key -> sorted.put(StoredKey.write(key.key()).getBytes(UTF_8), key));
      ByteSink texts = new ByteSink();
      sorted.keySet().forEach(text -> texts.varint(text.length).append(text, 0, text.length));
      byte[] packed = Zstd.compress(texts.toArray(), ZSTD_LEVEL);
      step.varint(point.epochs())
          .varint(point.gaps())
          .fixed(Double.doubleToLongBits(point.delta()), Long.BYTES)
          .varint((long) Math.ceil(point.unlistedUpper()))
          .varint(sorted.size())
          .varint(packed.length)
          .append(packed, 0, packed.length);
      for (ListedKey key : sorted.values()) {
        long lower = (long) key.lower();
        long width = (long) Math.ceil(key.upper()) - lower;
        double place = (key.estimate() - lower) / Math.max(1, width);
        step.varint(lower)
            .varint(width)
            .fixed(Math.clamp(Math.round(place * ESTIMATE_PLACES), 0, ESTIMATE_PLACES), 2);
      }
    }
    return step.toByteString();
  }

  /** How many different keys it has read. */
  int keyCount() {
    return texts.size();
  }

  String text(int number) {
    return texts.get(number);
  }

  List<Object> key(int number) {
    return StoredKey.read(text(number));
  }

  /** -1 if no step has had it yet. */
  int numberOf(List<Object> key) {
    return numbers.getOrDefault(StoredKey.write(key), -1);
  }

  void read(ByteString step, Visitor visitor) {
    content = atLeast(content, step.size() + Long.BYTES);
    step.copyTo(content, 0);
    for (ByteSource source = new ByteSource(content).reset(content, 0, step.size());
        source.remaining() > 0; ) {
      visitor.point(
          (int) source.varint(),
          source.varint(),
          Double.longBitsToDouble(source.fixed(Long.BYTES)),
          (double) source.varint());
      readColumn(source);
      readValues(source, visitor);
    }
  }

  private void readValues(ByteSource source, Visitor visitor) {
    for (int number : columnNumbers) {
      long lower = source.wideVarint();
      long width = source.wideVarint();
      double estimate = lower + Math.rint((double) width * source.fixed(2) / ESTIMATE_PLACES);
      visitor.key(number, estimate, (double) lower, (double) (lower + width));
    }
  }

  private static byte[] atLeast(byte[] buffer, int length) {
    return buffer.length >= length ? buffer : new byte[length + length / 4];
  }

  private void readColumn(ByteSource source) {
    int count = source.varintUpTo(source.remaining());
    int length = source.varintUpTo(source.remaining());
    int from = source.skip(length);
    if (Arrays.equals(packed, 0, packedLength, source.array(), from, from + length)) {
      return;
    }
    packed = atLeast(packed, length);
    packedLength = length;
    System.arraycopy(source.array(), from, packed, 0, length);
    int plainLength = Math.toIntExact(Zstd.getFrameContentSize(packed, 0, length));
    spare = atLeast(spare, plainLength);
    if (count > 0) {
      Zstd.decompressByteArray(spare, 0, plainLength, packed, 0, length);
    }
    ByteSource plain = new ByteSource(spare).reset(spare, 0, plainLength);
    int[] newStarts = new int[count + 1];
    int[] newNumbers = new int[count];
    for (int key = 0, last = 0; key < count; ) {
      int same = Math.min(count - key, keysInCommon(last, plain));
      int shift = plain.position() - starts[last];
      for (int i = 0; i < same; i++) {
        newStarts[key + i] = starts[last + i] + shift;
      }
      System.arraycopy(columnNumbers, last, newNumbers, key, same);
      plain.skip(starts[last + same] - starts[last]);
      key += same;
      last += same;
      if (key < count) {
        newStarts[key] = plain.position();
        int size = plain.varintUpTo(plain.remaining());
        String text = new String(plain.array(), plain.skip(size), size, UTF_8);
        int number = numbers.computeIfAbsent(text, this::add);
        newNumbers[key++] = number;
        int place = number < places.length ? places[number] : -1;
        if (place >= last && place < columnNumbers.length && columnNumbers[place] == number) {
          last = place + 1;
        }
      }
    }
    newStarts[count] = plain.position();
    spare = column;
    column = plain.array();
    starts = newStarts;
    columnNumbers = newNumbers;
    if (places.length < texts.size()) {
      places = new int[2 * texts.size()];
    }
    for (int key = 0; key < count; key++) {
      places[newNumbers[key]] = key;
    }
  }

  /** How many of the last column's keys, from this place on, come next in a new column too. */
  private int keysInCommon(int last, ByteSource plain) {
    int from = starts[last];
    int differsAt =
        Arrays.mismatch(
            column,
            from,
            starts[columnNumbers.length],
            plain.array(),
            plain.position(),
            plain.position() + plain.remaining());
    int end = last;
    while (end < columnNumbers.length && (differsAt < 0 || starts[end + 1] <= from + differsAt)) {
      end++;
    }
    return end - last;
  }

  private int add(String text) {
    texts.add(text);
    return texts.size() - 1;
  }
}
