package org.highwater.coordinator.api.series;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.core.json.QueryJson;
import org.highwater.state.history.StepFiles;
import org.highwater.state.message.Command;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;

/**
 * All series as pages of a backup, and back. History may take gigabytes, so it is apart from the
 * backup of the state. The first page says which steps exist, and the others hold them.
 */
public final class HistoryBackups {
  /** Of a request: a page that ends with the largest step, in Base64. */
  public static final int MAX_BYTES = 16 << 20;

  private static final int PAGE_BYTES = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The place before every step. */
  private static final String FIRST = "0.0.0.0";

  private static final Comparator<StepId> ORDER =
      Comparator.comparingLong(StepId::getQuery)
          .thenComparingLong(StepId::getRun)
          .thenComparingInt(StepId::getResolution)
          .thenComparingLong(StepId::getMinute);

  private final Backend backend;

  public HistoryBackups(Backend backend) {
    this.backend = backend;
  }

  public Reply take(Call call) {
    call.allowOnly("after");
    backend.catchUp();
    String after = call.parameters().get("after");
    if (after == null) {
      return reply(
          HistoryPage.newBuilder().addAllSeries(backend.state().history().save()), FIRST, 0);
    }
    StepId last = place(after);
    return new Continued(
        Work.SERIES,
        () -> {
          try {
            return stepsAfter(last);
          } catch (IOException e) {
            throw new Problem(Problem.Kind.UNAVAILABLE, "cannot read the series: " + e);
          }
        });
  }

  private static StepId place(String text) {
    try {
      String[] parts = text.split("\\.", -1);
      return StepId.newBuilder()
          .setQuery(Long.parseLong(parts[0]))
          .setRun(Long.parseLong(parts[1]))
          .setResolution(Integer.parseInt(parts[2]))
          .setMinute(Long.parseLong(parts[3]))
          .build();
    } catch (NumberFormatException | ArrayIndexOutOfBoundsException e) {
      throw Problem.malformed("after", "must be the \"next\" of the page before");
    }
  }

  private Reply stepsAfter(StepId last) throws IOException {
    long nowMinute = backend.history().nowMinute();
    Iterator<StepId> steps =
        backend.state().history().all().stream()
            .filter(series -> series.query() >= last.getQuery())
            .flatMap(series -> series.kept(nowMinute).sorted(ORDER))
            .filter(step -> ORDER.compare(step, last) > 0)
            .iterator();
    HistoryPage.Builder page = HistoryPage.newBuilder();
    StepId step = last;
    StepId file = last;
    Map<Long, ByteString> inFile = Map.of();
    int lacking = 0;
    for (int bytes = 0; bytes < PAGE_BYTES && steps.hasNext(); ) {
      step = steps.next();
      if (!StepFiles.fileOf(step).equals(file)) {
        file = StepFiles.fileOf(step);
        inFile = backend.history().files().read(file);
      }
      ByteString content = inFile.get(step.getMinute());
      if (content != null) {
        StoredStep stored = StoredStep.newBuilder().setId(step).setContent(content).build();
        page.addSteps(stored);
        bytes += stored.getSerializedSize();
      } else if (backend.history().uncheckedFiles() > backend.history().lackingFiles()) {
        throw new Problem(Problem.Kind.UNAVAILABLE, "this coordinator is still copying history");
      } else {
        backend.history().fetch(step);
        lacking++;
      }
    }
    String next =
        step.getQuery() + "." + step.getRun() + "." + step.getResolution() + "." + step.getMinute();
    return reply(page, steps.hasNext() ? next : "", lacking);
  }

  private static Reply reply(HistoryPage.Builder page, String next, int lacking) {
    String data = Base64.getEncoder().encodeToString(page.build().toByteArray());
    return Reply.json(
        Json.object()
            .put("series", page.getSeriesCount())
            .put("steps", page.getStepsCount())
            .put("lacking", lacking)
            .put("next", next.isEmpty() ? null : next)
            .put("sha256", Secrets.sha256(data))
            .put("data", data));
  }

  /** Takes one page, as {@link #take} gave it. A page may be sent any number of times. */
  public Reply restore(Call call) {
    HistoryPage page = parse(QueryJson.readTree(call.body()));
    if (page.getSeriesCount() > 0) {
      backend.change(call, Command.newBuilder().setRestoreSeries(page.toBuilder().clearSteps()));
    }
    if (page.getStepsCount() > 0) {
      backend.catchUp();
      // The steps need no audit: only those that an audited page has named are taken.
      Command steps = Command.newBuilder().setRestoreSteps(page.toBuilder().clearSeries()).build();
      try {
        backend.log().append(steps.toByteArray(), TIMEOUT).join();
      } catch (CompletionException e) {
        throw new Problem(Problem.Kind.UNAVAILABLE, "no majority has confirmed this page");
      }
    }
    long taken = page.getStepsList().stream().filter(backend.state().history()::has).count();
    return Reply.json(Json.object().put("series", page.getSeriesCount()).put("steps", taken));
  }

  private static HistoryPage parse(JsonNode json) {
    String data = json.path("data").asText();
    if (!Secrets.sha256(data).equals(json.path("sha256").asText())) {
      throw Problem.malformed("data", "does not match its checksum: the backup is damaged");
    }
    try {
      return HistoryPage.parseFrom(Base64.getDecoder().decode(data));
    } catch (IOException | IllegalArgumentException e) {
      throw Problem.malformed("data", "is not a page of a backup's history");
    }
  }
}
