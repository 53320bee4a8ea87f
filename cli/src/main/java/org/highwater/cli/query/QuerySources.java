package org.highwater.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.input.TextFiles;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import org.highwater.language.QueryTextException;

/** Reads queries in either form: text, or JSON (one object or a list of them). */
final class QuerySources {
  private QuerySources() {}

  /** {@code -} is standard input. */
  static List<QueryRequest> read(Path file, DeviceNames names) throws IOException {
    return parse(TextFiles.read(file), file + ": ", names);
  }

  /**
   * @param origin what an error's message starts with
   */
  static List<QueryRequest> parse(String source, String origin, DeviceNames names) {
    List<QueryRequest> queries = new ArrayList<>();
    try {
      if (!isJson(source)) {
        return QueryText.parseRequests(source, names);
      }
      JsonNode json = QueryJson.readTree(source.getBytes(UTF_8));
      for (JsonNode query : json.isArray() ? json : List.of(json)) {
        queries.add(QueryJson.parseRequest(query, names));
      }
      return queries;
    } catch (QueryTextException e) {
      throw malformed(
          origin
              + "line "
              + e.line()
              + ", column "
              + e.column()
              + ": "
              + e.mistake()
              + "\n"
              + e.excerpt(source).indent(2)
              + e.suggestion());
    } catch (InvalidQueryException e) {
      String which = queries.isEmpty() ? "" : "query " + (queries.size() + 1) + ": ";
      throw malformed(origin + which + e.getMessage());
    }
  }

  static boolean isJson(String source) {
    return source.matches("(?s)\\s*[\\[{].*");
  }

  static CommandException malformed(String message) {
    return new CommandException(ExitCodes.MALFORMED, message);
  }
}
