package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.highwater.coordinator.access.TokenLimits;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.endpoint.Endpoint;
import org.highwater.state.message.Role;
import org.highwater.wire.link.DroppedConnections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BusyEventLoopTest extends TwoNodes {
  /** When the event loop gets to it, it says whether the worker that made it has moved on. */
  private record Piece(Thread maker, boolean isLast) implements Reply {
    @Override
    public Future<Void> sendTo(HttpServerResponse response) {
      while (maker.getState() == Thread.State.RUNNABLE) {
        LockSupport.parkNanos(1_000_000);
      }
      boolean waits = Arrays.toString(maker.getStackTrace()).contains(Dispatcher.class.getName());
      String word = waits ? "waits " : "free ";
      return isLast ? response.end(word) : response.setChunked(true).write(word);
    }

    @Override
    public Supplier<Reply> rest() {
      return isLast ? null : () -> new Piece(Thread.currentThread(), true);
    }
  }

  /** O-507. Replies would otherwise pile up before the loop, where no limit counts them. */
  @Test
  void aWorkerMakesNoOtherReplyUntilTheLoopHasTakenItsLast() throws Exception {
    Map<Work, Workers> workers = new EnumMap<>(Work.class);
    for (Work work : Work.values()) {
      workers.put(work, Workers.of(work, new AnswersFirst(a.backend)));
    }
    Connections connections =
        new Connections(4_096, DroppedConnections.of("test", a.backend.metrics()));
    Vertx vertx =
        Vertx.builder()
            .withTransport(connections.guardedTransport(Future.succeededFuture()))
            .build();
    Endpoint inTwoPieces =
        new Endpoint(
            HttpMethod.GET, "/two", Role.VIEWER, _ -> new Piece(Thread.currentThread(), false));
    Router router =
        new Dispatcher(a.backend, new Authorizer(a.backend, new TokenLimits(100, 1)), workers)
            .router(vertx, List.of(inTwoPieces));
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + listen(vertx, connections, router) + "/two");
      HttpRequest request =
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + Node.ADMIN).build();
      assertThat(client.send(request, BodyHandlers.ofString()).body()).isEqualTo("waits waits ");
    } finally {
      vertx.close().await();
      workers.values().forEach(Workers::close);
    }
  }

  private static int listen(Vertx vertx, Connections connections, Router router) {
    return vertx
        .createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
        .connectionHandler(connections::opened)
        .requestHandler(
            request -> {
              if (Connections.begin(request)) {
                router.handle(request);
              }
            })
        .listen(0, "127.0.0.1")
        .await()
        .actualPort();
  }
}
