package org.highwater.cli.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.highwater.cli.print.AnswerPrinter;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.client.AnswerEvent;
import org.highwater.client.AnswerListener;
import org.highwater.client.AnswerStream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.client.StreamStart;
import org.highwater.client.UnavailableException;

/** Prints some queries' answers as they are published, until each has had its last. */
final class Watch implements AnswerListener {
  /**
   * The stream does not say when a query is cancelled, so the command polls for that, a little less
   * often than once an epoch.
   */
  private static final long RECHECK_SECONDS = 6;

  private static final int GONE = -2;

  /** Bounds the memory. An hour is longer than any report is kept for a revision. */
  private static final int MAX_PARTIAL_EPOCHS = 720;

  /** The epochs whose first answer has yet to come. After an outage the newest comes first. */
  private static final class Owed {
    private final NavigableSet<Long> cameEarly = new TreeSet<>();
    private long first;

    /** By epoch, the last revision that came of each recent answer that lacks switches. */
    final NavigableMap<Long, Integer> partial = new ConcurrentSkipListMap<>();

    Owed(long first) {
      this.first = first;
    }

    synchronized long first() {
      return first;
    }

    synchronized void came(long epoch) {
      cameEarly.add(epoch);
      skipTo(first);
    }

    synchronized void skipTo(long epoch) {
      first = Math.max(first, epoch);
      cameEarly.headSet(first).clear();
      while (cameEarly.remove(first)) {
        first++;
      }
    }
  }

  private final HighwaterClient client;
  private final Output output;
  private final AnswerPrinter printer;
  private final Map<String, SavedQuery> queries = new ConcurrentHashMap<>();
  private final Map<String, Owed> owed = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private long lastEpoch;
  private boolean interrupted;

  /** The newest epoch at the last recheck. Older ones are overdue on the stream by now. */
  private long publishedBefore;

  Watch(HighwaterClient client, Output output, List<SavedQuery> queries, int top) {
    this.client = client;
    this.output = output;
    this.printer = new AnswerPrinter(client, output, top);
    queries.forEach(query -> this.queries.put(query.id(), query));
  }

  void run(long fromEpoch, long toEpoch) {
    lastEpoch = toEpoch;
    queries.forEach((id, query) -> owed.put(id, new Owed(Math.max(fromEpoch, query.firstEpoch()))));
    StreamStart start = StreamStart.fromEpoch(fromEpoch).onlyQuery(ids());
    try (AnswerStream stream = client.follow(start, this)) {
      while (!isComplete() && !await(CompletableFuture.anyOf(done, stream.ended()))) {
        recheck();
      }
    }
  }

  @Override
  public void onAnswer(AnswerEvent event) {
    JsonNode answer = event.json();
    String id = answer.path("query").asText();
    long epoch = answer.path("epoch").asLong();
    if (epoch <= lastEpoch && !done.isDone()) {
      printer.print(queries.get(id), answer);
      Owed rest = requireNonNull(owed.get(id));
      if (answer.path("missing").asText().isEmpty() && !answer.path("gaps").has("" + epoch)) {
        rest.partial.remove(epoch);
      } else {
        rest.partial.put(epoch, answer.path("revision").asInt());
        rest.partial.headMap(epoch - MAX_PARTIAL_EPOCHS).clear();
      }
      if (answer.path("revision").asInt() == 0) {
        rest.came(epoch);
      }
    }
    if (isComplete() || output.isClosed()) {
      done.complete(null);
    }
  }

  @Override
  public void onLost(URI coordinator, String why) {
    if (!interrupted) {
      output.note("Lost " + coordinator + " (" + why + "). No answer will be skipped.");
    }
    interrupted = true;
  }

  @Override
  public void onConnected(URI coordinator) {
    if (interrupted) {
      output.note("Following " + coordinator + ".");
    }
    interrupted = false;
  }

  private boolean isComplete() {
    return queries.values().stream().allMatch(this::isComplete);
  }

  private boolean isComplete(SavedQuery query) {
    Owed rest = requireNonNull(owed.get(query.id()));
    return rest.first() > lastEpochOf(query) && (!endsByCancel(query) || rest.partial.isEmpty());
  }

  private long lastEpochOf(SavedQuery query) {
    return Math.min(lastEpoch, query.json().path("last_epoch").asLong(lastEpoch));
  }

  private boolean endsByCancel(SavedQuery query) {
    return lastEpochOf(query) < lastEpoch;
  }

  private String ids() {
    return String.join(",", queries.keySet());
  }

  private void recheck() {
    try {
      List<SavedQuery> fresh = queries.size() == 1 ? List.of(client.query(ids())) : client.list();
      fresh.forEach(query -> queries.replace(query.id(), query));
      JsonNode status = client.call(Request.get("/v1/status"));
      for (SavedQuery query : queries.values()) {
        giveUpWhatIsGone(query, publishedBefore);
        if (endsByCancel(query)) {
          dropFinalAnswers(query, status.path("first_revisable_epoch").asLong());
        }
      }
      publishedBefore = status.path("newest_published_epoch").asLong();
    } catch (UnavailableException e) {
      output.note("Still waiting: " + e.getMessage());
    }
  }

  /** Epochs can expire before the stream starts, and a forced start or a restore loses some. */
  private void giveUpWhatIsGone(SavedQuery query, long belowEpoch) {
    Owed rest = requireNonNull(owed.get(query.id()));
    long first = rest.first();
    if (first >= belowEpoch || first > lastEpochOf(query) || latestRevision(query, first) != GONE) {
      return;
    }
    long next = first + 1;
    for (long end = belowEpoch; next < end; ) {
      long middle = (next + end) / 2;
      if (latestRevision(query, middle) == GONE) {
        next = middle + 1;
      } else {
        end = middle;
      }
    }
    output.note(
        "The answers of %s from %s to %s are past retention, or were lost in a forced start or a restore."
            .formatted(query.id(), Figures.epoch(first), Figures.epoch(next - 1)));
    rest.skipTo(next);
  }

  /** An answer's last revision may still be on its way in the stream. */
  private void dropFinalAnswers(SavedQuery query, long firstRevisableEpoch) {
    requireNonNull(owed.get(query.id()))
        .partial
        .headMap(firstRevisableEpoch)
        .entrySet()
        .removeIf(shown -> latestRevision(query, shown.getKey()) <= shown.getValue());
  }

  /** Negative if there is none, and {@link #GONE} if there never will be. */
  private int latestRevision(SavedQuery query, long epoch) {
    try {
      String path = "/v1/queries/%s/answers/%d?revision=latest".formatted(query.id(), epoch);
      return client.call(Request.get(path)).path("revision").asInt();
    } catch (ProblemException e) {
      return switch (e.status()) {
        case 404 -> -1;
        case 410 -> GONE;
        default -> throw e;
      };
    }
  }

  /** False if it has not happened yet. */
  private static boolean await(CompletableFuture<?> end) {
    try {
      end.get(RECHECK_SECONDS, TimeUnit.SECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return true;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
