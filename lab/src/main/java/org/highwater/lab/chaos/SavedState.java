package org.highwater.lab.chaos;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.highwater.consensus.raft.Replica;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Clock;
import org.highwater.lab.history.Entry.ForcedStart;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.store.Store;
import org.highwater.wire.disk.DurableFiles;

/** Reads what a stopped coordinator's disk holds, through the last entry of its log. */
final class SavedState {
  private SavedState() {}

  static ForcedStart.Disk read(Path dataDir) throws IOException {
    Path scratch = Files.createTempDirectory("highwater-disk");
    MeterRegistry unread = new SimpleMeterRegistry();
    try (Store store = new Store(scratch.resolve("store"), unread)) {
      ClusterState state = new ClusterState(store, unread);
      Replica replica = new Replica(state);
      LogDisk disk = new LogDisk(dataDir, Clock.SYSTEM);
      if (!disk.inspect().holdsLog()) {
        throw new IOException(dataDir + " holds no log");
      }
      Snapshots.Snapshot snapshot = disk.snapshots().latest().orElseThrow();
      replica.load(snapshot.position().index(), snapshot.state());
      disk.replay(replica::apply);

      Map<String, List<Double>> envelopes = new TreeMap<>();
      for (StoredQuery query : state.queries().all()) {
        Envelope envelope = query.planned().envelope();
        envelopes.put(
            QueryIds.of(query.number()), List.of(envelope.total(), envelope.busiestSwitch()));
      }
      return new ForcedStart.Disk(
          state.answers().lastPosition(), state.firstUnpublishedEpoch(), envelopes);
    } finally {
      DurableFiles.delete(scratch);
    }
  }
}
