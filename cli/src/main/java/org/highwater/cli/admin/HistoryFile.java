package org.highwater.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.wire.disk.DurableFiles;

/** The series of a backup, in a file beside it. Each line is a page as the API gives it. */
record HistoryFile(Path path) {
  private static final String PAGES = "/v1/backup/history";

  /**
   * @param lacking steps that the coordinator did not have
   */
  record Saved(long series, long lacking) {}

  static HistoryFile beside(Path backup) {
    return new HistoryFile(backup.resolveSibling(backup.getFileName() + ".history"));
  }

  /** Replaces the file once it has every page. A cluster without any series leaves no file. */
  Saved save(HighwaterClient client) throws IOException {
    JsonNode page = client.call(Request.get(PAGES));
    long series = page.path("series").asLong();
    if (series == 0) {
      Files.deleteIfExists(path);
      return new Saved(0, 0);
    }
    Path draft = path.resolveSibling(path.getFileName() + ".part");
    DurableFiles.writePrivate(draft, new byte[0]);
    long lacking = 0;
    try {
      try (Writer out = Files.newBufferedWriter(draft)) {
        out.write(page + "\n");
        while (page.hasNonNull("next")) {
          page = client.call(Request.get(PAGES + "?after=" + page.path("next").asText()));
          lacking += page.path("lacking").asLong();
          out.write(page + "\n");
        }
      }
      DurableFiles.sync(draft);
      DurableFiles.move(draft, path);
    } finally {
      Files.deleteIfExists(draft);
    }
    return new Saved(series, lacking);
  }

  /** Returns how many series it has. It may be repeated after a failure. */
  long restore(HighwaterClient client) throws IOException {
    long series = 0;
    boolean hasEnded = false;
    try (BufferedReader in = Files.newBufferedReader(path)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        JsonNode page = QueryJson.readTree(line.getBytes(UTF_8));
        series += client.call(Request.post("/v1/restore/history", page)).path("series").asLong();
        hasEnded = !page.hasNonNull("next");
      }
    } catch (InvalidQueryException e) {
      hasEnded = false;
    }
    if (!hasEnded) {
      throw new CommandException(ExitCodes.MALFORMED, path + " is cut short or damaged");
    }
    return series;
  }
}
