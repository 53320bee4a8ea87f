package org.highwater.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a client tries the coordinators: those of its nearest site first, and
 * otherwise as they were given. A client that had to leave that site returns once a coordinator
 * there is ready. It measures at its first use, and again from time to time while it is in use.
 * Safe for any thread.
 */
final class CoordinatorOrder {
  /** How soon a client returns to its site. It costs a handshake for each coordinator. */
  static final Duration REVIEW_EVERY = Duration.ofSeconds(10);

  private static final Executor BACKGROUND =
      task -> Thread.ofPlatform().daemon().name("highwater-nearest").start(task);

  private final List<URI> given;
  private final UnaryOperator<List<URI>> measure;
  private final Predicate<URI> isReady;
  private final Duration reviewEvery;

  private volatile List<URI> near;

  /** The last to reply. Starting there pays for a frozen coordinator once, not every time. */
  private volatile @Nullable URI preferred;

  /** A near one that the last review found ready, while the client was using a far one. */
  private volatile Optional<URI> wayBack = Optional.empty();

  private @Nullable CompletableFuture<?> firstMeasurement;
  private long reviewedNanos;

  /**
   * @param measure picks the nearest, and may block
   * @param isReady may block
   */
  CoordinatorOrder(
      List<URI> given,
      UnaryOperator<List<URI>> measure,
      Predicate<URI> isReady,
      Duration reviewEvery) {
    this.given = given;
    this.measure = measure;
    this.isReady = isReady;
    this.reviewEvery = reviewEvery;
    near = given;
  }

  /** All of them, from the one that replied last. */
  List<URI> forRequest() {
    awaitFirstMeasurement();
    URI last = preferred;
    return from(last == null ? near.getFirst() : nearerThan(last).orElse(last));
  }

  /** All of them, from the near one with this index, modulo the number of those. */
  List<URI> spread(int index) {
    awaitFirstMeasurement();
    List<URI> nearest = near;
    return from(nearest.get(Math.floorMod(index, nearest.size())));
  }

  /** That one, then the other near ones, and then the rest. Each group goes on round the list. */
  List<URI> from(URI first) {
    List<URI> round = new ArrayList<>(given);
    Collections.rotate(round, -given.indexOf(first));
    return Stream.of(Stream.of(first), round.stream().filter(near::contains), round.stream())
        .flatMap(group -> group)
        .distinct()
        .toList();
  }

  void onReply(URI coordinator) {
    preferred = coordinator;
  }

  void onFailure(URI coordinator) {
    wayBack = wayBack.filter(ready -> !ready.equals(coordinator));
  }

  /** A ready coordinator of the nearest site, if the one in use is outside it. It never blocks. */
  Optional<URI> nearerThan(URI inUse) {
    if (isReviewDue()) {
      BACKGROUND.execute(() -> review(inUse));
    }
    return near.contains(inUse) ? Optional.empty() : wayBack.filter(near::contains);
  }

  private synchronized boolean isReviewDue() {
    boolean due = given.size() > 1 && System.nanoTime() - reviewedNanos > reviewEvery.toNanos();
    reviewedNanos = due ? System.nanoTime() : reviewedNanos;
    return due;
  }

  private void review(URI inUse) {
    List<URI> nearest = measure.apply(given);
    wayBack = nearest.contains(inUse) ? wayBack : nearest.stream().filter(isReady).findFirst();
    near = nearest;
  }

  /** The look-up of a name can take much longer than the race, and is not waited for. */
  private synchronized void awaitFirstMeasurement() {
    if (firstMeasurement == null && given.size() > 1) {
      reviewedNanos = System.nanoTime();
      firstMeasurement =
          CompletableFuture.runAsync(() -> near = measure.apply(given), BACKGROUND)
              .completeOnTimeout(null, Nearness.LONGEST_RACE_MS, TimeUnit.MILLISECONDS);
      firstMeasurement.join();
    }
  }
}
