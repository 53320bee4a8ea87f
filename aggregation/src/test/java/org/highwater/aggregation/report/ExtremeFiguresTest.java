package org.highwater.aggregation.report;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import org.highwater.core.bound.PairSampling;
import org.highwater.wire.codec.ByteSink;

/** Well-formed blocks with absurd figures, which a fuzzer of bytes seldom builds. */
class ExtremeFiguresTest {
  private static final int EVERY_SUMMARY_FIELD = 1 | 2 | 4 | 16 | 32;

  @Property(tries = 3_000, seed = "1")
  @Tag("slow")
  void leaveEveryAnswerFiniteAndTrueOfTheHonestSwitch(@ForAll long seed) {
    Random random = new Random(seed);
    ByteSink input = new ByteSink().oneByte(random.nextBoolean() ? random.nextInt() : 0);
    for (int measurement = 0; measurement < 4; measurement++) {
      boolean distinct = measurement == 3;
      ByteSink block = new ByteSink().oneByte(EVERY_SUMMARY_FIELD);
      block.varint(distinct ? level(random) : figure(random));
      block.varint(figure(random)).varint(figure(random)).varint(figure(random));
      block.oneByte(random.nextInt(256)).varint(level(random));
      if (measurement == 0) {
        block.varint(1).fixed(random.nextInt(2), 4).varint(random.nextInt(3));
      } else {
        block.varint(0);
      }
      input.varint(measurement).varint(block.size()).append(block);
    }
    ReportFuzzer.check("blocks", input.toArray());
  }

  private static int level(Random random) {
    return Math.min(PairSampling.MAX_LEVEL, random.nextInt(PairSampling.MAX_LEVEL + 100));
  }

  private static long figure(Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> 0;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextLong() >>> (1 + random.nextInt(63));
    };
  }
}
