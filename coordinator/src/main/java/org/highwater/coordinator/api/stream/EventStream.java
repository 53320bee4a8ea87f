package org.highwater.coordinator.api.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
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
 * One client's server-sent events. It has no queue of answers, only a position in the replicated
 * state, which it reads on from whenever the socket has room. So a slow client costs two slices of
 * memory, however large the answers, and misses nothing, and catching up and following live are the
 * same thing.
 */
final class EventStream {
  private static final Logger LOG = LoggerFactory.getLogger(EventStream.class);

  /** What one read from disk fetches. Chosen, not measured. */
  private static final int PAGE_BYTES = 256 * 1024;

  /**
   * What is written at once. The socket copies that to direct memory, and holds it until it is
   * sent.
   */
  static final int SLICE_BYTES = 32 * 1024;

  private static final byte[] SWITCHES_OPEN = "event: switches\ndata: {".getBytes(US_ASCII);
  private static final byte[] SWITCHES_CLOSE = "}\n\n".getBytes(US_ASCII);
  private static final byte[] END_OF_EVENT = "\n\n".getBytes(US_ASCII);

  private final HttpServerResponse response;
  private final Context loop;
  private final Turns turns;
  private final ClusterState state;
  private final Executor diskReaders;
  private final StreamMeters meters;
  private final AnswerState.Selection selection;
  private final AnswerExcerpt excerpt;
  private final boolean sendsSwitchesOnce;
  private final BooleanSupplier tokenIsValid;

  /** The last long lists of switches that were written whole. */
  private byte[] sentLists = {};

  /** These wait for the end of an answer, or for room in the socket. */
  private final Queue<EarlyNotices.Event> notices = new ArrayDeque<>(0);

  @SuppressWarnings("NullAway.Init")
  private Runnable onEnd;

  private long position;

  /** How much has been written of the first selected event after that position. */
  private int partBytes;

  /** Whether a disk read, a full socket or a queued task will call {@link #resume}. */
  private boolean suspended;

  private boolean ended;

  EventStream(
      HttpServerResponse response,
      Context loop,
      Turns turns,
      ClusterState state,
      Executor diskReaders,
      StreamMeters meters,
      long position,
      AnswerState.Selection selection,
      AnswerExcerpt excerpt,
      boolean sendsSwitchesOnce,
      BooleanSupplier tokenIsValid) {
    this.response = response;
    this.loop = loop;
    this.turns = turns;
    this.state = state;
    this.diskReaders = diskReaders;
    this.meters = meters;
    this.position = position;
    this.selection = selection;
    this.excerpt = excerpt;
    this.sendsSwitchesOnce = sendsSwitchesOnce;
    this.tokenIsValid = tokenIsValid;
  }

  void start(Runnable whenEnded) {
    onEnd = whenEnded;
    response
        .setChunked(true)
        .setWriteQueueMaxSize(SLICE_BYTES)
        .putHeader("Content-Type", "text/event-stream")
        // Asks a reverse proxy not to hold events back.
        .putHeader("X-Accel-Buffering", "no")
        .closeHandler(nothing -> end())
        .exceptionHandler(failure -> end())
        .writeHead();
    wake();
  }

  /** Asks for a turn, if there may be something to send. */
  void wake() {
    if (!suspended && !ended && position < state.answers().lastPosition()) {
      suspended = true;
      turns.add(this::resume);
    }
  }

  private void pump() {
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
    Page page = answers.recentAfter(position, selection, SLICE_BYTES);
    if (page.throughPosition() > position) {
      send(page, 1);
    } else {
      readFromDisk(answers);
    }
  }

  void beat() {
    if (isBetweenEvents()) {
      response.write(takeNotices().appendString(": in touch\n\n"));
    }
  }

  /** Keeps a notice for {@link #sendNotices}, if it is of a query and a key that were asked for. */
  void offer(EarlyNotices.Event notice) {
    if (notices.size() < EarlyNotices.MAX_WAITING
        && selection.includes(notice.query(), notice.epoch())
        && excerpt.wantsKey(notice.json())) {
      notices.add(notice);
    }
  }

  void sendNotices() {
    if (!notices.isEmpty() && isBetweenEvents() && tokenIsValid.getAsBoolean()) {
      Buffer events = takeNotices();
      if (events.length() > 0) {
        response.write(events);
      }
    }
  }

  private boolean isBetweenEvents() {
    return !ended && partBytes == 0 && !response.writeQueueFull();
  }

  /** A notice never follows its epoch's answer. */
  private Buffer takeNotices() {
    Buffer events = Buffer.buffer();
    for (EarlyNotices.Event notice : notices) {
      if (notice.epoch() > state.answers().highestEpoch()) {
        notice.appendTo(events);
      }
    }
    notices.clear();
    return events;
  }

  /** The client learns why when it comes back: 410 or 401. */
  void drop() {
    if (!ended) {
      meters.dropped().increment();
      end();
      if (partBytes == 0) {
        response.end();
      } else {
        response.reset();
      }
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
                      page.ifPresentOrElse(
                          read -> send(read, 2 * PAGE_BYTES / SLICE_BYTES), this::drop);
                    }));
  }

  private void send(Page page, int slices) {
    if (ended) {
      return;
    }
    // Only after the page was read: a revocation that came before any of it has then been applied.
    if (!tokenIsValid.getAsBoolean()) {
      drop();
      return;
    }
    write(page, slices);
    sendNotices();
    wake();
  }

  /**
   * Stops after so many slices, or when the socket is full. What is left is read again later, and
   * not held meanwhile.
   */
  private void write(Page page, int slices) {
    Buffer slice = Buffer.buffer();
    for (StreamEvent event : page.events()) {
      int start = 0;
      for (ByteBuffer part : partsOf(event)) {
        while (partBytes < start + part.remaining()) {
          if (slice.length() == SLICE_BYTES) {
            response.write(slice);
            if (--slices == 0 || response.writeQueueFull()) {
              return;
            }
            slice = Buffer.buffer(SLICE_BYTES);
          }
          int length = Math.min(start + part.remaining() - partBytes, SLICE_BYTES - slice.length());
          int from = part.arrayOffset() + part.position() + partBytes - start;
          slice.appendBytes(part.array(), from, length);
          partBytes += length;
        }
        start += part.remaining();
      }
      position = event.position();
      sentLists =
          sendsSwitchesOnce && !event.answer().isWhole() ? event.answer().lists() : sentLists;
      partBytes = 0;
      meters.events().increment();
    }
    position = page.throughPosition();
    if (slice.length() > 0) {
      response.write(slice);
    }
  }

  private List<ByteBuffer> partsOf(StreamEvent event) {
    // An excerpt differs only from the keys on, which come after the lists.
    byte[] rest = excerpt.of(event.answer().rest());
    int listsAt = event.answer().listsAt();
    byte[] lists = event.answer().lists();
    List<ByteBuffer> parts = new ArrayList<>();
    if (sendsSwitchesOnce && lists.length > 0 && !Arrays.equals(lists, sentLists)) {
      parts.add(ByteBuffer.wrap(SWITCHES_OPEN));
      parts.add(ByteBuffer.wrap(lists, 0, lists.length - 1));
      parts.add(ByteBuffer.wrap(SWITCHES_CLOSE));
    }
    parts.add(ByteBuffer.wrap(("id: " + event.position() + "\ndata: ").getBytes(US_ASCII)));
    parts.add(ByteBuffer.wrap(rest, 0, listsAt));
    parts.add(ByteBuffer.wrap(lists, 0, sendsSwitchesOnce ? 0 : lists.length));
    parts.add(ByteBuffer.wrap(rest, listsAt, rest.length - listsAt));
    parts.add(ByteBuffer.wrap(END_OF_EVENT));
    return parts;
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
