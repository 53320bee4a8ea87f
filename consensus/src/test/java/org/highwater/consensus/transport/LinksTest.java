package org.highwater.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.consensus.seats.Seats;
import org.highwater.core.time.Clock;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.TlsConnection;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LinksTest {
  @TempDir Path directory;

  private final Set<BigInteger> revoked = ConcurrentHashMap.newKeySet();
  private final AtomicInteger served = new AtomicInteger();
  private final Seats serverSeats = seated("server");
  private final Seats clientSeats = seated("client");
  private volatile CompletableFuture<byte[]> reply = CompletableFuture.completedFuture(new byte[0]);
  private final BlockingQueue<String> drops = new LinkedBlockingQueue<>();
  private Authority authority;
  private LinkServer server;
  private Map<String, Set<String>> address;

  @BeforeEach
  void listen() throws IOException {
    authority = Authority.create(directory);
    int port;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    address = Map.of("server", Set.of("localhost:" + port));
    server =
        new LinkServer(
            new InetSocketAddress("0.0.0.0", port),
            PeerAuthorizer.of(coordinator("server"), revoked::contains),
            serverSeats,
            Clock.SYSTEM,
            (peer, kind, body) -> {
              served.incrementAndGet();
              return reply;
            },
            drops::add);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aSwitchIsTurnedAway() throws Exception {
    assertTurnedAway(authority.issueSwitch(1, directory), address);
  }

  @Test
  void aCoordinatorOfAnotherAuthorityIsTurnedAway() throws Exception {
    Path other = directory.resolve("other");
    Credentials own = Authority.create(other).issueCoordinator("client", List.of(), other);
    Path trusted = directory.resolve(Authority.CERTIFICATE_FILE);
    assertTurnedAway(new Credentials(trusted, own.certificate(), own.key()), address);
  }

  @Test
  void oneCoordinatorCannotAnswerForAnother() throws Exception {
    assertTurnedAway(coordinator("client"), Map.of("another", address.get("server")));
  }

  @Test
  void aRevocationEndsAnOpenConnection() throws Exception {
    Credentials client = coordinator("client");
    try (Links links = connect(client, address)) {
      until(() -> answers(links, "server"));
      revoked.add(NodeCertificate.read(client.certificate()).identity().serial());
      assertThat(answers(links, "server")).isFalse();
    }
    assertTurnedAway(client, address);
  }

  /** K-38. */
  @Test
  @Tag("slow")
  void aCertificatesExpiryEndsAnOpenConnection() throws Exception {
    Credentials client =
        authority.validFor(Duration.ofSeconds(15)).issueCoordinator("client", List.of(), directory);
    try (Links links = connect(client, address)) {
      until(() -> answers(links, "server"));
      Instant expiry = NodeCertificate.read(client.certificate()).expires();
      until(() -> Clock.SYSTEM.unixMs() > expiry.toEpochMilli() && !answers(links, "server"));
    }
  }

  @Test
  @Tag("slow")
  void aRevokedOrSilentCallerHoldsNoConnection() throws Exception {
    Credentials client = coordinator("client");
    assertDropped(client, "no_greeting");
    revoked.add(NodeCertificate.read(client.certificate()).identity().serial());
    assertDropped(client, "revoked");
  }

  private void assertDropped(Credentials client, String reason) throws Exception {
    Semaphore closed = new Semaphore(0);
    Connection.Listener silent =
        new Connection.Listener() {
          @Override
          public void opened(Connection connection, Identity peer) {}

          @Override
          public void received(Connection connection, byte[] message) {}

          @Override
          public void closed(Connection connection) {
            closed.release();
          }
        };
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      new TlsConnection(silent, Runnable::run)
          .dial(
              address.get("server").iterator().next(), client.clientContext(), loops, socket -> {});
      closed.acquire();
      assertThat(drops.poll()).isEqualTo(reason);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  @Test
  void aRunThatHasBeenSucceededMayOnlyPollAndLearnsOfIt() throws Exception {
    try (Links links = connect(coordinator("client"), address)) {
      until(() -> votes(links));
      serverSeats.learn(successorOf("client"));
      served.set(0);

      assertThat(votes(links)).isFalse();
      assertThat(served).hasValue(0);
      until(() -> answers(links, "server"));
      assertThat(clientSeats.isUnseated()).isTrue();
    }
  }

  @Test
  void aReplyIsNotTakenFromARunThatWasSucceededWhileItWasAwaited() throws Exception {
    assertReplyFailsAfter(() -> clientSeats.learn(successorOf("server")), "lost its seat");
  }

  @Test
  void aReplyIsNotSentUnderTheRunAfterTheOneThatWasAsked() throws Exception {
    assertReplyFailsAfter(() -> serverSeats.claim("here:1", new Random(1)), "has ended");
  }

  private void assertReplyFailsAfter(Runnable change, String words) throws Exception {
    try (Links links = connect(coordinator("client"), address)) {
      until(() -> votes(links));
      served.set(0);
      reply = new CompletableFuture<>();
      CompletableFuture<byte[]> call =
          links.call("server", MessageKind.VOTE, Run.FIRST, new byte[1]);
      until(() -> served.get() > 0);
      change.run();
      reply.complete(new byte[0]);
      assertThatThrownBy(call::join).hasMessageContaining(words);
    }
  }

  private static SeatTable successorOf(String name) {
    Seats next = seated(name);
    next.claim("there:1", new Random(1));
    return next.table();
  }

  private static Seats seated(String name) {
    Seats seats = new Seats(name, Clock.SYSTEM);
    ClusterIdentity cluster = new ClusterIdentity(1, List.of("client", "server"));
    seats.replace(SeatTable.first(cluster, name, DiskCondition.WHOLE, Map.of()), Map.of());
    seats.resume("here:1");
    return seats;
  }

  private static boolean votes(Links links) {
    return links
        .call("server", MessageKind.VOTE, Run.FIRST, new byte[1])
        .handle((r, e) -> e == null)
        .join();
  }

  @Test
  void aNodeOfAnotherClusterMayOnlyPoll() throws Exception {
    ClusterIdentity other = new ClusterIdentity(2, clientSeats.cluster().seats());
    clientSeats.replace(SeatTable.first(other, "client", DiskCondition.WHOLE, Map.of()), Map.of());
    clientSeats.resume("here:1");
    try (Links links = connect(coordinator("client"), address)) {
      until(() -> answers(links, "server"));
      assertThat(votes(links)).isFalse();
    }
  }

  /**
   * After a freeze, a channel's own thread finds it silent while another drops all of the channels.
   */
  @Test
  void aChannelCanBeAbortedWhileItsOwnThreadClosesIt() throws Exception {
    PeerAuthorizer authorizer = PeerAuthorizer.of(coordinator("client"), serial -> false);
    InetSocketAddress target = Addresses.hostAndPort(address.get("server").iterator().next());
    IOException cause = new IOException("silent");
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      for (int i = 0; i < 100; i++) {
        ChannelClient channel =
            new ChannelClient(
                "server", ChannelKind.BULK, authorizer, 1, clientSeats, Clock.SYSTEM, met -> {});
        channel.open(loops.next(), target);
        until(() -> channel.ready() || channel.fault() != null);
        Future<?> closing = loops.next().submit(() -> channel.abort(cause));
        for (int tries = 0; !closing.isDone() && tries < 1_000; tries++) {
          channel.abort(cause);
        }
        closing.get();
      }
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  private void assertTurnedAway(Credentials client, Map<String, Set<String>> target)
      throws Exception {
    String name = target.keySet().iterator().next();
    served.set(0);
    try (Links links = connect(client, target)) {
      until(() -> answers(links, name) || !links.lastError(name).equals("no answer"));
    }
    assertThat(served).hasValue(0);
  }

  private Credentials coordinator(String name) throws IOException {
    return authority.issueCoordinator(name, List.of(), directory);
  }

  private Links connect(Credentials client, Map<String, Set<String>> target) throws IOException {
    Links links = new Links(PeerAuthorizer.of(client, serial -> false), clientSeats, Clock.SYSTEM);
    links.connectTo(target);
    return links;
  }

  private static boolean answers(Links links, String name) {
    return links
        .call(name, MessageKind.STATUS, Run.FIRST, new byte[1])
        .handle((r, e) -> e == null)
        .join();
  }

  private static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
