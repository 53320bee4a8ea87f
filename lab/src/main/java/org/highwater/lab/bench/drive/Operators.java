package org.highwater.lab.bench.drive;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.highwater.client.BatchResult;
import org.highwater.client.HighwaterClient;
import org.highwater.client.HighwaterException;
import org.highwater.client.ProblemException;
import org.highwater.client.UnavailableException;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.drive.Submission.Purpose;
import org.highwater.lab.mix.StandardMix.Entry;

/** Submits, cancels and follows queries as operators would, and keeps the record. Thread-safe. */
public final class Operators implements AutoCloseable {
  private static final int SUBMITTERS = 8;

  private final List<HighwaterClient> clients = new ArrayList<>();
  private final Subscribers audience;
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger turn = new AtomicInteger();
  private final ExecutorService threads = Executors.newFixedThreadPool(SUBMITTERS);

  /** Each submitting client prefers another coordinator. */
  public Operators(List<URI> coordinators, String token) {
    for (int i = 0; i < SUBMITTERS; i++) {
      List<URI> order = new ArrayList<>(coordinators);
      Collections.rotate(order, -i);
      clients.add(HighwaterClient.connect(order, token));
    }
    audience = new Subscribers(clients.get(0));
  }

  public Subscribers audience() {
    return audience;
  }

  public HighwaterClient client() {
    return clients.get(Math.floorMod(turn.getAndIncrement(), SUBMITTERS));
  }

  public List<Submission> submissions() {
    return List.copyOf(submissions);
  }

  /** Requests that were neither granted nor refused, and streams that ended. */
  public List<String> failures() {
    List<String> all = new ArrayList<>(failures);
    all.addAll(audience.failures());
    return all;
  }

  /** As one batch, without following them. The results are in the entries' order. */
  public List<Submission> submitAll(Purpose purpose, List<Entry> entries) {
    long startNanos = System.nanoTime();
    List<Query> queries = entries.stream().map(Entry::query).toList();
    List<BatchResult> results;
    try {
      results = clients.getFirst().submitAll(queries);
    } catch (ProblemException | UnavailableException e) {
      results = Collections.nCopies(entries.size(), resultOf(e));
    }
    List<Submission> all = new ArrayList<>();
    for (Entry entry : entries) {
      all.add(note(purpose, entry.operator(), entry.query(), startNanos, results.get(all.size())));
    }
    return all;
  }

  public void follow(List<Submission> admitted) {
    audience.follow(admitted);
  }

  /** Submits, and follows if it is admitted. */
  public Submission submit(Purpose purpose, int operator, Query query) {
    Submission submission = offer(client(), purpose, operator, query);
    follow(List.of(submission));
    return submission;
  }

  /** Does nothing unless the query stands. */
  public void cancel(Submission submission) {
    if (submission.isAdmitted() && submission.lastEpoch() == Long.MAX_VALUE) {
      try {
        submission.cancelled(client().cancel(requireNonNull(submission.saved()).id()));
      } catch (ProblemException | UnavailableException e) {
        failures.add("cancel: " + e.getMessage());
      }
    }
  }

  /** So that a cluster which outlives the run is left as it was found. */
  public void cancelAll() {
    submissions.stream()
        .map(submission -> CompletableFuture.runAsync(() -> cancel(submission), threads))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    clients.forEach(HighwaterClient::close);
  }

  private Submission offer(HighwaterClient client, Purpose purpose, int operator, Query query) {
    long startNanos = System.nanoTime();
    BatchResult result;
    try {
      result = new BatchResult(201, client.submit(query).json());
    } catch (ProblemException | UnavailableException e) {
      result = resultOf(e);
    }
    return note(purpose, operator, query, startNanos, result);
  }

  private static BatchResult resultOf(HighwaterException failure) {
    return failure instanceof ProblemException e
        ? new BatchResult(e.status(), e.problem())
        : new BatchResult(
            0, JsonNodeFactory.instance.objectNode().put("detail", failure.getMessage()));
  }

  private Submission note(
      Purpose purpose, int operator, Query query, long startNanos, BatchResult result) {
    double replyMs = (System.nanoTime() - startNanos) / 1e6;
    Submission submission =
        result.isSaved()
            ? new Submission(purpose, operator, query, replyMs, result.saved(), 201, null)
            : new Submission(
                purpose, operator, query, replyMs, null, result.status(), result.body());
    if (!submission.isAdmitted() && !submission.isRefused()) {
      failures.add(
          "submit: status " + result.status() + ": " + result.body().path("detail").asText());
    }
    submissions.add(submission);
    return submission;
  }
}
