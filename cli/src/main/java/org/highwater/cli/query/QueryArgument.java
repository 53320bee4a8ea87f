package org.highwater.cli.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.QueryRequest;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One query, on the command line or in a file. */
final class QueryArgument {
  @Parameters(arity = "0..1", paramLabel = "QUERY", description = "The query, as text or JSON.")
  String source;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Read the query from a file; - is standard input.")
  Path file;

  @Option(
      names = {"-n", "--name"},
      paramLabel = "NAME",
      description = "Give the query this name.")
  String name;

  QueryRequest read(DeviceNames names) throws IOException {
    return only(readAll(names));
  }

  /** As they were written, whatever {@code --name} says. */
  List<QueryRequest> readAll(DeviceNames names) throws IOException {
    if ((source == null) == (file == null)) {
      throw QuerySources.malformed("give either a query, in quotes, or --file");
    }
    return file == null ? QuerySources.parse(source, "", names) : QuerySources.read(file, names);
  }

  QueryRequest only(List<QueryRequest> queries) {
    if (queries.size() != 1) {
      throw QuerySources.malformed(
          "expected one query but found " + queries.size() + "; 'query apply' takes many");
    }
    return name == null
        ? queries.get(0)
        : QuerySources.parse(
                QueryJson.write(queries.get(0)).put("name", name).toString(), "", DeviceNames.NONE)
            .get(0);
  }
}
