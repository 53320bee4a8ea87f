package org.highwater.coordinator.api.stream;

import io.vertx.core.buffer.Buffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import org.highwater.coordinator.api.call.Json;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.query.QueryIds;
import org.highwater.state.machine.ClusterState;

/** Takes early notices from the report path's thread to the streams of one event loop. */
final class EarlyNotices {

  /** So many may wait for an event loop, and as many for a slow client. Later ones are lost. */
  static final int MAX_WAITING = 4_096;

  /**
   * A notice as a stream sends it. It has no id, so a client's position stays that of an answer.
   *
   * @param json begins as a listed key does
   */
  record Event(long query, long epoch, byte[] json) {
    void appendTo(Buffer events) {
      events.appendString("event: early\ndata: ").appendBytes(json).appendString("\n\n");
    }
  }

  private final ClusterState state;
  private final Queue<EarlyNotice> waiting = new ArrayBlockingQueue<>(MAX_WAITING);

  EarlyNotices(ClusterState state) {
    this.state = state;
  }

  /** For any thread. */
  void offer(EarlyNotice notice) {
    waiting.offer(notice);
  }

  void drainTo(Consumer<Event> streams) {
    for (EarlyNotice notice = waiting.poll(); notice != null; notice = waiting.poll()) {
      if (state.queries().findAskerOf(notice).isPresent()) {
        streams.accept(new Event(notice.query(), notice.epoch(), jsonOf(notice)));
      }
    }
  }

  private static byte[] jsonOf(EarlyNotice notice) {
    return Json.written(
        json -> {
          json.writeStartObject();
          AnswerJson.writeKeyParts(json, notice.key());
          json.writeStringField("query", QueryIds.of(notice.query()));
          json.writeNumberField("version", notice.version());
          json.writeNumberField("epoch", notice.epoch());
          json.writeNumberField("lower", notice.lower());
          json.writeNumberField("threshold", notice.threshold());
          json.writeEndObject();
        });
  }
}
