package org.highwater.lab.bench.drive;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.highwater.lab.mix.StandardMix;

/**
 * One cancel and one arrival a second. A slow reply does not delay the next request, so it cannot
 * hide the slowness that it would have met.
 */
public final class Churn {
  /** Not quite a second, so that requests fall on every moment of the epoch in turn. */
  private static final int PERIOD_MS = 997;

  private final Operators operators;
  private final StandardMix mix;
  private final List<CompletableFuture<Submission>> seats;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService requests = Executors.newCachedThreadPool();
  private long step;

  /**
   * @param seated the mix's first queries, by seat
   */
  public Churn(Operators operators, StandardMix mix, List<Submission> seated) {
    this.operators = operators;
    this.mix = mix;
    this.seats =
        seated.stream().map(CompletableFuture::completedFuture).collect(Collectors.toList());
  }

  public void start() {
    timer.scheduleAtFixedRate(this::step, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns when the last request has had its reply. */
  public void stop() throws InterruptedException {
    timer.shutdown();
    timer.awaitTermination(1, TimeUnit.MINUTES);
    seats.forEach(CompletableFuture::join);
    requests.shutdown();
  }

  private void step() {
    StandardMix.Entry arrival = mix.arrival(step++);
    seats.set(
        arrival.seat(),
        seats
            .get(arrival.seat())
            .thenApplyAsync(
                leaving -> {
                  operators.cancel(leaving);
                  return operators.submit(
                      Submission.Purpose.CHURN, arrival.operator(), arrival.query());
                },
                requests));
  }
}
