package org.highwater.coordinator.api.endpoint;

import io.vertx.core.http.HttpMethod;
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
  /** A cluster that has yet to begin may need that, to hear most switches' clocks. */
  public boolean enrolsOrRetires() {
    return !method.equals(HttpMethod.GET) && path.equals("/v1/devices/{ids}");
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
