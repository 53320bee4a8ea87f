package org.highwater.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Figures;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.core.history.Resolution;
import org.highwater.core.json.InvalidQueryException;
import org.highwater.core.json.QueryJson;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.SeriesRun;
import org.highwater.wire.disk.DurableFiles;

/** The series of a backup, in a file beside it. Each line is a page as the API gives it. */
record HistoryFile(Path path) {
  static final String RESTORE = "/v1/restore/history";
  private static final String PAGES = "/v1/backup/history";

  /**
   * @param lacking steps that the coordinator did not have
   */
  record Saved(long series, long lacking) {}

  /**
   * @param awaited series of the restored backup that go on beyond this file
   */
  record Restored(long series, long awaited) {}

  static HistoryFile beside(Path backup) {
    return new HistoryFile(backup.resolveSibling(backup.getFileName() + ".history"));
  }

  /** Where a new history waits until it is whole, and has been compared with this one. */
  HistoryFile draft() {
    return new HistoryFile(path.resolveSibling(path.getFileName() + ".part"));
  }

  /** Writes every page to this file. */
  Saved save(HighwaterClient client) throws IOException {
    JsonNode page = client.call(Request.get(PAGES));
    long series = page.path("series").asLong();
    long lacking = page.path("lacking").asLong();
    DurableFiles.writePrivate(path, new byte[0]);
    try (Writer out = Files.newBufferedWriter(path)) {
      out.write(page + "\n");
      while (series > 0 && page.hasNonNull("next")) {
        page = client.call(Request.get(PAGES + "?after=" + page.path("next").asText()));
        lacking += page.path("lacking").asLong();
        out.write(page + "\n");
      }
    }
    DurableFiles.sync(path);
    return new Saved(series, lacking);
  }

  /** Whether this file has minutes that are still within their days, and that the other lacks. */
  boolean hasMoreThan(HistoryFile other, long nowMs) throws IOException {
    Map<List<Long>, Long> ends = new HashMap<>();
    for (SavedSeries series : other.series()) {
      series
          .getRunsList()
          .forEach(run -> ends.put(List.of(series.getQuery(), run.getId()), run.getEndMinute()));
    }
    for (SavedSeries series : series()) {
      long oldest =
          nowMs / Resolution.MS_A_MINUTE - (long) series.getKeepDays() * Resolution.MINUTES_A_DAY;
      for (SeriesRun run : series.getRunsList()) {
        long covered = ends.getOrDefault(List.of(series.getQuery(), run.getId()), 0L);
        if (run.getEndMinute() > Math.max(oldest, covered)) {
          return true;
        }
      }
    }
    return false;
  }

  /** None if there is no file, or its first page is damaged, since nothing can then be restored. */
  private List<SavedSeries> series() throws IOException {
    try (BufferedReader in = Files.newBufferedReader(path)) {
      JsonNode page = QueryJson.readTree(String.valueOf(in.readLine()).getBytes(UTF_8));
      return HistoryPage.parseFrom(Base64.getDecoder().decode(page.path("data").asText()))
          .getSeriesList();
    } catch (NoSuchFileException
        | CharacterCodingException
        | InvalidProtocolBufferException
        | IllegalArgumentException e) {
      return List.of();
    }
  }

  /**
   * Every cluster gives out the same numbers, so a series is matched by when its query was
   * submitted. A first page of 0.2.0 does not say that, and takes it from its backup.
   */
  static JsonNode namingItsQueries(JsonNode page, Path backup) throws IOException {
    String data = page.path("data").asText();
    if (page.path("series").asLong() == 0
        || !Secrets.sha256(data).equals(page.path("sha256").asText())) {
      return page;
    }
    HistoryPage.Builder first = HistoryPage.parseFrom(Base64.getDecoder().decode(data)).toBuilder();
    if (first.getSeriesList().stream().anyMatch(series -> series.getSubmittedAtMs() != 0)) {
      return page;
    }
    Map<Long, Long> timesMs;
    try {
      timesMs = BackupFile.submissionTimesMs(backup);
    } catch (NoSuchFileException e) {
      throw new CommandException(
          ExitCodes.MALFORMED,
          backup
              + " is missing. It, or any backup with the same queries, must show whose series its history holds");
    } catch (BackupFile.UnreadableException e) {
      throw new CommandException(ExitCodes.MALFORMED, String.valueOf(e.getMessage()));
    }
    for (int i = 0; i < first.getSeriesCount(); i++) {
      SavedSeries series = first.getSeries(i);
      first.setSeries(
          i, series.toBuilder().setSubmittedAtMs(timesMs.getOrDefault(series.getQuery(), 0L)));
    }
    String named = Base64.getEncoder().encodeToString(first.build().toByteArray());
    return page.<ObjectNode>deepCopy().put("data", named).put("sha256", Secrets.sha256(named));
  }

  /**
   * Returns once every step is in a majority's files. It may be repeated after a failure.
   *
   * @param backup the file that this one was saved with
   */
  Restored restore(HighwaterClient client, Path backup) throws IOException {
    long series = 0;
    long refused = 0;
    long awaited = 0;
    long lacking = 0;
    boolean hasEnded = false;
    try (BufferedReader in = Files.newBufferedReader(path)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        JsonNode page = QueryJson.readTree(line.getBytes(UTF_8));
        JsonNode reply = client.call(Request.post(RESTORE, namingItsQueries(page, backup)));
        series += reply.path("series").asLong();
        refused += reply.path("refused").asLong();
        awaited = reply.path("awaited").asLong();
        lacking += page.path("lacking").asLong();
        hasEnded = !page.hasNonNull("next");
      }
    } catch (InvalidQueryException e) {
      hasEnded = false;
    }
    if (!hasEnded) {
      throw new CommandException(ExitCodes.MALFORMED, path + " is cut short or damaged");
    } else if (refused > 0) {
      throw new CommandException(
          ExitCodes.ATTENTION,
          "%s is loaded, but for %s. Either this cluster has its own steps for those minutes, or 'highwater upgrade finalize' must run first"
              .formatted(path, Figures.count(refused, "step", "steps")));
    } else if (lacking > 0) {
      throw new CommandException(
          ExitCodes.ATTENTION,
          "%s is loaded, but was saved without at least %s. Load the history of another backup too, if you have one"
              .formatted(path, Figures.count(lacking, "step", "steps")));
    }
    return new Restored(series, awaited);
  }
}
