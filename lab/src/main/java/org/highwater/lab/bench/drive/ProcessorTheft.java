package org.highwater.lab.bench.drive;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;

/**
 * Takes a third of each coordinator's time in short bursts, as a busy host does from a virtual
 * machine, until it is closed. A burst stops the whole process. Each coordinator has bursts of its
 * own, and they follow it through a restart.
 */
public final class ProcessorTheft implements AutoCloseable {
  /** A few of a host scheduler's time slices. See journal/rough-fleet.md. */
  private static final double MEAN_STOPPED_MS = 10;

  private static final double MEAN_RUNNING_MS = 2 * MEAN_STOPPED_MS;

  /** Well below a pause that counts as a failure, since those are the business of fault tests. */
  private static final double LONGEST_STOPPED_MS = 80;

  private static final int LOOK_FOR_RESTART_MS = 500;
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  @SuppressWarnings(
      "restricted") // Starting a program for each of 300 signals a second is too slow.
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT));

  private final List<Thread> thieves = new ArrayList<>();

  /** By coordinator, so that the end of a burst does not end a stall. */
  private final Map<String, Lock> turns = new ConcurrentHashMap<>();

  /** From these coordinators, which may be none. */
  public ProcessorTheft(Cluster cluster, List<LabProcess> victims, long seed) {
    SplittableRandom seeds = new SplittableRandom(seed);
    for (LabProcess victim : victims) {
      SplittableRandom random = seeds.split();
      thieves.add(Thread.ofPlatform().daemon().start(() -> steal(cluster, victim.name(), random)));
    }
  }

  private void steal(Cluster cluster, String name, SplittableRandom random) {
    try {
      while (true) {
        Optional<ProcessHandle> process = cluster.handle(name);
        while (process.filter(ProcessHandle::isAlive).isPresent()) {
          stop(
              name,
              process.get(),
              Math.min(LONGEST_STOPPED_MS, MEAN_STOPPED_MS * random.nextExponential()));
          sleep(MEAN_RUNNING_MS * random.nextExponential());
        }
        sleep(LOOK_FOR_RESTART_MS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns when the process runs again. */
  void stop(String name, ProcessHandle process, double ms) throws InterruptedException {
    Lock turn = turns.computeIfAbsent(name, _ -> new ReentrantLock(/* fair= */ true));
    turn.lock();
    try {
      signal(process, SIGSTOP);
      sleep(ms);
    } finally {
      signal(process, SIGCONT);
      turn.unlock();
    }
  }

  private static void sleep(double ms) throws InterruptedException {
    Thread.sleep(Duration.ofNanos((long) (ms * 1e6)));
  }

  private static void signal(ProcessHandle process, int signal) {
    try {
      KILL.invokeExact((int) process.pid(), signal);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot signal process " + process.pid(), e);
    }
  }

  /** Leaves every coordinator running. */
  @Override
  public void close() {
    thieves.forEach(Thread::interrupt);
    try {
      for (Thread thief : thieves) {
        thief.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
