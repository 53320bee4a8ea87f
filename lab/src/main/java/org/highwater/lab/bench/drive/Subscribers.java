package org.highwater.lab.bench.drive;

import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.highwater.client.AnswerEvent;
import org.highwater.client.AnswerListener;
import org.highwater.client.AnswerStream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.StreamStart;

/**
 * The operators' streams: one each, narrowed to their own queries and spread over the coordinators.
 * An answer is only stamped and put aside, so that reading it costs the run next to nothing.
 */
public final class Subscribers implements AnswerListener {
  /** A cancelled query is followed until its last answer is past revising. */
  private static final int KEEP_AFTER_CANCEL_EPOCHS = 9;

  /** How long a stream stays open beside the one that replaces it. Chosen by judgement. */
  private static final int OVERLAP_MS = 1_000;

  private final HighwaterClient client;
  private final Map<Integer, Follower> followers = new HashMap<>();
  private final Queue<AnswerEvent> events = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger moves = new AtomicInteger();

  private static final class Follower {
    final List<Submission> queries = new ArrayList<>();

    @SuppressWarnings("NullAway.Init")
    AnswerStream stream;
  }

  Subscribers(HighwaterClient client) {
    this.client = client;
  }

  @Override
  public void onAnswer(AnswerEvent event) {
    events.add(event);
  }

  @Override
  public void onLost(URI coordinator, String why) {
    moves.incrementAndGet();
  }

  /** What has arrived since the last call. An answer may be among them more than once. */
  public List<AnswerEvent> drain() {
    List<AnswerEvent> drained = new ArrayList<>();
    for (AnswerEvent event; (event = events.poll()) != null; ) {
      drained.add(event);
    }
    return drained;
  }

  /** How often a stream gave up on its coordinator. */
  public int moves() {
    return moves.get();
  }

  public synchronized int clients() {
    return followers.size();
  }

  /** Why streams ended for good. */
  public List<String> failures() {
    return List.copyOf(failures);
  }

  synchronized void follow(List<Submission> submissions) {
    submissions.stream()
        .filter(Submission::isAdmitted)
        .collect(Collectors.groupingBy(Submission::operator))
        .forEach(this::widen);
  }

  /** Opens the new stream before the old one closes, so that no answer waits for the change. */
  private void widen(int operator, List<Submission> more) {
    Follower follower = followers.computeIfAbsent(operator, unused -> new Follower());
    follower.queries.removeIf(
        query -> query.lastEpoch() < WallClock.epoch() - KEEP_AFTER_CANCEL_EPOCHS);
    // With nothing left to follow, the old stream's last event may be past the retention.
    boolean carriesOn = !follower.queries.isEmpty();
    follower.queries.addAll(more);
    long firstEpoch =
        follower.queries.stream()
            .mapToLong(q -> requireNonNull(q.saved()).firstEpoch())
            .min()
            .orElseThrow();
    String ids =
        follower.queries.stream()
            .map(q -> requireNonNull(q.saved()).id())
            .collect(Collectors.joining(","));
    AnswerStream old = follower.stream;
    String position = null;
    if (old != null) {
      // A position is safe only if it lies before the newcomers' first answers.
      boolean newcomersAhead =
          more.stream().allMatch(q -> requireNonNull(q.saved()).firstEpoch() >= WallClock.epoch());
      position = carriesOn && newcomersAhead ? old.lastEventId() : null;
      CompletableFuture.delayedExecutor(OVERLAP_MS, TimeUnit.MILLISECONDS).execute(old::close);
    }
    StreamStart start = StreamStart.fromEpoch(firstEpoch).onlyQuery(ids).after(position);
    follower.stream = client.follow(operator, start, this);
    follower
        .stream
        .ended()
        .exceptionally(
            failure -> {
              failures.add(String.valueOf(failure.getMessage()));
              return null;
            });
  }
}
