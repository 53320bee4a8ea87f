package org.highwater.coordinator.api.stream;

import io.vertx.core.Context;
import io.vertx.core.http.HttpServerResponse;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.highwater.coordinator.access.TokenLimits;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.message.Token;

/** The open streams of one event loop, whose thread owns them. */
public final class Streams {
  /** The interval that the API promises. */
  private static final long HEARTBEAT_MS = 250;

  private record Open(EventStream stream, Token token, boolean early) {}

  private final Context loop;
  private final Turns turns;
  private final Backend backend;
  private final TokenLimits limits;
  private final Executor diskReaders;
  private final StreamMeters meters;
  private final EarlyNotices notices;
  private final Set<Open> open = new LinkedHashSet<>();
  private final AtomicBoolean wakeQueued = new AtomicBoolean();

  public Streams(
      Context loop,
      Backend backend,
      TokenLimits limits,
      Executor diskReaders,
      StreamMeters meters) {
    this.loop = loop;
    turns = new Turns(loop);
    this.backend = backend;
    this.limits = limits;
    this.diskReaders = diskReaders;
    this.meters = meters;
    notices = new EarlyNotices(backend.state());
    backend
        .fleet()
        .onEarlyNotice(
            notice -> {
              notices.offer(notice);
              wake();
            });
    backend.state().onPublished(this::wake);
    loop.owner().setPeriodic(HEARTBEAT_MS, timer -> beat());
  }

  /**
   * Sends the selected events after this position, for as long as the client stays.
   *
   * @param early whether it also sends early notices
   * @param switchesOnce whether long lists of switches are events of their own, sent when they
   *     change
   */
  public void open(
      HttpServerResponse response,
      Token token,
      long position,
      AnswerState.Selection selection,
      AnswerExcerpt excerpt,
      boolean early,
      boolean switchesOnce) {
    if (!limits.tryOpenStream(token)) {
      meters.refused().increment();
      int most = backend.config().api().streamsPerToken();
      new Problem(
              Problem.Kind.TOO_MANY_STREAMS,
              "a token may have " + most + " here; one stream can follow many queries")
          .sendTo(response);
      return;
    }
    EventStream stream =
        new EventStream(
            response,
            loop,
            turns,
            backend.state(),
            diskReaders,
            meters,
            position,
            selection,
            excerpt,
            switchesOnce,
            () -> backend.isStillValid(token));
    Open entry = new Open(stream, token, early);
    open.add(entry);
    meters.open().incrementAndGet();
    stream.start(
        () -> {
          open.remove(entry);
          meters.open().decrementAndGet();
          limits.closeStream(token);
        });
    if (backend.isReady()) {
      stream.beat();
    }
  }

  /** On the log's or the report path's thread, which a closing event loop must not disturb. */
  private void wake() {
    if (wakeQueued.compareAndSet(false, true)) {
      try {
        loop.runOnContext(
            nothing -> {
              wakeQueued.set(false);
              sendNotices();
              open.forEach(entry -> entry.stream().wake());
            });
      } catch (RejectedExecutionException closed) {
        // The flag stays set, so there is no second attempt.
      }
    }
  }

  private void sendNotices() {
    // Notices are all that is new at a node that is cut off.
    List<EventStream> early =
        backend.mayHaveMissedRevocations()
            ? List.of()
            : open.stream().filter(Open::early).map(Open::stream).toList();
    notices.drainTo(notice -> early.forEach(stream -> stream.offer(notice)));
    early.forEach(EventStream::sendNotices);
  }

  private void beat() {
    boolean ready = backend.isReady();
    for (Open entry : List.copyOf(open)) {
      if (!backend.isStillValid(entry.token())) {
        entry.stream().drop();
      } else if (ready) {
        entry.stream().beat();
      }
    }
  }
}
