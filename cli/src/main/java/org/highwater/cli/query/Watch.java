package org.highwater.cli.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.highwater.cli.print.Output;
import org.highwater.client.AnswerEvent;
import org.highwater.client.AnswerListener;
import org.highwater.client.AnswerStream;
import org.highwater.client.HighwaterClient;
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

  /** The epochs whose first answer has yet to come. After an outage the newest comes first. */
  private static final class Owed {
    private final NavigableSet<Long> cameEarly = new TreeSet<>();
    private long first;

    Owed(long first) {
      this.first = first;
    }

    synchronized long first() {
      return first;
    }

    synchronized boolean hasGap() {
      return !cameEarly.isEmpty();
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
      if (answer.path("revision").asInt() == 0) {
        requireNonNull(owed.get(id)).came(epoch);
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
    return queries.values().stream()
        .allMatch(
            query ->
                requireNonNull(owed.get(query.id())).first()
                    > Math.min(lastEpoch, query.json().path("last_epoch").asLong(lastEpoch)));
  }

  private String ids() {
    return String.join(",", queries.keySet());
  }

  private void recheck() {
    try {
      List<SavedQuery> fresh = queries.size() == 1 ? List.of(client.query(ids())) : client.list();
      fresh.forEach(query -> queries.replace(query.id(), query));
      if (owed.values().stream().anyMatch(Owed::hasGap)) {
        giveUpWhatIsPastRetention();
      }
    } catch (UnavailableException e) {
      output.note("Still waiting: " + e.getMessage());
    }
  }

  /** The oldest epoch can expire between the command's start and its stream's. */
  private void giveUpWhatIsPastRetention() {
    long oldest = client.call(Request.get("/v1/status")).path("oldest_epoch").asLong();
    List<Owed> expired =
        owed.values().stream().filter(one -> one.hasGap() && one.first() < oldest).toList();
    if (!expired.isEmpty()) {
      output.note(HistoryCommand.pastRetention(oldest));
      expired.forEach(one -> one.skipTo(oldest));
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
