package org.highwater.coordinator.peer;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.coordinator.catalog.Catalog;
import org.highwater.coordinator.catalog.Member;
import org.highwater.coordinator.merge.EpochReports;
import org.highwater.coordinator.merge.ReportStore;
import org.highwater.core.plan.Measurement;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.PeerHeartbeat;
import org.highwater.wire.tls.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinators' connections to each other, apart from the log. It forwards each frame's shards
 * to their mergers, says when those hold it, and works out who can be reached and what time it is.
 */
public final class Mesh implements Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Mesh.class);

  /** Longer gaps between ticks mean that this node stood still. */
  private static final int STALL_MS = 400;

  private static final int CONGESTION_LASTS_MS = 3_000;
  private static final int LONG_STALL_MS = 1_200;

  /** A node that has just come back is still connecting, which others need not make up for. */
  private static final int CONNECT_MS = 2_000;

  /** What else a heartbeat carries is not the mesh's business. */
  public interface Gossip {
    void hear(String peer, PeerHeartbeat heartbeat);
  }

  private final String name;
  private final long incarnation;
  private final Connection.Dialer dialer;
  private final Clock clock;
  private final ReportStore store;
  private final Gossip gossip;
  private final Majority majority;
  private final Counter forwardedBytes;
  private final Counter repeatedBytes;
  private final Counter peersLost;
  private final Counter stalls;
  private final Map<String, Peer> peers = new TreeMap<>();
  private final Map<Connection, Identity> inbound = new LinkedHashMap<>();
  private final Acknowledgements acknowledgements = new Acknowledgements();
  private final ByteSink scratch = new ByteSink();
  private final int[] ranks = new int[Measurement.SHARDS];

  private Catalog catalog = Catalog.EMPTY;
  private Member self;
  private boolean placementStale;
  private long tickedMs;
  private long frames;
  private long congestedMs = Long.MIN_VALUE / 2;

  /**
   * @param incarnation new for each start, and not 0
   */
  public Mesh(
      String name,
      long incarnation,
      Connection.Dialer dialer,
      Clock clock,
      ReportStore store,
      Gossip gossip,
      MeterRegistry metrics) {
    this.name = name;
    this.incarnation = incarnation;
    this.dialer = dialer;
    this.clock = clock;
    this.store = store;
    this.gossip = gossip;
    forwardedBytes = sentBytes(metrics, "forwarded");
    repeatedBytes = sentBytes(metrics, "repeated");
    peersLost =
        Counter.builder("highwater.peers.lost")
            .description("Times that another coordinator became unreachable")
            .register(metrics);
    stalls =
        Counter.builder("highwater.coordinator.stalls")
            .description("Times that this process was held up, as by a pause or a busy machine")
            .register(metrics);
    tickedMs = clock.monotonicMs();
    majority = new Majority(clock);
  }

  public void setCatalog(Catalog next) {
    boolean changed = !next.members().equals(catalog.members());
    catalog = next;
    inbound.forEach((connection, peer) -> closeIfUnwelcome(connection, peer));
    if (!changed) {
      return;
    }
    self = null;
    peers.values().stream()
        .filter(peer -> !next.members().contains(peer.member))
        .forEach(Peer::hangUp);
    peers.values().removeIf(peer -> !next.members().contains(peer.member));
    for (Member member : next.members()) {
      if (member.name().equals(name)) {
        self = member;
      } else {
        peers.computeIfAbsent(member.name(), unused -> new Peer(member, clock));
      }
    }
    placementStale = true;
  }

  /**
   * @param firstOpenEpoch frames of earlier epochs are not worth repeating to a new merger
   */
  public void tick(long firstOpenEpoch) {
    long now = clock.monotonicMs();
    if (now - tickedMs > STALL_MS) {
      stalls.increment();
      peers.values().forEach(peer -> peer.excuse(now));
      if (now - tickedMs > LONG_STALL_MS) {
        majority.stoodStill(now);
      }
    }
    tickedMs = now;
    for (Peer peer : peers.values()) {
      peer.keepConnected(dialer, now);
      congestedMs = peer.reachable && peer.isCongested() ? now : congestedMs;
      if (peer.answers(now) != peer.reachable) {
        peer.reachable = !peer.reachable;
        peer.acknowledged = frames;
        peersLost.increment(peer.reachable ? 0 : 1);
        LOG.info("{} is {}", peer.member.name(), peer.reachable ? "reachable" : "unreachable");
        placementStale = true;
      }
    }
    if (placementStale && self != null) {
      place(firstOpenEpoch);
    }
    peers.values().forEach(peer -> repeatedBytes.increment(peer.sendRepeats(scratch)));
    majority.count(self, peers.values(), now);
  }

  private void place(long firstOpenEpoch) {
    placementStale = false;
    List<String> members = catalog.members().stream().map(Member::name).toList();
    Set<String> reachable = new HashSet<>(Set.of(name));
    peers.values().stream()
        .filter(peer -> peer.reachable)
        .forEach(peer -> reachable.add(peer.member.name()));
    List<List<String>> unreachedByPeers =
        peers.values().stream().filter(peer -> peer.reachable).map(peer -> peer.unreached).toList();
    Map<String, Long> shards = new HashMap<>();
    for (int shard = 0; shard < Measurement.SHARDS; shard++) {
      List<String> order = Placement.order(shard, members, reachable);
      ranks[shard] = order.indexOf(name);
      for (String merger : Placement.mergers(order, unreachedByPeers)) {
        shards.merge(merger, 1L << shard, (a, b) -> a | b);
      }
    }
    for (Peer peer : peers.values()) {
      long now = shards.getOrDefault(peer.member.name(), 0L);
      long gained = now & ~peer.shards;
      // A merger that gives a shard up may hold the only whole copy of the open epochs.
      long kept = peer.reachable ? peer.shards & ~now : 0;
      long epoch = Epochs.at(clusterTimeMs());
      peer.lingering = kept | (epoch <= peer.lingerThroughEpoch ? peer.lingering : 0);
      peer.lingerThroughEpoch = kept == 0 ? peer.lingerThroughEpoch : epoch;
      peer.shards = now;
      if (gained != 0) {
        repeatTo(peer, gained, firstOpenEpoch);
      }
    }
  }

  private void repeatTo(Peer peer, long shards, long firstOpenEpoch) {
    for (EpochReports reports : store.epochs().tailMap(firstOpenEpoch, true).values()) {
      for (EpochReports.Piece piece : reports.pieces()) {
        if (piece.own()) {
          peer.repeatLater(piece.frame(), shards);
        }
      }
    }
  }

  public void sendHeartbeats(PeerHeartbeat.Builder common) {
    long now = clock.monotonicMs();
    common.setIncarnation(incarnation).setUnixMs(clock.unixMs());
    for (Peer peer : peers.values()) {
      if (!peer.reachable && hasMajority() && steadyForMs() > CONNECT_MS) {
        common.addUnreached(peer.member.name());
      }
    }
    for (Peer peer : peers.values()) {
      common.setHears(peer.isHeard(now) ? peer.incarnation : 0);
      common.setAcknowledged(peer.receivedNumber).setReceivedBytes(peer.receivedBytes);
      peer.sendControl(Messages.control(common.build()));
    }
  }

  /**
   * Holds a frame from one of this node's switches and passes it on. Returns its number.
   *
   * @param late if so everyone gets all of it: only whoever made an answer is sure to hold enough
   *     to revise it, and that may have been a stand-in
   */
  public long forward(Frame frame, boolean late) {
    if (store.add(frame, true)) {
      frames++;
      for (Peer peer : peers.values()) {
        if (peer.reachable) {
          long shards = late ? Frame.ALL_SHARDS : peer.shardsFor(frame.epoch());
          forwardedBytes.increment(peer.sendFrame(frame, shards, frames, scratch));
        }
      }
    }
    return frames;
  }

  /** Switches need not send the frames up to this number again. */
  public long acknowledged() {
    return acknowledgements.upTo(frames, peers.values(), clock.monotonicMs());
  }

  /** Whether this node is a member, and reaches a majority of the voters. */
  public boolean hasMajority() {
    return majority.isReached();
  }

  /** Whether a link to a peer has lately been unable to keep up. */
  public boolean isCongested() {
    return clock.monotonicMs() - congestedMs < CONGESTION_LASTS_MS;
  }

  /** How long it has had a majority without standing still itself. */
  public long steadyForMs() {
    return majority.steadyForMs();
  }

  /** This node's place in the shard's order: 0 for its first merger. */
  public int rank(int shard) {
    return ranks[shard];
  }

  /** Safe for any thread. */
  public long clusterTimeMs() {
    return majority.clusterTimeMs();
  }

  public boolean reaches(String member) {
    return member.equals(name) || (peers.containsKey(member) && peers.get(member).reachable);
  }

  /** That member's clock less the cluster's; 0 if it has never been heard. */
  public long clockOffsetMs(String member) {
    Peer peer = peers.get(member);
    if (peer == null) {
      return clock.unixMs() - clusterTimeMs();
    }
    return peer.offset.isKnown() ? peer.offset.get() + clock.monotonicMs() - clusterTimeMs() : 0;
  }

  @Override
  public void opened(Connection connection, Identity identity) {
    if (!closeIfUnwelcome(connection, identity)) {
      inbound.put(connection, identity);
      Peer peer = peers.get(identity.name());
      if (peer.inbound != null) {
        peer.inbound.close();
      }
      peer.inbound = connection;
      peer.receivedBytes = 0;
    }
  }

  private boolean closeIfUnwelcome(Connection connection, Identity identity) {
    boolean unwelcome =
        identity.role() != Identity.Role.COORDINATOR
            || !peers.containsKey(identity.name())
            || catalog.revokedSerials().contains(identity.serial());
    if (unwelcome) {
      connection.close();
    }
    return unwelcome;
  }

  @Override
  public void received(Connection connection, byte[] message) {
    Peer peer = peerOf(connection);
    if (peer == null) {
      connection.close();
      return;
    }
    long now = clock.monotonicMs();
    peer.heard(now);
    if (Messages.isFrame(message)) {
      Frame frame = Frame.fromPeer(message);
      store.add(frame, false);
      peer.receivedNumber = Math.max(peer.receivedNumber, frame.origin().number());
      peer.receivedBytes += message.length;
    } else {
      PeerHeartbeat heartbeat = Messages.parseControl(message, PeerHeartbeat.parser());
      peer.hear(heartbeat, incarnation, now);
      placementStale |= !peer.unreached.equals(heartbeat.getUnreachedList());
      peer.unreached = heartbeat.getUnreachedList();
      gossip.hear(peer.member.name(), heartbeat);
    }
  }

  @Override
  public void closed(Connection connection) {
    Peer peer = peerOf(connection);
    inbound.remove(connection);
    if (peer != null) {
      peer.lostInbound();
    }
  }

  private Peer peerOf(Connection connection) {
    Identity identity = inbound.get(connection);
    Peer peer = identity == null ? null : peers.get(identity.name());
    return peer != null && peer.inbound == connection ? peer : null;
  }

  private static Counter sentBytes(MeterRegistry metrics, String kind) {
    return Counter.builder("highwater.peer.sent.bytes")
        .description("Reports sent to other coordinators, the first time or again")
        .tag("kind", kind)
        .register(metrics);
  }
}
