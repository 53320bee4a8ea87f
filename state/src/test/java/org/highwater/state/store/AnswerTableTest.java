package org.highwater.state.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.SplitAnswer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnswerTableTest {
  @TempDir Path directory;

  private static byte[] answer(int query, int step) {
    String ids =
        IntStream.range(0, 20_000 / step)
            .mapToObj(id -> "" + id * step)
            .collect(Collectors.joining(","));
    return "{'query':'q-%d','reason':'é','contributors':'%s','missing':'','total':%d}"
        .formatted(query, ids, query)
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  /** Short lists stay in their answers, as they do in the log. */
  private static SplitAnswer split(byte[] json) {
    String text = new String(json, ISO_8859_1);
    int from = text.indexOf("\"contributors\":");
    int to = text.indexOf("\"total\":");
    return to - from < 1_000
        ? SplitAnswer.whole(json)
        : new SplitAnswer(
            (text.substring(0, from) + text.substring(to)).getBytes(ISO_8859_1),
            from,
            Arrays.copyOfRange(json, from, to));
  }

  @Test
  void longListsOfSwitchesAreStoredOnceAnEpochAndReadBackExactly() throws IOException {
    try (Store store = new Store(directory.resolve("store"), new SimpleMeterRegistry())) {
      AnswerTable table = new AnswerTable(store);
      Changes changes = new Changes();
      var writer = table.writerTo(changes);
      int[] steps = {2, 3, 5_000};
      for (int epoch = 1; epoch <= 2; epoch++) {
        for (int query = 1; query <= 300; query++) {
          writer.accept(Keys.of(epoch, query, 0), split(answer(query, steps[query % 3])));
        }
      }
      long[] storedBytes = {0};
      changes.forEachPut(Table.ANSWERS, (key, row) -> storedBytes[0] += row.length);
      store.write(changes);

      assertThat(storedBytes[0]).isLessThan(5L * answer(1, 2).length);
      for (int query = 1; query <= 300; query++) {
        assertThat(table.read(Keys.of(3, query, 0))).isNull();
        assertThat(table.read(Keys.of(2, query, 0)).join())
            .isEqualTo(answer(query, steps[query % 3]));
      }
    }
  }
}
