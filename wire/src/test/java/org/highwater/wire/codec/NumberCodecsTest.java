package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** The codes for numbers, each against a plain model of it. */
class NumberCodecsTest {
  @Property(seed = "1")
  void aVarintIsThatOfProtocolBuffers(
      @ForAll long bits, @ForAll @IntRange(min = 1, max = 63) int shift) throws IOException {
    long value = bits >>> shift;
    byte[] expected = new byte[CodedOutputStream.computeUInt64SizeNoTag(value)];
    CodedOutputStream.newInstance(expected).writeUInt64NoTag(value);

    assertThat(new ByteSink().varint(value).toArray()).isEqualTo(expected);
  }

  /** The model is a string of binary digits. */
  @Property(seed = "1")
  void bitsAreWrittenFromTheHighestDownAndReadBack(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] widths = random.ints(random.nextInt(40), 0, 65).toArray();
    long[] values = random.longs(widths.length).toArray();
    BitSink sink = new BitSink();
    StringBuilder model = new StringBuilder();
    for (int i = 0; i < widths.length; i++) {
      sink.bits(values[i], widths[i]);
      model.append(digits(values[i], widths[i]));
    }
    int padding = -model.length() & 7;
    byte[] bytes = bytesOf(sink);

    StringBuilder written = new StringBuilder();
    for (byte each : bytes) {
      written.append(digits(each, 8));
    }
    assertThat(written).hasToString(model + "0".repeat(padding));
    BitSource source = new BitSource().reset(new ByteSource(bytes), bytes.length);
    for (int i = 0; i < widths.length; i++) {
      assertThat(digits(source.bits(widths[i]), 64))
          .isEqualTo("0".repeat(64 - widths[i]) + digits(values[i], widths[i]));
    }
    source.checkEnd();
    source.bits(padding + 1);
    assertThatThrownBy(source::checkEnd).isInstanceOf(BadFrameException.class);
  }

  @Property(seed = "1")
  void valuesBelowALimitAreReadBackAndTakeNoMoreBitsThanTheLimit(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] limits = random.longs(30).map(bits -> 1 + (bits >>> (2 + random.nextInt(62)))).toArray();
    List<Long> values = new ArrayList<>();
    BitSink sink = new BitSink();
    int maxBits = 0;
    for (long limit : limits) {
      long value = random.nextInt(3) == 0 ? limit - 1 : random.nextLong(limit);
      values.add(value);
      sink.below(value, limit);
      maxBits += Long.SIZE - Long.numberOfLeadingZeros(limit - 1);
    }
    byte[] bytes = bytesOf(sink);

    BitSource source = new BitSource().reset(new ByteSource(bytes), bytes.length);
    for (int i = 0; i < limits.length; i++) {
      assertThat(source.below(limits[i])).isEqualTo(values.get(i));
    }
    assertThat(bytes.length).isLessThanOrEqualTo((maxBits + 7) / 8);
  }

  /** Lower bounds travel in this code, so it must never round up. */
  @Property(seed = "1")
  void theLogScaleGivesTheHighestCodeThatIsNotAbove(
      @ForAll long bits, @ForAll @IntRange(min = 1, max = 63) int shift) {
    long value = bits >>> shift;
    int expected =
        IntStream.rangeClosed(0, LogScale.MAX_CODE)
            .filter(code -> LogScale.value(code) <= value)
            .max()
            .orElseThrow();

    assertThat(LogScale.floor(value)).isEqualTo(expected);
  }

  @Property(seed = "1")
  void aVolumeListIsReadBackInOrder(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    VolumeList list = new VolumeList();
    List<String> sent = new ArrayList<>();
    for (long id = 0, left = random.nextInt(50); left > 0; left--) {
      id += 1 + random.nextLong(1L << random.nextInt(40));
      int first = random.nextInt(256);
      int second = random.nextInt(256);
      list.add(id, first, second);
      sent.add(id + " " + first + " " + second);
    }

    List<String> read = new ArrayList<>();
    VolumeList.read(list.build(), (id, first, second) -> read.add(id + " " + first + " " + second));

    assertThat(read).isEqualTo(sent);
  }

  private static byte[] bytesOf(BitSink bits) {
    ByteSink bytes = new ByteSink();
    bits.moveTo(bytes);
    return bytes.toArray();
  }

  private static String digits(long value, int count) {
    String all = "0".repeat(64) + Long.toBinaryString(value);
    return all.substring(all.length() - count);
  }
}
