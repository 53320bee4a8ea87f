package org.highwater.agent.classify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Negations;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;
import org.highwater.core.query.WideRange;
import org.junit.jupiter.api.Tag;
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

  private static boolean matches(Filter filter, RecordBatch batch, int row) {
    long header = batch.header[row];
    boolean v6 = Header.isV6(header);
    return any(filter.srcIp(), prefix -> prefix.contains(v6, batch.srcHigh[row], batch.srcLow[row]))
        && any(filter.dstIp(), prefix -> prefix.contains(v6, batch.dstHigh[row], batch.dstLow[row]))
        && any(filter.srcPort(), range -> range.contains(Header.srcPort(header)))
        && any(filter.dstPort(), range -> range.contains(Header.dstPort(header)))
        && any(filter.proto(), range -> range.contains(Header.proto(header)))
        && (Header.tcpFlags(header) & filter.flagMask()) == filter.flagValue();
  }

  private static <T> boolean any(List<T> values, Predicate<T> test) {
    return values.isEmpty() || values.stream().anyMatch(test);
  }

  /** Many close prefixes put a table before the search, and several intervals in one bucket. */
  @Test
  void findsCrowdedPrefixesInWholeBatches() {
    for (int spread : new int[] {3, 12, 30}) {
      boolean v6 = spread != 12;
      Supplier<long[]> address =
          () -> {
            long near = 0x2a00_0000L + random.nextLong(1L << spread);
            return v6 ? new long[] {near << (64 - 30 - spread / 2), word()} : new long[] {0, near};
          };
      List<Filter> filters = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        long[] at = address.get();
        Prefix prefix =
            new Prefix(v6, at[0], at[1], v6 ? random.nextInt(20, 129) : random.nextInt(22, 33));
        filters.add(new Filter(List.of(), List.of(prefix), List.of(), List.of(), List.of(), 0, 0));
      }
      RecordBatch batch = new RecordBatch();
      while (!batch.isFull()) {
        Prefix own = filters.get(batch.size).dstIp().get(0);
        long[] at = random.nextBoolean() ? address.get() : new long[] {own.high(), own.low()};
        batch.add(0, 0, 0, at[0], at[1], Header.of(v6, 0, 0, 0, 0), 1, 1);
      }

      List<BitSet> found = classify(new Classifier(filters), batch);
      for (int row = 0; row < batch.size; row++) {
        assertThat(found.get(row)).isEqualTo(matching(filters, batch, row));
      }
    }
  }

  private static List<BitSet> classify(Classifier classifier, RecordBatch batch) {
    List<BitSet> found = Stream.generate(BitSet::new).limit(batch.size).toList();
    classifier.classify(
        batch,
        0,
        batch.size,
        new Classifier.Scratch(),
        (hits, count) ->
            IntStream.of(hits)
                .limit(count)
                .forEach(
                    hit -> classifier.filtersOf(hit >>> 8).forEach(found.get(hit & 0xff)::flip)));
    return found;
  }

  private static BitSet matching(List<Filter> filters, RecordBatch batch, int row) {
    BitSet all = new BitSet();
    IntStream.range(0, filters.size())
        .filter(i -> matches(filters.get(i), batch, row))
        .forEach(all::set);
    return all;
  }

  /** As large a plan as is admitted, whose filters all cross. Most need bit vectors. */
  @Test
  void decidesTheLargestPlanOfFiltersThatCross() {
    List<Filter> filters = crossing(2_500, 10);
    RecordBatch batch = new RecordBatch();
    while (!batch.isFull()) {
      Filter own = filters.get(random.nextInt(filters.size()));
      long address = own.dstIp().get(random.nextInt(10)).low() + random.nextInt(300);
      int flags = random.nextInt(1 << 16);
      batch.add(0, 0, 0, 0, address, Header.of(false, 0, random.nextInt(1 << 16), 6, flags), 1, 1);
    }

    List<BitSet> found = classify(new Classifier(filters), batch);
    for (int row = 0; row < batch.size; row++) {
      assertThat(found.get(row)).isEqualTo(matching(filters, batch, row));
    }
  }

  /** Each has a flag, and so many ranges of ports, and as many prefixes of which one is wide. */
  List<Filter> crossing(int count, int entries) {
    List<Filter> filters = new ArrayList<>();
    while (filters.size() < count) {
      List<Prefix> prefixes =
          IntStream.range(0, entries)
              .mapToObj(n -> new Prefix(false, 0, random.nextLong(0xffff_0000L), n == 0 ? 1 : 24))
              .toList();
      List<Range> ports =
          IntStream.generate(() -> random.nextInt(60_000))
              .limit(entries)
              .mapToObj(low -> new Range(low, low + 40_000 / (entries + 8)))
              .toList();
      int flag = 1 << random.nextInt(16);
      filters.add(new Filter(List.of(), prefixes, List.of(), ports, List.of(), flag, flag));
    }
    return filters;
  }

  /** From one group to bit vectors, with every kind of field. */
  @Test
  void agreesOnInterfacesAndLabelsToo() {
    for (int count : new int[] {1, 3, 20, 150, 1_500}) {
      Map<Prefix, String> entries = new HashMap<>();
      IntStream.range(0, 30).forEach(n -> entries.put(prefix(), "label" + random.nextInt(5)));
      List<Filter> filters = Stream.generate(this::wideFilter).limit(count).toList();
      RecordBatch batch = new RecordBatch();
      while (!batch.isFull()) {
        boolean v6 = random.nextBoolean();
        long high = v6 ? -1 : 0;
        long low = v6 ? -1 : 0xffff_ffffL;
        long header = Header.of(v6, small(65_535), small(65_535), small(255), random.nextInt(512));
        batch.add(0, word() & high, word() & low, word() & high, word() & low, header, 1, 1);
        batch.setLastInIf(anInterface());
      }

      List<BitSet> found =
          classify(new Classifier(filters, Map.of("list", PrefixList.of(entries))), batch);
      for (int row = 0; row < batch.size; row++) {
        BitSet expected = matching(filters, batch, row);
        long inIf = Integer.toUnsignedLong(batch.inIf[row]);
        boolean v6 = Header.isV6(batch.header[row]);
        Optional<String> src = label(entries, v6, batch.srcHigh[row], batch.srcLow[row]);
        Optional<String> dst = label(entries, v6, batch.dstHigh[row], batch.dstLow[row]);
        for (int i = 0; i < count; i++) {
          boolean holds =
              any(filters.get(i).numbers(Field.IN_IF), at -> at.low() <= inIf && inIf <= at.high());
          for (ListCondition each : filters.get(i).lists()) {
            Optional<String> label = each.field() == Field.SRC_IP ? src : dst;
            holds &= label.isPresent() && any(each.labels(), label.get()::equals);
          }
          expected.set(i, holds && expected.get(i));
        }
        assertThat(found.get(row)).isEqualTo(expected);
      }
    }
  }

  @Test
  void aRecordThatIsRecognizedAsLikeAnExampleMatchesTheSameFilters() {
    int recognized = 0;
    for (int trial = 0; trial < 300; trial++) {
      Map<Prefix, String> entries = new HashMap<>();
      IntStream.range(0, 5).forEach(n -> entries.put(prefix(), "label" + random.nextInt(5)));
      List<Filter> filters = Stream.generate(this::wideFilter).limit(1 + trial % 12).toList();
      List<Filter> narrow = filters.stream().map(this::onOneField).toList();
      Classifier classifier =
          new Classifier(trial % 2 == 0 ? filters : narrow, Map.of("list", PrefixList.of(entries)));
      RecordBatch batch = variantsOfOneRecord();
      List<BitSet> found = classify(classifier, batch);
      long[] marks = new long[batch.size];

      classifier.likenessTo(batch, 0).forEach(each -> each.markOthers(batch, marks));

      assertThat(marks[0]).as("the example itself").isNotNegative();
      for (int row = 1; row < batch.size; row++) {
        if (marks[row] >= 0) {
          assertThat(found.get(row)).isEqualTo(found.getFirst());
          recognized++;
        }
      }
    }
    assertThat(recognized).isGreaterThan(300 * RecordBatch.CAPACITY / 2);
  }

  private Filter onOneField(Filter filter) {
    return random.nextBoolean()
        ? new Filter(List.of(prefix()), List.of(), List.of(), List.of(), List.of(), 0, 0)
        : new Filter(List.of(), List.of(), List.of(), filter.dstPort(), filter.proto(), 0, 0);
  }

  /** Each differs from the first in one field. */
  private RecordBatch variantsOfOneRecord() {
    RecordBatch batch = new RecordBatch();
    long[] first = new long[10];
    Arrays.setAll(first, this::fieldValue);
    while (!batch.isFull()) {
      long[] own = first.clone();
      int field = random.nextInt(own.length);
      own[field] = batch.size == 0 ? own[field] : fieldValue(field);
      boolean v6 = own[4] == 1;
      long high = v6 ? -1 : 0;
      long low = v6 ? -1 : 0xffff_ffffL;
      long header = Header.of(v6, (int) own[5], (int) own[6], (int) own[7], (int) own[8]);
      batch.add(0, own[0] & high, own[1] & low, own[2] & high, own[3] & low, header, 1, 1);
      batch.setLastInIf(own[9]);
    }
    return batch;
  }

  private long fieldValue(int field) {
    return switch (field) {
      case 4 -> random.nextInt(2);
      case 5, 6 -> small(65_535);
      case 7 -> small(255);
      case 8 -> random.nextInt(512);
      case 9 -> anInterface();
      default -> word();
    };
  }

  @Test
  void aLabelThatTheListLacksMeansThoseThatLookAlike() {
    assertThat(named("Acme\u00a0Inc", "Acme Inc", "Globex")).containsExactly("Acme Inc");
    assertThat(named("Télé", "Te\u0301le\u0301", "Tele")).containsExactly("Te\u0301le\u0301");
    assertThat(named("A\u00a0B", "A B", "A\u00a0B")).containsExactly("A\u00a0B");
    assertThat(named("A B", "A B", "A\u00a0B")).containsExactly("A B");
    assertThat(named("acme", "Acme")).isEmpty();
  }

  /** Those of a list's labels whose traffic passes a filter on the written one. */
  private List<String> named(String written, String... labels) {
    Map<Prefix, String> entries = new HashMap<>();
    RecordBatch batch = new RecordBatch();
    for (int address = 0; address < labels.length; address++) {
      entries.put(new Prefix(false, 0, address, 32), labels[address]);
      batch.add(0, 0, 0, 0, address, Header.of(false, 0, 0, 0, 0), 1, 1);
    }
    Filter filter =
        new Filter(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            List.of(),
            Map.of(),
            List.of(new ListCondition(Field.DST_IP, "list", List.of(written))),
            Negations.NONE);
    List<BitSet> found =
        classify(new Classifier(List.of(filter), Map.of("list", PrefixList.of(entries))), batch);
    return IntStream.range(0, labels.length)
        .filter(row -> found.get(row).get(0))
        .mapToObj(row -> labels[row])
        .toList();
  }

  private static Optional<String> label(
      Map<Prefix, String> entries, boolean v6, long high, long low) {
    return entries.keySet().stream()
        .filter(prefix -> prefix.contains(v6, high, low))
        .max(Comparator.comparingInt(Prefix::length))
        .map(entries::get);
  }

  private long anInterface() {
    return random.nextBoolean() ? random.nextInt(4) : 0xffff_ffffL - random.nextInt(4);
  }

  private Filter wideFilter() {
    Filter plain = filter();
    List<WideRange> interfaces =
        some(
            () -> {
              long a = anInterface();
              long b = anInterface();
              return new WideRange(Math.min(a, b), Math.max(a, b));
            });
    List<ListCondition> lists =
        Stream.of(Field.SRC_IP, Field.DST_IP)
            .filter(unused -> random.nextInt(3) == 0)
            .map(field -> new ListCondition(field, "list", some(() -> "label" + random.nextInt(6))))
            .toList();
    return new Filter(
        plain.srcIp(),
        plain.dstIp(),
        plain.srcPort(),
        plain.dstPort(),
        plain.proto(),
        plain.flagMask(),
        plain.flagValue(),
        List.of(),
        Map.of(Field.IN_IF, interfaces),
        lists,
        Negations.NONE);
  }

  @Test
  @Tag("slow")
  void agreesWithTryingEachFilter() {
    for (int count : new int[] {0, 1, 64, 65, 400, 4_200}) {
      List<Filter> filters = Stream.generate(this::filter).limit(count).toList();
      Classifier classifier = new Classifier(filters);
      assertThat(classifier.classes()).isLessThanOrEqualTo(192 + count * 5 / 4);
      for (int trial = 0; trial < 2_000; trial++) {
        boolean v6 = random.nextBoolean();
        long high = v6 ? -1 : 0;
        long low = v6 ? -1 : 0xffff_ffffL;
        long header =
            Header.of(v6, small(65_535), small(65_535), small(255), random.nextInt(4_096));
        RecordBatch batch = new RecordBatch();
        batch.add(0, word() & high, word() & low, word() & high, word() & low, header, 1, 1);

        assertThat(classify(classifier, batch).get(0)).isEqualTo(matching(filters, batch, 0));
      }
    }
  }
}
