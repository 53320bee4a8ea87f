package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.route.RouteWatch;
import org.highwater.core.json.QueryJson;
import org.highwater.state.alert.Destination;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.RouteReport;

/** Makes one attempt to hand alerts to a destination. It follows no redirects. */
public final class WebhookClient {
  /** The time that Prometheus allows Alertmanager by default. */
  private static final long TIMEOUT_SECONDS = 10;

  /**
   * The type of a reply from {@code mitigate}: each alert's routes or why it has none, by its
   * incident.
   */
  public static final String REFUSALS_TYPE = "application/vnd.highwater.refusals+json";

  /** Where {@code mitigate} lists the routes of its own that its BGP speaker holds. */
  public static final String ROUTES_PATH = "/routes";

  /** Keeps clusters' alerts apart at one Alertmanager. Plain {@code cluster} is often taken. */
  public static final String CLUSTER_LABEL = "highwater_cluster";

  /** A request has about 900 alerts at most, and a reason is one sentence. */
  private static final int MAX_REFUSALS_BYTES = 1 << 20;

  /** Of one alert, to be shown. It is what {@code mitigate} announces in all by default. */
  private static final int MAX_ROUTES = 20;

  /** Reasons and routes are saved in the log. */
  private static final int MAX_REASON_CHARS = 300;

  /**
   * How an attempt ended.
   *
   * @param trouble what went wrong, or nothing. Viewers see it, so it omits the URL
   * @param wasTooLarge whether the destination refused the request's size, or ran out of time
   * @param refusals why accepted alerts got no routes, by their incidents
   * @param routes what was done for the others
   */
  record Result(
      String trouble,
      boolean wasTooLarge,
      Map<String, String> refusals,
      Map<String, RouteReport> routes) {
    Result withLeasesEndingAt(long endMs) {
      Map<String, RouteReport> leased = new HashMap<>(routes);
      leased.replaceAll(
          (incident, report) ->
              RouteWatch.wasAnnounced(report)
                  ? report.toBuilder().setLeaseEndMs(endMs).build()
                  : report);
      return new Result(trouble, wasTooLarge, refusals, leased);
    }

    static Result failed(String trouble) {
      return failed(trouble, false);
    }

    static Result failed(String trouble, boolean wasTooLarge) {
      return new Result(trouble, wasTooLarge, Map.of(), Map.of());
    }
  }

  /** By the certificates that they trust. */
  private final Map<String, HttpClient> clients = new HashMap<>();

  private final LongSupplier votersAheadMs;
  private final Supplier<String> cluster;
  private final Function<Alert, List<String>> hazards;
  private final Function<AlertDestination, Optional<AlertDestination>> opener;

  /**
   * @param votersAheadMs is added to each lease, which by the switches' clocks could arrive expired
   * @param cluster gives the cluster's id
   * @param hazards says why routes for an alert could drop the wrong traffic
   * @param opener decrypts a saved destination's secrets, if it can
   */
  WebhookClient(
      LongSupplier votersAheadMs,
      Supplier<String> cluster,
      Function<Alert, List<String>> hazards,
      Function<AlertDestination, Optional<AlertDestination>> opener) {
    this.opener = opener;
    this.cluster = cluster;
    this.hazards = hazards;
    this.votersAheadMs = votersAheadMs;
  }

  /**
   * Trusts these certificates alone.
   *
   * @throws IllegalArgumentException unless they are one or more in PEM form
   */
  public static SSLContext trusting(String certificates) {
    try {
      return ((JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(new ByteArrayInputStream(certificates.getBytes(UTF_8)))
                  .build())
          .context();
    } catch (SSLException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static HttpClient client(String certificates) {
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    return (certificates.isEmpty() ? client : client.sslContext(trusting(certificates))).build();
  }

  /** The first client takes 0.3 s to make, which no alert should wait for. */
  synchronized HttpClient clientFor(AlertDestination to) {
    return clients.computeIfAbsent(to.getCaCertificates(), WebhookClient::client);
  }

  CompletableFuture<Result> send(
      AlertDestination saved, List<Alert> alerts, Map<Integer, String> deviceNames, long nowMs) {
    return opener
        .apply(saved)
        .map(to -> sendOpened(to, alerts, deviceNames, nowMs))
        .orElseGet(WebhookClient::locked);
  }

  private static CompletableFuture<Result> locked() {
    return CompletableFuture.completedFuture(Result.failed(DestinationSecrets.LOCKED));
  }

  private CompletableFuture<Result> sendOpened(
      AlertDestination to, List<Alert> alerts, Map<Integer, String> deviceNames, long nowMs) {
    String leasesUrl = urlOf(to, "/api/v2/alerts");
    long leasedAtMs = nowMs + votersAheadMs.getAsLong();
    CompletableFuture<Result> sent =
        switch (Destination.of(to)) {
          case Destination.Webhook _ ->
              post(to, to.getUrl(), Payloads.webhook(alerts, deviceNames, cluster.get()));
          // It may really be `highwater mitigate`, whose rules the API has then not checked.
          case Destination.Alertmanager _ ->
              post(
                  to,
                  leasesUrl,
                  Payloads.alertmanager(
                      alerts, deviceNames, cluster.get(), true, hazards, leasedAtMs));
          case Destination.Mitigator _ ->
              postOnceItReplies(
                  to,
                  leasesUrl,
                  Payloads.alertmanager(
                      alerts, deviceNames, cluster.get(), false, hazards, leasedAtMs));
        };
    return sent.thenApply(result -> result.withLeasesEndingAt(nowMs + Payloads.LEASE_MS));
  }

  /** Tells a webhook that the alerts of every former cluster are over. */
  CompletableFuture<Result> sendRestart(AlertDestination saved, long nowMs) {
    return opener
        .apply(saved)
        .map(to -> post(to, to.getUrl(), Payloads.restart(cluster.get(), nowMs)))
        .orElseGet(WebhookClient::locked);
  }

  /**
   * A request cannot be taken back: one that is left with a paused or unreachable process is obeyed
   * when that returns. So routes are asked only of one that has just replied.
   */
  private CompletableFuture<Result> postOnceItReplies(
      AlertDestination to, String url, JsonNode body) {
    return post(to, url, JsonNodeFactory.instance.arrayNode())
        .thenCompose(
            probe ->
                probe.trouble().isEmpty()
                    ? post(to, url, body)
                    : CompletableFuture.completedFuture(probe));
  }

  /** Asks {@code mitigate} which of its routes stand. A failure gives none. */
  CompletableFuture<Set<String>> standingRoutes(AlertDestination saved) {
    return opener
        .apply(saved)
        .map(this::askForRoutes)
        .orElseGet(() -> CompletableFuture.completedFuture(Set.of()));
  }

  private CompletableFuture<Set<String>> askForRoutes(AlertDestination to) {
    return exchange(to, HttpRequest.newBuilder(URI.create(urlOf(to, ROUTES_PATH))))
        .thenApply(
            reply ->
                QueryJson.readTree(reply.body())
                    .path("routes")
                    .valueStream()
                    .map(WebhookClient::shortText)
                    .collect(Collectors.toSet()))
        .exceptionally(failure -> Set.of());
  }

  /** A URL's path ends where a query or a fragment begins. */
  private static String urlOf(AlertDestination to, String path) {
    return to.getUrl().replaceFirst("/*(?=[?#]|$)", path);
  }

  private CompletableFuture<Result> post(AlertDestination to, String url, JsonNode body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString(body.toString()));
    return exchange(to, request)
        .thenApply(WebhookClient::resultOf)
        .exceptionally(WebhookClient::failureOf);
  }

  private CompletableFuture<HttpResponse<byte[]>> exchange(
      AlertDestination to, HttpRequest.Builder request) {
    request.header("User-Agent", "Highwater");
    if (!to.getBasicUser().isEmpty()) {
      byte[] pair = (to.getBasicUser() + ":" + to.getCredential()).getBytes(UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(pair));
    } else if (!to.getCredential().isEmpty()) {
      request.header("Authorization", "Bearer " + to.getCredential());
    }
    CompletableFuture<HttpResponse<byte[]>> sent =
        clientFor(to).sendAsync(request.build(), WebhookClient::onlyRefusals);
    return sent.copy()
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete(
            (reply, failure) -> {
              if (failure != null) {
                sent.cancel(true);
              }
            });
  }

  private static BodySubscriber<byte[]> onlyRefusals(HttpResponse.ResponseInfo reply) {
    return reply.headers().allValues("Content-Type").contains(REFUSALS_TYPE)
        ? BodySubscribers.limiting(BodySubscribers.ofByteArray(), MAX_REFUSALS_BYTES)
        : BodySubscribers.replacing("{}".getBytes(UTF_8));
  }

  private static Result resultOf(HttpResponse<byte[]> reply) {
    if (reply.statusCode() / 100 != 2) {
      return Result.failed(
          "it replied " + reply.statusCode(),
          reply.statusCode() == HttpURLConnection.HTTP_ENTITY_TOO_LARGE);
    }
    Map<String, String> refusals = new HashMap<>();
    Map<String, RouteReport> routes = new HashMap<>();
    for (var outcome : QueryJson.readTree(reply.body()).properties()) {
      if (outcome.getValue().isObject()) {
        routes.put(outcome.getKey(), reportOf(outcome.getValue()));
      } else {
        refusals.put(outcome.getKey(), shortText(outcome.getValue()));
      }
    }
    return new Result("", false, refusals, routes);
  }

  private static RouteReport reportOf(JsonNode json) {
    return RouteReport.newBuilder()
        .setState(
            Stream.of(RouteReport.State.values())
                .filter(state -> state.name().equalsIgnoreCase(json.path("state").asText()))
                .findAny()
                .orElseThrow())
        .addAllRoutes(
            json.path("routes")
                .valueStream()
                .limit(MAX_ROUTES)
                .map(WebhookClient::shortText)
                .toList())
        .build();
  }

  private static String shortText(JsonNode json) {
    return json.asText().substring(0, Math.min(json.asText().length(), MAX_REASON_CHARS));
  }

  private static Result failureOf(Throwable failure) {
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    if (cause instanceof TimeoutException) {
      return Result.failed("no reply in " + TIMEOUT_SECONDS + " s", true);
    }
    if (cause instanceof SSLException) {
      return Result.failed("TLS failed: is its certificate trusted, in date and for this host?");
    }
    return Result.failed(
        cause instanceof ConnectException ? "cannot connect" : cause.getClass().getSimpleName());
  }
}
