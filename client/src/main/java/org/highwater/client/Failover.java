package org.highwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.cert.CertificateException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request to one coordinator after another, until one gives a definite reply. Between
 * rounds it waits, with exponential backoff and jitter.
 *
 * <p>An attempt that is given up may still arrive later. It then has no effect if another attempt
 * had one, since all share an idempotency key. Nor does it undo a later request, since it names the
 * last change that it may follow, and only a request that is still being sent learns of newer ones.
 */
final class Failover {
  /** Keeps a retry prompt after an election. Chosen by judgement. */
  private static final long MAX_BACKOFF_MS = 500;

  /** A large request gets more time, to be sent and saved at this rate. Chosen by judgement. */
  private static final int CHARS_PER_MS = 1_000;

  /**
   * Admission may wait 4 s for an epoch's statistics, and then 1.5 s for a switch. Another
   * coordinator would wait as long, after first pricing every standing query.
   */
  private static final int ADMISSION_MS = 6_000;

  private final ClientSettings settings;
  private final HttpClient http;
  private final ClusterPin cluster;

  private final CoordinatorOrder order;

  Failover(ClientSettings settings, @Nullable SSLContext tls, ClusterPin cluster) {
    this.settings = settings;
    this.cluster = cluster;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    this.http = (tls == null ? builder : builder.sslContext(tls)).build();
    order =
        new CoordinatorOrder(
            settings.coordinators(),
            Nearness::nearest,
            this::isReady,
            CoordinatorOrder.REVIEW_EVERY);
  }

  void terminate() {
    http.shutdownNow();
  }

  CoordinatorOrder order() {
    return order;
  }

  private boolean isReady(URI coordinator) {
    return isReady(coordinator, settings.idleTimeout().toMillis());
  }

  private boolean isReady(URI coordinator, long timeoutMs) {
    try {
      return attempt(coordinator, Request.get("/readyz"), null, timeoutMs).statusCode() == 200;
    } catch (UnavailableException e) {
      return false;
    }
  }

  Reply send(Request request) {
    return send(request, settings.totalTimeout().toMillis(), 0);
  }

  /**
   * @param workMs how much longer than usual a coordinator may work on it
   */
  Reply send(Request request, long totalTimeoutMs, long workMs) {
    List<URI> coordinators = order.forRequest();
    long extraMs = workMs + String.valueOf(request.body()).length() / CHARS_PER_MS;
    long deadlineMs = nowMs() + totalTimeoutMs + extraMs;
    Map<URI, String> failures = new LinkedHashMap<>();
    long lastChange = 0;
    for (int round = 0; ; round++) {
      long timeoutMs = (settings.attemptTimeout().toMillis() << Math.min(round, 4)) + extraMs;
      long pauseMs = pauseMs(round);
      int untrusted = 0;
      int ofOtherClusters = 0;
      for (URI coordinator : coordinators) {
        long leftMs = deadlineMs - nowMs();
        if (leftMs <= 0) {
          throw unavailable(failures);
        }
        try {
          long longestMs = Math.max(timeoutMs, request.isAdmission() ? ADMISSION_MS : 0);
          HttpResponse<byte[]> response =
              attempt(
                  coordinator,
                  request,
                  lastChange,
                  Math.min(timeoutMs, leftMs),
                  Math.min(longestMs, leftMs));
          Reply reply = new Reply(coordinator, response.statusCode(), response.body());
          while (reply.status() == 412 && reply.json().path("last_change").asLong() > lastChange) {
            lastChange = reply.json().path("last_change").asLong();
            leftMs = Math.max(0, deadlineMs - nowMs());
            response = attempt(coordinator, request, lastChange, Math.min(timeoutMs, leftMs));
            reply = new Reply(coordinator, response.statusCode(), response.body());
          }
          long retryAfterMs = reply.status() == 429 ? retryAfterMs(response) : -1;
          if (retryAfterMs >= 0 && nowMs() + retryAfterMs + pauseMs < deadlineMs) {
            failures.put(coordinator, reply.problem().getMessage());
            pauseMs += retryAfterMs;
            break; // A rate limit is waited out, not dodged by asking a neighbour.
          }
          if (reply.isSuccess()
              && !cluster.accepts(response.headers().firstValue(ClusterPin.HEADER).orElse(null))) {
            failures.put(coordinator, ClusterPin.MISMATCH);
            continue;
          }
          if (reply.status() == ClusterPin.OTHER_CLUSTER) {
            if (++ofOtherClusters == coordinators.size()) {
              return reply;
            }
          } else if (reply.status() < 500) {
            order.onReply(coordinator);
            return reply;
          }
          failures.put(coordinator, reply.problem().getMessage());
        } catch (UnavailableException e) {
          if (Thread.currentThread().isInterrupted()) {
            throw e;
          }
          failures.put(coordinator, e.getMessage());
          untrusted += isUntrusted(e) ? 1 : 0;
        }
        order.onFailure(coordinator);
      }
      if (untrusted == coordinators.size()) {
        throw unavailable(failures);
      }
      sleep(Math.min(pauseMs, deadlineMs - nowMs()));
    }
  }

  /**
   * The timeout covers the body too, which the one in {@link HttpRequest} does not.
   *
   * @param lastChange null leaves it to the coordinator, for as long as the connection is open
   */
  HttpResponse<byte[]> attempt(
      URI coordinator, Request request, @Nullable Long lastChange, long timeoutMs) {
    return attempt(coordinator, request, lastChange, timeoutMs, timeoutMs);
  }

  /**
   * @param longestMs the timeout for as long as the coordinator keeps saying that it is ready
   */
  private HttpResponse<byte[]> attempt(
      URI coordinator, Request request, @Nullable Long lastChange, long timeoutMs, long longestMs) {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(coordinator + request.path()))
            .header("Authorization", "Bearer " + settings.token());
    cluster.id().ifPresent(id -> builder.header(ClusterPin.HEADER, id));
    if (request.body() == null) {
      builder.method(request.method(), BodyPublishers.noBody());
    } else {
      builder.header("Content-Type", "application/json");
      builder.method(request.method(), BodyPublishers.ofString(request.body().toString(), UTF_8));
    }
    if (request.idempotencyKey() != null) {
      builder.header("Idempotency-Key", request.idempotencyKey());
      if (lastChange != null) {
        builder.header("Highwater-Last-Change", lastChange.toString());
      }
    }
    CompletableFuture<HttpResponse<byte[]>> response =
        http.sendAsync(builder.build(), BodyHandlers.ofByteArray());
    long startMs = nowMs();
    long allowedMs = timeoutMs;
    // The question is put in the time that the attempt has anyway, so a dead one costs no more.
    long askingMs = Math.min(settings.idleTimeout().toMillis(), timeoutMs / 2);
    try {
      while (allowedMs < longestMs
          && !isDoneBy(response, startMs + allowedMs - askingMs)
          && isReady(coordinator, askingMs)) {
        allowedMs = Math.min(longestMs, nowMs() - startMs + timeoutMs);
      }
      return response.get(startMs + allowedMs - nowMs(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      response.cancel(true);
      throw new UnavailableException("no reply in " + allowedMs + " ms", e);
    } catch (ExecutionException e) {
      throw new UnavailableException(describe(requireNonNull(e.getCause())), e.getCause());
    } catch (InterruptedException e) {
      response.cancel(true);
      throw interrupted(e);
    }
  }

  private static boolean isDoneBy(CompletableFuture<?> response, long endMs)
      throws ExecutionException, InterruptedException {
    try {
      response.get(endMs - nowMs(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  static String describe(Throwable failure) {
    if (failure instanceof ConnectException) {
      return "cannot connect";
    }
    return isUntrusted(failure)
        ? "its certificate is not trusted: " + failure.getMessage()
        : failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }

  private static boolean isUntrusted(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof CertificateException || isUntrusted(failure.getCause()));
  }

  /** Jittered, so that clients that lost a coordinator together do not come back together. */
  static long pauseMs(int round) {
    long longest = Math.min(MAX_BACKOFF_MS, 50L << Math.min(round, 4));
    return ThreadLocalRandom.current().nextLong(longest / 2, longest + 1);
  }

  private static long retryAfterMs(HttpResponse<?> response) {
    return response
        .headers()
        .firstValue("Retry-After")
        .filter(seconds -> seconds.matches("[0-9]{1,6}"))
        .map(seconds -> 1000 * Long.parseLong(seconds))
        .orElse(-1L);
  }

  private static UnavailableException unavailable(Map<URI, String> failures) {
    return new UnavailableException(
        failures.entrySet().stream()
            .map(failure -> failure.getKey() + ": " + failure.getValue())
            .collect(Collectors.joining("; ", "no coordinator could serve the request (", ")")),
        null);
  }

  private static void sleep(long ms) {
    try {
      TimeUnit.MILLISECONDS.sleep(ms);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  private static UnavailableException interrupted(InterruptedException e) {
    Thread.currentThread().interrupt();
    return new UnavailableException("interrupted", e);
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}
