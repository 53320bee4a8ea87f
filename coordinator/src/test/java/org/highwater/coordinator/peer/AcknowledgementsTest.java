package org.highwater.coordinator.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.highwater.coordinator.catalog.Member;
import org.highwater.core.time.Clock;
import org.junit.jupiter.api.Test;

class AcknowledgementsTest {
  private final Acknowledgements acknowledgements = new Acknowledgements();

  @Test
  void waitsForASlowPeerOnlyForAWhile() {
    assertThat(acknowledgements.upTo(10, holding(3, 10), 0)).isEqualTo(3);
    assertThat(acknowledgements.upTo(20, holding(3, 20), 499)).isEqualTo(3);
    assertThat(acknowledgements.upTo(20, holding(3, 20), 500)).isEqualTo(10);
    assertThat(acknowledgements.upTo(20, holding(20, 20), 501)).isEqualTo(20);
  }

  @Test
  void neverSettlesForAMinority() {
    acknowledgements.upTo(10, holding(1, 2, 3, 10), 0);

    assertThat(acknowledgements.upTo(10, holding(1, 2, 3, 10), 60_000)).isEqualTo(3);
  }

  @Test
  void doesNotWaitForAnUnreachablePeer() {
    List<Peer> peers = holding(0, 10);
    peers.get(0).reachable = false;

    assertThat(acknowledgements.upTo(10, peers, 0)).isEqualTo(10);
  }

  private static List<Peer> holding(long... frames) {
    return Arrays.stream(frames)
        .mapToObj(
            held -> {
              Peer peer = new Peer(new Member("peer", "", "", "", "", true), Clock.SYSTEM);
              peer.reachable = true;
              peer.acknowledged = held;
              return peer;
            })
        .toList();
  }
}
