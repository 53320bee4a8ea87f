package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.wire.frame.Block;

class ExactSumTest {
  @Property(tries = 200, seed = "1")
  void isTheTrueSumRoundedOnceHoweverItIsDivided(@ForAll long seed) {
    Random random = new Random(seed);
    ExactSum[] parts = {new ExactSum(), new ExactSum()};
    BigDecimal exact = BigDecimal.ZERO;
    int leastShift = 1 + random.nextInt(63);
    for (int i = 0; i < 100; i++) {
      double variance =
          Block.roundedOnce(random.nextLong() >>> random.nextInt(leastShift, 64))
              * (i % 2 == 0 ? 1 : 4);
      parts[random.nextInt(2)].add(variance);
      exact = exact.add(new BigDecimal(variance));
    }
    ByteSink sent = new ByteSink();
    parts[0].write(sent);
    ExactSum all = new ExactSum();
    all.read(new ByteSource(sent.toArray()));
    all.add(parts[1]);

    assertThat(all.value()).isEqualTo(exact.doubleValue());
  }
}
