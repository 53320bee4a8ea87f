package org.highwater.lab.chaos;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.highwater.cli.exit.CommandException;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.revocation.Revocation;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.mix.StandardMix;

/**
 * Submits the standard mix and churns it. Each request is retried at the next coordinator until its
 * outcome is known, and then repeated once more, as by a client whose reply was lost.
 */
final class Operators {
  private static final int CLIENTS = 8;
  private static final int GREEDY_EVERY = 20;

  /** Exact counts of every flow: no budget has room for it. */
  private static final String GREEDY =
      """
      {"key": ["src_ip", "src_port"], "measure": {"distinct": ["dst_ip", "dst_port"]},
       "threshold": {"absolute": 20}, "epsilon": 0.001}""";

  static final String CHEAP =
      """
      {"name": "lost", "key": ["proto"], "measure": "packets", "threshold": {"share": 0.5}, "epsilon": 0.5}""";

  private final Api api;
  private final List<String> coordinators;
  private final StandardMix mix;
  private final DeviceSet exported;
  private final String prefix = Long.toString(System.currentTimeMillis(), 36);
  private final AtomicLong serial = new AtomicLong();
  private final Map<Integer, String> seats = new ConcurrentHashMap<>();
  private final Set<String> standing = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastEpoch = new AtomicLong();
  private final ExecutorService clients = Executors.newFixedThreadPool(CLIENTS);
  private final Semaphore free = new Semaphore(CLIENTS);
  private long step;
  private boolean hasExtraQueries;

  interface Request {
    Call send(String coordinator) throws InterruptedException;
  }

  interface Errand {
    void run() throws InterruptedException;
  }

  /**
   * @param exported the switches on flow exports, which cannot serve a filter on TCP flags
   */
  Operators(Api api, List<String> coordinators, StandardMix mix, DeviceSet exported) {
    this.exported = exported;
    this.api = api;
    this.coordinators = coordinators;
    this.mix = mix;
  }

  void submitAll(Duration limit) throws InterruptedException {
    runAll(mix.initial().stream().<Errand>map(entry -> () -> seat(entry)).toList(), limit);
  }

  /** One arrival and one cancel, unless every client is still waiting for an earlier one. */
  void churn() {
    if (mix.canChurn() && free.tryAcquire()) {
      StandardMix.Entry arrival = mix.arrival(step++);
      boolean greedy = step % GREEDY_EVERY == 1;
      clients.submit(
          () -> {
            seat(arrival);
            if (greedy) {
              askForTooMuch();
            }
            free.release();
            return null;
          });
    }
  }

  private void askForTooMuch() throws InterruptedException {
    Call reply = send((ObjectNode) Api.parse(GREEDY));
    for (JsonNode form : reply.requiredReply().path("offer")) {
      if (form.has("query")) {
        api.explain(Ask.EXPLAIN_OFFER, reply.coordinator(), reply.subject(), form.get("query"));
      }
    }
  }

  /** Runs the errand as one of the clients, unless all are busy or held. */
  void unlessBusy(Errand errand) throws InterruptedException {
    if (free.tryAcquire()) {
      errand.run();
      free.release();
    }
  }

  /** One that is no part of the mix, and stands until the end. */
  void submitExtra(ObjectNode query) throws InterruptedException {
    hasExtraQueries = true;
    Call reply = send(query);
    if (reply.status() != 201) {
      JsonNode problem = reply.requiredReply();
      throw new CommandException(
          "nothing was checked, since a query that this run needs was refused: %s. %s%s"
              .formatted(
                  problem.path("text").asText(query.toString()),
                  problem.path("detail").asText(),
                  reply.status() == 422 ? " Run it again with fewer --queries." : ""));
    }
  }

  boolean hasExtraQueries() {
    return hasExtraQueries;
  }

  /** Returns when no request is under way. Churn begins none until it is released. */
  void holdChurn() throws InterruptedException {
    // Taken one at a time, since churn does not queue for them.
    for (int held = 0; held < CLIENTS; held++) {
      free.acquire();
    }
  }

  void releaseChurn() {
    free.release(CLIENTS);
  }

  /** A query that a forced start is about to lose, and that is therefore never cancelled. */
  void submitToBeLost() throws InterruptedException {
    submit((ObjectNode) Api.parse(CHEAP)).ifPresent(standing::remove);
  }

  void revoke(Revocation signed) throws InterruptedException {
    retryUntilDefinite(coordinator -> api.revoke(coordinator, signed));
  }

  /** Returns the last epoch that any query has. */
  long cancelAll(Duration limit) throws InterruptedException {
    if (free.tryAcquire(CLIENTS, limit.toMillis(), TimeUnit.MILLISECONDS)) {
      // No other client can take the offered room now, so this offer must fit.
      runAll(List.of(this::askForTooMuch), limit);
      runAll(standing.stream().<Errand>map(id -> () -> cancel(id)).toList(), limit);
    }
    return lastEpoch.get();
  }

  void stop() throws InterruptedException {
    clients.shutdownNow();
    clients.awaitTermination(10, TimeUnit.SECONDS);
  }

  private void seat(StandardMix.Entry entry) throws InterruptedException {
    String leaving = seats.remove(entry.seat());
    if (leaving != null) {
      cancel(leaving);
    }
    Query query = entry.query();
    if (query.filter().flagMask() != 0) {
      query = query.withFilter(query.filter().withoutDevices(exported).orElseThrow());
    }
    submit(QueryJson.write(query)).ifPresent(id -> seats.put(entry.seat(), id));
  }

  private Optional<String> submit(ObjectNode query) throws InterruptedException {
    return Optional.of(send(query)).filter(call -> call.status() == 201).map(Operators::idOf);
  }

  /** Returns the reply. A query that is admitted stands until the end. */
  Call send(ObjectNode query) throws InterruptedException {
    query.put("name", newKey(query.path("name").asText("greedy")));
    Call call = retryUntilDefinite(coordinator -> api.submit(coordinator, query));
    if (call.status() == 201) {
      standing.add(idOf(call));
    }
    return call;
  }

  String newKey(String purpose) {
    return purpose + "." + prefix + "." + serial.incrementAndGet();
  }

  static String idOf(Call call) {
    return call.requiredReply().path("id").asText();
  }

  private void cancel(String id) throws InterruptedException {
    Call call = retryUntilDefinite(coordinator -> api.cancel(coordinator, id));
    standing.remove(id);
    lastEpoch.accumulateAndGet(call.requiredReply().path("last_epoch").asLong(), Math::max);
  }

  Call retryUntilDefinite(Request request) throws InterruptedException {
    int next = ThreadLocalRandom.current().nextInt(coordinators.size());
    while (true) {
      Call call = request.send(coordinators.get(next++ % coordinators.size()));
      if (call.status() != 0 && call.status() < 500) {
        request.send(coordinators.get(next % coordinators.size()));
        return call;
      }
      Thread.sleep(100);
    }
  }

  private void runAll(List<Errand> errands, Duration limit) throws InterruptedException {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (Errand errand : errands) {
      tasks.add(
          () -> {
            errand.run();
            return null;
          });
    }
    clients.invokeAll(tasks, limit.toMillis(), TimeUnit.MILLISECONDS);
  }
}
