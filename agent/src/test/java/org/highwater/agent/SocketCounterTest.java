package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class SocketCounterTest {
  @Test
  void whatAClosedSocketNeverSentIsNotCounted() {
    SocketCounter counter = new SocketCounter();
    EmbeddedChannel abandoned = new EmbeddedChannel(counter);
    EmbeddedChannel standby = new EmbeddedChannel(counter);
    abandoned.writeOutbound(Unpooled.wrappedBuffer(new byte[100]));

    counter.discard(abandoned, 70);
    standby.writeOutbound(Unpooled.wrappedBuffer(new byte[60]));

    assertThat(counter.peakBytesPerSecond()).isEqualTo(100);
  }
}
