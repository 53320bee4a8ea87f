package org.highwater.consensus.supervisor;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.raft.NodeContext;
import org.highwater.consensus.raft.Replica;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.StatusPoll;
import org.highwater.consensus.storage.Snapshots.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The three ways to begin a history. Each writes a first snapshot, which the others are sent. */
final class Bootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);

  private final NodeContext host;
  private final Replica replica;
  private final StatusPoll poll;
  private final NodeStatus self;
  private final long era;

  Bootstrap(NodeContext host, StatusPoll poll) {
    this.host = host;
    this.replica = host.replica();
    this.poll = poll;
    this.self = requireNonNull(poll.present().get(host.settings().name()));
    this.era = Math.max(poll.era() + 1, System.currentTimeMillis());
  }

  void form() throws IOException {
    if (replica.used()) {
      throw new IOException("this process holds another cluster's state: restart it to form anew");
    }
    RaftMembers everyone = MembershipChanges.rosterOf(host.settings().members());
    LOG.info("Forming a new cluster of {}", everyone.everyone().keySet());
    host.disk().found(era, new LogPosition(1, 1), everyone, replica::saveTo);
  }

  /** Why the order to force or restore would throw away data for nothing, if it would. */
  Optional<String> objection() {
    NodeStatus newest = poll.newest();
    if (poll.present().values().stream().anyMatch(NodeStatus::inTouch)) {
      return Optional.of("a majority is at work");
    }
    if (host.orders().forcing() && self.era() == 0) {
      return Optional.of("this disk holds no usable log");
    }
    if (host.orders().forcing()
        && (self.era() != newest.era() || !self.last().reaches(newest.last()))) {
      return Optional.of(newest.name() + " has a newer log, so give the order there");
    }
    return Optional.empty();
  }

  void override() throws IOException {
    try {
      if (host.orders().forcing()) {
        LOG.warn("Forcing a start as the only voter, from {}", self.last());
        // Every entry on this disk is kept, since any of them may have been acknowledged.
        Snapshot snapshot = host.disk().snapshots().latest().orElseThrow();
        replica.load(snapshot.position().index(), snapshot.state());
        host.disk().replay(replica::apply);
      } else {
        LOG.warn("Forming a new cluster from the backup, as its only voter");
        replica.disown();
        replica.load(0, host.orders().backup());
      }
      foundAlone();
      host.orders().clear();
    } finally {
      replica.disown();
    }
  }

  /**
   * The others rejoin as new members. Indexes must keep rising past those of the lost history,
   * which are unknown, but which cannot have outrun the milliseconds.
   */
  private void foundAlone() throws IOException {
    LogSettings settings = host.settings();
    RaftMembers alone =
        new RaftMembers(Map.of(settings.name(), settings.self().logAddress()), Map.of(), Map.of());
    LogPosition start = new LogPosition(self.term() + 1, Math.max(era, replica.applied() + 1));
    host.disk().found(era, start, alone, replica::saveTo);
  }
}
