package org.highwater.coordinator.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.highwater.coordinator.log.disk.Contents;
import org.highwater.coordinator.log.disk.Snapshots.Snapshot;
import org.highwater.coordinator.log.recovery.Position;
import org.highwater.coordinator.log.recovery.Roster;

/** The three ways to begin a history. Each writes a first snapshot, which the others are sent. */
final class Founder {
  private final Host host;
  private final Replica replica;
  private final long era;

  /** The new era is later than the one given, whatever the clock says. */
  Founder(Host host, long after) {
    this.host = host;
    this.replica = host.replica();
    this.era = Math.max(after + 1, System.currentTimeMillis());
  }

  void form() throws IOException {
    Roster everyone = Membership.rosterOf(host.settings().members());
    host.disk().found(era, new Position(1, 1), everyone, replica::saveTo);
  }

  /** Keeps every entry on this disk, since any of them may have been acknowledged. */
  void force(Contents contents) throws IOException {
    Snapshot snapshot = host.disk().snapshots().latest().orElseThrow();
    try {
      replica.load(snapshot.position().index(), snapshot.state());
      host.disk().replay(replica::apply);
      foundAlone(contents.term() + 1);
    } finally {
      replica.disown();
    }
  }

  void restore(Path backup) throws IOException {
    try {
      replica.disown();
      replica.load(0, backup);
      foundAlone(1);
    } finally {
      replica.disown();
    }
  }

  /**
   * The others rejoin as new members. Indexes must keep rising past those of the lost history,
   * which are unknown, but which cannot have outrun the milliseconds.
   */
  private void foundAlone(long term) throws IOException {
    LogSettings settings = host.settings();
    Roster alone =
        new Roster(Map.of(settings.name(), settings.self().logAddress()), Map.of(), Map.of());
    Position start = new Position(term, Math.max(era, replica.applied() + 1));
    replica.beginHistory(era);
    host.disk().found(era, start, alone, replica::saveTo);
  }
}
