package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.function.Supplier;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import org.highwater.language.QueryTextException;

/** A query in a request: as JSON, as plain text, or as text in JSON with an optional name. */
final class QueryBody {
  private QueryBody() {}

  static QueryRequest parse(Call call, DeviceNames names) {
    return wellFormed(() -> read(call, names));
  }

  /** Whatever its type is said to be. */
  static QueryRequest parseJson(Call call, DeviceNames names) {
    return wellFormed(() -> readJson(call, names));
  }

  private static QueryRequest wellFormed(Supplier<QueryRequest> reading) {
    try {
      return reading.get();
    } catch (QueryTextException e) {
      throw Problem.malformed(e.field(), e.problem())
          .with(
              Json.object()
                  .put("line", e.line())
                  .put("column", e.column())
                  .put("length", e.length())
                  .put("mistake", e.mistake())
                  .put("suggestion", e.suggestion()));
    } catch (InvalidQueryException e) {
      throw Problem.malformed(e.field(), e.problem());
    }
  }

  /** The query as the body of an edit would leave it. */
  static QueryRequest patch(Call call, Query present, DeviceNames names) {
    try {
      return QueryJson.patched(present, QueryJson.readTree(call.body()), names);
    } catch (InvalidQueryException e) {
      throw Problem.malformed(e.field(), e.problem());
    }
  }

  private static QueryRequest read(Call call, DeviceNames names) {
    String type = String.valueOf(call.headers().get("Content-Type")).toLowerCase(Locale.ROOT);
    if (type.startsWith("text/plain")) {
      String text = text(call.body());
      // Some clients label every string as plain text.
      if (!text.stripLeading().startsWith("{")) {
        return QueryText.parseRequest(text, names);
      }
    }
    return readJson(call, names);
  }

  private static QueryRequest readJson(Call call, DeviceNames names) {
    JsonNode json = QueryJson.readTree(call.body());
    if (json == null || !json.has("text")) {
      return QueryJson.parseRequest(json, names);
    }
    QueryRequest query =
        QueryText.parseRequest(RequestBody.of(call, "text", "name").text("text"), names);
    return json.hasNonNull("name")
        ? QueryJson.parseRequest(QueryJson.write(query).set("name", json.get("name")), names)
        : query;
  }

  /** Strictly, since a label with a replaced byte would match nothing. */
  private static String text(byte[] body) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException e) {
      throw Problem.malformed("body", "must be UTF-8");
    }
  }
}
