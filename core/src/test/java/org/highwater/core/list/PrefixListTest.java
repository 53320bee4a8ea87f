package org.highwater.core.list;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PrefixListTest {
  @Test
  void aLabelMeansItselfOrElseThoseThatLookLikeIt() {
    // "Aa" and "BB" have the same hash.
    PrefixList list = listOf(List.of("Aa", "a b", "a\u00a0b", "caf\u00e9\u200b", "x\u200dy"));

    assertThat(list.labelsMeantBy(List.of("a b"))).containsExactly("a b");
    assertThat(list.labelsMeantBy(List.of(" a\u2003b")))
        .containsExactlyInAnyOrder("a b", "a\u00a0b");
    assertThat(list.labelsMeantBy(List.of("cafe\u0301"))).containsExactly("caf\u00e9\u200b");
    assertThat(list.labelsMeantBy(List.of("BB", "xy"))).containsExactlyInAnyOrder("BB", "xy");
    assertThat(list.numbersOf(Set.of("BB", "a\u00a0b"))).isEqualTo(Map.of("a\u00a0b", 3));
  }

  /** Admission does this for every filter and sample, and a switch for every plan. */
  @Test
  @Timeout(20)
  void lookingForALabelDoesNotSpellAllTheOthersAgain() {
    PrefixList list =
        listOf(IntStream.range(0, 20_000).mapToObj(i -> i + "😀".repeat(30)).toList());

    for (int i = 0; i < 1_000; i++) {
      assertThat(list.numbersOf(list.labelsMeantBy(List.of("lacking " + i)))).isEmpty();
    }
  }

  private static PrefixList listOf(List<String> labels) {
    Map<Prefix, String> entries = new HashMap<>();
    labels.forEach(label -> entries.put(new Prefix(false, 0, entries.size(), 32), label));
    return PrefixList.of(entries);
  }

  /** Coordinators keep a minute of versions, and only their encoded size is limited. */
  @Test
  void aListDoesNotKeepItsDecodedLabels() {
    PrefixList list = PrefixList.of(Map.of(new Prefix(false, 0, 0, 0), "everyone"));
    WeakReference<List<String>> labels = new WeakReference<>(list.labels());
    for (int attempt = 0; attempt < 10 && !labels.refersTo(null); attempt++) {
      System.gc();
    }
    assertThat(labels.get()).isNull();
    assertThat(list.labels()).containsExactly("everyone");
  }

  /**
   * Prefixes nest, touch, and lie at both ends of each family. Addresses are tried at their edges.
   */
  @Property(tries = 300, seed = "1")
  void anAddressHasTheLabelOfItsLongestPrefix(@ForAll long seed) {
    Random random = new Random(seed);
    Map<Prefix, String> entries = new HashMap<>();
    int longest = random.nextBoolean() ? 64 : 128;
    for (int i = random.nextInt(120); i > 0; i--) {
      boolean v6 = random.nextBoolean();
      entries.put(
          new Prefix(v6, word(random), word(random), random.nextInt((v6 ? longest : 32) + 1)),
          "é".repeat(random.nextInt(60)) + random.nextInt(3));
    }
    PrefixList list = PrefixList.decode(bytesOf(PrefixList.of(entries)));
    assertThat(list.entries()).isEqualTo(entries);
    for (Prefix prefix : entries.keySet()) {
      long lastHigh = prefix.high() | ~Prefix.highMask(prefix.v6(), prefix.length());
      long lastLow = prefix.low() | ~Prefix.lowMask(prefix.v6(), prefix.length());
      check(list, entries, prefix.v6(), prefix.high(), prefix.low());
      check(
          list,
          entries,
          prefix.v6(),
          prefix.high() - (prefix.low() == 0 ? 1 : 0),
          prefix.low() - 1);
      check(list, entries, prefix.v6(), lastHigh, lastLow);
      check(list, entries, prefix.v6(), lastHigh + (lastLow == -1 ? 1 : 0), lastLow + 1);
    }
    check(list, entries, random.nextBoolean(), word(random), word(random));
  }

  @Property(tries = 300, seed = "1")
  void damageIsFoundOrDoesNoHarm(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] bytes =
        bytesOf(
            PrefixList.of(
                Map.of(new Prefix(false, 0, 7, 32), "a", new Prefix(true, 1, 2, 128), "b")));
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    byte[] damaged =
        Arrays.copyOf(bytes, bytes.length - random.nextInt(2) * random.nextInt(bytes.length));
    Throwable thrown =
        catchThrowable(
            () -> {
              PrefixList.decode(damaged).entries();
              PrefixList.decode(damaged).table();
            });
    assertThat(thrown == null || thrown instanceof IllegalArgumentException)
        .as("%s", thrown)
        .isTrue();
  }

  private static void check(
      PrefixList list, Map<Prefix, String> entries, boolean v6, long high, long low) {
    Prefix address = new Prefix(v6, high, low, v6 ? 128 : 32);
    String expected =
        entries.keySet().stream()
            .filter(prefix -> prefix.contains(v6, address.high(), address.low()))
            .max(Comparator.comparingInt(Prefix::length))
            .map(entries::get)
            .orElse(null);
    int number = list.table().labelOf(v6, address.high(), address.low());
    RecordBatch batch = new RecordBatch();
    batch.add(0, 0, 0, address.high(), address.low(), Header.of(v6, 0, 0, 0, 0), 1, 1);
    int[] numbers = new int[1];
    list.table().labelsOf(batch, 0, 1, false, numbers, new int[1]);
    assertThat(numbers).containsExactly(number);
    assertThat(number == LabelTable.NONE ? null : list.labels().get(number - 1))
        .as("%s", address)
        .isEqualTo(expected);
  }

  private static long word(Random random) {
    long[] homes = {0, -1, Long.MIN_VALUE, 0x8000_0000L, 0x0123_4567_89ab_cdefL};
    return homes[random.nextInt(homes.length)] ^ (long) random.nextInt(4) << random.nextInt(64);
  }

  private static byte[] bytesOf(PrefixList list) {
    byte[] bytes = new byte[list.encoded().remaining()];
    list.encoded().get(bytes);
    return bytes;
  }
}
