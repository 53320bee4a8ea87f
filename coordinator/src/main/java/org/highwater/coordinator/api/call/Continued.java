package org.highwater.coordinator.api.call;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import java.util.function.Supplier;

/**
 * A request that goes on as another kind of work. Its body still counts as held.
 *
 * @param next runs in its turn, unless the client has gone
 */
public record Continued(Work work, Supplier<Reply> next) implements Reply {
  @Override
  public Future<Void> sendTo(HttpServerResponse response) {
    throw new IllegalStateException("there is nothing to send yet");
  }
}
