package org.highwater.wire.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageAssemblerTest {
  private static final int LIMIT = 8;

  @Property(seed = "1")
  void messagesArriveWholeHoweverTheStreamIsCut(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<byte[]> sent = new ArrayList<>();
    ByteBuf stream = Unpooled.buffer();
    while (sent.size() < 10) {
      sent.add(new byte[random.nextInt(LIMIT + 1)]);
      random.nextBytes(sent.getLast());
      stream.writeInt(sent.getLast().length).writeBytes(sent.getLast());
    }
    EmbeddedChannel socket = new EmbeddedChannel(new MessageAssembler(LIMIT));

    while (stream.isReadable()) {
      socket.writeInbound(
          stream.readRetainedSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(20))));
    }

    assertThat(socket.inboundMessages()).containsExactlyElementsOf(sent);
    assertThat(stream.refCnt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {LIMIT + 1, -1})
  void aLengthOverTheLimitIsRefusedAtOnceWithAllThatFollows(int length) {
    EmbeddedChannel socket = new EmbeddedChannel(new MessageAssembler(LIMIT));

    assertThatThrownBy(() -> socket.writeInbound(Unpooled.buffer().writeInt(length)))
        .isInstanceOf(TooLongFrameException.class)
        .hasMessageContaining("over the limit of 8");
    socket.writeInbound(Unpooled.buffer().writeInt(1).writeByte(7));

    assertThat(socket.inboundMessages()).isEmpty();
  }
}
