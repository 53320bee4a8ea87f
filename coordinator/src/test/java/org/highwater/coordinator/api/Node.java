package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.Admission;
import org.highwater.consensus.ReplicatedLog;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.config.ApiConfig;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.coordinator.history.HistoryKeeper;
import org.highwater.coordinator.maintenance.PeriodicCommands;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Member;
import org.highwater.identity.Authority;
import org.highwater.identity.SecretsCipher;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.MembershipState;
import org.highwater.state.machine.TokenState;
import org.highwater.state.message.Begin;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.store.Store;
import org.highwater.state.submit.AnswerProposer;
import org.highwater.state.submit.CommandSubmitter;
import org.highwater.state.submit.DeliveryConfirmer;
import org.highwater.state.submit.Retention;
import org.highwater.wire.link.PeerCertificates;
import org.highwater.wire.tls.Credentials;

/** The real API, admission, state and store of one coordinator, over a log in memory. */
final class Node implements AutoCloseable {
  static final String ADMIN = "the-first-token";
  static final String FOUNDER = "the-founders-token";
  static final String NEIGHBOUR = "http://127.0.0.1:1";
  static final String QUERY =
      """
      {"name": "big", "key": ["dst_ip/24"], "measure": "bytes",
       "threshold": {"share": 0.05}, "epsilon": 0.2}""";
  private static final AdmissionSettings BUSY_LINKS =
      new AdmissionSettings(2, new AdmissionSettings.ExpectedLoad(1e11, 1e10), 40_000_000);
  static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  interface LogStarter {
    ReplicatedLog start(ClusterState state, PrometheusMeterRegistry metrics) throws IOException;
  }

  record Response(HttpResponse<String> raw, JsonNode json) {
    int status() {
      return raw.statusCode();
    }

    String text(String field) {
      return json.path(field).asText();
    }

    long number(String field) {
      return json.required(field).asLong();
    }

    String header(String name) {
      return raw.headers().firstValue(name).orElse(null);
    }
  }

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Store store;
  private final ApiServer server;
  final AnswerProposer proposals;
  final PeriodicCommands periodicCommands;
  final Backend backend;

  /** A key from an earlier release has none. */
  volatile Optional<SecretsCipher> cipher = Optional.empty();

  Node(Path directory, String name, List<byte[]> committed, StillFleet fleet, ApiConfig api)
      throws IOException {
    this(
        directory,
        name,
        (state, metrics) -> new MemoryLog(committed, state),
        fleet,
        api,
        BUSY_LINKS);
  }

  Node(
      Path directory,
      String name,
      LogStarter starter,
      StillFleet fleet,
      ApiConfig api,
      AdmissionSettings admissionSettings)
      throws IOException {
    CoordinatorConfig config =
        new CoordinatorConfig(
            name,
            directory,
            new Credentials(directory.resolve("ca.pem"), directory, directory),
            Set.of(),
            null,
            List.of(new Member("a", "h:1", "h:2", "h:3", NEIGHBOUR, true)),
            Set.of(),
            DeviceSet.parse("0-15"),
            Secrets.sha256(ADMIN),
            api,
            60,
            0,
            0,
            admissionSettings);
    PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    store = new Store(directory.resolve(name), metrics);
    ClusterState state = new ClusterState(store, metrics);
    ReplicatedLog log = starter.start(state, metrics);
    proposals = new AnswerProposer(state, log, fleet::clusterTimeMs, timer, metrics);
    periodicCommands =
        new PeriodicCommands(
            config, state, log, new Retention(60_000, Long.MAX_VALUE, () -> 0), fleet);
    periodicCommands.run();
    CommandSubmitter submitter =
        new CommandSubmitter(log, fleet::clusterTimeMs, fleet::knowsClusterTime, timer, metrics);
    Admission admission = Admission.start(config.admission(), fleet, state::catalog, () -> false);
    backend =
        new Backend(
            config,
            state,
            log,
            submitter,
            new DeliveryConfirmer(state, log, fleet),
            fleet,
            new PeerCertificates(),
            new DestinationSecrets(state, () -> cipher),
            admission,
            HistoryKeeper.start(
                name,
                directory.resolve(name + "-history"),
                1L << 40,
                state,
                log,
                () -> false,
                metrics),
            metrics);
    server = ApiServer.start(backend);
  }

  MemoryLog log() {
    return (MemoryLog) backend.log();
  }

  /** Makes this node's state that of a new cluster, as a forced start does. */
  void found() {
    log().cluster = "00000000000000bb";
    Form.Builder form =
        Form.newBuilder()
            .setUnixMs(backend.fleet().clusterTimeMs())
            .setAdminTokenSha256(Secrets.sha256(FOUNDER))
            .setCluster(
                SavedCluster.newBuilder()
                    .addMembers(MembershipState.saved(backend.config().coordinators().get(0))));
    backend.state().foundFromOwnState(form.build());
  }

  /** Lets the new cluster begin at this time, and enables the first token again. */
  void beginAt(long unixMs) {
    Command.Builder begin = Command.newBuilder().setBegin(Begin.getDefaultInstance());
    log().append(begin.setTimestampMs(unixMs).build().toByteArray(), Duration.ZERO).join();
    String first = TokenState.idFor(Secrets.sha256(ADMIN));
    assertThat(send(FOUNDER, "POST", "/v1/tokens/" + first + "/enable", null).status())
        .isEqualTo(200);
  }

  int port() {
    return server.port();
  }

  void publish(List<Answer> answers) {
    proposals.propose(answers, proposals.catalog()).join();
  }

  Response get(String path) {
    return send(ADMIN, "GET", path, null);
  }

  Response submit() {
    return send(ADMIN, "POST", "/v1/queries", QUERY);
  }

  /** Returns the reply with the secret. */
  Response issue(String fields) {
    return send(ADMIN, "POST", "/v1/tokens", "{" + fields + "}");
  }

  /** Revokes that serial number, as an administrator who has the authority's key does. */
  Response revoke(String serial) throws IOException {
    return send(
        ADMIN,
        "PUT",
        "/v1/revocations/" + serial,
        "{\"signature\": \"%s\"}".formatted(signature(serial)));
  }

  String signature(String serial) throws IOException {
    Path directory = backend.config().dataDir();
    Authority authority =
        Authority.isIn(directory) ? Authority.load(directory) : Authority.create(directory);
    return authority.revoke(new BigInteger(serial.replace(":", ""), 16)).signature();
  }

  Response send(String token, String method, String path, String body, String... headers) {
    URI uri = URI.create("http://127.0.0.1:" + port() + path);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .timeout(Duration.ofSeconds(60))
            .method(method, body == null ? BodyPublishers.noBody() : BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> raw = HTTP.sendAsync(request.build(), BodyHandlers.ofString()).join();
    String type = raw.headers().firstValue("Content-Type").orElse("");
    if (!type.endsWith("json")) {
      return new Response(raw, JSON.missingNode());
    }
    try {
      JsonNode json = JSON.readTree(raw.body());
      OpenApiCheck.check(method, uri.getPath(), raw.statusCode(), type, json);
      return new Response(raw, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    backend.admission().close();
    backend.history().close();
    timer.shutdownNow();
    store.close();
  }
}
