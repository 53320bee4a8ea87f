package org.highwater.coordinator.api.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.AnswerState.Page;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.model.StreamEvent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's server-sent events. It has no queue, only a position in the replicated state, which
 * it reads on from whenever the socket has room. So a slow client costs one page of memory and
 * misses nothing, and catching up and following live are the same thing.
 */
final class EventStream {
  private static final Logger LOG = LoggerFactory.getLogger(EventStream.class);

  /** Chosen, not measured: it is all that a stalled reader holds in memory. */
  private static final int PAGE_BYTES = 256 * 1024;

  private static final byte[] END_OF_EVENT = "\n\n".getBytes(US_ASCII);

  private final HttpServerResponse response;
  private final Context loop;
  private final ClusterState state;
  private final Executor diskReaders;
  private final StreamMeters meters;
  private final AnswerState.Selection selection;
  private final AnswerExcerpt excerpt;
  private final BooleanSupplier tokenIsValid;

  @SuppressWarnings("NullAway.Init")
  private Runnable onEnd;

  private long position;

  /** Whether a disk read, a full socket or a queued task will call {@link #resume}. */
  private boolean suspended;

  private boolean ended;

  EventStream(
      HttpServerResponse response,
      Context loop,
      ClusterState state,
      Executor diskReaders,
      StreamMeters meters,
      long position,
      AnswerState.Selection selection,
      AnswerExcerpt excerpt,
      BooleanSupplier tokenIsValid) {
    this.response = response;
    this.loop = loop;
    this.state = state;
    this.diskReaders = diskReaders;
    this.meters = meters;
    this.position = position;
    this.selection = selection;
    this.excerpt = excerpt;
    this.tokenIsValid = tokenIsValid;
  }

  void start(Runnable whenEnded) {
    onEnd = whenEnded;
    response
        .setChunked(true)
        .putHeader("Content-Type", "text/event-stream")
        // Asks a reverse proxy not to hold events back.
        .putHeader("X-Accel-Buffering", "no")
        .closeHandler(nothing -> end())
        .exceptionHandler(failure -> end())
        .writeHead();
    pump();
  }

  void pump() {
    AnswerState answers = state.answers();
    if (suspended || ended || position >= answers.lastPosition()) {
      return;
    }
    if (response.writeQueueFull()) {
      meters.stalls().increment();
      suspended = true;
      response.drainHandler(
          nothing -> {
            response.drainHandler(null);
            resume();
          });
      return;
    }
    Page page = answers.recentAfter(position, selection, PAGE_BYTES);
    if (page.throughPosition() > position) {
      send(page);
    } else {
      readFromDisk(answers);
    }
  }

  void beat() {
    if (!ended && !response.writeQueueFull()) {
      response.write(": in touch\n\n");
    }
  }

  /** The client learns why when it comes back: 410 or 401. */
  void drop() {
    if (!ended) {
      meters.dropped().increment();
      end();
      response.end();
    }
  }

  private void readFromDisk(AnswerState answers) {
    meters.diskReads().increment();
    suspended = true;
    long after = position;
    CompletableFuture.supplyAsync(
            () -> answers.storedAfter(after, selection, PAGE_BYTES), diskReaders)
        .exceptionally(
            failure -> {
              LOG.error("A stream could not read the store", failure);
              return Optional.empty();
            })
        .thenAccept(
            page ->
                loop.runOnContext(
                    nothing -> {
                      suspended = false;
                      page.ifPresentOrElse(this::send, this::drop);
                    }));
  }

  private void send(Page page) {
    if (ended) {
      return;
    }
    // Only after the page was read: a revocation that came before any of it has then been applied.
    if (!tokenIsValid.getAsBoolean()) {
      drop();
      return;
    }
    position = page.throughPosition();
    List<StreamEvent> events = page.events();
    if (!events.isEmpty()) {
      byte[][] parts = new byte[3 * events.size()][];
      int part = 0;
      for (StreamEvent event : events) {
        parts[part++] = ("id: " + event.position() + "\ndata: ").getBytes(US_ASCII);
        parts[part++] = excerpt.of(event.json());
        parts[part++] = END_OF_EVENT;
      }
      // Wrapped, not copied: every stream shares the one copy of an answer until the socket.
      response.write(BufferInternal.buffer(Unpooled.wrappedBuffer(parts)));
      meters.events().increment(events.size());
    }
    if (position < state.answers().lastPosition()) {
      // Behind the other streams of this loop, so that a long backlog does not hold them up.
      suspended = true;
      loop.runOnContext(nothing -> resume());
    }
  }

  private void resume() {
    suspended = false;
    pump();
  }

  private void end() {
    if (!ended) {
      ended = true;
      onEnd.run();
    }
  }
}
