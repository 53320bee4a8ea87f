package org.highwater.lab.simulation.world;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.highwater.core.time.Clock;
import org.highwater.core.time.TimeBudget;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/** A machine with one process, which can be paused, killed and started again, and its clocks. */
public final class Host implements Clock, Executor {
  /**
   * What it sends, and what it receives. Both have the default link rate until a fault narrows
   * them.
   */
  public final Link outbound = new Link(TimeBudget.DEFAULT.linkBitsPerSecond() / 8);

  public final Link inbound = new Link(outbound.bytesPerSecond());

  private Identity identity;
  private final Timeline timeline;
  private final SplittableRandom random;
  private final List<Runnable> heldTasks = new ArrayList<>();

  @SuppressWarnings("NullAway.Init")
  private Runnable program;

  private @Nullable Runnable heldLoop;
  private boolean up;
  private boolean powered = true;
  private int pauses;
  private long pausedAtMs;
  private int life;
  private int powerLosses;
  private long clockErrorMs;
  private long monotonicOriginMs;

  public Host(Identity.Role role, String name, Timeline timeline, SplittableRandom random) {
    identity = new Identity(role, name, BigInteger.ONE);
    this.timeline = timeline;
    this.random = random;
    clockErrorMs = random.nextInt(-25, 26);
  }

  /** Gives a switch a certificate for samples of one packet in so many, before it connects. */
  public void allowSampling(int rate) {
    identity = new Identity(identity.role(), identity.name(), identity.serial(), rate);
  }

  public Identity identity() {
    return identity;
  }

  public String name() {
    return identity.name();
  }

  /** What runs at each start. */
  public void install(Runnable main) {
    program = main;
  }

  public void start() {
    if (!up) {
      up = true;
      powered = true;
      // A monotonic clock starts anywhere, and may be negative.
      monotonicOriginMs = timeline.nowMs() + random.nextLong(-1_000_000_000, 1_000_000_000);
      execute(program);
    }
  }

  /** Whatever the process had scheduled never runs. */
  void stop(boolean powerLoss) {
    up = false;
    powered = !powerLoss;
    powerLosses += powerLoss ? 1 : 0;
    life++;
    pauses = 0;
    heldTasks.clear();
    heldLoop = null;
  }

  /** The pause ends with the process, if that is sooner. */
  public void pause(long forMs) {
    int pausedIn = life;
    if (up) {
      pausedAtMs = pauses++ == 0 ? timeline.nowMs() : pausedAtMs;
      timeline.after(
          forMs,
          () -> {
            if (pausedIn == life && --pauses == 0) {
              resume();
            }
          });
    }
  }

  /** A pause of the whole machine, in which its monotonic clock stands still too. */
  public void suspend(long forMs) {
    int suspendedIn = life;
    timeline.after(forMs, () -> monotonicOriginMs += suspendedIn == life ? forMs : 0);
    pause(forMs);
  }

  /** A process that wakes may look at its timers first, or at its sockets. */
  private void resume() {
    List<Runnable> tasks = new ArrayList<>(heldTasks);
    if (heldLoop != null) {
      tasks.add(random.nextBoolean() ? 0 : tasks.size(), heldLoop);
    }
    heldTasks.clear();
    heldLoop = null;
    tasks.forEach(Runnable::run);
  }

  /** The true time at which this start's monotonic clock showed 0. */
  public long monotonicOriginMs() {
    return monotonicOriginMs;
  }

  public void stepClock(long byMs) {
    clockErrorMs += byMs;
  }

  public boolean isRunning() {
    return up && pauses == 0;
  }

  /** Whether it is running, or has been paused for less than so long. */
  public boolean ranWithin(int ms) {
    return isRunning() || (up && timeline.nowMs() - pausedAtMs < ms);
  }

  boolean isUp() {
    return up;
  }

  boolean isPowered() {
    return powered;
  }

  public int powerLosses() {
    return powerLosses;
  }

  /** Rises each time the process ends. */
  int life() {
    return life;
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  public void after(long delayMs, Runnable task) {
    int scheduledIn = life;
    timeline.after(
        delayMs,
        () -> {
          if (scheduledIn == life) {
            runOrHold(task);
          }
        });
  }

  void runOrHold(Runnable task) {
    if (pauses > 0) {
      heldTasks.add(task);
    } else {
      task.run();
    }
  }

  /** The process's main loop. Each step says how many milliseconds later the next one is due. */
  public void loop(LongSupplier step) {
    int startedIn = life;
    timeline.after(
        0,
        new Runnable() {
          @Override
          public void run() {
            if (startedIn == life && pauses > 0) {
              heldLoop = this;
            } else if (startedIn == life) {
              timeline.after(Math.max(1, step.getAsLong()), this);
            }
          }
        });
  }

  @Override
  public long unixMs() {
    return timeline.nowMs() + clockErrorMs;
  }

  @Override
  public long monotonicMs() {
    return timeline.nowMs() - monotonicOriginMs;
  }

  @Override
  public String toString() {
    return name();
  }
}
