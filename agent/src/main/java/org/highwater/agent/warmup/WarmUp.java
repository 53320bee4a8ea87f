package org.highwater.agent.warmup;

import java.security.GeneralSecurityException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import org.highwater.agent.Switch;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;

/**
 * Has the JVM load and compile a switch's code before the process connects, so that its first epoch
 * of traffic is as quick as any other. A real {@link Switch} measures, closes and reports epochs of
 * synthetic traffic in virtual time. It opens no socket, and nothing of it is kept.
 *
 * <p>journal/switch-process.md has the measurements.
 */
public final class WarmUp {
  /** The system property that sets the most time to spend. 0 skips the warm-up. */
  public static final String BUDGET_PROPERTY = "highwater.warmUp.ms";

  /** A switch that restarts is missing from answers meanwhile, so this is elapsed time. */
  private static final long DEFAULT_BUDGET_MS = 3_000;

  private static final int MAX_EPOCHS = 16;
  private static final long FIRST_EPOCH = 1_000;

  /** What a warm-up did. */
  public record Result(long epochs, long frames) {}

  private WarmUp() {}

  /** Ends after a fixed amount of work, or sooner if its time is up. */
  public static void run() throws ExecutionException, InterruptedException {
    long budgetMs = Long.getLong(BUDGET_PROPERTY, DEFAULT_BUDGET_MS);
    if (budgetMs > 0) {
      // A thread's working space holds on to the last tables that it used, until the thread ends.
      FutureTask<Result> work =
          new FutureTask<>(() -> run(MAX_EPOCHS, budgetMs, Clock.SYSTEM::monotonicMs));
      Thread.ofPlatform().name("warm-up").start(work).join();
      var unused = work.get();
    }
    // The heap shrinks again, so that the real switch's tables do not come on top of these.
    System.gc();
  }

  static Result run(int epochs, long budgetMs, LongSupplier realMs)
      throws GeneralSecurityException {
    long deadlineMs = realMs.getAsLong() + budgetMs;
    long[] nowMs = {Epochs.startMs(FIRST_EPOCH) - 1_000};
    SyntheticCoordinator coordinator = new SyntheticCoordinator();
    try (Switch node =
        new Switch(
            0,
            List.of("warm-up"),
            new SyntheticTraffic(FIRST_EPOCH),
            coordinator,
            Switch.SocketMeter.NONE,
            new PlanCompiler(),
            Clock.of(() -> nowMs[0]),
            new SplittableRandom(1))) {
      // A little past the close, so that the last epoch's reports and its statistics message have
      // left.
      long endMs = Epochs.startMs(FIRST_EPOCH + epochs) + 1_500;
      while (nowMs[0] < endMs && realMs.getAsLong() < deadlineMs) {
        coordinator.speak(nowMs[0]);
        nowMs[0] += node.poll();
      }
      return new Result(Math.max(0, Epochs.at(nowMs[0]) - FIRST_EPOCH), coordinator.frames());
    }
  }
}
