package org.highwater.aggregation.work;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.highwater.core.time.TimeBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks on a pool of threads by strict priority, and hands their results back to the owning
 * thread. Tasks take a few milliseconds each, so a revision never holds up a first answer's tasks
 * for longer than that. It does compete for processors with the threads that take in reports, so it
 * can be {@linkplain #limitOlderEpochs held back}.
 */
public final class Workers {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  /** The most urgent first. */
  public enum Priority {
    LAST_CLOSED_EPOCH,
    OPEN_EPOCH,
    OLDER_EPOCHS;

    public static Priority of(long epoch, long currentEpoch) {
      return epoch >= currentEpoch
          ? OPEN_EPOCH
          : epoch == currentEpoch - 1 ? LAST_CLOSED_EPOCH : OLDER_EPOCHS;
    }
  }

  private record Task(Priority priority, int weight, long number, Runnable work) {}

  private static final Comparator<Task> ORDER =
      Comparator.comparing(Task::priority)
          .thenComparingInt(task -> -task.weight())
          .thenComparingLong(Task::number);

  private final Executor pool;
  private final int threads;
  private final Executor owner;
  private final Queue<Task> waiting = new PriorityBlockingQueue<>(64, ORDER);

  /** Tasks of older epochs that the pool has not been given yet, and how many it has. */
  private final Queue<Task> heldBack = new PriorityQueue<>(ORDER);

  private final AtomicInteger running = new AtomicInteger();
  private int olderInPool;
  private int olderLimit = Integer.MAX_VALUE;

  /** The last closed epoch's tasks whose results have not been handed back. */
  private int urgentTasks;

  private long urgentSinceMs = Long.MAX_VALUE;
  private long submitted;
  private long ended;
  private long endedAtLastCheck;
  private long progressMs;
  private long checkedMs = Long.MIN_VALUE / 2;

  /**
   * @param threads how many the pool has
   * @param owner the thread that calls this class
   */
  public Workers(Executor pool, int threads, Executor owner) {
    this.pool = pool;
    this.threads = threads;
    this.owner = owner;
  }

  public int threads() {
    return threads;
  }

  /** Whether every task has ended, and its result has been handed back. */
  public boolean isIdle() {
    return submitted == ended;
  }

  /** For how long the last closed epoch has had a task here at each call. Call it at every tick. */
  public long urgentForMs(long nowMs) {
    urgentSinceMs = urgentTasks == 0 ? Long.MAX_VALUE : Math.min(urgentSinceMs, nowMs);
    return Math.max(0, nowMs - Math.min(urgentSinceMs, nowMs));
  }

  /** How many threads such tasks may use now. */
  public int threadsFor(Priority priority) {
    return priority == Priority.OLDER_EPOCHS ? Math.min(olderLimit, threads) : threads;
  }

  /** Older epochs get at most so many workers, as soon as their tasks in the pool have ended. */
  public void limitOlderEpochs(int workers) {
    olderLimit = workers;
    releaseOlder();
  }

  private void releaseOlder() {
    while (!heldBack.isEmpty() && olderInPool < olderLimit) {
      olderInPool++;
      run(heldBack.remove());
    }
  }

  private void run(Task task) {
    waiting.add(task);
    pool.execute(
        () -> {
          running.incrementAndGet();
          try {
            waiting.remove().work().run();
          } finally {
            running.decrementAndGet();
          }
        });
  }

  /** Runs a task ahead of all that have a weight. */
  public <T> void submit(Priority priority, Supplier<T> task, Consumer<T> onDone) {
    submit(priority, Integer.MAX_VALUE, task, onDone);
  }

  /**
   * @param weight within one priority, the heaviest task runs first
   * @param onDone runs on the owning thread, with null if the task threw
   */
  public <T> void submit(Priority priority, int weight, Supplier<T> task, Consumer<T> onDone) {
    Runnable work =
        () -> {
          T result = attempt(task);
          owner.execute(
              () -> {
                ended++;
                urgentTasks -= priority == Priority.LAST_CLOSED_EPOCH ? 1 : 0;
                olderInPool -= priority == Priority.OLDER_EPOCHS ? 1 : 0;
                releaseOlder();
                onDone.accept(result);
              });
        };
    urgentTasks += priority == Priority.LAST_CLOSED_EPOCH ? 1 : 0;
    Task next = new Task(priority, weight, submitted++, work);
    if (priority == Priority.OLDER_EPOCHS) {
      heldBack.add(next);
      releaseOlder();
    } else {
      run(next);
    }
  }

  private static <T> @Nullable T attempt(Supplier<T> task) {
    try {
      return task.get();
    } catch (RuntimeException | StackOverflowError e) {
      // A task that never ended would count as running for good.
      LOG.error("A task of a merge failed", e);
      return null;
    }
  }

  /**
   * Whether no task has ended for longer than a pause may last, although one was waiting. No amount
   * of queued work does that, only threads that get no processor. Call it at every tick.
   */
  public boolean isStarved(long nowMs) {
    // If the owning thread stood still too, the whole process was paused, which its peers judge.
    boolean paused = nowMs - checkedMs > TimeBudget.PAUSE_TOLERANCE_MS / 2;
    checkedMs = nowMs;
    if (paused || ended != endedAtLastCheck) {
      endedAtLastCheck = ended;
      progressMs = nowMs;
    }
    if (submitted - ended - heldBack.size() < threads
        && nowMs - progressMs >= TimeBudget.HEARTBEAT_MS) {
      // An empty task, so that idle workers are judged too, and one long task proves nothing.
      // It ranks last, or one after another would take the turns of a revision's tasks.
      run(new Task(Priority.OLDER_EPOCHS, -1, submitted++, () -> owner.execute(() -> ended++)));
    }
    // Threads that are all at work may only be slow, and leaving the view would add to the work.
    boolean busy = running.get() >= threads;
    int limitMs =
        busy ? TimeBudget.SILENCE_MS : TimeBudget.HEARTBEAT_MS + TimeBudget.PAUSE_TOLERANCE_MS;
    return nowMs - progressMs > limitMs;
  }
}
