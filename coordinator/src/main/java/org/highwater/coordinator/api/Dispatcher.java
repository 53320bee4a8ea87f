package org.highwater.coordinator.api;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.Context;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Collectors;
import org.highwater.coordinator.ledger.message.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each request from the event loop to its endpoint on a worker thread, and the reply back.
 * The event loops are left to the streams, whose delay is the one that matters most.
 */
final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  private final Backend backend;
  private final Authorizer gate;
  private final Executor workers;

  Dispatcher(Backend backend, Authorizer gate, Executor workers) {
    this.backend = backend;
    this.gate = gate;
    this.workers = workers;
  }

  Router router(Vertx vertx, List<Endpoint> endpoints) {
    Router router = Router.router(vertx);
    router.route().handler(new BrowserPolicy(backend));
    for (Endpoint endpoint : endpoints) {
      router
          .route(endpoint.method(), endpoint.path().replaceAll("\\{(\\w+)}", ":$1"))
          .handler(routing -> receive(routing, endpoint));
    }
    ConsoleFiles console = new ConsoleFiles();
    router.route().handler(routing -> receive(routing, fallback(routing, endpoints, console)));
    for (int status : new int[] {400, 404, 500}) {
      router.errorHandler(status, routing -> unroutable(routing, status));
    }
    return router;
  }

  private static Endpoint fallback(
      RoutingContext routing, List<Endpoint> endpoints, ConsoleFiles console) {
    String path = routing.normalizedPath();
    HttpMethod method = routing.request().method();
    boolean api = path.equals("/v1") || path.startsWith("/v1/");
    return new Endpoint(
        HttpMethod.GET,
        api ? "/v1/*" : "/*",
        api ? Role.VIEWER : null,
        call -> {
          String allowed =
              endpoints.stream()
                  .filter(other -> path.matches(other.path().replaceAll("\\{\\w+}", "[^/]+")))
                  .map(other -> other.method().name())
                  .distinct()
                  .collect(Collectors.joining(", "));
          if (!allowed.isEmpty()) {
            return new Problem(Problem.Kind.METHOD_NOT_ALLOWED, "allowed: " + allowed)
                .withHeader("Allow", allowed);
          }
          return console
              .find(path)
              .filter(file -> !api && method.equals(HttpMethod.GET))
              .orElseThrow(
                  () -> new Problem(Problem.Kind.NOT_FOUND, "there is nothing at " + path));
        });
  }

  /** Reads the body itself: Vert.x's own reader would decode what curl labels as a form. */
  private void receive(RoutingContext routing, Endpoint endpoint) {
    HttpServerRequest request = routing.request();
    MultiMap parameters = routing.queryParams();
    int limit =
        endpoint.path().equals(Endpoints.RESTORE) && gate.isKnownAdministrator(request.headers())
            ? Backups.MAX_BYTES
            : backend.config().api().maxRequestBytes();
    Buffer body = Buffer.buffer();
    long[] received = {0};
    request.exceptionHandler(failure -> LOG.debug("A request was cut short", failure));
    request.handler(
        chunk -> {
          if ((received[0] += chunk.length()) <= limit) {
            body.appendBuffer(chunk);
          } else if (received[0] > limit + (long) Backups.MAX_BYTES) {
            // Until here the rest is read and dropped, since many clients write before they read.
            request.connection().close();
          }
        });
    request.endHandler(
        end -> {
          if (received[0] > limit) {
            counted(new Problem(Problem.Kind.TOO_LARGE, "at most " + limit + " bytes"))
                .sendTo(request.response());
            return;
          }
          String address = request.remoteAddress().hostAddress();
          Map<String, String> path = Map.copyOf(routing.pathParams());
          dispatch(
              new Call(null, address, path, parameters, request.headers(), body.getBytes()),
              endpoint,
              request.response());
        });
  }

  private void dispatch(Call call, Endpoint endpoint, HttpServerResponse response) {
    Context loop = Vertx.currentContext();
    Timer.Sample sample = Timer.start();
    try {
      workers.execute(
          () -> {
            Reply reply = handle(call, endpoint);
            loop.runOnContext(
                nothing -> {
                  if (!response.closed()) {
                    reply.sendTo(response);
                    sample.stop(timer(endpoint, response.getStatusCode()));
                  }
                });
          });
    } catch (RejectedExecutionException e) {
      counted(new Problem(Problem.Kind.OVERLOADED, "too many requests are waiting"))
          .sendTo(response);
    }
  }

  private Reply handle(Call call, Endpoint endpoint) {
    try {
      return endpoint.handler().apply(gate.admit(call, endpoint));
    } catch (Problem problem) {
      return counted(problem);
    } catch (UncheckedIOException e) {
      LOG.error("{} {} could not read the store", endpoint.method(), endpoint.path(), e);
      return counted(new Problem(Problem.Kind.UNAVAILABLE, "its store cannot be read"));
    } catch (RuntimeException | StackOverflowError e) {
      LOG.error("{} {} failed", endpoint.method(), endpoint.path(), e);
      return counted(new Problem(Problem.Kind.INTERNAL, "see this coordinator's log"));
    }
  }

  static void unreadable(HttpServerRequest request) {
    Problem.malformed("request", "is not HTTP, or its URL or headers are too long")
        .withHeader("Connection", "close")
        .sendTo(request.response());
    request.connection().close();
  }

  private static void unroutable(RoutingContext routing, int status) {
    if (routing.response().headWritten()) {
      return;
    }
    if (status != 500) {
      Problem.malformed("url", "cannot be decoded").sendTo(routing.response());
    } else {
      LOG.error("Routing a request failed", routing.failure());
      new Problem(Problem.Kind.INTERNAL, "see this coordinator's log").sendTo(routing.response());
    }
  }

  private Problem counted(Problem problem) {
    Counter.builder("highwater.api.problems")
        .description("Error replies, by their code")
        .tag("code", problem.kind.code())
        .register(backend.metrics())
        .increment();
    return problem;
  }

  private Timer timer(Endpoint endpoint, int status) {
    return Timer.builder("highwater.api.requests")
        .description("From a request's last byte to its reply")
        .tag("endpoint", endpoint.method() + " " + endpoint.path())
        .tag("status", Integer.toString(status))
        .register(backend.metrics());
  }
}
