package org.highwater.coordinator.api.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.github.luben.zstd.Zstd;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;

/** What became of one query of a batch. */
sealed interface BatchResult {

  /**
   * @param number 0 until the log has said as what
   */
  record Saved(long number) implements BatchResult {}

  /**
   * Its offers repeat the query, and as a tree can take eighty times the request. Compressed, it is
   * about as large as the request.
   */
  record Refused(int status, byte[] compressed, int length) implements BatchResult {
    static Refused of(Problem problem) {
      byte[] json = Json.bytes(problem.document());
      return new Refused(
          problem.document().path("status").asInt(), Zstd.compress(json), json.length);
    }

    ObjectNode view() {
      String body = new String(Zstd.decompress(compressed, length), UTF_8);
      return Json.object().put("status", status).putRawValue("body", new RawValue(body));
    }
  }
}
