package org.highwater.lab.bench.recorded;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Question;
import org.highwater.lab.oracle.Truth;
import org.highwater.wire.disk.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The oracle's exact counts of one epoch over all switches, kept in a file. The oracle runs only
 * for a query that is not there yet, or whose answer lists a key that has not been counted.
 */
final class KeptTruths {
  /** Records times queries in one replay, which then takes about 15 s on 32 cores. */
  private static final double WORK_PER_ROUND = 2e10;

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

  /**
   * Counts what these questions still need, in a random order, and begins no round after the limit.
   */
  void settle(List<Question> questions, Duration limit, Consumer<String> progress)
      throws IOException {
    List<Question> open = new ArrayList<>(questions);
    open.removeIf(question -> truth(question).isPresent());
    Collections.shuffle(open);
    long records =
        load.enrolled().stream().mapToLong(id -> load.workload().records(id, epoch)).sum();
    int perRound = (int) Math.min(questions.size(), Math.ceil(WORK_PER_ROUND / records));
    Instant deadline = Instant.now().plus(limit);
    for (int from = 0; from < open.size() && Instant.now().isBefore(deadline); from += perRound) {
      progress.accept(
          "counting recorded epoch %d exactly: %d queries to go"
              .formatted(epoch, open.size() - from));
      List<Question> round = open.subList(from, Math.min(open.size(), from + perRound));
      List<Truth> truths = Oracle.of(load.workload()).truths(epoch, load.enrolled(), round);
      for (int i = 0; i < round.size(); i++) {
        byQuery.put(nameOf(round.get(i)), Kept.of(truths.get(i)));
      }
      DurableFiles.write(file, JSON.writeValueAsBytes(byQuery));
    }
  }

  /** Empty unless the query and every key that is asked about have been counted. */
  Optional<Truth> truth(Question question) {
    return Optional.ofNullable(byQuery.get(nameOf(question)))
        .map(Kept::truth)
        .filter(truth -> truth.values().keySet().containsAll(question.keys()));
  }

  private static String nameOf(Question question) {
    return QueryJson.write(question.query()).toString();
  }
}
