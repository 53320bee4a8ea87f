package org.highwater.aggregation.cluster;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.frame.ReplicatedFrame;
import org.jspecify.annotations.Nullable;

/**
 * Decides which peers are sent spare copies of which switches' frames, and how fast each peer may
 * send its own here. Each peer's {@link Replication} does the sending.
 */
final class SpareCopies {
  private final String name;
  private final SwitchHolders switchHolders;
  private final TimeBudget budget;
  private final ReportStore store;
  private final InboundLink link;
  private final Collection<Peer> peers;
  private final Counter sentBytes;

  private List<Member> aggregators = List.of();

  /** Null unless this node is an aggregator. */
  private @Nullable Member self;

  private int holders;

  /** Earlier epochs' copies wait. */
  long firstEpoch = Long.MIN_VALUE;

  /**
   * @param peers the caller keeps them up to date
   */
  SpareCopies(
      String name,
      SwitchHolders switchHolders,
      TimeBudget budget,
      ReportStore store,
      InboundLink link,
      Collection<Peer> peers,
      MeterRegistry metrics) {
    this.name = name;
    this.switchHolders = switchHolders;
    this.budget = budget;
    this.store = store;
    this.link = link;
    this.peers = peers;
    sentBytes =
        Counter.builder("highwater.peer.sent.bytes")
            .description("Spare copies of reports sent to other coordinators")
            .register(metrics);
  }

  void setCatalog(Catalog catalog) {
    boolean changed = !aggregators.equals(catalog.aggregators());
    aggregators = catalog.aggregators();
    self = aggregators.stream().filter(member -> member.name().equals(name)).findAny().orElse(null);
    holders = 1 + Placement.failuresTolerated(catalog.members());
    if (changed && self == null) {
      handOver();
    }
  }

  /** No merge reads this node's frames any more, and their switches may not have them either. */
  private void handOver() {
    store.epochs().values().forEach(held -> held.toCopy().copyAll());
    peers.forEach(peer -> peer.replication.sendAllAgain(store, Long.MAX_VALUE));
  }

  /** An aggregator that stands in for a holder in another site is sent what that one was sent. */
  void setView(MembershipView view) {
    Map<String, BitSet> standIns = switchHolders.setView(view.members(), this::switchesCopiedWhole);
    for (Peer peer : peers) {
      BitSet switches = standIns.get(peer.member.name());
      if (switches != null) {
        peer.replication.sendAgain(store, switches::get);
      }
    }
  }

  private BitSet switchesCopiedWhole() {
    BitSet switches = new BitSet();
    for (EpochReports held : store.epochs().values()) {
      if (held.toCopy().copiesAll()) {
        switches.or(held.toCopy().switches());
      }
    }
    return switches;
  }

  boolean isAggregator() {
    return self != null;
  }

  int holders() {
    return holders;
  }

  /** See {@link PeerMesh#inherits}. */
  boolean inherits(int device, MembershipView view) {
    if (self == null || !view.contains(self.name())) {
      return false;
    }
    List<String> names = switchHolders.of(device);
    int ownRank = names.indexOf(name);
    return ownRank > 0 && names.subList(0, ownRank).stream().noneMatch(view::contains);
  }

  /**
   * Sends what each peer's window allows.
   *
   * @param closing whether first answers are due. Second copies then leave the links to the merge,
   *     after which most are no longer needed
   */
  void send(boolean closing, long now) {
    for (Peer peer : peers) {
      peer.replication.refill(now);

      if (peer.isOpen()
          && peer.member.aggregator()
          && !peer.replication.window.isOverdue(peer.lagMs(now))) {
        sentBytes.increment(
            peer.replication.send(
                store,
                device -> copyOf(device, peer),
                closing ? 1 : Replication.KINDS,
                firstEpoch,
                budget.spareWindowBytes(aggregators.size() - 1),
                peer::sendSpare));
      }
    }
  }

  /** Which spare copy of a switch's frames that peer is sent; -1 if none. */
  private int copyOf(int device, Peer peer) {
    if (switchHolders.isFirstElsewhere(peer.member.name(), device)) {
      // A site's loss is one failure, so the copy outside this site is as urgent as any.
      return 0;
    }
    List<String> names = switchHolders.of(device);
    int rank = names.indexOf(peer.member.name());
    int ownRank = names.indexOf(name);
    return Math.min(ownRank >= 0 && ownRank < rank ? rank - 1 : rank, Placement.MAX_FAILURES - 1);
  }

  void receive(Peer peer, byte[] message, long now) {
    link.onCopy(message.length, now);
    peer.copyRate.received.add(message.length, now);
    ReplicatedFrame copy = ReplicatedFrame.read(message);
    store.add(copy.device(), copy.incarnation(), copy.certificate(), copy.frame(), false);
    peer.spareNumber = Math.max(peer.spareNumber, copy.number());
  }

  /** Whether some peer sends about all that it may. */
  boolean areHeldBack(long now) {
    for (Peer peer : peers) {
      if (peer.copyBytesPerSecond > 0
          && 2 * peer.copyRate.received.perSecond(now) > peer.copyBytesPerSecond) {
        return true;
      }
    }
    return false;
  }

  /** Sets the rate that heartbeats tell each peer, out of so much for all of them. */
  void limitArrivals(long bytesPerSecond, long now) {
    long share =
        bytesPerSecond == CopyRate.UNLIMITED
            ? bytesPerSecond
            : bytesPerSecond / Math.max(1, aggregators.size() - 1);
    for (Peer peer : peers) {
      peer.copyBytesPerSecond = Math.min(share, peer.copyRate.bytesPerSecond(peer.delay, now));
    }
  }
}
