package org.highwater.coordinator.api;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Context;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.highwater.coordinator.access.TokenLimits;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.endpoint.Endpoints;
import org.highwater.coordinator.api.endpoint.Health;
import org.highwater.coordinator.api.endpoint.RecentKeys;
import org.highwater.coordinator.api.stream.StreamMeters;
import org.highwater.coordinator.api.stream.Streams;
import org.highwater.coordinator.config.ApiConfig;
import org.highwater.coordinator.config.ApiKeyPair;
import org.highwater.core.time.Epochs;
import org.highwater.wire.link.DroppedConnections;
import org.highwater.wire.process.FatalErrors;
import org.jspecify.annotations.Nullable;

/** Serves the HTTP API and the console. {@link Endpoints} lists what there is. */
public final class ApiServer implements AutoCloseable {
  /**
   * Also ends a stream whose client has stopped reading. Chosen, not measured: it is longer than
   * any usual scrape interval.
   */
  private static final int IDLE_SECONDS = 300;

  private final Backend backend;
  private final ApiConfig config;
  private final @Nullable Supplier<ApiKeyPair> keyPair;
  private final int loops =
      Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));
  private final Connections connections;
  private final RecentKeys recentKeys;
  private final Vertx vertx;
  private final Map<Work, Workers> workers = new EnumMap<>(Work.class);

  /** For streams that are behind. Each has at most one read waiting here. */
  private final ExecutorService diskReaders =
      Executors.newFixedThreadPool(
          2, new DefaultThreadFactory("api-stream-reader", true, Thread.MAX_PRIORITY));

  private final TokenLimits limits;
  private final StreamMeters meters;
  private final Counter failedConnections;
  private final Promise<Void> listening = Promise.promise();
  private volatile int port;

  private ApiServer(Backend backend) throws IOException {
    this.backend = backend;
    recentKeys = new RecentKeys(backend);
    config = backend.config().api();
    keyPair = config.certificate() == null ? null : ApiKeyPair.following(config);
    AnswersFirst answersFirst = new AnswersFirst(backend);
    for (Work work : Work.values()) {
      workers.put(work, Workers.of(work, answersFirst));
    }
    limits = new TokenLimits(config.requestsPerSecond(), config.streamsPerToken());
    meters = StreamMeters.in(backend.metrics());
    failedConnections =
        Counter.builder("highwater.api.failed.connections")
            .description("Connections that failed before a request, as in a TLS handshake")
            .register(backend.metrics());
    Health.registerGauges(backend);
    connections =
        new Connections(config.maxConnections(), DroppedConnections.of("api", backend.metrics()));
    vertx =
        Vertx.builder()
            .with(
                new VertxOptions()
                    .setEventLoopPoolSize(loops)
                    .setWorkerPoolSize(1)
                    .setFileSystemOptions(
                        new FileSystemOptions()
                            .setClassPathResolvingEnabled(false)
                            .setFileCachingEnabled(false)))
            .withTransport(connections.guardedTransport(listening.future()))
            .build();
    diskReaders.execute(WarmUp::run);
  }

  public static ApiServer start(Backend backend) throws IOException {
    ApiServer server = new ApiServer(backend);
    try {
      join(
          server.vertx.deployVerticle(
              () -> server::listen, new DeploymentOptions().setInstances(server.loops)));
      server.listening.complete();
      return server;
    } catch (CompletionException e) {
      server.close();
      throw cannotServe(server.config, requireNonNull(e.getCause()));
    }
  }

  /** Fails if the address is not this machine's. It leaves the configured port alone. */
  public static void checkAddress(ApiConfig config) throws IOException {
    try {
      new ServerSocket(0, 1, config.listen().getAddress()).close();
    } catch (IOException e) {
      throw cannotServe(config, e);
    }
  }

  private static IOException cannotServe(ApiConfig config, Throwable cause) {
    String address = config.listen().getHostString() + ":" + config.listen().getPort();
    return new IOException("cannot serve the API on " + address + ": " + cause.getMessage(), cause);
  }

  /** The configured one, unless that is 0. */
  public int port() {
    return port;
  }

  @Override
  public void close() {
    join(vertx.close());
    workers.values().forEach(Workers::close);
    diskReaders.shutdownNow();
  }

  /** Once for each event loop; they share the port. */
  @SuppressWarnings("ThreadPriorityCheck") // Only the deadline in a shortage rests on it.
  private Future<?> listen(Context loop) {
    // An answer is published only when a client can read it.
    Thread.currentThread().setPriority(Thread.MAX_PRIORITY);
    Streams streams = new Streams(loop, backend, limits, diskReaders, meters);
    Dispatcher dispatcher = new Dispatcher(backend, new Authorizer(backend, limits), workers);
    Router router = dispatcher.router(vertx, Endpoints.of(backend, streams, recentKeys));
    // To Vert.x, -1 means one free port for all loops, and 0 one for each.
    int asked = config.listen().getPort() == 0 ? -1 : config.listen().getPort();
    return vertx
        .createHttpServer(options())
        .exceptionHandler(
            failure -> {
              FatalErrors.check(failure);
              failedConnections.increment();
            })
        .invalidRequestHandler(Dispatcher::unreadable)
        .connectionHandler(connections::opened)
        .requestHandler(
            request -> {
              if (Connections.begin(request)) {
                router.handle(request);
              }
            })
        .listen(asked, config.listen().getAddress().getHostAddress())
        .onSuccess(server -> port = server.actualPort())
        .onSuccess(this::followCertificate);
  }

  /** Vert.x does nothing while the options are equal. Open connections stay as they are. */
  private void followCertificate(HttpServer server) {
    if (keyPair != null) {
      vertx.setPeriodic(
          Epochs.LENGTH_MS, timer -> server.updateSSLOptions(options().getSslOptions()));
    }
  }

  private HttpServerOptions options() {
    HttpServerOptions options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setHandle100ContinueAutomatically(true)
            .setMaxInitialLineLength(BoundedRequestDecoder.MAX_REQUEST_LINE_BYTES)
            .setAcceptBacklog(1_024)
            .setIdleTimeout(IDLE_SECONDS);
    if (keyPair != null) {
      options.setSsl(true).setUseAlpn(false).setKeyCertOptions(keyPair.get().options());
    }
    return options;
  }

  private static void join(Future<?> future) {
    future.toCompletionStage().toCompletableFuture().join();
  }
}
