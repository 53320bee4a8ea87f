package org.highwater.coordinator.api.series;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.query.Queries;
import org.highwater.core.history.FilterEdit;
import org.highwater.core.history.Resolution;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.language.KeyText;
import org.highwater.language.QueryText;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.Series;
import org.highwater.state.history.SeriesReader;
import org.highwater.state.model.QueryVersion;
import org.highwater.state.model.StoredQuery;

/** A kept query's series, and percentiles over it. */
public final class SeriesReads {
  private static final long MS_A_DAY = (long) Resolution.MINUTES_A_DAY * Resolution.MS_A_MINUTE;

  /** A client that asks for "the last two days" read its clock a little earlier than this node. */
  private static final long GRACE_MS = 30_000;

  private static final int DEFAULT_STEP_SECONDS = 300;
  private static final BigDecimal HUNDRED = BigDecimal.valueOf(100);

  private interface Reading {
    Reply of(SeriesReader reader, SeriesReader.Selection selection, SeriesFormat format)
        throws IOException;
  }

  private final Backend backend;

  public SeriesReads(Backend backend) {
    this.backend = backend;
  }

  public Reply series(Call call) {
    call.allowOnly("from_ms", "to_ms", "step_seconds", "top", "key", "format");
    return read(
        call,
        (reader, selection, format) ->
            format.reply(reader.points(selection), reader.omittedUppers()));
  }

  public Reply percentile(Call call) {
    call.allowOnly("from_ms", "to_ms", "step_seconds", "top", "key", "format", "p");
    String text = Optional.ofNullable(call.parameters().get("p")).orElse("95");
    BigDecimal percent =
        text.matches("([0-9]{1,30}\\.?|[0-9]{0,30}\\.[0-9]{1,30})([eE][+-]?[0-9]{1,3})?")
            ? new BigDecimal(text)
            : BigDecimal.ZERO;
    if (percent.signum() <= 0 || percent.compareTo(HUNDRED) > 0) {
      throw Problem.malformed("p", "must be a number above 0, and at most 100");
    }
    return read(
        call, (reader, selection, format) -> format.reply(reader.percentile(percent, selection)));
  }

  private Reply read(Call call, Reading reading) {
    long fromMs = required(call, "from_ms");
    long toMs = required(call, "to_ms");
    if (toMs < fromMs) {
      throw Problem.malformed("to_ms", "must not be before from_ms");
    }
    long stepSeconds = call.number("step_seconds").orElse(DEFAULT_STEP_SECONDS);
    if (stepSeconds == 0 || stepSeconds % 60 != 0) {
      throw Problem.malformed("step_seconds", "must be a positive multiple of 60");
    }
    backend.catchUp();
    String id = call.pathParameter("id");
    HistoryState history = backend.state().history();
    OptionalLong number = QueryIds.number(id);
    // Steps begin in the range, so the minutes that they cover may end after it.
    long stepMinutes = stepSeconds / 60;
    long stepMs = Math.min(stepMinutes, Integer.MAX_VALUE) * Resolution.MS_A_MINUTE;
    if (number.isPresent()
        && history.lacksRuns(
            number.getAsLong(),
            Math.ceilDiv(fromMs, stepMs) * stepMs / Resolution.MS_A_MINUTE,
            Math.ceilDiv(toMs, stepMs) * stepMs / Resolution.MS_A_MINUTE)) {
      throw new Problem(
          Problem.Kind.UNAVAILABLE,
          "this range is not loaded since the restore: run \"highwater backup restore-history FILE\"");
    }
    // A series outlasts the record of its cancelled query.
    boolean isOutlasted =
        number.isPresent()
            && history.find(number.getAsLong()).isPresent()
            && backend.state().queries().find(number.getAsLong()).isEmpty();
    Optional<PlannedQuery> query =
        isOutlasted ? Optional.empty() : Optional.of(kept(Queries.find(backend, id)));
    // In this order, since the log may roll another minute up in between.
    long rolledMinute = query.map(history::completeBelowMinute).orElse(Long.MAX_VALUE);
    Series series = query.map(history::of).or(() -> history.find(number.getAsLong())).orElseThrow();
    requireKept(series, fromMs, stepMinutes);
    Query shape = series.shape();
    SeriesReader.Selection selection = selection(call, shape);
    List<FilterEdit> edits =
        isOutlasted ? List.of() : filterEditsAfter(fromMs, Queries.find(backend, id).versions());
    SeriesFormat format = SeriesFormat.askedIn(call, shape, edits);
    return new Continued(
        Work.SERIES,
        () -> {
          try {
            return reading.of(
                new SeriesReader(
                    series,
                    backend.history().files(),
                    Math.ceilDiv(fromMs, Resolution.MS_A_MINUTE),
                    Math.ceilDiv(toMs, Resolution.MS_A_MINUTE),
                    stepMinutes,
                    rolledMinute),
                selection,
                format);
          } catch (SeriesReader.TooMuchException e) {
            throw Problem.malformed("to_ms", String.valueOf(e.getMessage()));
          } catch (SeriesReader.LackingException e) {
            backend.history().fetch(e.step);
            throw new Problem(
                Problem.Kind.UNAVAILABLE,
                "this coordinator lacks the step of %s, and is asking the others for it"
                    .formatted(Instant.ofEpochSecond(e.step.getMinute() * 60)));
          } catch (IOException e) {
            throw new Problem(Problem.Kind.UNAVAILABLE, "cannot read the series: " + e);
          }
        });
  }

  /**
   * Those after the range's end too, since the query's present text is then not what it counted.
   */
  private static List<FilterEdit> filterEditsAfter(long fromMs, List<QueryVersion> versions) {
    List<FilterEdit> edits = new ArrayList<>();
    for (int i = 1; i < versions.size(); i++) {
      PlannedQuery before = versions.get(i - 1).planned();
      PlannedQuery after = versions.get(i).planned();
      long byMs = Epochs.startMs(versions.get(i).originalFirstEpoch());
      if (byMs <= fromMs || after.isPendingEdit()) {
        continue;
      }
      if (!before.query().filter().equals(after.query().filter())) {
        edits.add(new FilterEdit(byMs, QueryText.print(before.query())));
      } else if (after.queryVersion() > before.queryVersion() + 1) {
        edits.add(new FilterEdit(byMs, ""));
      }
    }
    return edits;
  }

  private static long required(Call call, String name) {
    return call.number(name)
        .orElseThrow(() -> Problem.malformed(name, "is required, in milliseconds of Unix time"));
  }

  private static PlannedQuery kept(StoredQuery stored) {
    if (!stored.planned().query().isKept()) {
      throw Problem.malformed(
          "keep_days",
          QueryIds.of(stored.number())
              + " keeps no series: submit it again with KEEP, as in KEEP 40d");
    }
    return stored.planned();
  }

  private void requireKept(Series series, long fromMs, long stepMinutes) {
    long nowMs = backend.fleet().clusterTimeMs();
    long ageMs = nowMs - GRACE_MS - fromMs;
    if (ageMs > series.keepDays() * MS_A_DAY) {
      long oldestMs = nowMs - series.keepDays() * MS_A_DAY;
      throw new Problem(
              Problem.Kind.GONE,
              "from_ms: this series is kept only from " + Instant.ofEpochMilli(oldestMs) + " on")
          .with(Json.object().put("field", "from_ms").put("oldest_ms", oldestMs));
    }
    if (ageMs > Resolution.dividing(stepMinutes).daysKept(series.keepDays()) * MS_A_DAY) {
      throw Problem.malformed(
          "step_seconds",
          "must be a multiple of 300 for a range that begins over 2 days ago, and of 3600 beyond 40 days");
    }
  }

  private static SeriesReader.Selection selection(Call call, Query shape) {
    long top = call.number("top").orElse(Integer.MAX_VALUE);
    if (top == 0) {
      throw Problem.malformed("top", "must be at least 1");
    }
    String text = call.parameters().get("key");
    List<Object> key =
        text == null
            ? null
            : KeyText.parse(shape, text)
                .orElseThrow(() -> Problem.malformed("key", KeyText.expectedBy(shape)));
    return new SeriesReader.Selection((int) Math.min(Integer.MAX_VALUE, top), key);
  }
}
