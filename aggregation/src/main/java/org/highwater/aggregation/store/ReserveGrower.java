package org.highwater.aggregation.store;

import org.highwater.aggregation.work.Workers;

/**
 * Has the workers allocate a {@link ChunkPool}'s memory ahead of its use. New memory costs 1 to 7 s
 * a gigabyte in page faults. Once the reserve is empty, the one thread that stores all frames pays
 * that, and falls behind: see journal/runs/storms-on-many-machines.md.
 *
 * <p>The reserve grows between closes, on a quarter of the workers. Around a close it waits, unless
 * it is about to run out, when it gets half of them. Used by the thread that owns the workers.
 */
public final class ReserveGrower {
  private final ChunkPool pool;
  private final Workers workers;
  private int tasksRunning;
  private boolean isClosing;

  public ReserveGrower(ChunkPool pool, Workers workers) {
    this.pool = pool;
    this.workers = workers;
  }

  /**
   * Call it at every tick.
   *
   * @param closing whether the workers are needed for an epoch's first answers
   */
  public void growIfNeeded(boolean closing) {
    isClosing = closing;
    growWhileNeeded();
  }

  private void growWhileNeeded() {
    while ((2 * tasksRunning < workers.threads() && pool.isReserveShort())
        || (4 * tasksRunning < workers.threads() && !isClosing && pool.lacksReserve())) {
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
            growWhileNeeded();
          }
        });
  }
}
