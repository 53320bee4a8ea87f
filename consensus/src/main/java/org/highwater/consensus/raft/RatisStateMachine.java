package org.highwater.consensus.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.highwater.consensus.ReplicatedState.DamagedFileException;
import org.highwater.consensus.recovery.DurabilityMark;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.storage.LogDigest;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.storage.LogRetention;
import org.highwater.consensus.storage.Snapshots;
import org.highwater.consensus.storage.Snapshots.Snapshot;
import org.highwater.consensus.storage.StoredRevocations;
import org.highwater.core.catalog.DiskRoom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replica as Ratis sees it. Failures are reported rather than thrown, because an exception on
 * Ratis's applying thread can leave its server unable to close.
 */
public final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);

  /** As long as a leader waits for a reply. Ratis never ends the work of a log that it closes. */
  private static final int CUT_TIMEOUT_SECONDS = 20;

  private final Replica replica;
  private final LogDisk disk;
  private final Snapshots snapshots;
  private final DurabilityMark mark;
  private final StoredRevocations revoked;
  private final Consumer<Throwable> onFailure;
  private final LogRetention retention = new LogRetention();
  private volatile LifeCycle.State phase = LifeCycle.State.RUNNING;
  private volatile @Nullable Snapshot latest;
  private volatile @Nullable SnapshotInfo latestInfo;
  private volatile long bytesSinceSnapshot;
  private volatile long savedThrough = -1;
  private volatile @Nullable RaftLog log;
  private boolean receiving;

  RatisStateMachine(
      Replica replica,
      LogDisk disk,
      DurabilityMark mark,
      StoredRevocations revoked,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.replica = replica;
    this.disk = disk;
    this.snapshots = disk.snapshots();
    disk.holds().clear();
    this.mark = mark;
    this.revoked = revoked;
    this.onFailure = onFailure;
    Optional<Snapshot> found = snapshots.latest();
    if (found.isPresent()) {
      remember(found.get());
      load();
    }
  }

  /** Ratis calls this when it has locked the directory, and would read its log next. */
  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    // Its next call comes only when it may already have written, so the log is opened from here.
    Supplier<?> opener = (Supplier<?>) field(field(server.getDivision(group), "state"), "log");
    disk.open(() -> (RaftLog) opener.get());
    log = (RaftLog) opener.get();
  }

  private static Object field(Object owner, String name) throws IOException {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IOException("Ratis keeps its log elsewhere, so this needs a review", e);
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    try {
      mark.onCommitted(new LogPosition(entry.getTerm(), entry.getIndex()));
      byte[] result = replica.apply(entry);
      revoked.trySave();
      saveTrail();
      bytesSinceSnapshot += entry.getSerializedSize();
      retention.add(entry.getIndex(), entry.getSerializedSize());
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
      return CompletableFuture.completedFuture(
          Message.valueOf(UnsafeByteOperations.unsafeWrap(result)));
    } catch (RuntimeException | Error e) {
      replica.invalidate();
      onFailure.accept(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  private void saveTrail() {
    Trail trail = replica.trail();
    if (trail.through() > savedThrough) {
      savedThrough = trail.through();
      try {
        disk.save(trail);
      } catch (IOException e) {
        // The older one is still true.
        LOG.debug("Cannot write down what was applied: {}", e.toString());
      }
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    replica.pass(index);
    super.notifyTermIndexUpdated(term, index);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    onFailure.accept(cause);
  }

  /** The last entry that is in a snapshot, and too old to be kept for a node that is away. */
  public long purgeableIndex() {
    Snapshot last = latest;
    return last == null
        ? 0
        : disk.holds().indexes().stream()
            .map(held -> held - 1) // The next request names the term of this entry.
            .reduce(
                Math.min(last.position().index(), retention.neededAfter(isDiskFilling())),
                Math::min);
  }

  /** Old entries and snapshots then hold room that new answers need. */
  public boolean isDiskFilling() {
    return disk.room() != DiskRoom.AMPLE;
  }

  public long bytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  @Override
  public long takeSnapshot() throws IOException {
    LogPosition position = LogPosition.of(getLastAppliedTermIndex());
    if (latest == null || latest.position().reaches(position) || !replica.isAt(position.index())) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      remember(snapshots.take(position, replica::saveTo));
    } catch (DamagedFileException e) {
      // The last snapshot and the log give the same state again, unless they are damaged too.
      replica.invalidate();
      onFailure.accept(e);
      throw e;
    } catch (RuntimeException e) {
      throw new IOException(e);
    }
    // Ratis purges up to what this returns, by what followers had before they lost their disks.
    return disk.holds().indexes().isEmpty() ? position.index() : RaftLog.INVALID_LOG_INDEX;
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latestInfo;
  }

  /** Ratis calls this just before it moves a received snapshot into place, and not if it throws. */
  @Override
  public synchronized void pause() {
    try {
      for (Snapshot received : disk.checkReceivedSnapshot()) {
        LogDigest digest = LogDigest.load(received.state(), received.position().index());
        if (digest.trail().contradicts(replica.trail())) {
          throw new IOException("the snapshot has other entries than this node has applied");
        }
        dropEntriesThatContradict(received.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    phase = LifeCycle.State.PAUSED;
    receiving = true;
  }

  /**
   * Raft discards a log that has another entry in the place of a snapshot's last. Ratis discards
   * only one that ends before it, so this cuts the log back that far. What is cut was never
   * committed.
   */
  private void dropEntriesThatContradict(LogPosition snapshot) throws IOException {
    RaftLog entries = log;
    if (entries == null) {
      return;
    }
    TermIndex own = entries.getTermIndex(snapshot.index());
    if (own != null && own.getTerm() != snapshot.term()) {
      LOG.info("Dropping a log that has {} in place of {}", LogPosition.of(own), snapshot);
      try {
        entries
            .truncate(own.getIndex())
            .copy()
            .orTimeout(CUT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
      } catch (CompletionException e) {
        onFailure.accept(e);
        throw new IOException(e);
      }
    }
  }

  /** Both the reply to the leader and the loading wait for this; the first to come does it. */
  synchronized void syncReceivedSnapshot() throws IOException {
    if (receiving) {
      remember(snapshots.adoptReceived());
      receiving = false;
    }
  }

  @Override
  public void reinitialize() {
    try {
      syncReceivedSnapshot();
      load();
    } catch (IOException | RuntimeException e) {
      replica.invalidate();
      onFailure.accept(e);
    }
    phase = LifeCycle.State.RUNNING;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return phase;
  }

  /** Ratis calls this just before it closes its log, also when it closes itself. */
  @Override
  public void close() throws IOException {
    RaftLog closing = log;
    if (closing != null) {
      RatisWorkarounds.stopCacheEviction(closing);
    }
  }

  private void load() throws IOException {
    mark.onCommitted(requireNonNull(latest).position());
    replica.load(latest.position().index(), latest.state());
    setLastAppliedTermIndex(requireNonNull(latestInfo).getTermIndex());
    revoked.trySave();
    saveTrail();
  }

  private synchronized void remember(Snapshot snapshot) throws IOException {
    if (latest == null || snapshot.position().reaches(latest.position())) {
      List<FileInfo> files = snapshot.files().stream().map(f -> new FileInfo(f, null)).toList();
      LogPosition at = snapshot.position();
      latestInfo = new FileListSnapshotInfo(files, TermIndex.valueOf(at.term(), at.index()));
      latest = snapshot;
      bytesSinceSnapshot = 0;
    }
  }
}
