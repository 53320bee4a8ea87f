package org.highwater.aggregation.work;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Work in pieces that different threads may do at the same time, and a short last step that joins
 * their results. It is done once.
 *
 * @param join may be called once every piece has run
 */
public record DividedTask<T>(List<Runnable> pieces, Supplier<T> join) {
  /** The results reach {@code join} in the order of the pieces, whichever ends first. */
  public static <P, T> DividedTask<T> of(List<Supplier<P>> pieces, Function<List<P>, T> join) {
    AtomicReferenceArray<P> results = new AtomicReferenceArray<>(pieces.size());
    List<Runnable> steps = new ArrayList<>();
    for (Supplier<P> piece : pieces) {
      int place = steps.size();
      steps.add(() -> results.set(place, piece.get()));
    }
    return new DividedTask<>(
        Collections.unmodifiableList(steps),
        () -> join.apply(IntStream.range(0, results.length()).mapToObj(results::get).toList()));
  }

  /** One that has been done already. */
  public static <T> DividedTask<T> done(T result) {
    return new DividedTask<>(List.of(), () -> result);
  }

  /** The same pieces, with a further step after the last. */
  public <U> DividedTask<U> then(Function<T, U> step) {
    return new DividedTask<>(pieces, () -> step.apply(join.get()));
  }

  /** Does all of it on this thread. */
  public T runHere() {
    pieces.forEach(Runnable::run);
    return join.get();
  }
}
