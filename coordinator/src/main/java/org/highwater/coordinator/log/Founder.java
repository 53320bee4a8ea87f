package org.highwater.coordinator.log;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.highwater.coordinator.log.disk.Snapshots.Snapshot;
import org.highwater.coordinator.log.recovery.Poll;
import org.highwater.coordinator.log.recovery.Position;
import org.highwater.coordinator.log.recovery.RaftMembers;
import org.highwater.coordinator.log.recovery.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The three ways to begin a history. Each writes a first snapshot, which the others are sent. */
final class Founder {
  private static final Logger LOG = LoggerFactory.getLogger(Founder.class);

  private final Host host;
  private final Replica replica;
  private final Poll poll;
  private final Standing self;
  private final long era;

  Founder(Host host, Poll poll) {
    this.host = host;
    this.replica = host.replica();
    this.poll = poll;
    this.self = poll.present().get(host.settings().name());
    this.era = Math.max(poll.era() + 1, System.currentTimeMillis());
  }

  void form() throws IOException {
    if (replica.used()) {
      throw new IOException("this process holds another cluster's state: restart it to form anew");
    }
    RaftMembers everyone = MemberSteps.rosterOf(host.settings().members());
    LOG.info("Forming a new cluster of {}", everyone.everyone().keySet());
    host.disk().found(era, new Position(1, 1), everyone, replica::saveTo);
  }

  /** Why the order to force or restore would throw away data for nothing, if it would. */
  Optional<String> objection() {
    Standing newest = poll.newest();
    if (poll.present().values().stream().anyMatch(Standing::inTouch)) {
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
    Position start = new Position(self.term() + 1, Math.max(era, replica.applied() + 1));
    host.disk().found(era, start, alone, replica::saveTo);
  }
}
