package org.highwater.agent;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.highwater.agent.count.PreparedBatch;
import org.highwater.agent.gate.GateThread;
import org.highwater.agent.gate.GatedEpoch;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.jspecify.annotations.Nullable;

/**
 * Divides a fast link's packets among threads. Each helper reads a batch ahead of the switch, and
 * prepares it: it classifies and samples the packets, and looks their keys up. The switch's thread
 * only adds to the counters, so there is one set of them and it needs no lock. That thread selects
 * too when it would have to wait. Batches stay in order, and none is counted before its time.
 *
 * <p>The batches are a fixed input buffer. What is selected from them depends on the traffic, so
 * the selections that wait for the switch must fit the counters that it has set aside. A thread
 * whose selection does not fit keeps it in hand, and reads no more until it does.
 *
 * <p>A capture's batches come from the queue of a {@link GateThread}, once that has been started.
 * Whoever holds the lock may read the next batch. Everything else is for the switch's thread.
 */
final class HelperThreads {
  /** With four threads, that is a third of a millisecond of a full link. */
  private static final int SLOTS_A_THREAD = 4;

  /**
   * So few slots empty faster than a thread wakes, so a helper waits this long before it sleeps.
   */
  private static final long PATIENCE_NS = 200_000;

  /** The work on a batch that any thread may do. */
  interface Preparer {
    void prepare(RecordBatch batch, BatchSampler sampler, PreparedBatch into);
  }

  /** One batch on its way. */
  static final class Slot {
    final RecordBatch batch = new RecordBatch();

    /** Null in the slot that the switch reads into by itself, until there is a gate. */
    @Nullable PreparedBatch prepared;

    /**
     * At least how much later than the first any record is; negative if one is earlier, or no
     * helper read it.
     */
    long spreadMs = -1;

    /** Its place in the order of batches. */
    private long sequence = -1;

    private @Nullable Throwable failure;
    private volatile boolean ready;

    /** The thread that has its selection in hand; null once that is charged, or taken. */
    private final AtomicReference<@Nullable Filler> holder = new AtomicReference<>();

    private int counters;

    private Slot(@Nullable PreparedBatch prepared) {
      this.prepared = prepared;
    }

    /** It has no branch on a record, so the compiler vectorizes it. */
    private void findSpread() {
      long[] timesMs = batch.timeMs;
      long firstMs = timesMs[0];
      long bits = 0;
      for (int row = 0, size = batch.size; row < size; row++) {
        bits |= timesMs[row] - firstMs;
      }
      spreadMs = bits;
    }
  }

  /** What one thread needs to fill slots. */
  private final class Filler {
    /** Its own, so that what the switch does not read of them stays in this core's cache. */
    private final Slot[] slots = new Slot[SLOTS_A_THREAD];

    private final BatchSampler sampler;

    /** The slot whose selection it may still have in hand. */
    private @Nullable Slot last;

    private int lastCounters;

    Filler(SplittableRandom random) {
      sampler = new BatchSampler(random);
      Arrays.setAll(slots, unused -> new Slot(new PreparedBatch()));
    }

    /** False if there is no room or nothing to read, or another thread is reading. */
    boolean fill() {
      Slot slot = putDown() ? freeSlot() : null;
      if (slot == null || !tryToRead(slot)) {
        return false;
      }
      try {
        preparer.prepare(slot.batch, sampler, requireNonNull(slot.prepared));
      } catch (RuntimeException | Error e) {
        slot.failure = e;
      }
      slot.findSpread();
      last = slot;
      lastCounters = requireNonNull(slot.prepared).counters();
      slot.counters = lastCounters;
      slot.holder.set(this);
      putDown();
      slot.ready = true;
      return true;
    }

    private @Nullable Slot freeSlot() {
      long done = freed;
      for (Slot slot : slots) {
        if (slot.sequence < done) {
          return slot;
        }
      }
      return null;
    }

    /** Charges the selection in hand, unless the switch has taken it. False if it does not fit. */
    private boolean putDown() {
      if (last != null && last.holder.get() == this) {
        int before = waitingCounters.get();
        if (before + lastCounters > allowedCounters.getAsInt()
            || !waitingCounters.compareAndSet(before, before + lastCounters)) {
          return false;
        }
        if (!last.holder.compareAndSet(this, null)) {
          waitingCounters.addAndGet(-lastCounters);
        }
      }
      last = null;
      return true;
    }
  }

  private final RecordSource source;
  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable GateThread gate;
  private final List<Thread> helpers = new ArrayList<>();

  /** The slots that have been read into, by their sequence. */
  private Slot[] ring = {};

  private final Slot own = new Slot(null);
  private final AtomicInteger waitingCounters = new AtomicInteger();

  @SuppressWarnings("NullAway.Init")
  private IntSupplier allowedCounters;

  @SuppressWarnings("NullAway.Init")
  private Preparer preparer;

  @SuppressWarnings("NullAway.Init")
  private Filler ownFiller;

  /** Some helper has gone to sleep, or is about to. */
  private volatile boolean anyAsleep;

  /** Slots that helpers have read into, and that the switch is done with. */
  private volatile long filled;

  private volatile long freed;
  private long taken;
  private int countersTakenLast;

  /**
   * The source gave nothing, and only the switch may ask again. Otherwise records could be in a
   * helper's hands while the source says that none is to come.
   */
  private volatile boolean dry = true;

  private volatile boolean closed;

  HelperThreads(RecordSource source) {
    this.source = source;
  }

  /** The batch that the switch reads into when it is not helped. */
  Slot first() {
    return own;
  }

  /** Of the selections that wait for the switch. */
  int waitingCounters() {
    return waitingCounters.get();
  }

  boolean isHelped() {
    return !helpers.isEmpty();
  }

  boolean hasGate() {
    return gate != null;
  }

  /**
   * Has a gate read the source from now on. Call it before any helper is started.
   *
   * @param random secret
   */
  void startGate(Clock clock, Supplier<@Nullable GatedEpoch> openEpoch, SplittableRandom random) {
    gate = new GateThread(source, clock, openEpoch, random);
    own.prepared = new PreparedBatch();
  }

  private void read(Slot slot) {
    if (gate == null) {
      source.read(slot.batch);
    } else {
      gate.read(slot.batch, requireNonNull(slot.prepared).gated);
    }
  }

  /**
   * @param counters how many are set aside for selections that wait
   * @param random secret
   */
  void startHelpers(int threads, Preparer work, IntSupplier counters, SplittableRandom random) {
    preparer = work;
    allowedCounters = counters;
    ownFiller = new Filler(random.split());
    ring = new Slot[SLOTS_A_THREAD * (threads + 1)];
    for (int i = 0; i < threads; i++) {
      Filler filler = new Filler(random.split());
      Thread helper = new Thread(() -> help(filler), "helper-" + i);
      helper.setDaemon(true);
      helpers.add(helper);
      helper.start();
    }
  }

  private void help(Filler filler) {
    long workedNs = System.nanoTime();
    while (!closed) {
      if (filler.fill()) {
        workedNs = System.nanoTime();
      } else if (System.nanoTime() - workedNs < PATIENCE_NS) {
        Thread.yield();
      } else {
        anyAsleep = true;
        LockSupport.park(this);
        workedNs = System.nanoTime();
      }
    }
  }

  /** False if nothing was read. */
  private boolean tryToRead(Slot slot) {
    if (dry || closed || !lock.tryLock()) {
      return false;
    }
    try {
      if (dry || closed) {
        return false;
      }
      slot.ready = false;
      try {
        read(slot);
      } catch (RuntimeException | Error e) {
        slot.batch.size = 0;
        slot.failure = e;
      }
      if (slot.batch.size == 0) {
        dry = true;
      }
      if (dry && slot.failure == null) {
        return false;
      }
      slot.sequence = filled;
      ring[(int) (slot.sequence % ring.length)] = slot;
      filled = slot.sequence + 1;
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** The next batch, which is empty if there is none now. The one before is given up. */
  Slot next() {
    wakeHelpers();
    freed = taken;
    while (taken == filled || !ring[(int) (taken % ring.length)].ready) {
      if (taken == filled && (dry || !isHelped()) && readAlone()) {
        return own;
      } else if (!isHelped() || !mayTurnAway() || !ownFiller.fill()) {
        Thread.yield();
      }
    }
    Slot slot = ring[(int) (taken++ % ring.length)];
    countersTakenLast = slot.counters;
    if (slot.holder.getAndSet(null) == null) {
      waitingCounters.addAndGet(-slot.counters);
    }
    if (slot.failure instanceof Error error) {
      throw error;
    } else if (slot.failure instanceof RuntimeException exception) {
      throw exception;
    }
    return slot;
  }

  /** Not if several helpers would stand still meanwhile, with selections that do not fit. */
  private boolean mayTurnAway() {
    return taken == filled
        || (helpers.size() - 1) * countersTakenLast <= allowedCounters.getAsInt();
  }

  /** False if a helper has filled a slot meanwhile, which must come first. */
  private boolean readAlone() {
    lock(lock);
    try {
      if (taken < filled) {
        return false;
      }
      read(own);
      dry = own.batch.size == 0;
      return true;
    } finally {
      lock.unlock();
    }
  }

  private void wakeHelpers() {
    if (anyAsleep && !dry) {
      anyAsleep = false;
      helpers.forEach(LockSupport::unpark);
    }
  }

  /** It is held for one read, which is less time than it takes to sleep and wake. */
  private static void lock(Lock wanted) {
    while (!wanted.tryLock()) {
      Thread.yield();
    }
  }

  /** Uses the source while no other thread does. */
  private <T> T locked(Supplier<T> use) {
    return holding(gate == null ? lock : gate.sourceLock, use);
  }

  private static <T> T holding(Lock wanted, Supplier<T> use) {
    lock(wanted);
    try {
      return use.get();
    } finally {
      wanted.unlock();
    }
  }

  /** Only right after {@link #next} gave nothing, when no helper reads. */
  long completeUntilMs(long nowMs) {
    return gate == null ? source.completeUntilMs(nowMs) : gate.completeUntilMs();
  }

  void skipTo(long unixMs) {
    locked(
        () -> {
          source.skipTo(unixMs);
          return null;
        });
  }

  /** Has the source begin again, and gives up what was read ahead. False if it cannot. */
  boolean rewind() {
    boolean rewound =
        holding(
            lock,
            () -> {
              boolean done = gate == null ? source.rewind() : gate.rewind();
              if (done) {
                dry = true;
              }
              return done;
            });
    while (rewound && taken < filled) {
      next();
    }
    return rewound;
  }

  InputQuality quality(long epoch) {
    return locked(() -> source.quality(epoch));
  }

  InputQuality qualitySoFar(long epoch) {
    return locked(() -> source.qualitySoFar(epoch));
  }

  boolean isSettled(long epoch) {
    return locked(() -> source.isSettled(epoch));
  }

  String problem() {
    return locked(source::problem);
  }

  void check() {
    source.check();
  }

  RecordSource.Holding holding() {
    return source.holding();
  }

  Map<String, Long> counters() {
    return locked(source::counters);
  }

  /** Ends the helpers and the gate, and closes the source. */
  void close() {
    closed = true;
    helpers.forEach(LockSupport::unpark);
    if (gate != null) {
      gate.stop();
    }
    locked(
        () -> {
          source.close();
          return null;
        });
  }
}
