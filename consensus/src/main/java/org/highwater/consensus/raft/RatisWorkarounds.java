package org.highwater.consensus.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.RaftLogIndex;
import org.apache.ratis.util.AwaitToRun;

/** Mends defects of Ratis 3.3.0 that no setting avoids. Review each with a new release. */
final class RatisWorkarounds {
  /** Ratis offers no handle on the timer, and its class is not public. */
  private static final String TIMER_CLASS = "org.apache.ratis.server.impl.FollowerState";

  private RatisWorkarounds() {}

  /**
   * Ratis raises the commit index without its lock once it has waited a second for that. Of two
   * threads that do so, the later can lower the index, and then throws (RATIS-2399 and 2910).
   */
  static void keepCommitIndexRising(RaftLog log) throws IOException {
    RaftLogIndex rising =
        new RaftLogIndex("commitIndex", log.getLastCommittedIndex()) {
          @Override
          public boolean updateIncreasingly(long index, Consumer<Object> trace) {
            return updateToMax(index, trace);
          }
        };
    try {
      field(RaftLogBase.class, "commitIndex").set(log, rising);
    } catch (ReflectiveOperationException e) {
      throw new IOException("Ratis keeps its commit index elsewhere, so this needs a review", e);
    }
  }

  /**
   * Call it before the log closes. Ratis waits for the thread that evicts from its cache while it
   * holds the lock which that thread may be waiting for (RATIS-2719).
   */
  static void stopCacheEviction(RaftLog log) throws IOException {
    try {
      ((AwaitToRun) valueOf(log, "cacheEviction")).close();
    } catch (ReflectiveOperationException e) {
      throw new IOException("Ratis evicts in another way, so this needs a review", e);
    }
  }

  /**
   * Has the applying thread end after its present entry. A closing Ratis waits until that thread
   * has applied every commit, and so for ever if an entry cannot be read (RATIS-2731).
   */
  @SuppressWarnings("unchecked")
  static void stopApplying(RaftServer.Division division) throws IOException {
    try {
      Object updater =
          ((Supplier<?>) valueOf(valueOf(division, "state"), "stateMachineUpdater")).get();
      ((AtomicReference<Long>) valueOf(updater, "stopIndex")).set(Long.MIN_VALUE);
    } catch (ReflectiveOperationException e) {
      throw new IOException("Ratis stops applying in another way, so this needs a review", e);
    }
  }

  /** Ratis goes on in a term that it failed to write, and does not try again by itself. */
  static void saveTerm(RaftServer.Division division) throws IOException {
    try {
      Object state = valueOf(division, "state");
      Method persist = state.getClass().getDeclaredMethod("persistMetadata");
      persist.setAccessible(true);
      synchronized (division) {
        persist.invoke(state);
      }
    } catch (ReflectiveOperationException e) {
      throw new IOException("the term could not be saved", e);
    }
  }

  private static Object valueOf(Object owner, String name) throws ReflectiveOperationException {
    return field(owner.getClass(), name).get(owner);
  }

  private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /**
   * Call it before the server gets any request. Ratis gives a listener an election timer, which
   * takes the server's lock at every tick. When the listener is made a voter, Ratis waits for that
   * thread to end while holding the lock: a tick at that moment hangs the server for good. A
   * listener never stands, so its timer can be ended in advance. Ratis starts another on promotion.
   */
  static void stopListenerTimer(RaftServer.Division division) throws IOException {
    if (!division.getInfo().isListener()) {
      return;
    }
    Thread[] threads = new Thread[2 * division.getThreadGroup().activeCount() + 8];
    for (Thread thread : Arrays.copyOf(threads, division.getThreadGroup().enumerate(threads))) {
      if (thread.getClass().getName().equals(TIMER_CLASS)) {
        thread.interrupt();
        try {
          thread.join();
          return;
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException();
        }
      }
    }
    throw new IOException(
        "Ratis started no " + TIMER_CLASS + ", so this workaround needs a review");
  }
}
