package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.state.machine.Samples.answer;

import java.io.IOException;
import java.util.List;
import org.highwater.core.answer.EarlyNotice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EarlyStreamsTest extends TwoNodes {

  private long first;

  @BeforeEach
  void submitTwo() {
    a.submit();
    first =
        a.send(
                ADMIN,
                "POST",
                "/v1/queries",
                Node.QUERY.replace("dst_ip/24", "dst_ip\", \"dst_port"))
            .number("first_epoch");
  }

  @Test
  void onlyAStreamThatAsksGetsTheNoticesOfItsQueriesAndKey() throws IOException {
    try (Follower early = new Follower(a, ADMIN, "early=true&query=q-2&key=192.0.2.1,53", null);
        Follower plain = new Follower(a, ADMIN, "", null)) {
      announce(1, first, "192.0.2.1");
      announce(2, first, "192.0.2.10");
      announce(2, first - 1, "192.0.2.1");
      announce(2, first, "192.0.2.1");

      assertThat(nextField(early)).isEqualTo("event: early");
      assertThat(early.line())
          .isEqualTo(
              "data: {'key':['192.0.2.1',53],'query':'q-2','version':1,'epoch':%d,'lower':120,'threshold':100.0}"
                  .formatted(first)
                  .replace('\'', '"'));
      assertThat(early.line()).isEmpty();
      a.publish(List.of(answer(1, first, 0, "0-15", 1)));
      assertThat(nextField(plain)).startsWith("id: ");
    }
  }

  @Test
  void aNoticeNeitherSplitsAnAnswerNorFollowsItsOwn() throws IOException {
    try (Follower early = new Follower(a, ADMIN, "early=true", null)) {
      for (int i = 0; i < 30; i++) {
        a.publish(List.of(answer(1, first + i, 0, "0-15", 2_000)));
      }
      announce(1, first, "192.0.2.1");
      announce(1, first + 30, "192.0.2.2");

      for (String line = nextField(early); !line.equals("event: early"); line = nextField(early)) {
        assertThat(line).doesNotContain("early");
      }
      assertThat(early.line()).contains("192.0.2.2");
    }
  }

  @Test
  void anyOtherValueIsMalformed() {
    assertThat(a.get("/v1/answers/stream?early=yes").status()).isEqualTo(400);
  }

  private void announce(long query, long epoch, String address) {
    EarlyNotice notice = new EarlyNotice(query, 1, epoch, List.of(address, 53), 120, 100, 1);
    fleet.noticeListeners.forEach(listener -> listener.accept(notice));
  }

  private static String nextField(Follower follower) throws IOException {
    String line = follower.line();
    return line.isEmpty() || line.startsWith(":") ? nextField(follower) : line;
  }
}
