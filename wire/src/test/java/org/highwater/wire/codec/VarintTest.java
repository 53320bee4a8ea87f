package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class VarintTest {
  @Property(seed = "1")
  void isReadWhateverFollowsAndNeverPastTheEnd(
      @ForAll long bits,
      @ForAll @IntRange(min = 1, max = 63) int shift,
      @ForAll long following,
      @ForAll @IntRange(max = 8) int followingBytes) {
    long value = bits >>> shift;
    byte[] bytes = new ByteSink().varint(value).fixed(following, followingBytes).toArray();
    ByteSource source = new ByteSource(bytes);

    assertThat(source.varint()).isEqualTo(value);
    assertThat(source.remaining()).isEqualTo(followingBytes);

    source.reset(bytes, 0, bytes.length - followingBytes - 1);
    assertThatThrownBy(source::varint).isInstanceOf(BadFrameException.class);
  }
}
