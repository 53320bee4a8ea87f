package org.highwater.coordinator.api;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Postponed;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.endpoint.Backups;
import org.highwater.coordinator.api.endpoint.Endpoint;
import org.highwater.coordinator.api.endpoint.Endpoints;
import org.highwater.coordinator.api.endpoint.PrefixLists;
import org.highwater.coordinator.api.query.BatchBody;
import org.highwater.coordinator.api.series.HistoryBackups;
import org.highwater.coordinator.api.signon.SignOn;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks each request's token, then reads its body, and takes it from the event loop to its
 * endpoint on a worker thread, and the reply back. The event loops are left to the streams, whose
 * delay is the one that matters most.
 */
final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** Enough to begin a sign-on, and for a stray request to get its 404. */
  private static final int MAX_BYTES_WITHOUT_TOKEN = 1_024;

  /** In a reply, the cluster that gave it. In a request, the only cluster that may serve it. */
  private static final String CLUSTER = "Highwater-Cluster";

  private final Backend backend;
  private final Authorizer authorizer;
  private final Map<Work, Workers> workers;

  Dispatcher(Backend backend, Authorizer authorizer, Map<Work, Workers> workers) {
    this.backend = backend;
    this.authorizer = authorizer;
    this.workers = workers;
  }

  Router router(Vertx vertx, List<Endpoint> endpoints) {
    Router router = Router.router(vertx);
    router.route().handler(new BrowserPolicy(backend));
    router.route().handler(this::nameCluster);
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

  private void nameCluster(RoutingContext routing) {
    // Only at the end, since a node with an empty disk may learn its cluster meanwhile.
    routing.addHeadersEndHandler(
        end -> backend.log().cluster().ifPresent(id -> routing.response().putHeader(CLUSTER, id)));
    routing.next();
  }

  private CompletableFuture<Token> admit(MultiMap headers, Endpoint endpoint) {
    String wanted = headers.get(CLUSTER);
    Optional<String> own = backend.log().cluster();
    if (wanted == null || own.equals(Optional.of(wanted))) {
      return authorizer.identify(headers, endpoint);
    }
    return CompletableFuture.failedFuture(
        own.map(Dispatcher::otherCluster).orElseGet(backend::notReady));
  }

  private static Problem otherCluster(String own) {
    return new Problem(
            Problem.Kind.OTHER_CLUSTER,
            "this is another cluster, "
                + own
                + ": an operator has forced a start, restored or resized")
        .with(Json.object().put("cluster", own));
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

  private void receive(RoutingContext routing, Endpoint endpoint) {
    HttpServerRequest request = routing.request();
    MultiMap parameters = routing.queryParams();
    Map<String, String> path = Map.copyOf(routing.pathParams());
    String address = request.remoteAddress().hostAddress();
    Connections.Client client = Connections.of(request);
    Exchange exchange = new Exchange(request, client);
    admit(request.headers(), endpoint)
        .whenComplete(
            (token, failure) ->
                exchange.resume(
                    () -> {
                      if (failure != null) {
                        finish(exchange, endpoint, refusal(failure), Timer.start());
                        return;
                      }
                      if (token != null) {
                        client.authenticated(token);
                      }
                      readCall(
                          exchange,
                          endpoint,
                          body ->
                              new Call(
                                  token,
                                  address,
                                  path,
                                  parameters,
                                  request.headers(),
                                  body,
                                  exchange::clientWaits));
                    }));
  }

  private void readCall(Exchange exchange, Endpoint endpoint, Function<byte[], Call> call) {
    int limit = bodyLimit(endpoint);
    exchange.readBody(
        limit,
        body -> dispatch(exchange, endpoint, call.apply(body)),
        () ->
            exchange.reply(
                counted(new Problem(Problem.Kind.TOO_LARGE, "at most " + limit + " bytes"))));
  }

  private int bodyLimit(Endpoint endpoint) {
    if (endpoint.role() == null) {
      return endpoint.path().equals(SignOn.PATH) ? SignOn.MAX_BYTES : MAX_BYTES_WITHOUT_TOKEN;
    }
    if ((endpoint.path().equals(Endpoints.LIST) && endpoint.method().equals(HttpMethod.PUT))
        || endpoint.path().equals(Endpoints.EXPLAIN_LIST)) {
      return PrefixLists.MAX_BYTES;
    }
    if (endpoint.path().equals(Endpoints.BATCH)) {
      return BatchBody.MAX_BYTES;
    }
    if (endpoint.path().equals(Endpoints.RESTORE_HISTORY)) {
      return HistoryBackups.MAX_BYTES;
    }
    return endpoint.path().equals(Endpoints.RESTORE)
        ? Backups.MAX_BYTES
        : backend.config().api().maxRequestBytes();
  }

  private void dispatch(Exchange exchange, Endpoint endpoint, Call call) {
    Timer.Sample sample = Timer.start();
    Supplier<Reply> first = () -> replyTo(endpoint, call);
    if (endpoint.path().equals(Endpoints.READY)) {
      // It does no work, and a load balancer's probe must not wait behind other callers.
      finish(exchange, endpoint, handle(endpoint, first), sample);
      return;
    }
    // Without a majority each would hold its thread until it is refused.
    Work work = backend.isReady() ? endpoint.work() : Work.GENERAL;
    enqueue(exchange, endpoint, call.token(), new Continued(work, first), sample);
  }

  private Reply replyTo(Endpoint endpoint, Call call) {
    if (endpoint.needsWholeLog()) {
      backend.requireWholeLog();
    }
    return endpoint.handler().apply(call);
  }

  private void enqueue(
      Exchange exchange, Endpoint endpoint, Token token, Continued step, Timer.Sample sample) {
    Workers.Waiting waiting = submit(step.work(), exchange, endpoint, token, step.next(), sample);
    exchange.atEnd(waiting::withdraw);
    if (token == null) {
      // Their work is small and has one thread, whereas refusing a flood would cost the event loop.
      return;
    }
    // Or a sender could go, and leave a request in the queue for each connection that it had.
    exchange.whileUnwatched(
        () -> {
          if (waiting.withdrawIfBehindOthers()) {
            Problem busy = new Problem(Problem.Kind.OVERLOADED, "too much is pipelined to wait");
            exchange.resume(() -> finish(exchange, endpoint, counted(busy), sample));
          }
        });
  }

  private Workers.Waiting submit(
      Work work,
      Exchange exchange,
      Endpoint endpoint,
      Token token,
      Supplier<Reply> step,
      Timer.Sample sample) {
    return workersFor(work)
        .submit(
            token,
            () -> {
              Reply reply = handle(endpoint, step);
              if (reply instanceof Continued next) {
                exchange.resumeWhen(
                    next.after(), () -> enqueue(exchange, endpoint, token, next, sample));
                return;
              }
              if (reply instanceof Postponed later) {
                exchange.resumeAfter(
                    later.afterMs(),
                    () -> submit(Work.GENERAL, exchange, endpoint, token, later.again(), sample));
                return;
              }
              exchange.handOver(
                  () -> {
                    finish(exchange, endpoint, reply, sample);
                    sendRest(exchange, token, reply.rest());
                  });
            });
  }

  /** Each piece waits for a worker as a request does, and none is sent to a revoked token. */
  private void sendRest(Exchange exchange, Token token, @Nullable Supplier<Reply> rest) {
    if (rest == null) {
      return;
    }
    Runnable work =
        () -> {
          Runnable step = exchange::abort;
          try {
            Reply piece = rest.get();
            if (backend.isStillValid(token)) {
              step =
                  () -> {
                    exchange.send(piece);
                    sendRest(exchange, token, piece.rest());
                  };
            }
          } catch (RuntimeException e) {
            LOG.error("A long reply failed", e);
          }
          exchange.handOver(step);
        };
    exchange.whenSent(() -> exchange.atEnd(workersFor(Work.WRITING).submit(token, work)::withdraw));
  }

  private Workers workersFor(Work work) {
    return requireNonNull(workers.get(work));
  }

  private void finish(Exchange exchange, Endpoint endpoint, Reply reply, Timer.Sample sample) {
    sample.stop(timer(endpoint, exchange.reply(reply)));
  }

  private Problem refusal(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof Problem problem) {
      return counted(problem);
    }
    LOG.error("Checking a token failed", cause);
    return counted(new Problem(Problem.Kind.INTERNAL, "see this coordinator's log"));
  }

  private Reply handle(Endpoint endpoint, Supplier<Reply> step) {
    try {
      return step.get();
    } catch (Problem problem) {
      boolean deniesASave = problem.kind == Problem.Kind.NOT_FOUND && endpoint.role() != null;
      return counted(deniesASave ? backend.doubtOfTheLog().orElse(problem) : problem);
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
