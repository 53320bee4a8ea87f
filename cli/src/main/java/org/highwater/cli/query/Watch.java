package org.highwater.cli.query;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.List;
import java.util.Map;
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

  private final HighwaterClient client;
  private final Output output;
  private final AnswerPrinter printer;
  private final Map<String, SavedQuery> queries = new ConcurrentHashMap<>();
  private final Map<String, Long> nextEpochs = new ConcurrentHashMap<>();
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
    queries.forEach((id, query) -> nextEpochs.put(id, Math.max(fromEpoch, query.firstEpoch())));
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
      nextEpochs.merge(id, epoch + 1, Math::max);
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
                requireNonNull(nextEpochs.get(query.id()))
                    > Math.min(lastEpoch, query.json().path("last_epoch").asLong(lastEpoch)));
  }

  private String ids() {
    return String.join(",", queries.keySet());
  }

  private void recheck() {
    try {
      List<SavedQuery> fresh = queries.size() == 1 ? List.of(client.query(ids())) : client.list();
      fresh.forEach(query -> queries.replace(query.id(), query));
    } catch (UnavailableException e) {
      output.note("Still waiting: " + e.getMessage());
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
