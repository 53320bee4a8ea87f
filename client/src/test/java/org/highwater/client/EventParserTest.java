package org.highwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventParserTest {
  @SuppressWarnings("StringConcatToTextBlock") // The line ends are what is tested.
  private static final byte[] STREAM =
      (": hello\n\nid: 1\ndata: é\n\ndata:a\r\ndata: b\r\nid:2\r\n\r\n"
              + "id: 3\n\nevent: notice\ndata: x\n\nid: 4\ndata: cut\n")
          .getBytes(UTF_8);

  @Test
  void findsTheSameEventsHoweverTheBytesArrive() {
    for (int step = 1; step <= STREAM.length; step++) {
      List<String> events = new ArrayList<>();
      EventParser parser =
          new EventParser(
              (id, data) -> events.add(id + "=" + (data == null ? null : new String(data, UTF_8))));
      for (int at = 0; at < STREAM.length; at += step) {
        parser.accept(
            Arrays.copyOfRange(STREAM, at, at + step), Math.min(step, STREAM.length - at));
      }
      assertThat(events).containsExactly("1=é", "2=a\nb", "3=null", "null=null");
    }
  }
}
