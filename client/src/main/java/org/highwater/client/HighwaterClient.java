package org.highwater.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.highwater.core.answer.Answer;
import org.highwater.core.history.Percentile;
import org.highwater.core.history.Point;
import org.highwater.core.history.SeriesRange;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.json.SeriesJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's HTTP API, through whichever coordinator works. Safe for use by many threads.
 *
 * <pre>{@code
 * try (var client = HighwaterClient.connect(coordinators, token)) {
 *   SavedQuery saved = client.submit(query);
 *   var start = StreamStart.fromEpoch(saved.firstEpoch()).onlyQuery(saved.id());
 *   client.follow(start, event -> System.out.println(event.answer())).ended().join();
 * }
 * }</pre>
 *
 * <p>Calls throw {@link ProblemException} when the cluster says no, and {@link
 * UnavailableException} when no coordinator gave a definite reply within the settings' total
 * timeout.
 */
public final class HighwaterClient implements AutoCloseable {
  /** A batch's timeouts are longer by this for each query: what a cold coordinator may need. */
  private static final long MS_PER_QUERY = 20;

  /** A series' timeouts are longer by this, since the longest ranges take seconds to read. */
  private static final long SERIES_MS = 10_000;

  private final ClientSettings settings;
  private final @Nullable SSLContext tls;
  private final ClusterPin cluster = new ClusterPin();
  private final Failover failover;
  private final Set<AnswerStream> streams = ConcurrentHashMap.newKeySet();

  private HighwaterClient(ClientSettings settings) {
    this.settings = settings;
    this.tls = settings.authority() == null ? null : Authorities.trustingOnly(settings.authority());
    this.failover = new Failover(settings, tls, cluster);
  }

  /** Opens no connection until the first request. */
  public static HighwaterClient connect(ClientSettings settings) {
    return new HighwaterClient(settings);
  }

  public static HighwaterClient connect(List<URI> coordinators, String token) {
    return connect(ClientSettings.of(coordinators, token));
  }

  public ClientSettings settings() {
    return settings;
  }

  /**
   * The id of the first cluster that served this client, which it never leaves. Once every
   * coordinator belongs to another, calls fail with status 421, and only a new client can go on.
   */
  public Optional<String> cluster() {
    return cluster.id();
  }

  /** Saves the query once, however many attempts it takes. A refusal has status 422. */
  public SavedQuery submit(Query query) {
    return SavedQuery.of(call(Request.post("/v1/queries", QueryJson.write(query))));
  }

  /** With a key of one's own, the call can also be repeated after it was unavailable. */
  public SavedQuery submit(Query query, String idempotencyKey) {
    return submit(QueryRequest.of(query), idempotencyKey);
  }

  /** The same for a query that may leave its threshold or its epsilon for admission to choose. */
  public SavedQuery submit(QueryRequest query, @Nullable String idempotencyKey) {
    return SavedQuery.of(
        call(new Request("POST", "/v1/queries", QueryJson.write(query), idempotencyKey)));
  }

  /** Submits up to 2,000 queries in one request, and returns their results in the same order. */
  public List<BatchResult> submitAll(List<Query> queries) {
    return submitAll(queries, null);
  }

  /** With a key of one's own, the call can also be repeated after it was unavailable. */
  public List<BatchResult> submitAll(List<Query> queries, @Nullable String idempotencyKey) {
    return submitRequests(queries.stream().map(QueryRequest::of).toList(), idempotencyKey);
  }

  /** The same for queries that may leave their thresholds or epsilons for admission to choose. */
  public List<BatchResult> submitRequests(
      List<QueryRequest> queries, @Nullable String idempotencyKey) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.putArray("queries").addAll(queries.stream().map(QueryJson::write).toList());
    Request batch = new Request("POST", "/v1/queries/batch", body, idempotencyKey);
    return failover
        .send(batch, settings.totalTimeout().toMillis(), MS_PER_QUERY * queries.size())
        .orThrow()
        .json()
        .required("results")
        .valueStream()
        .map(result -> new BatchResult(result.required("status").asInt(), result.required("body")))
        .toList();
  }

  /** What admission would say and what the query would cost. Saves nothing. */
  public JsonNode explain(Query query) {
    return explain(QueryRequest.of(query));
  }

  /**
   * The same, with the threshold and the epsilon that admission would choose if they are left out.
   */
  public JsonNode explain(QueryRequest query) {
    return call(Request.post("/v1/queries/explain", QueryJson.write(query)));
  }

  /**
   * Saves the query's next version once, however many attempts it takes. A refusal changes nothing.
   *
   * @param patch the fields to replace, as {@link QueryJson#patchTo} gives them; a null removes one
   */
  public SavedEdit edit(String id, JsonNode patch) {
    return edit(id, patch, null);
  }

  /** With a key of one's own, the call can also be repeated after it was unavailable. */
  public SavedEdit edit(String id, JsonNode patch, @Nullable String idempotencyKey) {
    return SavedEdit.of(call(new Request("PATCH", queryPath(id), patch, idempotencyKey)));
  }

  /** What admission would say of an edit. Saves nothing. */
  public JsonNode explainEdit(String id, JsonNode patch) {
    return call(Request.post(queryPath(id) + "/explain", patch));
  }

  /** Returns the query's last epoch. Its alert rules end with it. */
  public long cancel(String id) {
    return call(Request.delete(queryPath(id))).required("last_epoch").asLong();
  }

  public List<SavedQuery> list() {
    return call(Request.get("/v1/queries"))
        .path("queries")
        .valueStream()
        .map(SavedQuery::of)
        .toList();
  }

  public SavedQuery query(String id) {
    return SavedQuery.of(call(Request.get(queryPath(id))));
  }

  /** Revision 0; empty if it is not published. Past retention, the problem has status 410. */
  public Optional<Answer> answer(String id, long epoch) {
    return answer(id, epoch, 0);
  }

  public Optional<Answer> answer(String id, long epoch, int revision) {
    Reply reply = send(Request.get(queryPath(id) + "/answers/" + epoch + "?revision=" + revision));
    return reply.status() == 404
        ? Optional.empty()
        : Optional.of(AnswerJson.parse(reply.orThrow().body()));
  }

  /** A kept query's points, oldest first. Past its days, the problem has status 410. */
  public List<Point> series(String id, SeriesRange range) {
    return SeriesJson.parsePoints(seriesJson(id, range));
  }

  /** The same as the API gives it. */
  public JsonNode seriesJson(String id, SeriesRange range) {
    return readSeries(queryPath(id) + "/series" + parametersOf(range));
  }

  /**
   * For each key, that percentile of its sums in those steps.
   *
   * @param percent above 0, and at most 100
   */
  public Percentile percentile(String id, SeriesRange range, double percent) {
    return SeriesJson.parsePercentile(percentileJson(id, range, BigDecimal.valueOf(percent)));
  }

  /** The same as the API gives it. */
  public JsonNode percentileJson(String id, SeriesRange range, BigDecimal percent) {
    return readSeries(
        queryPath(id) + "/percentile" + parametersOf(range) + "&p=" + percent.toPlainString());
  }

  private static String parametersOf(SeriesRange range) {
    return "?from_ms="
        + range.from().toEpochMilli()
        + "&to_ms="
        + range.to().toEpochMilli()
        + "&step_seconds="
        + range.step().toSeconds()
        + (range.top() == 0 ? "" : "&top=" + range.top())
        + (range.key() == null ? "" : "&key=" + Request.escape(range.key()));
  }

  private JsonNode readSeries(String path) {
    return failover
        .send(Request.get(path), settings.totalTimeout().toMillis(), SERIES_MS)
        .orThrow()
        .json();
  }

  /**
   * Summaries of incidents, newest first.
   *
   * @param selection any parameters of {@code GET /v1/incidents}, such as {@code state} and {@code
   *     limit}
   */
  public List<JsonNode> incidents(Map<String, ?> selection) {
    String parameters =
        selection.entrySet().stream()
            .map(
                one ->
                    Request.escape(one.getKey()) + "=" + Request.escape(one.getValue().toString()))
            .collect(Collectors.joining("&"));
    return call(Request.get("/v1/incidents?" + parameters))
        .path("incidents")
        .valueStream()
        .toList();
  }

  /** The whole report. Its id is another if this incident turned out to be a part of that one. */
  public JsonNode incident(String id) {
    return call(Request.get("/v1/incidents/" + Request.escape(id)));
  }

  public List<JsonNode> devices() {
    return call(Request.get("/v1/devices")).path("devices").valueStream().toList();
  }

  /** The enrolled switches that have a name, by id. */
  public Map<Integer, String> deviceNames() {
    return devices().stream()
        .filter(device -> device.has("name"))
        .collect(
            Collectors.toMap(
                device -> device.path("id").asInt(), device -> device.path("name").asText()));
  }

  /**
   * Saves a prefix list, or replaces its entries. The reply says from which epoch they hold, so it
   * waits until the switches have them. While a large list is being sent, that may be for longer
   * than the total timeout.
   *
   * @param entries labels by prefix, such as {@code 203.0.113.0/24}
   */
  public JsonNode putList(String name, Map<String, String> entries) {
    return putList(name, entries, Map.of());
  }

  /**
   * The same for a list with columns, which give labels their thresholds.
   *
   * @param columns by name and label: a number for a query's whole window, or a rate such as {@code
   *     "2 Gbps"}
   */
  public JsonNode putList(
      String name, Map<String, String> entries, Map<String, ? extends Map<String, ?>> columns) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    entries.forEach(body.putObject("entries")::put);
    columns.forEach(
        (column, values) -> {
          ObjectNode byLabel = body.withObjectProperty("columns").putObject(column);
          values.forEach((label, value) -> byLabel.put(label, value.toString()));
        });
    Request put = Request.put("/v1/lists/" + Request.escape(name), body);
    try {
      return call(put);
    } catch (UnavailableException e) {
      long sendingMs = savedList(name).orElseThrow(() -> e).path("sending_ms").asLong();
      return failover
          .send(put, sendingMs + settings.attemptTimeout().toMillis(), 0)
          .orThrow()
          .json();
    }
  }

  /** Empty if there is no such list, or no coordinator that is caught up. */
  private Optional<JsonNode> savedList(String name) {
    for (URI coordinator : settings.coordinators()) {
      try {
        return sendTo(coordinator, Request.get("/v1/lists"))
            .orThrow()
            .json()
            .path("lists")
            .valueStream()
            .filter(list -> list.path("name").asText().equals(name))
            .findAny();
      } catch (HighwaterException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /** Starts at the coordinator that last replied to this client. */
  public AnswerStream follow(StreamStart start, AnswerListener listener) {
    return follow(failover.order()::forRequest, start, listener);
  }

  /**
   * Starts at this index into the coordinators of the nearest site, modulo their number, to spread
   * many streams.
   */
  public AnswerStream follow(int firstCoordinator, StreamStart start, AnswerListener listener) {
    return follow(() -> failover.order().spread(firstCoordinator), start, listener);
  }

  private AnswerStream follow(
      Supplier<List<URI>> firstOrder, StreamStart start, AnswerListener listener) {
    AnswerStream stream =
        new AnswerStream(settings, tls, cluster, failover.order(), firstOrder, start, listener);
    streams.add(stream);
    stream.ended().whenComplete((done, failure) -> streams.remove(stream));
    return stream.start();
  }

  /** Any request, with failover: the JSON of a successful reply. */
  public JsonNode call(Request request) {
    return send(request).orThrow().json();
  }

  /** Any request, with failover: the first reply with a status below 500. */
  public Reply send(Request request) {
    return failover.send(request);
  }

  /** One attempt at one coordinator, whatever its status. */
  public Reply sendTo(URI coordinator, Request request) {
    var response =
        failover.attempt(coordinator, request, null, settings.attemptTimeout().toMillis());
    return new Reply(coordinator, response.statusCode(), response.body());
  }

  /** Closes this client's streams. */
  @Override
  public void close() {
    streams.forEach(AnswerStream::close);
  }

  /**
   * Closes it, and also ends its connections and any calls in progress. A JVM that exits would
   * otherwise wait 300 ms for the thread that serves them.
   */
  public void terminate() {
    close();
    failover.terminate();
  }

  private static String queryPath(String id) {
    return "/v1/queries/" + Request.escape(id);
  }
}
