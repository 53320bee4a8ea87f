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
 * Neighbouring steps mostly have the same keys, so it compares a column with the last one, and
 * seldom hashes.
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

  /** The last column: compressed, plain, where each key's text lies, and each key's number. */
  private byte[] packed = {};

  private byte[] column = {};
  private int[] bounds = {};
  private int[] columnNumbers = {};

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

  List<Object> key(int number) {
    return StoredKey.read(texts.get(number));
  }

  /** -1 if no step has had it yet. */
  int numberOf(List<Object> key) {
    return numbers.getOrDefault(StoredKey.write(key), -1);
  }

  void read(ByteString step, Visitor visitor) {
    for (ByteSource source = new ByteSource(step.toByteArray()); source.remaining() > 0; ) {
      visitor.point(
          (int) source.varint(),
          source.varint(),
          Double.longBitsToDouble(source.fixed(Long.BYTES)),
          (double) source.varint());
      readColumn(source);
      for (int number : columnNumbers) {
        long lower = source.varint();
        long width = source.varint();
        double estimate = lower + Math.rint((double) width * source.fixed(2) / ESTIMATE_PLACES);
        visitor.key(number, estimate, (double) lower, (double) (lower + width));
      }
    }
  }

  private void readColumn(ByteSource source) {
    int count = source.varintUpTo(source.remaining());
    int length = source.varintUpTo(source.remaining());
    int from = source.skip(length);
    if (Arrays.equals(packed, 0, packed.length, source.array(), from, from + length)) {
      return;
    }
    packed = Arrays.copyOfRange(source.array(), from, from + length);
    ByteSource plain = new ByteSource(count == 0 ? new byte[0] : Zstd.decompress(packed));
    int[] newBounds = new int[2 * count];
    int[] newNumbers = new int[count];
    for (int key = 0, last = 0; key < count; key++) {
      int size = plain.varintUpTo(plain.remaining());
      int start = plain.skip(size);
      newBounds[2 * key] = start;
      newBounds[2 * key + 1] = start + size;
      int order = -1;
      while (last < columnNumbers.length && order < 0) {
        order =
            Arrays.compareUnsigned(
                column, bounds[2 * last], bounds[2 * last + 1], plain.array(), start, start + size);
        last += order <= 0 ? 1 : 0;
      }
      newNumbers[key] =
          order == 0
              ? columnNumbers[last - 1]
              : numbers.computeIfAbsent(new String(plain.array(), start, size, UTF_8), this::add);
    }
    column = plain.array();
    bounds = newBounds;
    columnNumbers = newNumbers;
  }

  private int add(String text) {
    texts.add(text);
    return texts.size() - 1;
  }
}
