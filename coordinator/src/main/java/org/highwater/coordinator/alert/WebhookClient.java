package org.highwater.coordinator.alert;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.highwater.state.message.AlertDestination;
import org.jspecify.annotations.Nullable;

/** Makes one attempt to hand alerts to a destination. It follows no redirects. */
final class WebhookClient {
  /** The time that Prometheus allows Alertmanager by default. */
  private static final long TIMEOUT_SECONDS = 10;

  private @Nullable HttpClient http;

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
    if (http == null) {
      http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }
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
    return cause instanceof ConnectException ? "cannot connect" : cause.getClass().getSimpleName();
  }
}
