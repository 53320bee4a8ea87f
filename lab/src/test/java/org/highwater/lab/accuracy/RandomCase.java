package org.highwater.lab.accuracy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.highwater.core.flow.Header;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.query.Threshold;
import org.highwater.lab.accuracy.Pipeline.Row;

/** Skewed traffic of both families, and queries of every form whose filters and thresholds bite. */
final class RandomCase {
  final List<List<Row>> switches = new ArrayList<>();
  final List<Row> rows = new ArrayList<>();

  private final Random random;
  private final long[] homes;

  RandomCase(long seed, int switchCount, int records) {
    random = new Random(seed);
    // Both ends of the address space, where intervals wrap around.
    homes = new long[] {0, -1, random.nextLong(), random.nextLong(), random.nextLong()};
    Stream.generate(ArrayList<Row>::new).limit(switchCount).forEach(switches::add);
    int weightBits = 1 + random.nextInt(20);
    for (int i = 0; i < records; i++) {
      Row row = i > 0 && random.nextInt(4) == 0 ? rows.get(skewed(i)) : row(weightBits);
      rows.add(row);
      switches.get(skewed(switchCount)).add(row);
    }
  }

  private Row row(int weightBits) {
    boolean v6 = random.nextInt(3) == 0;
    long header = Header.of(v6, port(), port(), pick(6, 6, 17, 0, 255), pick(2, 18, 16, 0xfff));
    long packets = skewed(1 << weightBits) + (random.nextInt(50) == 0 ? 0L : 1L);
    long bytes = packets * random.nextInt(1_500);
    return v6
        ? new Row(word(), word(), word(), word(), header, packets, bytes)
        : new Row(0, word() & 0xffff_ffffL, 0, word() & 0xffff_ffffL, header, packets, bytes);
  }

  private long word() {
    return homes[skewed(homes.length)] ^ (long) skewed(1 << 12) << pick(0, 0, 0, 9, 20, 52);
  }

  private int port() {
    return random.nextBoolean() ? skewed(1 << 16) : 0xffff - skewed(1 << 8);
  }

  /** Below the limit, and uniform in its logarithm. */
  private int skewed(int limit) {
    return (int) Math.pow(limit + 1, random.nextDouble()) - 1;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** A query whose threshold is still to be chosen. */
  Query shape() {
    Measure measure = pick(Measure.BYTES, Measure.PACKETS, Measure.distinct(parts()));
    return new Query("", parts(), measure, filter(), Threshold.absolute(1), 0.1, 1e-9);
  }

  /** The same measurement, with a threshold at or near some key's true value. */
  Query near(Query shape, NaiveCount truth) {
    List<Long> values = truth.values.values().stream().sorted(Collections.reverseOrder()).toList();
    long key = values.isEmpty() ? 1 : Math.max(1, values.get(skewed(values.size())));
    double value = key * pick(1.0, 1.0, 0.5 + random.nextDouble());
    Threshold kind =
        pick(Threshold.absolute(1), Threshold.shareOfTotal(1), Threshold.shareOfMatched(1));
    double share = value / (kind instanceof Threshold.ShareOfTotal ? truth.whole : truth.matched);
    Threshold threshold =
        shape.measure().isDistinct() || kind instanceof Threshold.Absolute || share >= 1
            ? Threshold.absolute(value)
            : kind.withValue(share);
    double epsilon = pick(0.001, 0.02, 0.1, 0.25, 0.5, 0.95);
    return new Query(
        "", shape.key(), shape.measure(), shape.filter(), threshold, epsilon, shape.delta());
  }

  private List<KeyPart> parts() {
    List<Field> fields = new ArrayList<>(EnumSet.range(Field.SRC_IP, Field.PROTO));
    Collections.shuffle(fields, random);
    return fields.stream()
        .limit(1 + skewed(fields.size()))
        .map(
            field ->
                field.isAddress() && random.nextBoolean()
                    ? KeyPart.prefix(field, length(false), length(true))
                    : KeyPart.whole(field))
        .toList();
  }

  private int length(boolean v6) {
    return v6
        ? pick(0, 63, 64, 65, 128, random.nextInt(129), random.nextInt(129))
        : pick(0, 24, 32, random.nextInt(33), random.nextInt(33));
  }

  private Filter filter() {
    int mask = pick(0, 0, 0, 0, 18, 0x102);
    return new Filter(
        some(this::prefix),
        some(this::prefix),
        some(() -> range(port(), port())),
        some(() -> range(port(), port())),
        some(() -> range(pick(0, 6, 17), pick(6, 17, 255))),
        mask,
        mask & pick(2, 18, 0));
  }

  private <T> List<T> some(Supplier<T> next) {
    return Stream.generate(next).limit(pick(0, 0, 0, 0, 0, 0, 0, 1, 4)).toList();
  }

  private Prefix prefix() {
    boolean v6 = random.nextBoolean();
    return new Prefix(v6, word(), word(), length(v6));
  }

  private static Range range(int one, int other) {
    return new Range(Math.min(one, other), Math.max(one, other));
  }
}
