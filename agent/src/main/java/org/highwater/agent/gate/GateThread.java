package org.highwater.agent.gate;

import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.traffic.RecordSource;
import org.jspecify.annotations.Nullable;

/**
 * Empties a live source into a {@link Gate}, on a thread of its own, however far behind the meter
 * is. While the queue is full it leaves the records in the source, which counts any that it drops.
 * One thread at a time calls its methods.
 */
public final class GateThread {
  public static final String NAME = "gate";

  /** A full link brings 6,000 packets meanwhile, which repay the totals of a parcel. */
  private static final long REST_NS = 500_000;

  /** Whoever holds it may use the source. */
  public final Lock sourceLock = new ReentrantLock();

  private final RecordSource source;
  private final Clock clock;
  private final Supplier<@Nullable GatedEpoch> openEpoch;
  private final SplittableRandom random;
  private final PacketQueue queue;

  private Thread thread;
  private volatile boolean stopping;

  /** What ended the thread. It is thrown once all that came before it has been read. */
  private volatile @Nullable Throwable failure;

  /** Every record stamped before this has been shown in the queue. */
  private volatile long queuedUntilMs = Long.MIN_VALUE;

  private long readUntilMs = Long.MIN_VALUE;

  /**
   * Starts the thread. Nobody else reads the source from now on.
   *
   * @param random secret
   */
  public GateThread(
      RecordSource source,
      Clock clock,
      Supplier<@Nullable GatedEpoch> openEpoch,
      SplittableRandom random) {
    this.source = source;
    this.clock = clock;
    this.openEpoch = openEpoch;
    this.random = random;
    queue = new PacketQueue(source.queueBytes());
    thread = start();
  }

  private Thread start() {
    stopping = false;
    Gate gate = new Gate(queue, openEpoch, random.split());
    return Thread.ofPlatform().daemon().name(NAME).start(() -> run(gate));
  }

  private void run(Gate gate) {
    RecordBatch batch = new RecordBatch();
    try {
      while (!stopping) {
        if (!gate.hasRoom() || !takeNext(gate, batch)) {
          LockSupport.parkNanos(REST_NS);
        }
      }
      gate.caughtUp();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  /** False if the source has nothing now. */
  private boolean takeNext(Gate gate, RecordBatch batch) {
    long completeUntilMs = Long.MIN_VALUE;
    sourceLock.lock();
    try {
      source.read(batch);
      completeUntilMs = batch.size == 0 ? source.completeUntilMs(clock.unixMs()) : completeUntilMs;
    } finally {
      sourceLock.unlock();
    }
    if (batch.size == 0) {
      if (gate.rest()) {
        queuedUntilMs = completeUntilMs;
      }
      return false;
    }
    gate.take(batch);
    return true;
  }

  /** Replaces the batch's records with the next ones, and leaves it empty if there are none now. */
  public void read(RecordBatch batch, GatedRows gated) {
    // Both are read before the queue, so that an empty queue shows that nothing came before them.
    long untilMs = queuedUntilMs;
    Throwable failed = failure;
    queue.read(batch, gated);
    if (batch.size > 0) {
      return;
    }
    readUntilMs = untilMs;
    if (failed instanceof Error error) {
      throw error;
    } else if (failed instanceof RuntimeException exception) {
      throw exception;
    }
  }

  /** Asked when {@link #read} gave nothing: no record stamped before this is still to come. */
  public long completeUntilMs() {
    return readUntilMs;
  }

  /** Has the source begin again, and drops all that waits. False if it cannot. */
  public boolean rewind() {
    stop();
    boolean rewound = source.rewind();
    if (rewound) {
      queue.clear();
      queuedUntilMs = Long.MIN_VALUE;
      readUntilMs = Long.MIN_VALUE;
    }
    if (failure == null) {
      thread = start();
    }
    return rewound;
  }

  /** Returns when the thread has ended. */
  public void stop() {
    stopping = true;
    while (thread.isAlive()) {
      Thread.yield();
    }
  }
}
