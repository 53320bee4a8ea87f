package org.highwater.coordinator.peer;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.coordinator.catalog.Member;
import org.highwater.coordinator.merge.EpochReports;
import org.highwater.coordinator.merge.ReportStore;
import org.highwater.core.plan.Measurement;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.message.Wanted;

/** Passes each frame's shards to the peers that should hold them, and says when they do. */
public final class Forwarder {
  /** Enough to outlive any two coordinators. */
  private static final int MOST_COPIES = 3;

  /** Into an epoch: the last one has its answers, and a new merger has time to work ahead. */
  private static final int BALANCE_AT_MS = 3_000;

  private final String name;
  private final Collection<Peer> peers;
  private final ReportStore store;
  private final Clock clock;
  private final Counter forwardedBytes;
  private final Counter repeatedBytes;
  private final Acknowledgements acknowledgements = new Acknowledgements();
  private final ByteSink scratch = new ByteSink();
  private final int[] ranks = new int[Measurement.SHARDS];
  private final Balance balance = new Balance();
  private long balancedEpoch;
  private long frames;

  /**
   * @param peers a live view
   */
  Forwarder(
      String name, Collection<Peer> peers, ReportStore store, Clock clock, MeterRegistry metrics) {
    this.name = name;
    this.peers = peers;
    this.store = store;
    this.clock = clock;
    forwardedBytes = sentBytes(metrics, "forwarded");
    repeatedBytes = sentBytes(metrics, "repeated");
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
      balance.weigh(frame);
      for (Peer peer : peers) {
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
    return acknowledgements.upTo(frames, peers, clock.monotonicMs());
  }

  int rank(int shard) {
    return ranks[shard];
  }

  /** The number of the last frame. */
  long frames() {
    return frames;
  }

  /**
   * Deals the shards over the members that can be reached.
   *
   * @param firstOpenEpoch frames of earlier epochs are not worth repeating to a new merger
   */
  void place(List<Member> members, long firstOpenEpoch, long currentEpoch) {
    Map<String, Long> shards = deal(members);
    for (Peer peer : peers) {
      long now = shards.getOrDefault(peer.member.name(), 0L);
      long gained = now & ~peer.shards;
      // A merger that gives a shard up may hold the only whole copy of the open epochs.
      long kept = peer.reachable ? peer.shards & ~now : 0;
      peer.lingering = kept | (currentEpoch <= peer.lingerThroughEpoch ? peer.lingering : 0);
      peer.lingerThroughEpoch = kept == 0 ? peer.lingerThroughEpoch : currentEpoch;
      peer.shards = now;
      if (gained != 0) {
        store.epochs().tailMap(firstOpenEpoch, true).values().stream()
            .flatMap(reports -> reports.pieces().stream())
            .filter(EpochReports.Piece::own)
            .forEach(piece -> peer.repeatLater(piece.frame(), gained));
      }
    }
  }

  /** Returns whether the shards must be placed again. */
  boolean rebalance(List<Member> members, long clusterTimeMs) {
    long epoch = Epochs.at(clusterTimeMs - BALANCE_AT_MS);
    if (epoch == balancedEpoch) {
      return false;
    }
    balancedEpoch = epoch;
    List<String> names = members.stream().map(Member::name).toList();
    boolean changed = decides(name) && balance.follow(balance.decide(names, reachable()));
    balance.age();
    return changed;
  }

  /** Returns whether the shards must be placed again. */
  boolean hearSwapped(Peer peer, long swapped) {
    return decides(peer.member.name()) && balance.follow(swapped);
  }

  long swapped() {
    return balance.swapped();
  }

  private boolean decides(String member) {
    return Collections.min(reachable()).equals(member);
  }

  private Set<String> reachable() {
    Set<String> reachable = new HashSet<>(Set.of(name));
    peers.stream()
        .filter(peer -> peer.reachable)
        .forEach(peer -> reachable.add(peer.member.name()));
    return reachable;
  }

  private Map<String, Long> deal(List<Member> members) {
    List<String> names = members.stream().map(Member::name).toList();
    List<Peer> reached = peers.stream().filter(peer -> peer.reachable).toList();
    Set<String> reachable = reachable();
    List<List<String>> unreachedByPeers = reached.stream().map(peer -> peer.unreached).toList();
    long copies = Math.min(MOST_COPIES, (members.stream().filter(Member::voter).count() + 1) / 2);
    Map<String, Long> shards = new HashMap<>();
    for (int shard = 0; shard < Measurement.SHARDS; shard++) {
      List<String> order = Placement.order(shard, names, reachable, balance.swapped());
      ranks[shard] = order.indexOf(name);
      Set<String> holders = new HashSet<>(Placement.mergers(order, unreachedByPeers));
      holders.add(name);
      // A home that is itself a merger would leave two copies, and two of five may fail.
      for (int next = 0; holders.size() < copies && next < order.size(); next++) {
        holders.add(order.get(next));
      }
      for (String holder : holders) {
        shards.merge(holder, 1L << shard, (a, b) -> a | b);
      }
    }
    return shards;
  }

  /** Sends the peer whatever is held of those shards, from whichever home it came. */
  void supply(Peer peer, Wanted wanted) {
    EpochReports reports = store.epochs().get(wanted.getEpoch());
    if (reports != null) {
      reports.pieces().stream()
          .filter(piece -> (piece.shards() & wanted.getShards()) != 0)
          .forEach(piece -> peer.repeatLater(piece.frame(), piece.shards() & wanted.getShards()));
    }
  }

  void sendRepeats() {
    peers.forEach(peer -> repeatedBytes.increment(peer.sendRepeats(scratch)));
  }

  private static Counter sentBytes(MeterRegistry metrics, String kind) {
    return Counter.builder("highwater.peer.sent.bytes")
        .description("Reports sent to other coordinators, the first time or again")
        .tag("kind", kind)
        .register(metrics);
  }
}
