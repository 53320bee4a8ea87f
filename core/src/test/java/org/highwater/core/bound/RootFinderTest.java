package org.highwater.core.bound;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleUnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class RootFinderTest {
  private static final long END = 1L << 61;

  @Property(seed = "1")
  void anyRisingFunctionsCrossingIsFoundFromAnyGuess(
      @ForAll @LongRange(min = 1, max = END) long root,
      @ForAll @LongRange(min = 1, max = END) long guess) {
    List<DoubleUnaryOperator> shapes =
        List.of(x -> x, Math::cbrt, x -> x * x * x, Math::signum, Math::expm1);
    for (DoubleUnaryOperator shape : shapes) {
      AtomicInteger steps = new AtomicInteger();
      long found =
          RootFinder.of(
              at -> {
                steps.incrementAndGet();
                return shape.applyAsDouble((double) (at - root));
              },
              0,
              END,
              guess,
              1);
      assertThat(found).isEqualTo(root);
      assertThat(steps).hasValueLessThan(140);
    }
  }
}
