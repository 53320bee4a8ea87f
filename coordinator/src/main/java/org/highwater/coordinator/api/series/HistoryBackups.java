package org.highwater.coordinator.api.series;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.core.history.Resolution;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.QueryIds;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.StepFiles;
import org.highwater.state.message.Command;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;
import org.highwater.wire.tls.WireVersion;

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
      HistoryState history = backend.state().history();
      // Each series that is awaited lacks at least one step.
      HistoryPage.Builder first = HistoryPage.newBuilder();
      for (SavedSeries series : history.save()) {
        first.addSeries(series.toBuilder().setSubmittedAtMs(submittedAtMs(series).orElse(0L)));
      }
      return reply(first, FIRST, history.awaited().size());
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

  /** Of this cluster's query with the series' number. A restore keeps that time. */
  private Optional<Long> submittedAtMs(SavedSeries series) {
    return backend
        .state()
        .queries()
        .find(series.getQuery())
        .map(query -> query.first().receipt().getSubmittedAtMs());
  }

  private void requireOwnQuery(SavedSeries series) {
    if (submittedAtMs(series).filter(atMs -> isOfAnotherQuery(series, atMs)).isPresent()) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "this history is of another query than this cluster's %s. Restore its backup into a new cluster, and then its history"
              .formatted(QueryIds.of(series.getQuery())));
    }
  }

  /** A series that does not name its query's time is at least not of one that came after it. */
  private static boolean isOfAnotherQuery(SavedSeries series, long submittedAtMs) {
    return series.getSubmittedAtMs() != 0
        ? series.getSubmittedAtMs() != submittedAtMs
        : series.getRunsCount() > 0
            && series.getRunsList().getLast().getEndMinute() * Resolution.MS_A_MINUTE
                <= submittedAtMs;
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
    boolean mayYetCome = false;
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
      } else {
        mayYetCome |= !backend.history().hasAskedInVainFor(step);
        backend.history().fetch(step);
        lacking++;
      }
    }
    if (mayYetCome) {
      throw new Problem(Problem.Kind.UNAVAILABLE, "this coordinator is still copying history");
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

  /**
   * Takes one page, as {@link #take} gave it, and replies once its steps are in a majority's files.
   * So a client cannot outrun the disks. A page may be sent any number of times.
   */
  public Reply restore(Call call) {
    JsonNode json = QueryJson.readTree(call.body());
    if (json.path("give_up").booleanValue()) {
      backend.requireUpgradeFromWire9();
      backend.change(call, command(HistoryPage.newBuilder(), HistoryPage.Purpose.GIVEN_UP));
      return taken(0, 0, 0);
    }
    HistoryPage page = parse(json);
    backend.catchUp();
    page.getSeriesList().forEach(this::requireOwnQuery);
    boolean awaits = backend.isUpgradedFromWire9();
    if (page.getSeriesCount() > 0) {
      backend.change(
          call,
          command(
              page.toBuilder().clearSteps(),
              awaits ? HistoryPage.Purpose.FIRST_PAGE : HistoryPage.Purpose.PLAIN));
      backend.catchUp();
    }
    HistoryState history = backend.state().history();
    List<StoredStep> steps = page.getStepsList().stream().filter(history::has).toList();
    if (!steps.isEmpty()) {
      write(steps);
    }
    long nowMinute = backend.history().nowMinute();
    long refused =
        page.getStepsList().stream()
            .filter(step -> !history.has(step))
            .map(StoredStep::getId)
            .filter(
                id ->
                    id.getMinute() > nowMinute - (long) id.getKeepDays() * Resolution.MINUTES_A_DAY)
            .count();
    if (awaits && !json.hasNonNull("next")) {
      Problem.unlessDone(
          backend.request(call, command(HistoryPage.newBuilder(), HistoryPage.Purpose.LOADED)));
    }
    return taken(page.getSeriesCount(), steps.size(), refused);
  }

  private static Command.Builder command(HistoryPage.Builder page, HistoryPage.Purpose purpose) {
    return Command.newBuilder().setRestoreSeries(page.setPurpose(purpose));
  }

  private void write(List<StoredStep> steps) {
    // The steps need no audit: only those that an audited page has named are taken.
    Command command =
        Command.newBuilder().setRestoreSteps(HistoryPage.newBuilder().addAllSteps(steps)).build();
    try {
      backend.log().append(command.toByteArray(), TIMEOUT).join();
    } catch (CompletionException e) {
      throw new Problem(Problem.Kind.UNAVAILABLE, "no majority has confirmed this page");
    }
    if (!backend
        .history()
        .awaitWrittenByMajority(steps.stream().map(StoredStep::getId).toList(), this::canConfirm)) {
      throw new Problem(Problem.Kind.UNAVAILABLE, "no majority has this page in its files yet");
    }
  }

  /** A coordinator of 0.2.0 writes the steps too, but cannot say when it has. */
  private boolean canConfirm(String voter) {
    return backend.isUpgradedFromWire9()
        || backend
            .fleet()
            .versionOfCoordinator(voter)
            .filter(build -> build.wireVersion() == WireVersion.FIRST)
            .isEmpty();
  }

  private Reply taken(int series, int steps, long refused) {
    backend.catchUp();
    return Reply.json(
        Json.object()
            .put("series", series)
            .put("steps", steps)
            .put("refused", refused)
            .put("awaited", backend.state().history().awaited().size()));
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
