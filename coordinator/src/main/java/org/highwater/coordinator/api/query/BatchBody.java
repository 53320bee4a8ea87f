package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.LargeBody;
import org.highwater.coordinator.api.call.Problem;

/** The request of a batch: a list of what {@link QueryBody} reads. */
public final class BatchBody {
  /** Room for the most queries, with 2 kB each. */
  public static final int MAX_BYTES = 4 << 20;

  /** A whole plan of the largest size that the benchmarks have. */
  static final int MAX_QUERIES = 2_000;

  private BatchBody() {}

  /** Each query's JSON, unchecked, so that a bad one spoils no other. */
  static List<byte[]> split(Call call) {
    AtomicReference<List<byte[]>> queries = new AtomicReference<>();
    LargeBody.read(call, List.of("queries"), (field, json) -> queries.set(elements(json)));
    return Optional.ofNullable(queries.get()).orElseThrow(BatchBody::notAList);
  }

  private static List<byte[]> elements(JsonParser json) throws IOException {
    if (!json.isExpectedStartArrayToken()) {
      throw notAList();
    }
    List<byte[]> elements = new ArrayList<>();
    json.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (elements.size() == MAX_QUERIES) {
        throw notAList();
      }
      elements.add(Json.copyOfValue(json));
    }
    json.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
    return elements;
  }

  private static Problem notAList() {
    return Problem.malformed("queries", "must be a list of at most " + MAX_QUERIES + " queries");
  }
}
