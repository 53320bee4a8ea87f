package org.highwater.coordinator.api.call;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A request that goes on as another kind of work. Its body still counts as held.
 *
 * @param next runs in its turn, unless the client has gone
 * @param after its turn comes no sooner, and no thread is held meanwhile
 */
public record Continued(Work work, Supplier<Reply> next, CompletableFuture<?> after)
    implements Reply {
  public Continued(Work work, Supplier<Reply> next) {
    this(work, next, CompletableFuture.completedFuture(true));
  }

  @Override
  public Future<Void> sendTo(HttpServerResponse response) {
    throw new IllegalStateException("there is nothing to send yet");
  }
}
