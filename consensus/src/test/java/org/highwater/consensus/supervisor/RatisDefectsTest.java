package org.highwater.consensus.supervisor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.consensus.supervisor.NodeMain.field;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.RaftLogIndex;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.storage.LogDisk;
import org.highwater.consensus.transport.MessageKind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Races in Ratis, each staged by holding one of its threads at the worst moment. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RatisDefectsTest {
  private static final LogPosition THIRD = new LogPosition(2, 3);

  private final Semaphore syncsBegun = new Semaphore(0);
  private final Semaphore syncsAllowed = new Semaphore(0);
  private LoneFollower follower;
  private RaftLogBase log;

  @BeforeEach
  void startWithThreeUncommittedEntries(@TempDir Path directory) throws Exception {
    follower = new LoneFollower(directory);
    log = (RaftLogBase) follower.node.server().log();
    assertAcknowledged(follower.append(follower.founded, THIRD, 0));
  }

  @AfterEach
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stop() throws IOException {
    syncsAllowed.release(100);
    follower.close();
  }

  /** D-8. */
  @Test
  void aFollowerThatIsOfferedASnapshotWhileWritesAreQueuedGoesOnAcknowledging() throws Exception {
    LogPosition fourth = new LogPosition(2, 4);
    LogPosition ninth = new LogPosition(2, 9);
    byte[] snapshot = follower.snapshotAt(ninth);
    holdSyncs();
    follower.append(THIRD, fourth, 0);
    syncsBegun.acquire();
    CompletableFuture<byte[]> queued = follower.append(fourth, new LogPosition(2, 5), 0);
    follower.node.call("b", MessageKind.SNAPSHOT, snapshot).exceptionally(refused -> null).get();

    syncsAllowed.release(100);
    assertAcknowledged(queued);
    follower.node.call("b", MessageKind.SNAPSHOT, snapshot).get();
    assertAcknowledged(follower.append(ninth, new LogPosition(2, 10), 0));
  }

  /** D-9. */
  @Test
  void entriesThatReplaceATailAreAcknowledgedOnlyOnceSynced() throws Exception {
    LogPosition replaced = new LogPosition(3, follower.founded.index() + 1);
    holdSyncs();
    // Behind this sync the new leader's two requests queue up, so that they share the next.
    follower.append(THIRD, new LogPosition(2, 4), 0);
    syncsBegun.acquire();
    CompletableFuture<byte[]> first = follower.append(follower.founded, replaced, 0);
    follower.append(replaced, new LogPosition(3, 3), 0);
    Cluster.await("both to be queued", () -> log.getNextIndex() == 4);
    syncsAllowed.release();
    syncsBegun.acquire();

    assertThatThrownBy(() -> first.get(200, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    syncsAllowed.release(100);
    assertAcknowledged(first);
  }

  /** K-33. Another update comes between this one's reading of the index and its writing. */
  @Test
  void aCommitThatIsOvertakenLowersNothing() throws Exception {
    Thread slow = Thread.currentThread();
    RaftLogIndex overtaking =
        new RaftLogIndex("flushIndex", log.getFlushIndex()) {
          private boolean hasOvertaken;

          @Override
          public long get() {
            if (Thread.currentThread().equals(slow) && !hasOvertaken) {
              hasOvertaken = true;
              log.updateCommitIndex(3, 2, false);
            }
            return super.get();
          }
        };
    field(writer(), "flushIndex").set(writer(), overtaking);

    log.updateCommitIndex(2, 2, false);

    assertThat(log.getLastCommittedIndex()).isEqualTo(3);
  }

  /** D-5. */
  @Test
  void aServerClosesThoughItCannotReadWhatItHasYetToApply() throws Exception {
    follower.state.jam(true);
    assertAcknowledged(follower.append(THIRD, THIRD, 3));
    Cluster.await("the first entry to be taken up", follower.state::isHeldUp);
    FutureTask<Void> closing =
        new FutureTask<>(
            () -> {
              follower.node.close();
              return null;
            });
    Thread closer = Thread.ofPlatform().daemon().start(closing);
    Cluster.await(
        "the close to wait for the applying thread",
        () ->
            Arrays.stream(closer.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("join")));
    log.close();
    follower.state.jam(false);

    closing.get();
    assertClosed();
  }

  /** D-5. */
  @Test
  void aServerClosesItselfThoughAnEvictionWaitsForTheLogsLock() throws Exception {
    Semaphore begun = new Semaphore(0);
    AwaitToRun eviction =
        new AwaitToRun(
            "eviction",
            () -> {
              begun.release();
              while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
              }
              log.writeLock().close();
            });
    ((AwaitToRun) field(log, "cacheEviction").get(log)).close();
    field(log, "cacheEviction").set(log, eviction.start());
    do {
      eviction.signal();
    } while (!begun.tryAcquire(10, MILLISECONDS));

    follower.node.stateMachine().getServer().get().getDivision(LogDisk.GROUP).close();

    assertClosed();
  }

  private void assertClosed() {
    assertThat(follower.node.server().info().getLifeCycleState()).isEqualTo(LifeCycle.State.CLOSED);
  }

  /** Ratis's writer tells the state machine just before each sync. */
  private void holdSyncs() throws ReflectiveOperationException {
    BaseStateMachine waiting =
        new BaseStateMachine() {
          @Override
          public CompletableFuture<Void> flush(long index) {
            syncsBegun.release();
            syncsAllowed.acquireUninterruptibly();
            return CompletableFuture.completedFuture(null);
          }
        };
    field(writer(), "stateMachine").set(writer(), waiting);
  }

  private Object writer() throws ReflectiveOperationException {
    return field(log, "fileLogWorker").get(log);
  }

  private static void assertAcknowledged(CompletableFuture<byte[]> reply) throws Exception {
    assertThat(AppendEntriesReplyProto.parseFrom(reply.get()).getResult())
        .isEqualTo(AppendResult.SUCCESS);
  }
}
