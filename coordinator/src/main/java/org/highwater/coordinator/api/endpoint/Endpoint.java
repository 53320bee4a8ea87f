package org.highwater.coordinator.api.endpoint;

import io.vertx.core.http.HttpMethod;
import java.util.Set;
import java.util.function.Function;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.state.message.Role;
import org.jspecify.annotations.Nullable;

/**
 * One row of the API.
 *
 * @param path as in the OpenAPI document: {@code /v1/queries/{id}}
 * @param role the least that may call it; null if it needs no token
 * @param handler runs on a worker thread, and may block
 */
public record Endpoint(
    HttpMethod method, String path, @Nullable Role role, Function<Call, Reply> handler) {
  /**
   * What an operator needs to bring the switches back or retire them, and the reads of answers,
   * which judge each request themselves.
   */
  private static final Set<String> SERVED_BY_ANY_LOG =
      Set.of(
          Endpoints.STATUS,
          "/v1/me",
          "/v1/devices",
          "/v1/devices/{ids}",
          "/v1/fleet",
          "/v1/certificates",
          "/v1/revocations",
          "/v1/upgrade",
          "/v1/queries/{id}/answers",
          "/v1/queries/{id}/answers/{epoch}",
          "/v1/answers/stream");

  private static final Set<String> NEEDED_IN_AN_OUTAGE =
      Set.of(
          Endpoints.STATUS,
          "/v1/me",
          "/v1/devices",
          "/v1/devices/{ids}",
          "/v1/fleet",
          "/v1/certificates");

  /**
   * Whether an operator may need it to end an outage. These tell of the cluster and its switches,
   * and of no query, key or answer.
   */
  public boolean isNeededInAnOutage() {
    return NEEDED_IN_AN_OUTAGE.contains(path);
  }

  /** A cluster that has yet to begin may need that, to hear most switches' clocks. */
  public boolean enrolsOrRetires() {
    return !method.equals(HttpMethod.GET) && path.equals("/v1/devices/{ids}");
  }

  /**
   * A log that may be old must not show its state as current. Nor may it confirm a change of
   * alerts, which would be lost with it. Changes of queries wait for the time anyway.
   */
  public boolean needsWholeLog() {
    return method.equals(HttpMethod.GET)
        ? role != null && !SERVED_BY_ANY_LOG.contains(path)
        : path.startsWith("/v1/alerts") || path.startsWith("/v1/mitigations");
  }

  /** The queue in which its requests begin. */
  public Work work() {
    if (!path.startsWith("/v1/queries")
        || method.equals(HttpMethod.GET)
        || path.equals(Endpoints.BATCH)) {
      return Work.GENERAL;
    }
    return method.equals(HttpMethod.DELETE) ? Work.CANCELLING : Work.PLANNING;
  }
}
