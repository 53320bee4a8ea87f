package org.highwater.system.operators;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code mitigate} at a real speaker that also has other people's routes. */
@Timeout(110)
class SharedSpeakerIT {
  private static final String UNICAST = "global rib -a ipv4";
  private static final String RULES = "global rib -a ipv6-flowspec";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Instant later = Instant.now().plusSeconds(300);

  @Test
  void othersRoutesOutliveItsStartItsAlertsAndItsDeath() throws Exception {
    try (BgpSpeaker speaker = BgpSpeaker.alone(directory)) {
      speaker.ask(UNICAST + " add 198.51.100.0/24 nexthop 192.0.2.7");
      speaker.ask(UNICAST + " add 203.0.113.1/32 nexthop 192.0.2.8 community blackhole");
      try (Mitigate other = Mitigate.start(directory, speaker, "blackhole", Program.freePort())) {
        other.send("{'dst_ip': ['203.0.113.3']}", later);
        try (Mitigate own = Mitigate.start(directory, speaker, "blackhole", Program.freePort())) {
          own.send("{'dst_ip': ['203.0.113.1']}", later);
          own.send("{'dst_ip': ['203.0.113.1']}", Instant.EPOCH);
          own.send("{'dst_ip': ['203.0.113.2']}", later);
          own.send("{'dst_ip': ['2001:db8::2']}", later);
          assertThat(speaker.ask(UNICAST)).contains("203.0.113.2/32");
          assertThat(speaker.ask("global rib -a ipv6")).contains("2001:db8::2/128", "100::1");
          assertThat(own.log()).content().contains("somebody else announces it");
        }
        speaker.await("global rib -a ipv6", routes -> routes.contains("not in table"));
        assertThat(speaker.ask(UNICAST))
            .contains("198.51.100.0/24", "192.0.2.8", "203.0.113.3/32")
            .doesNotContain("203.0.113.2/32");
      }
    }
  }

  @Test
  void aRestartWithdrawsEveryFormOfRuleThatAnEarlierRunLeftAndNoOther() throws Exception {
    int port = Program.freePort();
    String mostPorts =
        IntStream.range(1, 24)
            .mapToObj(i -> "[%d000, %d009]".formatted(i, i))
            .collect(Collectors.joining(", ", "[[0, 300], ", "]"));
    try (BgpSpeaker speaker = BgpSpeaker.alone(directory)) {
      speaker.ask(RULES + " add match destination 2001:db8::7/128 protocol gre then discard");
      try (Mitigate first = Mitigate.start(directory, speaker, "flowspec", port)) {
        String traffic =
            """
            {'dst_ip': ['2001:db8::1'], 'src_ip': ['2001:db8:0:1::1'], 'src_port': %s,
             'tcp_flags': {'mask': 255, 'value': 0}}"""
                .formatted(mostPorts);
        first.send(traffic, later);
        assertThat(speaker.ask(RULES)).contains(">=23000&<=23009]", "[fragment: ", "!F&!S&!R");
        first.send(traffic, Instant.EPOCH);
        assertThat(speaker.ask(RULES)).doesNotContain("2001:db8::1/128");
        first.send(traffic, later);
        // As when a whole service is killed: nothing is left to withdraw its routes.
        for (ProcessHandle child : first.process().children().toList()) {
          child.destroyForcibly();
          child.onExit().join();
        }
      }
      assertThat(speaker.ask(RULES)).contains("2001:db8::1/128");

      Mitigate.start(directory, speaker, "flowspec", port).close();
      assertThat(speaker.ask(RULES)).contains("2001:db8::7/128").doesNotContain("2001:db8::1/128");
    }
  }

  @Test
  void aCommandLineThatDoesNotOptInOrLacksTlsStopsAndNamesWhatToAdd() throws Exception {
    try (BgpSpeaker speaker = BgpSpeaker.alone(directory)) {
      Run run =
          Run.of(
              "mitigate",
              "--action=blackhole",
              "--owner=desk",
              "--allow=" + directory.resolve("none"),
              "--bearer-token-file=" + directory.resolve("none"),
              "--listen=0.0.0.0:" + Program.freePort(),
              "--gobgp=127.0.0.1:" + speaker.apiPort());
      assertThat(run.exits(2).err())
          .contains("add --announce", "add --certificate FILE --key FILE");
    }
  }
}
