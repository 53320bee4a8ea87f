package org.highwater.coordinator.api;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.wire.link.FairShare;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes of one request and its reply, which are counted against {@link Connections}' limit for
 * as long as they are held. No body is kept until {@link #readBody} is called. The request's event
 * loop owns it.
 */
final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  /** The largest body, 16 MB, arrives in this time over 5 Mbit/s. */
  private static final int BODY_DEADLINE_MS = 30_000;

  /** A body of under 10 kB is cheaper to skip than a new connection is to make. */
  private static final int SMALL_BODY_DIGITS = 4;

  /**
   * What holding a piece of a body costs beside its bytes. It is an estimate of three small
   * objects.
   */
  static final int CHUNK_COST_BYTES = 128;

  private final HttpServerRequest request;
  private final Connections.Client client;
  private final Context loop = Vertx.currentContext();
  private final List<Runnable> releases = new ArrayList<>();
  private @Nullable Buffer body;
  private long receivedBytes;
  private Future<Void> written = Future.succeededFuture();

  Exchange(HttpServerRequest request, Connections.Client client) {
    this.request = request;
    this.client = client;
    request.pause();
    request.exceptionHandler(failure -> LOG.debug("A request was cut short", failure));
    client.onClose(this::release);
  }

  /** Runs this when the reply is sent or the connection closes, whichever comes first. */
  void atEnd(Runnable release) {
    releases.add(release);
  }

  /** Runs this whenever the connection's close would go unseen, until the exchange ends. */
  void whileUnwatched(Runnable step) {
    atEnd(() -> client.onUnwatched(() -> {}));
    client.onUnwatched(step);
  }

  /** Comes back to the event loop from any thread, unless the connection closes meanwhile. */
  void resume(Runnable step) {
    loop.runOnContext(
        nothing -> {
          if (!request.response().closed()) {
            step.run();
          }
        });
  }

  /**
   * As {@link #resume}, but blocks its worker thread until the event loop has got to the step. A
   * reply is counted only from then on, so a busy loop must not be handed ever more of them.
   */
  void handOver(Runnable step) {
    CountDownLatch taken = new CountDownLatch(1);
    resume(step);
    loop.runOnContext(nothing -> taken.countDown());
    try {
      taken.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** As {@link #resume}, once this is done. A client that goes cancels it, which frees the body. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void resumeWhen(CompletableFuture<?> done, Runnable step) {
    if (!done.isDone()) {
      loop.runOnContext(
          nothing -> {
            if (request.response().closed()) {
              done.cancel(false);
            } else {
              atEnd(() -> done.cancel(false));
            }
          });
    }
    done.whenComplete((result, failure) -> resume(step));
  }

  /** As {@link #resume}, after some time. The request's body is no longer held meanwhile. */
  void resumeAfter(long ms, Runnable step) {
    resume(
        () -> {
          release();
          loop.owner().setTimer(ms, timer -> resume(step));
        });
  }

  /**
   * Whether the connection was open at some moment after this call began. It blocks its worker
   * thread until the event loop has looked at the socket twice, since a request that waited out a
   * pause is read in one turn, and the close behind it in the next.
   */
  boolean clientWaits() {
    CompletableFuture<Boolean> open = new CompletableFuture<>();
    Runnable look = () -> open.complete(client.isOpen());
    loop.runOnContext(nothing -> afterNextPoll(() -> afterNextPoll(look)));
    try {
      return open.get();
    } catch (InterruptedException | ExecutionException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void afterNextPoll(Runnable step) {
    loop.owner().setTimer(1, timer -> step.run());
  }

  /** Reads the body itself: Vert.x's own reader would decode what curl labels as a form. */
  void readBody(int limit, Consumer<byte[]> whole, Runnable tooLarge) {
    body = Buffer.buffer();
    long deadline = loop.owner().setTimer(BODY_DEADLINE_MS, timer -> client.close("too_slow"));
    atEnd(() -> loop.owner().cancelTimer(deadline));
    request.handler(
        chunk -> {
          receivedBytes += chunk.length();
          if (receivedBytes > limit) {
            tooLarge.run();
          } else if (body != null) {
            FairShare.Claim held = client.hold(chunk.length() + CHUNK_COST_BYTES);
            atEnd(held::release);
            body.appendBuffer(chunk);
          }
        });
    request.endHandler(
        end -> {
          loop.owner().cancelTimer(deadline);
          if (body != null) {
            byte[] bytes = body.getBytes();
            body = null;
            whole.accept(bytes);
          }
        });
    request.resume();
  }

  /** Sends the reply, and returns its status. */
  int reply(Reply reply) {
    release();
    HttpServerResponse response = request.response();
    if (!request.isEnded()) {
      request.handler(null).endHandler(null).resume();
      if (hasLargeBody()) {
        response.putHeader("Connection", "close");
        client.linger();
      }
    }
    send(reply);
    return response.getStatusCode();
  }

  /** Sends a reply's next piece. */
  void send(Reply piece) {
    release();
    HttpServerResponse response = request.response();
    long before = response.bytesWritten();
    written = piece.sendTo(response);
    if (!written.isComplete()) {
      FairShare.Claim unsent = client.hold(response.bytesWritten() - before + piece.restBytes());
      written.onComplete(done -> unsent.release());
    }
    if (before > 0 && response.ended() && request.version() == HttpVersion.HTTP_1_0) {
      // It has no chunks, so only a close tells where a reply in pieces ends.
      written.onSuccess(done -> request.connection().close());
    }
  }

  /** Runs this when the socket has taken all that was sent. */
  void whenSent(Runnable step) {
    written.onSuccess(done -> resume(step));
  }

  /** Ends a reply that has been begun, so that the client cannot take it for whole. */
  void abort() {
    client.close("unfinished");
  }

  /** A small body is skipped, which keeps the connection fit for another request. */
  private boolean hasLargeBody() {
    String length = request.getHeader("Content-Length");
    return length == null
        ? request.headers().contains("Transfer-Encoding")
        : length.length() > SMALL_BODY_DIGITS;
  }

  private void release() {
    body = null;
    releases.forEach(Runnable::run);
    releases.clear();
  }
}
