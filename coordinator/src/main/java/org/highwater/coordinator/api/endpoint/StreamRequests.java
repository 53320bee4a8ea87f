package org.highwater.coordinator.api.endpoint;

import io.vertx.core.Future;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import java.util.OptionalLong;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.query.Queries;
import org.highwater.coordinator.api.stream.AnswerExcerpt;
import org.highwater.coordinator.api.stream.Streams;
import org.highwater.state.machine.AnswerState;

/** Works out where a stream starts and what it carries. */
final class StreamRequests {
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  private final Backend backend;
  private final Streams streams;

  StreamRequests(Backend backend, Streams streams) {
    this.backend = backend;
    this.streams = streams;
  }

  Reply open(Call call) {
    LongSet queries = queries(call);
    AnswerExcerpt excerpt =
        AnswerExcerpt.askedIn(
            call,
            backend.state().queries().all().stream()
                .filter(query -> queries.isEmpty() || queries.contains(query.number()))
                .map(query -> query.newest().query()),
            queries.isEmpty());
    boolean early = wantsNotices(call);
    String switches = Objects.requireNonNullElse(call.parameters().get("switches"), "always");
    if (!switches.equals("always") && !switches.equals("once")) {
      throw Problem.malformed("switches", "must be always or once");
    }
    String lastEventId = call.headers().get(LAST_EVENT_ID);
    OptionalLong requested = call.epoch("from");
    long position;
    long fromEpoch;
    if (lastEventId != null && !lastEventId.isEmpty()) {
      position = resumable(Call.wholeNumber(LAST_EVENT_ID, lastEventId));
      fromEpoch = 0;
    } else if (requested.isPresent()) {
      fromEpoch = Math.max(requested.getAsLong(), answers().oldestEpoch());
      position = answers().positionBefore(fromEpoch);
    } else {
      backend.catchUp();
      position = answers().lastPosition();
      fromEpoch = 0;
    }
    AnswerState.Selection selection =
        (query, epoch) -> epoch >= fromEpoch && (queries.isEmpty() || queries.contains(query));
    Reply stream =
        response -> {
          streams.open(
              response, call.token(), position, selection, excerpt, early, switches.equals("once"));
          return Future.succeededFuture();
        };
    return stream.withHeader("Highwater-Oldest-Epoch", Long.toString(answers().oldestEpoch()));
  }

  private static boolean wantsNotices(Call call) {
    String early = call.parameters().get("early");
    if (early != null && !early.equals("true") && !early.equals("false")) {
      throw Problem.malformed("early", "must be true or false");
    }
    return "true".equals(early);
  }

  /** Empty for all. A query past retention must not keep a client from resuming the others. */
  private LongSet queries(Call call) {
    LongSet queries = new LongOpenHashSet();
    Problem gone = null;
    for (String ids : call.parameters().getAll("query")) {
      for (String id : ids.split(",", -1)) {
        try {
          queries.add(Queries.find(backend, id).number());
        } catch (Problem problem) {
          if (problem.kind != Problem.Kind.GONE) {
            throw problem;
          }
          gone = problem;
        }
      }
    }
    if (gone != null && queries.isEmpty()) {
      throw gone;
    }
    return queries;
  }

  private long resumable(long position) {
    if (position > answers().lastPosition()) {
      backend.catchUp();
      if (position > answers().lastPosition()) {
        backend.requireWholeLog();
        throw Problem.malformed(LAST_EVENT_ID, "this cluster has sent no such event");
      }
    }
    if (position < answers().goneThroughPosition()) {
      throw new Problem(Problem.Kind.GONE, "events after this one are no longer kept")
          .with(Json.object().put("oldest_epoch", answers().oldestEpoch()));
    }
    return position;
  }

  private AnswerState answers() {
    return backend.state().answers();
  }
}
