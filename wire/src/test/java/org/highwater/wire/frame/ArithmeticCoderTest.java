package org.highwater.wire.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.junit.jupiter.api.Test;

class ArithmeticCoderTest {
  private static final SymbolStream[] STREAMS = SymbolStream.values();

  /** Long runs of one symbol drive probabilities to their ends, where a surprise is hardest. */
  @Property(tries = 500)
  void symbolsComeOutAsTheyWentIn(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int changeOneIn = 1 << random.nextInt(12);
    int[] symbol = {0};
    roundTrip(
        random.ints(STREAMS.length, 0, 1 << random.nextInt(13)).toArray(),
        () -> {
          symbol[0] = random.nextInt(changeOneIn) == 0 ? random.nextInt(256) : symbol[0];
          return symbol[0];
        });
  }

  @Test
  void skewedSymbolsTakeLittleMoreThanTheirEntropy() {
    SplittableRandom random = new SplittableRandom(1);
    int bytes = roundTrip(new int[] {0, 0, 8_000, 0, 0}, () -> random.nextInt(10) == 0 ? 1 : 0);
    double entropyBytes = 8_000 * 0.469 / Byte.SIZE;
    assertThat((double) bytes).isBetween(0.9 * entropyBytes, 1.15 * entropyBytes);
  }

  /** Returns the bytes that they took. */
  private static int roundTrip(int[] sizes, IntSupplier symbols) {
    ByteSink all = new ByteSink();
    ByteSink[] streams = new ByteSink[STREAMS.length];
    Arrays.setAll(streams, stream -> new ByteSink());
    for (int stream = 0; stream < streams.length; stream++) {
      for (int i = 0; i < sizes[stream]; i++) {
        streams[stream].oneByte(symbols.getAsInt() % (1 << STREAMS[stream].bits));
      }
      all.append(streams[stream]);
    }
    ByteSink coded = new ByteSink();
    new ArithmeticCoder().encode(coded, streams);
    ByteSource source = new ByteSource(coded.oneByte(0xff).toArray());
    byte[] decoded = new byte[all.size()];
    new ArithmeticCoder().decode(source, sizes, decoded);
    assertThat(decoded).isEqualTo(all.toArray());
    assertThat(source.remaining()).isOne();
    return coded.size();
  }
}
