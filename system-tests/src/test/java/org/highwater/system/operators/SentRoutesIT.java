package org.highwater.system.operators;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A route counts as announced only while a real BGP peer has been sent it. */
@Timeout(120)
class SentRoutesIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Instant later = Instant.now().plusSeconds(300);

  @Test
  void aRouteBeatsTheCustomersOwnButIsUnconfirmedIfItLosesOrHasNoSession() throws Exception {
    try (BgpSpeaker speaker = BgpSpeaker.withPeer(directory);
        Mitigate mitigate = Mitigate.start(directory, speaker, "blackhole", Program.freePort())) {
      BgpSpeaker peer = requireNonNull(speaker.peer());
      peer.ask("global rib add 203.0.113.1/32 nexthop 192.0.2.77 local-pref 200");
      peer.ask("global rib add 203.0.113.2/32 nexthop 192.0.2.77 local-pref 99999");
      speaker.await("global rib", table -> table.contains("113.1/") && table.contains("113.2/"));
      List<String> usual = List.of("{'dst_ip': ['203.0.113.1']}");
      assertThat(mitigate.sendAll(usual, later)).containsExactly("announced");
      assertThat(mitigate.sendAll(List.of("{'dst_ip': ['203.0.113.2']}"), later))
          .containsExactly("unconfirmed");
      assertThat(mitigate.standingRoutes()).hasToString("[\"203.0.113.1/32\"]");

      peer.close();
      speaker.await("neighbor", sessions -> !sessions.contains("Establ"));
      assertThat(mitigate.standingRoutes()).isEmpty();
      assertThat(mitigate.sendAll(usual, later)).containsExactly("unconfirmed");
    }
  }

  @Test
  void fiveHundredRulesAreRenewedAndCheckedBeforeTheCoordinatorGivesUp() throws Exception {
    List<String> floods =
        IntStream.rangeClosed(1, 500).mapToObj("{'dst_ip': ['2001:db8::%x']}"::formatted).toList();
    try (BgpSpeaker speaker = BgpSpeaker.withPeer(directory);
        Mitigate mitigate =
            Mitigate.start(
                directory, speaker, "flowspec", Program.freePort(), "--max-routes=500")) {
      long startNanos = System.nanoTime();
      mitigate.sendAll(floods, later);
      long addedNanos = System.nanoTime();
      assertThat(mitigate.sendAll(floods, later)).hasSize(500).containsOnly("announced");
      assertThat(mitigate.standingRoutes()).hasSize(500);
      Duration renewal = Duration.ofNanos(System.nanoTime() - addedNanos);
      System.out.println(
          "added in " + Duration.ofNanos(addedNanos - startNanos) + ", renewed in " + renewal);
      assertThat(renewal).isLessThan(Duration.ofSeconds(10));
    }
  }
}
