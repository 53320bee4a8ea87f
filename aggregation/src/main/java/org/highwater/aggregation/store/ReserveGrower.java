package org.highwater.aggregation.store;

import org.highwater.aggregation.work.Workers;

/**
 * Has the workers allocate a {@link ChunkPool}'s memory ahead of its use. New memory costs 1 to 7 s
 * a gigabyte in page faults. Once the reserve is empty, the one thread that stores all frames pays
 * that, and falls behind: see journal/runs/storms-on-many-machines.md.
 *
 * <p>The reserve grows while the workers are idle, and on up to half of them when it is about to
 * run out. Used by the thread that owns the workers.
 */
public final class ReserveGrower {
  private final ChunkPool pool;
  private final Workers workers;
  private int tasksRunning;

  public ReserveGrower(ChunkPool pool, Workers workers) {
    this.pool = pool;
    this.workers = workers;
  }

  /** Call it at every tick. */
  public void growIfNeeded() {
    growWhileShort();
    if (workers.isIdle() && pool.lacksReserve()) {
      grow();
    }
  }

  private void growWhileShort() {
    while (2 * tasksRunning < workers.threads() && pool.isReserveShort()) {
      grow();
    }
  }

  /** It goes behind first answers and decoding, and ahead of revisions. */
  private void grow() {
    tasksRunning++;
    workers.submit(
        Workers.Priority.OPEN_EPOCH,
        0,
        () -> {
          pool.growReserve();
          return true;
        },
        grown -> {
          tasksRunning--;
          if (grown != null) {
            growWhileShort();
          }
        });
  }
}
