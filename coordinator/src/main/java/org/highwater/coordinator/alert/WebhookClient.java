package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.highwater.state.message.AlertDestination;

/** Makes one attempt to hand alerts to a destination. It follows no redirects. */
public final class WebhookClient {
  /** The time that Prometheus allows Alertmanager by default. */
  private static final long TIMEOUT_SECONDS = 10;

  /** By the certificates that they trust. */
  private final Map<String, HttpClient> clients = new HashMap<>();

  WebhookClient() {}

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

  /** Completes with what went wrong, if anything did. Viewers see that, so it omits the URL. */
  synchronized CompletableFuture<Optional<String>> send(
      AlertDestination to, List<Alert> alerts, Map<Integer, String> deviceNames, long nowMs) {
    boolean isWebhook = to.getKind() == AlertDestination.Kind.WEBHOOK;
    String url = isWebhook ? to.getUrl() : to.getUrl().replaceAll("/+$", "") + "/api/v2/alerts";
    Object body =
        isWebhook
            ? Payloads.webhook(alerts, deviceNames)
            : Payloads.alertmanager(alerts, deviceNames, nowMs);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Content-Type", "application/json")
            .header("User-Agent", "Highwater")
            .POST(BodyPublishers.ofString(body.toString()));
    if (!to.getBearerToken().isEmpty()) {
      request.header("Authorization", "Bearer " + to.getBearerToken());
    }
    HttpClient http = clients.computeIfAbsent(to.getCaCertificates(), WebhookClient::client);
    CompletableFuture<HttpResponse<Void>> sent =
        http.sendAsync(request.build(), BodyHandlers.discarding());
    return sent.thenApply(HttpResponse::statusCode)
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle(
            (status, failure) -> {
              if (failure != null) {
                sent.cancel(true);
                return Optional.of(describe(failure));
              }
              return status / 100 == 2 ? Optional.empty() : Optional.of("it replied " + status);
            });
  }

  private static String describe(Throwable failure) {
    if (failure instanceof TimeoutException) {
      return "no reply in " + TIMEOUT_SECONDS + " s";
    }
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    if (cause instanceof SSLException) {
      return "TLS failed: is its certificate trusted, in date and for this host?";
    }
    return cause instanceof ConnectException ? "cannot connect" : cause.getClass().getSimpleName();
  }
}
