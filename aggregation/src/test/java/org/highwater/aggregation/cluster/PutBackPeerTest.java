package org.highwater.aggregation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

/**
 * A coordinator's machine is put back: its incarnation stays, and its monotonic clock goes back.
 */
class PutBackPeerTest {
  private static final List<Member> MEMBERS =
      Stream.of("a", "b", "c").map(n -> new Member(n, n, n, n, n, true)).toList();

  private final Map<String, PeerMesh> meshes = new TreeMap<>();
  private final Deque<Runnable> network = new ArrayDeque<>();
  private final List<String> restarts = new ArrayList<>();
  private long nowMs = 1_000_000;

  @Test
  void itsPeersHearThatItsLogIsBehindAndSendItsCopiesAgain() {
    MEMBERS.forEach(member -> start(member.name(), 0));
    run(10_000, "");
    assertThat(meshes.get("b").view().members()).containsExactly("a", "b", "c");
    assertThat(restarts).isEmpty();

    start("a", -100_000);
    run(15_000, "");
    assertThat(meshes.get("b").view().members()).containsExactly("a", "b", "c");
    run(2_000, "a");
    assertThat(meshes.get("b").view().members()).containsExactly("b", "c");
    assertThat(meshes.get("c").view().members()).containsExactly("b", "c");
    assertThat(restarts).containsExactly("a", "a");
  }

  @Test
  void aFrozenOneIsNoticedThoughItsPeersKeepStalling() {
    MEMBERS.forEach(member -> start(member.name(), 0));
    run(10_000, "");

    meshes.remove("a");
    for (int stall = 0; stall < 5; stall++) {
      run(160, "");
      nowMs += 150;
    }
    run(160, "");

    assertThat(meshes.get("b").reaches("a")).isFalse();
    assertThat(meshes.get("b").view().members()).containsExactly("b", "c");
  }

  private void run(int ms, String behind) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += TimeBudget.HEARTBEAT_MS) {
      meshes.forEach(
          (name, mesh) -> {
            mesh.tick(0, false, !name.equals(behind), false);
            mesh.sendHeartbeats(PeerHeartbeat.newBuilder());
          });
      while (!network.isEmpty()) {
        network.remove().run();
      }
    }
  }

  private void start(String name, long offsetMs) {
    SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    PeerMesh mesh =
        new PeerMesh(
            name,
            name.charAt(0),
            TimeBudget.DEFAULT,
            (address, listener) -> dial(name, address, listener),
            Clock.of(() -> nowMs + offsetMs),
            new ReportStore(new ChunkPool(1 << 20), () -> 0, metrics),
            new Restarts(),
            metrics);
    mesh.setCatalog(Catalog.EMPTY.withMembers(MEMBERS));
    meshes.put(name, mesh);
  }

  /** A connection delivers nothing once either end has been replaced. */
  private Connection dial(String from, String to, Connection.Listener caller) {
    PeerMesh source = meshes.get(from);
    PeerMesh target = meshes.get(to);
    Connection connection =
        new Connection() {
          @Override
          public void send(byte[] message) {
            if (source.equals(meshes.get(from)) && target.equals(meshes.get(to))) {
              network.add(() -> target.received(this, message));
            }
          }

          @Override
          public void close() {}
        };
    network.add(() -> target.opened(connection, identity(from)));
    network.add(() -> caller.opened(connection, identity(to)));
    return connection;
  }

  private static Identity identity(String name) {
    return new Identity(Identity.Role.COORDINATOR, name, BigInteger.ONE);
  }

  private final class Restarts implements PeerMesh.Listener {
    @Override
    public void onHeartbeat(String peer, PeerHeartbeat heartbeat) {}

    @Override
    public void onMergeMessage(String peer, MergeMessage message) {}

    @Override
    public void onStats(List<StatsMessage> stats) {}

    @Override
    public void onReset(String peer) {}

    @Override
    public void onRestart(String peer) {
      restarts.add(peer);
    }
  }
}
