package org.highwater.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CoordinatorOrderTest {
  private static final URI FAR = URI.create("http://far");
  private static final URI NEAR = URI.create("http://near");
  private static final URI ALSO_FAR = URI.create("http://also-far");
  private static final URI ALSO_NEAR = URI.create("http://also-near");

  private final Set<URI> ready = ConcurrentHashMap.newKeySet();
  private final Semaphore asked = new Semaphore(0);
  private final CoordinatorOrder order =
      new CoordinatorOrder(
          List.of(FAR, NEAR, ALSO_FAR, ALSO_NEAR),
          _ -> List.of(NEAR, ALSO_NEAR),
          coordinator -> {
            asked.release();
            return ready.contains(coordinator);
          },
          Duration.ofMillis(5));

  @Test
  void requestsAndStreamsTryTheWholeNearestSiteBeforeAnyOther() {
    assertThat(order.forRequest()).containsExactly(NEAR, ALSO_NEAR, ALSO_FAR, FAR);
    assertThat(order.spread(3)).containsExactly(ALSO_NEAR, NEAR, FAR, ALSO_FAR);
  }

  @Test
  void aClientReturnsToItsSiteOnlyOnceACoordinatorThereIsReady() throws InterruptedException {
    order.onReply(FAR);
    while (!asked.tryAcquire(4)) {
      assertThat(order.forRequest()).containsExactly(FAR, NEAR, ALSO_NEAR, ALSO_FAR);
      Thread.sleep(1);
    }

    ready.add(ALSO_NEAR);
    while (order.nearerThan(FAR).isEmpty()) {
      Thread.sleep(1);
    }

    assertThat(order.forRequest()).startsWith(ALSO_NEAR, NEAR);
    assertThat(order.nearerThan(NEAR)).isEmpty();
  }

  @Test
  void theRaceKeepsTheGivenOrderOfEqualsAndLeavesOutAClosedPort() throws IOException {
    InetAddress loopback = InetAddress.getByName("127.0.0.1");
    try (ServerSocket one = new ServerSocket(0, 5, loopback);
        ServerSocket other = new ServerSocket(0, 5, loopback)) {
      URI closed;
      try (ServerSocket gone = new ServerSocket(0, 5, loopback)) {
        closed = addressOf(gone);
      }

      assertThat(Nearness.nearest(List.of(closed, addressOf(other), addressOf(one))))
          .containsExactly(addressOf(other), addressOf(one));
      assertThat(Nearness.nearest(List.of(closed))).containsExactly(closed);
    }
  }

  private static URI addressOf(ServerSocket server) {
    return URI.create("http://127.0.0.1:" + server.getLocalPort());
  }
}
