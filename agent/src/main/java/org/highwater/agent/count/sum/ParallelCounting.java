package org.highwater.agent.count.sum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.highwater.agent.sample.SamplingThresholds;
import org.highwater.core.flow.CacheLinePadding;
import org.highwater.core.flow.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Lets helper threads count, each in a {@link SumPartition} of its own. The switch's thread
 * publishes batches, and every partition follows at its own pace, as consumers do in LMAX's
 * Disruptor. A partition stays with one thread, so that its tables stay in one core's cache.
 *
 * <p>Helpers only add to tables, within the room that they were dealt. All else, such as eviction
 * passes, reports and the budget, is left to the switch's thread, which {@linkplain #stop stops}
 * them first. That thread can also do a helper's work, so nothing depends on a helper being
 * scheduled while it holds no lock. Only {@link #help} may be called from another thread.
 */
public final class ParallelCounting {

  /** One for each batch that {@code HelperThreads} has in flight. */
  private static final int JOBS = 16;

  /** Longer than a helper takes to select from a batch and come back. */
  private static final long PATIENCE_NS = 500_000;

  /** Rows {@code [from, to)}, and the sampling thresholds that they must pass. */
  private static final class Job {
    @SuppressWarnings("NullAway.Init")
    RecordBatch batch;

    int from;
    int to;

    @SuppressWarnings("NullAway.Init")
    SamplingThresholds thresholds;
  }

  private final class Follower extends CacheLinePadding {
    final SumPartition partition;
    final ReentrantLock lock = new ReentrantLock();
    volatile long done;
    volatile boolean needsRoom;
    private boolean begun;

    Follower(SumPartition partition) {
      this.partition = partition;
    }

    /** False if another thread has the partition. */
    boolean tryToCount() {
      if (!lock.tryLock()) {
        return false;
      }
      try {
        for (long end = published; done < end && !needsRoom && failure == null; ) {
          Job job = jobs[(int) (done % JOBS)];
          if (!begun) {
            partition.begin(job.batch, job.from, job.to, job.thresholds);
          }
          begun = !partition.count();
          if (begun) {
            needsRoom = true;
          } else {
            done = done + 1;
          }
        }
      } catch (RuntimeException | Error e) {
        failure = e;
      } finally {
        lock.unlock();
      }
      return true;
    }
  }

  private final Job[] jobs = new Job[JOBS];
  private final List<Follower> followers = new ArrayList<>();
  private final Consumer<SumPartition> makeRoom;
  private volatile long published;
  private volatile @Nullable Throwable failure;

  /** No follower has done fewer jobs. */
  private long doneByAll;

  /**
   * @param makeRoom stops the partitions, deals out room anew, and resumes them
   */
  ParallelCounting(List<SumPartition> partitions, Consumer<SumPartition> makeRoom) {
    partitions.forEach(partition -> followers.add(new Follower(partition)));
    Arrays.setAll(jobs, unused -> new Job());
    this.makeRoom = makeRoom;
  }

  /** Counts what waits for this helper, from 0. False if there was nothing that it could do. */
  public boolean help(int helper) {
    Follower own = followers.get(helper);
    return own.done < published && !own.needsRoom && failure == null && own.tryToCount();
  }

  /** The batch must stay as it is until {@link #finish} has returned for it. */
  void publish(RecordBatch batch, int from, int to, SamplingThresholds thresholds) {
    await(published + 1 - JOBS, PATIENCE_NS);
    Job job = jobs[(int) (published % JOBS)];
    job.batch = batch;
    job.from = from;
    job.to = to;
    job.thresholds = thresholds;
    published = published + 1;
  }

  /** Returns when no partition needs the batch any more. */
  public void finish(RecordBatch batch) {
    for (long end = published; end > doneByAll; end--) {
      if (jobs[(int) ((end - 1) % JOBS)].batch == batch) {
        await(end, PATIENCE_NS);
      }
    }
  }

  /** Counts all that has been published, without waiting for helpers to wake. */
  void finishAll() {
    await(published, 0);
  }

  private void await(long end, long patienceNs) {
    if (end <= doneByAll) {
      return;
    }
    long sinceNs = System.nanoTime();
    for (int i = 0; i < followers.size(); i++) {
      Follower follower = followers.get(i);
      while (follower.done < end) {
        if (failure != null) {
          throw new IllegalStateException("counting failed", failure);
        } else if (follower.needsRoom) {
          makeRoom.accept(follower.partition);
        } else if (System.nanoTime() - sinceNs < patienceNs || !follower.tryToCount()) {
          Thread.yield();
        }
      }
    }
    doneByAll = end;
  }

  /** Takes every partition's lock. One is held for less time than it takes to sleep and wake. */
  void stop() {
    for (int i = 0; i < followers.size(); i++) {
      while (!followers.get(i).lock.tryLock()) {
        Thread.yield();
      }
    }
  }

  void resume() {
    for (int i = 0; i < followers.size(); i++) {
      followers.get(i).needsRoom = false;
      followers.get(i).lock.unlock();
    }
  }
}
