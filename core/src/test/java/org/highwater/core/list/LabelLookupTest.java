package org.highwater.core.list;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.highwater.core.query.Prefix;
import org.junit.jupiter.api.Test;

class LabelLookupTest {
  private static final List<String> PARTS =
      List.of("a", "b", " ", "\u00a0", "\u200b", "é", "e\u0301", "😀", "\uffe0");

  private static String label(SplittableRandom random) {
    return "x"
        + random
            .ints(random.nextInt(4), 0, PARTS.size())
            .mapToObj(PARTS::get)
            .collect(Collectors.joining());
  }

  @Test
  void itFindsTheLabelsThatSwitchesFindAndIsBuiltOnce() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Prefix, String> entries = new HashMap<>();
    for (int address = 0; address < 150; address++) {
      entries.put(new Prefix(false, 0, address, 32), label(random));
    }
    PrefixList list = PrefixList.of(entries);

    for (int trial = 0; trial < 1_000; trial++) {
      List<String> written = List.of(label(random), label(random));
      assertThat(list.lookup().numbersMeantBy(written).stream().boxed())
          .containsExactlyInAnyOrderElementsOf(
              list.numbersOf(list.labelsMeantBy(written)).values());
    }
    assertThat(list.lookup()).isSameAs(list.lookup());
  }
}
