package org.highwater.lab.chaos;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.highwater.core.revocation.Revocation;
import org.highwater.lab.history.AnswerName;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.history.Recording;
import org.highwater.lab.history.SavedLists;
import org.jspecify.annotations.Nullable;

/** Plain HTTP to one named coordinator, with no retries of its own and every call recorded. */
final class Api {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final String LIST_PATH = "/v1/lists/" + SavedLists.NAME;

  private final Target target;
  private final Recording recording;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();

  Api(Target target, Recording recording) {
    this.target = target;
    this.recording = recording;
  }

  /** The query's name is its idempotency key. */
  Call submit(String coordinator, JsonNode query) throws InterruptedException {
    String name = query.path("name").asText();
    HttpRequest.Builder request =
        post(coordinator, query.toString()).header("Idempotency-Key", name);
    return call(Ask.SUBMIT, coordinator, name, query, request, Api::parse);
  }

  Call cancel(String coordinator, String id) throws InterruptedException {
    HttpRequest.Builder request = request(coordinator, "/v1/queries/" + id).DELETE();
    return call(Ask.CANCEL, coordinator, id, null, request, Api::parse);
  }

  Call putList(String coordinator, String key, JsonNode body) throws InterruptedException {
    return change(Ask.PUT_LIST, coordinator, "PUT", LIST_PATH, key, body);
  }

  Call showList(String coordinator) throws InterruptedException {
    return call(Ask.SHOW_LIST, coordinator, "", null, request(coordinator, LIST_PATH), Api::parse);
  }

  Call nameSwitch(String coordinator, String key, JsonNode body) throws InterruptedException {
    return change(Ask.NAME_SWITCH, coordinator, "PATCH", "/v1/devices", key, body);
  }

  Call showName(String coordinator) throws InterruptedException {
    return call(
        Ask.SHOW_NAME, coordinator, "", null, request(coordinator, "/v1/devices/0"), Api::parse);
  }

  /** Any other change, with its idempotency key. No token's secret is kept in the record. */
  Call change(
      Ask ask, String coordinator, String method, String path, String key, @Nullable JsonNode body)
      throws InterruptedException {
    HttpRequest.Builder request =
        request(coordinator, path)
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", key)
            .method(method, HttpRequest.BodyPublishers.ofString(Objects.toString(body, "")));
    return call(ask, coordinator, key, body, request, Api::parse);
  }

  Call revoke(String coordinator, Revocation signed) throws InterruptedException {
    String hex = signed.hex();
    HttpRequest.Builder request =
        request(coordinator, "/v1/revocations/" + hex)
            .header("Content-Type", "application/json")
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    "{\"signature\": \"" + signed.signature() + "\"}"));
    return call(Ask.REVOKE, coordinator, hex, null, request, Api::parse);
  }

  void list(String coordinator) throws InterruptedException {
    call(Ask.LIST, coordinator, "", null, request(coordinator, "/v1/queries"), Api::trimList);
  }

  void read(String coordinator, AnswerName name) throws InterruptedException {
    call(
        Ask.READ,
        coordinator,
        name.toString(),
        null,
        request(coordinator, "/v1/queries/" + name),
        this::keep);
  }

  void latest(String coordinator, String id) throws InterruptedException {
    HttpRequest.Builder request = request(coordinator, "/v1/queries/" + id + "/answers/latest");
    call(Ask.LATEST, coordinator, id, null, request, this::keep);
  }

  void history(String coordinator, String id, long fromEpoch) throws InterruptedException {
    String path = "/v1/queries/" + id + "/answers?top=1&from_epoch=" + fromEpoch;
    JsonNode from = RecordFiles.JSON.getNodeFactory().numberNode(fromEpoch);
    call(Ask.HISTORY, coordinator, id, from, request(coordinator, path), Api::trimHistory);
  }

  /** Any other read. */
  Call get(Ask ask, String coordinator, String path) throws InterruptedException {
    return call(ask, coordinator, "", null, request(coordinator, path), Api::parse);
  }

  /** Asks whether a query would fit. */
  Call explain(Ask ask, String coordinator, String subject, JsonNode query)
      throws InterruptedException {
    HttpRequest.Builder request =
        request(coordinator, "/v1/queries/explain")
            .POST(HttpRequest.BodyPublishers.ofString(query.toString()));
    return call(ask, coordinator, subject, query, request, Api::parse);
  }

  /** Reads the status, and notes which coordinator's clock has been set off by how much. */
  void showClocks(String coordinator, String skewed, long offsetMs) throws InterruptedException {
    JsonNode offset = RecordFiles.JSON.getNodeFactory().numberNode(offsetMs);
    call(
        Ask.SHOW_CLOCKS,
        coordinator,
        skewed,
        offset,
        request(coordinator, "/v1/status"),
        Api::parse);
  }

  /** Reads with a token that was issued during the run, and submits the query if there is one. */
  void useToken(String coordinator, JsonNode token, @Nullable JsonNode query)
      throws InterruptedException {
    String id = token.path("id").asText();
    String bearer = "Bearer " + token.path("token").asText();
    HttpRequest.Builder read = request(coordinator, "/v1/me").setHeader("Authorization", bearer);
    if (query != null) {
      HttpRequest.Builder write =
          post(coordinator, query.toString()).setHeader("Authorization", bearer);
      call(Ask.WRITE_WITH_TOKEN, coordinator, id, query, write, Api::parse);
    }
    call(Ask.READ_WITH_TOKEN, coordinator, id, null, read, Api::parse);
  }

  void devices(String coordinator) throws InterruptedException {
    call(Ask.DEVICES, coordinator, "", null, request(coordinator, "/v1/devices"), Api::peaks);
  }

  boolean isReady(String coordinator) throws InterruptedException {
    return call(Ask.READY, coordinator, "", null, anonymous(coordinator, "/readyz"), Api::parse)
            .status()
        == 200;
  }

  void misbehave(String coordinator) throws InterruptedException {
    call(Ask.NO_TOKEN, coordinator, "", null, anonymous(coordinator, "/v1/queries"), Api::parse);
    call(Ask.MALFORMED, coordinator, "", null, post(coordinator, "{\"epsilon\": 2}"), Api::parse);
  }

  Optional<String> leader(String coordinator) throws InterruptedException {
    return status(coordinator, "leader");
  }

  Optional<String> cluster(String coordinator) throws InterruptedException {
    return status(coordinator, "cluster");
  }

  /** Only serves a fault, and so is not recorded. */
  private Optional<String> status(String coordinator, String field) throws InterruptedException {
    try {
      HttpRequest request = request(coordinator, "/v1/status").build();
      String status = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
      return Optional.ofNullable(parse(status).path(field).textValue());
    } catch (IOException unreachable) {
      return Optional.empty();
    }
  }

  /** Adds an entry to the log that changes nothing, and is left out of the record. */
  void addIdleEntry(String coordinator) throws InterruptedException {
    try {
      HttpRequest request = request(coordinator, "/v1/alerts/destinations/none").DELETE().build();
      http.send(request, HttpResponse.BodyHandlers.discarding());
    } catch (IOException unreachable) {
      Thread.sleep(100);
    }
  }

  /** Text that is not JSON is kept as a string, for the checker to object to. */
  static JsonNode parse(String text) {
    try {
      return RecordFiles.JSON.readValue(text, JsonNode.class);
    } catch (IOException notJson) {
      return RecordFiles.JSON.getNodeFactory().textNode(text);
    }
  }

  private Call call(
      Ask ask,
      String coordinator,
      String subject,
      @Nullable JsonNode sent,
      HttpRequest.Builder request,
      Function<String, JsonNode> success)
      throws InterruptedException {
    long sentMs = System.currentTimeMillis();
    Call call;
    try {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      long receivedMs = System.currentTimeMillis();
      int status = response.statusCode();
      JsonNode reply = status < 300 ? success.apply(response.body()) : parse(response.body());
      call = new Call(ask, coordinator, subject, sent, sentMs, receivedMs, status, reply);
    } catch (IOException noReply) {
      call = new Call(ask, coordinator, subject, sent, sentMs, System.currentTimeMillis(), 0, null);
    }
    recording.add(withoutSecret(call));
    return call;
  }

  private static Call withoutSecret(Call call) {
    if (call.ask() != Ask.ISSUE_TOKEN || call.status() != 201) {
      return call;
    }
    ObjectNode reply = call.requiredReply().<ObjectNode>deepCopy().without("token");
    return new Call(
        call.ask(),
        call.coordinator(),
        call.subject(),
        call.request(),
        call.sentMs(),
        call.receivedMs(),
        201,
        reply);
  }

  private JsonNode keep(String answer) {
    return RecordFiles.JSON.getNodeFactory().numberNode(recording.keep(answer.strip()));
  }

  private HttpRequest.Builder post(String coordinator, String body) {
    return request(coordinator, "/v1/queries")
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private HttpRequest.Builder request(String coordinator, String path) {
    return anonymous(coordinator, path).header("Authorization", "Bearer " + target.token());
  }

  private HttpRequest.Builder anonymous(String coordinator, String path) {
    return HttpRequest.newBuilder(requireNonNull(target.apis().get(coordinator)).resolve(path))
        .timeout(TIMEOUT);
  }

  private static JsonNode trimList(String text) {
    JsonNode list = parse(text);
    for (JsonNode query : list.path("queries")) {
      ((ObjectNode) query)
          .retain("id", "name", "first_epoch", "last_epoch", "envelope", "version", "from_epoch");
    }
    return list;
  }

  private static JsonNode trimHistory(String text) {
    JsonNode history = parse(text);
    history.path("answers").forEach(answer -> ((ObjectNode) answer).retain("epoch"));
    return history;
  }

  private static JsonNode peaks(String text) {
    JsonNode devices = parse(text).path("devices");
    ObjectNode peaks = RecordFiles.JSON.createObjectNode();
    for (String field : List.of("counters_peak", "upstream_bits_per_second_peak")) {
      peaks.put(
          field, devices.findValues(field).stream().mapToLong(JsonNode::asLong).max().orElse(0));
    }
    return peaks;
  }
}
