package org.highwater.lab.bench.recorded;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Question;
import org.highwater.lab.oracle.Truth;
import org.jspecify.annotations.Nullable;

/**
 * The oracle's exact counts of one epoch over all switches, kept in a file. The oracle runs only
 * for a query that is not there yet, or whose answer lists a key that has not been counted.
 */
final class KeptTruths {
  /** Bounds the oracle's memory, which holds every item of each large distinct count. */
  private static final int QUERIES_PER_ROUND = 250;

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Load load;
  private final long epoch;
  private final Path file;
  private final Map<String, Kept> byQuery;

  private record Value(List<Object> key, long value) {}

  private record Kept(@Nullable Long total, double threshold, List<Value> values) {
    static Kept of(Truth truth) {
      return new Kept(
          truth.total(),
          truth.threshold(),
          truth.values().entrySet().stream()
              .map(each -> new Value(each.getKey(), each.getValue()))
              .toList());
    }

    Truth truth() {
      return new Truth(
          total, threshold, values.stream().collect(Collectors.toMap(Value::key, Value::value)));
    }
  }

  KeptTruths(Load load, long epoch, Path file) throws IOException {
    this.load = load;
    this.epoch = epoch;
    this.file = file;
    byQuery =
        Files.exists(file)
            ? JSON.readValue(file.toFile(), new TypeReference<>() {})
            : new HashMap<>();
  }

  /** For each claim in turn, a truth that has all the keys that it lists. */
  List<Truth> about(List<Claim> claims, Consumer<String> progress) throws IOException {
    List<Question> questions =
        claims.stream().map(claim -> Question.about(claim.query(), claim.answer())).toList();
    List<Question> open = questions.stream().filter(question -> !isSettled(question)).toList();
    for (int from = 0; from < open.size(); from += QUERIES_PER_ROUND) {
      progress.accept(
          "counting recorded epoch %d exactly: %d queries to go"
              .formatted(epoch, open.size() - from));
      List<Question> round = open.subList(from, Math.min(open.size(), from + QUERIES_PER_ROUND));
      List<Truth> truths = Oracle.of(load.workload()).truths(epoch, load.enrolled(), round);
      for (int i = 0; i < round.size(); i++) {
        byQuery.put(nameOf(round.get(i)), Kept.of(truths.get(i)));
      }
      Path draft =
          Files.write(
              file.resolveSibling(file.getFileName() + ".new"), JSON.writeValueAsBytes(byQuery));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
    return questions.stream()
        .map(question -> requireNonNull(byQuery.get(nameOf(question))).truth())
        .toList();
  }

  private boolean isSettled(Question question) {
    Kept kept = byQuery.get(nameOf(question));
    return kept != null && kept.truth().values().keySet().containsAll(question.keys());
  }

  private static String nameOf(Question question) {
    return QueryJson.write(question.query()).toString();
  }
}
