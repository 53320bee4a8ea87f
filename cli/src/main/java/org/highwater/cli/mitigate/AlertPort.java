package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.json.Json;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.highwater.coordinator.alert.WebhookClient;
import org.highwater.coordinator.api.GuardedTransport;
import org.highwater.wire.link.PortGuard;
import org.jspecify.annotations.Nullable;

/**
 * The port at which coordinators deliver alerts, and ask which routes stand. A connection that has
 * not shown the secret has no body kept, and gives way to newer ones, so a stranger keeps nobody
 * out.
 */
final class AlertPort implements AutoCloseable {
  /** This and the next three limits were chosen by judgement. */
  private static final int MAX_BODY_BYTES = 6 << 20;

  private static final int MAX_STRANGERS = 512;
  private static final int STRANGER_DEADLINE_MS = 10_000;
  private static final int IDLE_SECONDS = 60;

  /**
   * After any status but 200 the coordinator sends the alerts again.
   *
   * @param outcomes the body, such as what {@link RouteLeases#accept} returns
   */
  record Reply(int status, Map<String, Object> outcomes) {
    Reply(int status) {
      this(status, Map.of());
    }
  }

  /** With one worker, so that requests are obeyed in the order in which they came. */
  private final Promise<Void> listening = Promise.promise();

  private final Promise<Void> started = Promise.promise();

  private final Vertx vertx =
      Vertx.builder()
          .with(
              new VertxOptions()
                  .setEventLoopPoolSize(1)
                  .setWorkerPoolSize(1)
                  .setFileSystemOptions(
                      new FileSystemOptions().setClassPathResolvingEnabled(false)))
          .withTransport(
              new GuardedTransport(
                  () -> new PortGuard(MAX_STRANGERS, STRANGER_DEADLINE_MS, reason -> {}),
                  listening.future()))
          .build();

  private final byte[] authorization;
  private final Function<byte[], Reply> receiver;
  private final int port;

  /**
   * Binds the port. Requests wait until {@link #start}.
   *
   * @param tls null for plain HTTP
   * @param receiver takes a request's body
   * @param standing lists the routes that the speaker holds
   */
  AlertPort(
      InetSocketAddress address,
      @Nullable KeyCertOptions tls,
      String token,
      Function<byte[], Reply> receiver,
      Supplier<Reply> standing)
      throws IOException {
    authorization = ("Bearer " + token).getBytes(UTF_8);
    this.receiver = receiver;
    Router router = Router.router(vertx);
    router.route().handler(this::checkSecret);
    router
        .post("/api/v2/alerts")
        .handler(BodyHandler.create(false).setBodyLimit(MAX_BODY_BYTES))
        .handler(this::deliver);
    router.get(WebhookClient.ROUTES_PATH).handler(call -> serve(call, standing));
    HttpServerOptions options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setIdleTimeout(IDLE_SECONDS)
            .setSsl(tls != null)
            .setUseAlpn(false)
            .setKeyCertOptions(tls);
    try {
      port =
          vertx
              .createHttpServer(options)
              .requestHandler(router)
              .listen(address.getPort(), address.getAddress().getHostAddress())
              .toCompletionStage()
              .toCompletableFuture()
              .join()
              .actualPort();
      listening.complete();
    } catch (CompletionException e) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  void start() {
    started.complete();
  }

  int port() {
    return port;
  }

  @Override
  public void close() {
    vertx.close().await();
  }

  private void checkSecret(RoutingContext call) {
    String given = String.valueOf(call.request().getHeader("Authorization"));
    if (MessageDigest.isEqual(given.getBytes(UTF_8), authorization)) {
      PortGuard.authenticated(((ConnectionBase) call.request().connection()).channel());
      call.next();
      return;
    }
    // Only after its body, since a close with bytes unread could cost the client the reply.
    call.request()
        .end()
        .compose(read -> call.response().setStatusCode(401).putHeader("Connection", "close").end())
        .onComplete(replied -> call.request().connection().close());
  }

  private void deliver(RoutingContext call) {
    Buffer body = call.body().isEmpty() ? Buffer.buffer() : call.body().buffer();
    serve(call, () -> receiver.apply(body.getBytes()));
  }

  /**
   * A coordinator that has hung up sends its request again, with the alerts as they are by then.
   */
  private void serve(RoutingContext call, Supplier<Reply> work) {
    started
        .future()
        .compose(
            ready ->
                vertx.executeBlocking(() -> call.response().closed() ? new Reply(500) : work.get()))
        .onComplete(
            reply ->
                call.response()
                    .setStatusCode(reply.status())
                    .putHeader("Content-Type", WebhookClient.REFUSALS_TYPE)
                    .end(Json.encode(reply.outcomes())),
            call::fail);
  }
}
