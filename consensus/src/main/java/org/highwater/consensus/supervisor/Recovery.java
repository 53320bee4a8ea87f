package org.highwater.consensus.supervisor;

import java.io.IOException;
import java.util.Map;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.RaftTransport;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.StartDecision;
import org.highwater.consensus.storage.DiskContents;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far this node may trust its disk, and what it tells those who ask. One thread changes it. */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private final NodeContext host;
  private final String name;
  private volatile Stage stage = Stage.WAITING;
  private volatile boolean diskLost;

  /** What the disk held when last seen. Null until it has been checked once. */
  @SuppressWarnings("NullAway.Init")
  private volatile DiskContents contents;

  private long mayPollNanos = System.nanoTime() + RaftTransport.VOTING_WINDOW.toNanos();

  Recovery(NodeContext host) {
    this.host = host;
    this.name = host.settings().name();
  }

  Stage stage() {
    return stage;
  }

  DiskContents contents() {
    return contents;
  }

  boolean mayPoll() {
    return System.nanoTime() - mayPollNanos > 0;
  }

  /** Before each start of Raft. A process that has run all along knows what it should find. */
  void inspect() {
    DiskContents found = host.disk().inspect();
    DurabilityMark promised = host.promises().latest();
    if (stage == Stage.ADMITTED
        || (stage == Stage.RECOVERED
            && (found.era() != promised.era()
                || found.term() < promised.term()
                || !found.last().reaches(promised.entry())))) {
      startOver();
    }
    diskLost |= found.era() == 0;
    contents = found;
  }

  void startOver() {
    stage = Stage.WAITING;
    mayPollNanos = System.nanoTime() + RaftTransport.VOTING_WINDOW.toNanos();
  }

  void stopped(DiskContents last) {
    contents = last;
  }

  /** This disk begins a history, so there is nothing that it could have forgotten. */
  void founded() {
    contents = host.disk().inspect();
    diskLost = false;
    stage = Stage.ADMITTED;
  }

  /** Prepares the disk, and gives the members that Ratis is to know if the disk names none. */
  RaftMembers admit(StartDecision.Admit verdict) throws IOException {
    RaftMembers known = verdict.roster();
    // Ratis elects a sole voter without asking, so an outgrown roster of one must not be loaded.
    boolean outgrown = contents.roster().ruledBy(name) && !known.ruledBy(name);
    if (contents.era() != verdict.era() || outgrown) {
      if (host.promises().latest().era() != verdict.era()) {
        host.replica().disown();
      }
      diskLost = true;
      contents = new DiskContents(verdict.era(), 0, LogPosition.NONE, RaftMembers.NONE);
      host.disk().reset(verdict.era());
    }
    host.disk().enterTerm(verdict.term());
    LOG.info("Joining in term {}; this disk reaches {}", verdict.term(), contents.last());
    stage = Stage.ADMITTED;
    if (known.voters().containsKey(name) || known.listeners().containsKey(name)) {
      return known;
    }
    // With no members at all, Ratis waits to be added as a voter.
    return host.settings().self().voter()
        ? RaftMembers.NONE
        : new RaftMembers(Map.of(), Map.of(), Map.of(name, host.settings().self().logAddress()));
  }

  void caughtUp(DiskContents now) {
    host.promises().inherit(now.era(), now.term(), LogPosition.NONE);
    diskLost = false;
    stage = Stage.RECOVERED;
    LOG.info("Caught up, at {}", now.last());
  }

  /** A recovered node answers for its promises even while its Raft server is closing. */
  NodeStatus standing(DiskContents held, boolean inTouch) {
    Stage reached = stage;
    DurabilityMark promised = host.promises().latest();
    boolean vouched = reached == Stage.RECOVERED && promised.era() == held.era();
    return new NodeStatus(
        name,
        reached,
        inTouch,
        held.era(),
        vouched ? Math.max(held.term(), promised.term()) : held.term(),
        vouched ? held.last().max(promised.entry()) : held.last(),
        held.roster(),
        diskLost,
        reached != Stage.RECOVERED && host.orders().forming(),
        host.witness().testimonies());
  }
}
