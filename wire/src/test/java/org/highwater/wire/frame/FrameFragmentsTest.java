package org.highwater.wire.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.Messages;
import org.junit.jupiter.api.Test;

class FrameFragmentsTest {
  private final FrameFragments fragments = new FrameFragments();
  private final byte[] frame = randomFrame(Messages.MAX_UPSTREAM_BYTES);

  @Test
  void otherMessagesMayComeBetweenAFramesFragments() {
    byte[] status = {Messages.CONTROL, 7};

    assertThat(fragments.reassemble(FrameFragments.cut(frame, 0, 60_000))).isNull();
    assertThat(fragments.reassemble(status)).isSameAs(status);
    assertThat(fragments.reassemble(FrameFragments.cut(frame, 60_000, 5_536))).isEqualTo(frame);
  }

  @Test
  void aSwitchThatComesBackStartsOverWithAnotherFrame() {
    byte[] other = randomFrame(100);
    fragments.reassemble(FrameFragments.cut(frame, 0, 5_000));

    assertThat(fragments.reassemble(FrameFragments.cut(other, 0, 40))).isNull();
    assertThat(fragments.reassemble(FrameFragments.cut(other, 40, 60))).isEqualTo(other);
  }

  @Test
  void aGapOrAnOversizedFrameIsRefused() {
    fragments.reassemble(FrameFragments.cut(frame, 0, 5_000));

    assertThatThrownBy(() -> fragments.reassemble(FrameFragments.cut(frame, 5_001, 10)))
        .isInstanceOf(BadFrameException.class);
    assertThatThrownBy(
            () -> fragments.reassemble(FrameFragments.cut(randomFrame(frame.length + 1), 0, 10)))
        .isInstanceOf(BadFrameException.class);
  }

  private static byte[] randomFrame(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    bytes[0] = Messages.FRAME;
    return bytes;
  }
}
