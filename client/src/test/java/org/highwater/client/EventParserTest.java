package org.highwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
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
  void anAnswerWithoutSwitchesGetsTheLastThatWereSentAndAnyOtherKeepsItsOwn() {
    String stream =
        """
        event: switches
        data: {"contributors":"0,2","missing":"1"}

        id: 1
        data: {"reason":"a,\\"total\\":","total":5,"lists":{"a":1,"contributors":2}}

        id: 2
        data: {"epoch":1,"contributors":"0-2","missing":"","total":6}

        id: 3
        data: {"epoch":2,"total":null}

        """;
    List<String> answers = new ArrayList<>();
    byte[] bytes = stream.getBytes(UTF_8);
    new EventParser((_, answer) -> answers.add(new String(requireNonNull(answer).join(), UTF_8)))
        .accept(bytes, bytes.length);

    assertThat(String.join("\n", answers))
        .isEqualTo(
            """
            {"reason":"a,\\"total\\":","contributors":"0,2","missing":"1","total":5,"lists":{"a":1,"contributors":2}}
            {"epoch":1,"contributors":"0-2","missing":"","total":6}
            {"epoch":2,"contributors":"0,2","missing":"1","total":null}\
            """);
  }

  @Test
  void findsTheSameEventsHoweverTheBytesArrive() {
    for (int step = 1; step <= STREAM.length; step++) {
      List<String> events = new ArrayList<>();
      EventParser parser =
          new EventParser(
              (id, data) ->
                  events.add(id + "=" + (data == null ? null : new String(data.join(), UTF_8))));
      for (int at = 0; at < STREAM.length; at += step) {
        parser.accept(
            Arrays.copyOfRange(STREAM, at, at + step), Math.min(step, STREAM.length - at));
      }
      assertThat(events).containsExactly("1=é", "2=a\nb", "3=null", "null=null");
    }
  }
}
