package org.highwater.cli.series;

import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.highwater.cli.print.Output;
import org.highwater.cli.query.QueryNames;
import org.highwater.cli.query.WantedKey;
import org.highwater.cli.remote.Durations;
import org.highwater.cli.remote.EpochTimes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.core.history.FilterEdit;
import org.highwater.core.history.Resolution;
import org.highwater.core.history.SeriesRange;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads a range of one series. */
abstract class RangeCommand extends RemoteCommand {
  private static final int TOP_FOR_PEOPLE = 10;

  @Parameters(paramLabel = "QUERY", description = "The id or name of a query with KEEP.")
  String name;

  @Option(
      names = "--last",
      paramLabel = "DURATION",
      defaultValue = "1d",
      converter = Durations.class,
      description = "How far back to go.")
  Duration last;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      converter = EpochTimes.class,
      description = "Start here instead: " + EpochTimes.HELP)
  Long fromEpoch;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      converter = EpochTimes.Ends.class,
      description = "End before this, and not now.")
  EpochTimes.End end;

  @Option(
      names = "--step",
      paramLabel = "DURATION",
      converter = Durations.class,
      description =
          "The length of a step, 5m by default. A range that begins over 40 days ago has only hours: a series then takes 1h, and a percentile must be given it.")
  Duration step;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "One key, with commas between its parts.")
  String key;

  @Option(
      names = "--top",
      paramLabel = "N",
      description =
          "How many of the largest keys; 0 for all. A table shows 10, and JSON and CSV all.")
  Integer top;

  abstract void print(HighwaterClient client, String id, SeriesRange range, Output output);

  @Override
  protected final int run(HighwaterClient client, Output output) throws IOException {
    Instant now = Instant.now();
    Instant to = end == null ? now : Instant.ofEpochMilli(Epochs.startMs(end.after(fromEpoch)));
    Instant from =
        fromEpoch == null ? to.minus(last) : Instant.ofEpochMilli(Epochs.startMs(fromEpoch));
    SeriesRange range =
        new SeriesRange(
            from,
            to,
            step == null ? usualStep(Duration.between(from, now)) : step,
            top != null ? top : output.isForPeople() ? TOP_FOR_PEOPLE : 0,
            key);
    print(client, QueryNames.idOf(client, name), range, output);
    return 0;
  }

  private Duration usualStep(Duration age) {
    Duration fine = Duration.ofDays(Resolution.FIVE_MINUTES.daysKept(Integer.MAX_VALUE));
    Resolution usual = age.compareTo(fine) > 0 ? stepOfAnOldRange() : Resolution.FIVE_MINUTES;
    return Duration.ofMinutes(usual.minutes());
  }

  /** For a range whose five-minute steps are gone, if no step was given. */
  Resolution stepOfAnOldRange() {
    return Resolution.HOUR;
  }

  /** Says where the query counted other traffic than its present text does. */
  static void noteEdits(List<FilterEdit> edits, Output output) {
    for (FilterEdit edit : edits) {
      Instant by = Instant.ofEpochMilli(edit.byMs());
      output.note(
          !edit.isCertain()
              ? "Some versions from before %s are no longer on record, and may have had other filters."
                  .formatted(by)
              : "Its filter was edited. Until %s it counted: %s".formatted(by, edit.formerText()));
    }
  }

  /** Empty if only the series is left of a cancelled query. */
  static Optional<Query> queryOf(HighwaterClient client, String id) {
    try {
      return Optional.of(QueryJson.parse(client.query(id).json().path("query")));
    } catch (ProblemException e) {
      if (e.status() != HTTP_NOT_FOUND && e.status() != HTTP_GONE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** For a {@code --key} that no step lists. A mistyped one must not seem to have been idle. */
  final void explainUnlistedKey(HighwaterClient client, String id, Output output) {
    queryOf(client, id).ifPresent(query -> new WantedKey(client, query, key).requirePossible());
    output.note("No step of that range lists %s.".formatted(key));
  }

  /** A sum over so many epochs, as in {@code 12.3 Gbps}. */
  static String rate(Measure.Kind measure, double sum, long epochs) {
    return Rates.format(measure, sum / epochs);
  }
}
