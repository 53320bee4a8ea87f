package org.highwater.agent.classify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;
import org.junit.jupiter.api.Test;

class ClassifierTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** Few values, among them both ends, so that prefixes nest, touch and wrap. */
  private long word() {
    long[] words = {0, -1, 1, Long.MIN_VALUE, Long.MAX_VALUE, 0x0a00_0000_0a01_0200L, 0x0a01_02ffL};
    return words[random.nextInt(words.length)]
        ^ (random.nextInt(3) == 0 ? 1L << random.nextInt(64) : 0);
  }

  private int small(int limit) {
    return random.nextBoolean() ? random.nextInt(8) : limit - random.nextInt(8);
  }

  private <T> List<T> some(Supplier<T> maker) {
    return Stream.generate(maker).limit(Math.max(0, random.nextInt(6) - 3)).toList();
  }

  private Prefix prefix() {
    boolean v6 = random.nextBoolean();
    return new Prefix(v6, word(), word(), random.nextInt(v6 ? 129 : 33));
  }

  private Range range(int limit) {
    int a = small(limit);
    int b = small(limit);
    return new Range(Math.min(a, b), Math.max(a, b));
  }

  private Filter filter() {
    int mask = random.nextInt(3) == 0 ? random.nextInt(512) & random.nextInt() : 0;
    return new Filter(
        some(this::prefix),
        some(this::prefix),
        some(() -> range(65_535)),
        some(() -> range(65_535)),
        some(() -> range(255)),
        mask,
        mask & random.nextInt(512));
  }

  private static boolean matches(Filter filter, RecordBatch batch) {
    long header = batch.header[0];
    boolean v6 = Header.isV6(header);
    return any(filter.srcIp(), prefix -> prefix.contains(v6, batch.srcHigh[0], batch.srcLow[0]))
        && any(filter.dstIp(), prefix -> prefix.contains(v6, batch.dstHigh[0], batch.dstLow[0]))
        && any(filter.srcPort(), range -> range.contains(Header.srcPort(header)))
        && any(filter.dstPort(), range -> range.contains(Header.dstPort(header)))
        && any(filter.proto(), range -> range.contains(Header.proto(header)))
        && (Header.tcpFlags(header) & filter.flagMask()) == filter.flagValue();
  }

  private static <T> boolean any(List<T> values, Predicate<T> test) {
    return values.isEmpty() || values.stream().anyMatch(test);
  }

  @Test
  void agreesWithTryingEachFilter() {
    for (int count : new int[] {0, 1, 64, 65, 400, 4_200}) {
      List<Filter> filters = Stream.generate(this::filter).limit(count).toList();
      Classifier classifier = new Classifier(filters);
      assertThat(classifier.classes()).isLessThanOrEqualTo(192 + count * 5 / 4);
      Classifier.Scratch scratch = new Classifier.Scratch();
      for (int trial = 0; trial < 2_000; trial++) {
        boolean v6 = random.nextBoolean();
        long high = v6 ? -1 : 0;
        long low = v6 ? -1 : 0xffff_ffffL;
        long header =
            Header.of(v6, small(65_535), small(65_535), small(255), random.nextInt(4_096));
        RecordBatch batch = new RecordBatch();
        batch.add(0, word() & high, word() & low, word() & high, word() & low, header, 1, 1);

        BitSet found = new BitSet();
        classifier.classify(
            batch,
            0,
            1,
            scratch,
            (hits, size) ->
                IntStream.of(hits)
                    .limit(size)
                    .flatMap(hit -> classifier.filtersOf(hit >>> 8))
                    .forEach(found::flip));
        int[] actual = found.stream().toArray();
        assertThat(actual)
            .isEqualTo(
                IntStream.range(0, count).filter(i -> matches(filters.get(i), batch)).toArray());
      }
    }
  }
}
