package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HuffmanCodeTest {
  private static final int ALPHABET = 5_000;

  @Test
  void halvingFrequenciesTakeTwoBitsEachThoughTheirTreeWouldBeTooDeep() {
    int[] message = IntStream.range(1, 1 << 16).map(Integer::numberOfTrailingZeros).toArray();
    assertThat(roundTripBits(message)).isLessThan((int) (2.01 * message.length));
  }

  @Test
  void aLoneSymbolTakesNoBits() {
    assertThat(roundTripBits(IntStream.generate(() -> 4_999).limit(1_000).toArray()))
        .isLessThan(40);
  }

  @Test
  void theMostSymbolsFitHoweverUnevenTheyAre() {
    roundTripBits(IntStream.range(0, 20_000).map(n -> Math.min(n, 4_095)).toArray());
  }

  @Test
  void randomMessagesAreReadBack() {
    SplittableRandom random = new SplittableRandom(1);
    for (int length = 0; length < 300; length++) {
      roundTripBits(random.doubles(length).mapToInt(x -> (int) Math.pow(4_000, x)).toArray());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 2, 3", "0, 1, 1", "1, 15, 15"})
  void anIncompleteOrOverfullCodeIsRefused(int first, int second, int third) {
    BitSink bits = new BitSink();
    bits.gamma(3);
    for (int length : new int[] {first, second, third}) {
      bits.gamma(0);
      bits.bits(length, HuffmanCode.LENGTH_BITS);
    }
    assertThatThrownBy(() -> new HuffmanTable(1, ALPHABET).read(sourceOf(bits), 1, ALPHABET))
        .isInstanceOf(BadFrameException.class);
  }

  private static int roundTripBits(int[] message) {
    SymbolColumn column = new SymbolColumn(1);
    column.clear(ALPHABET);
    IntStream.of(message).forEach(symbol -> column.symbol(0, symbol));
    BitSink bits = new BitSink();
    column.writeTo(bits);
    int size = bits.size();
    BitSource source = sourceOf(bits);
    HuffmanTable table = new HuffmanTable(1, ALPHABET);
    table.read(source, 1, ALPHABET);
    assertThat(IntStream.of(message).map(_ -> table.next(0, source)).toArray()).isEqualTo(message);
    source.checkEnd();
    return size;
  }

  private static BitSource sourceOf(BitSink bits) {
    ByteSink bytes = new ByteSink();
    bits.moveTo(bytes);
    return new BitSource().reset(new ByteSource(bytes.toArray()), bytes.size());
  }
}
