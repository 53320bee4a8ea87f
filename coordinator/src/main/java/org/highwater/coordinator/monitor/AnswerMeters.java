package org.highwater.coordinator.monitor;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.LongStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.model.StreamEvent;

/** How good the answers are, and how soon they could be read on this coordinator. */
final class AnswerMeters {
  /** Chosen, not measured: it bounds the memory of one read of the answers. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Every answer up to this position could be read by this time. */
  private record Mark(long position, long atMs, boolean isNews) {}

  private final ClusterState state;
  private final Consumer<Answer> listener;
  private final Queue<Mark> marks = new ArrayBlockingQueue<>(4096);
  private final Map<Answer.Status, Counter> byStatus = new EnumMap<>(Answer.Status.class);
  private final Counter revisions;
  private final Timer wait;
  private final DoubleConsumer missing;
  private long position;

  AnswerMeters(ClusterState state, Consumer<Answer> listener, MeterRegistry metrics) {
    this.listener = listener;
    this.state = state;
    for (Answer.Status status : Answer.Status.values()) {
      byStatus.put(
          status,
          Counter.builder("highwater.answers")
              .description("Answers (revision 0), by status")
              .tag("status", status.name().toLowerCase(Locale.ROOT))
              .register(metrics));
    }
    revisions =
        Counter.builder("highwater.answers.revisions")
            .description("Revisions for late reports")
            .register(metrics);
    wait =
        Timer.builder("highwater.answers.wait")
            .description("From an epoch's close until an answer could be read here")
            .serviceLevelObjectives(
                LongStream.of(25, 50, 100, 150, 200, 300, 500, 750, 1000, 1500, 2000, 3000, 10_000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(metrics);
    missing =
        Gauges.settable(
            metrics,
            "highwater.answers.missing.switches",
            "The most switches that one of the last epoch's answers lacked");
  }

  /** On the log's thread. If the queue is full, the next mark covers these answers too. */
  void published(long nowMs, boolean isNews) {
    marks.offer(new Mark(state.answers().lastPosition(), nowMs, isNews));
  }

  void sample() {
    int mostMissing = 0;
    // A new cluster's positions do not start from 0.
    position = Math.max(position, state.answers().goneThroughPosition());
    for (Mark mark; (mark = marks.poll()) != null; position = mark.position()) {
      while (mark.isNews() && position < mark.position()) {
        AnswerState.Page page = state.answers().after(position, (query, epoch) -> true, PAGE_BYTES);
        if (page.throughPosition() == position) {
          break; // Past retention, or replaced by a snapshot.
        }
        AnswerJson.HeadReader heads = new AnswerJson.HeadReader();
        for (StreamEvent event : page.events()) {
          if (event.position() <= mark.position()) {
            mostMissing = Math.max(mostMissing, count(heads.read(event.answer()), mark));
          }
        }
        position = page.throughPosition();
      }
    }
    missing.accept(mostMissing);
  }

  /** Returns how many switches a revision 0 lacks. */
  private int count(Answer answer, Mark mark) {
    listener.accept(answer);
    if (state.queries().find(answer.query()).filter(StoredQuery::isFollowUp).isPresent()) {
      // Its traffic falls away whenever an attack ends, which is no fault of the cluster.
      return 0;
    }
    if (answer.revision() > 0) {
      revisions.increment();
      return 0;
    }
    requireNonNull(byStatus.get(answer.status())).increment();
    wait.record(Math.max(0, mark.atMs() - Epochs.closeMs(answer.epoch())), TimeUnit.MILLISECONDS);
    return answer.missingInLastEpoch().size();
  }
}
