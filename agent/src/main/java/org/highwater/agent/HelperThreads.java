package org.highwater.agent;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.highwater.agent.sample.BatchSampler;
import org.highwater.agent.sample.SampledBatch;
import org.highwater.agent.sample.SamplingRules;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.InputQuality;
import org.highwater.traffic.RecordSource;
import org.jspecify.annotations.Nullable;

/**
 * Divides a fast link's packets among threads. Each helper reads a batch ahead of the switch, and
 * {@linkplain BatchSampler selects} from it, which is the work that every packet needs. The
 * switch's thread counts what was selected, so there is one set of counters and it needs no lock.
 * That thread selects too when it would have to wait. Batches stay in order, and none is counted
 * before its time.
 *
 * <p>The batches are a fixed input buffer. What is selected from them depends on the traffic, so
 * the selections that wait for the switch must fit the counters that it has set aside. A thread
 * whose selection does not fit keeps it in hand, and reads no more until it does.
 *
 * <p>Whoever holds the lock may use the source. Everything else is for the switch's thread.
 */
final class HelperThreads {
  /** A third of a millisecond of a full link. */
  private static final int SLOTS = 16;

  /**
   * So few slots empty faster than a thread wakes, so a helper waits this long before it sleeps.
   */
  private static final long PATIENCE_NS = 200_000;

  /** One batch on its way. */
  static final class Slot {
    final RecordBatch batch = new RecordBatch();

    /** Null in the slot that the switch reads into by itself. */
    final @Nullable SampledBatch selection;

    private @Nullable Throwable failure;
    private volatile boolean ready;

    /** The thread that has its selection in hand; null once that is charged, or taken. */
    private final AtomicReference<@Nullable Filler> holder = new AtomicReference<>();

    private int counters;

    private Slot(@Nullable SampledBatch selection) {
      this.selection = selection;
    }
  }

  /** What one thread needs to fill slots. */
  private final class Filler {
    /**
     * Writing to memory that other cores have read can take longer than decoding. So the source
     * writes here, and the slot is written once the lock has been given up.
     */
    private final RecordBatch batch = new RecordBatch();

    private final BatchSampler sampler;

    /** The slot whose selection it may still have in hand. */
    private @Nullable Slot last;

    private int lastCounters;

    Filler(SplittableRandom random) {
      sampler = new BatchSampler(random);
    }

    /** False if there is no room or nothing to read, or another thread is reading. */
    boolean fill() {
      Slot slot = putDown() ? tryToRead(batch) : null;
      if (slot == null) {
        return false;
      }
      try {
        sampler.select(batch, 0, batch.size, rules.get(), requireNonNull(slot.selection));
      } catch (RuntimeException | Error e) {
        slot.failure = e;
      }
      slot.batch.copyFrom(batch);
      last = slot;
      lastCounters = requireNonNull(slot.selection).counters();
      slot.counters = lastCounters;
      slot.holder.set(this);
      putDown();
      slot.ready = true;
      return true;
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
  private final List<Thread> helpers = new ArrayList<>();
  private final Slot[] ring = new Slot[SLOTS];

  private final Slot own = new Slot(null);
  private final AtomicInteger waitingCounters = new AtomicInteger();

  @SuppressWarnings("NullAway.Init")
  private IntSupplier allowedCounters;

  @SuppressWarnings("NullAway.Init")
  private Supplier<SamplingRules> rules;

  @SuppressWarnings("NullAway.Init")
  private Filler ownFiller;

  /** Some helper has gone to sleep, or is about to. */
  private volatile boolean anyAsleep;

  /** Slots that helpers have read into, and that the switch is done with. */
  private volatile long filled;

  private volatile long freed;
  private long taken;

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

  /**
   * @param counters how many are set aside for selections that wait
   * @param random secret
   */
  void startHelpers(
      int threads,
      Supplier<SamplingRules> latestRules,
      IntSupplier counters,
      SplittableRandom random) {
    rules = latestRules;
    allowedCounters = counters;
    ownFiller = new Filler(random.split());
    Arrays.setAll(ring, unused -> new Slot(new SampledBatch()));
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

  /** Returns the slot that the records are for, or null if none were read. */
  private @Nullable Slot tryToRead(RecordBatch batch) {
    if (!mayFill() || !lock.tryLock()) {
      return null;
    }
    try {
      if (!mayFill()) {
        return null;
      }
      Slot slot = ring[(int) (filled % SLOTS)];
      slot.ready = false;
      try {
        source.read(batch);
      } catch (RuntimeException | Error e) {
        batch.size = 0;
        slot.failure = e;
      }
      dry = batch.size == 0;
      if (dry && slot.failure == null) {
        return null;
      }
      filled = filled + 1;
      return slot;
    } finally {
      lock.unlock();
    }
  }

  private boolean mayFill() {
    return !dry && !closed && filled - freed < SLOTS;
  }

  /** The next batch, which is empty if there is none now. The one before is given up. */
  Slot next() {
    wakeHelpers();
    freed = taken;
    Slot slot = ring[(int) (taken % SLOTS)];
    while (taken == filled || !slot.ready) {
      if (taken == filled && (dry || !isHelped()) && readAlone()) {
        return own;
      } else if (!isHelped() || !ownFiller.fill()) {
        Thread.yield();
      }
    }
    taken++;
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

  /** False if a helper has filled a slot meanwhile, which must come first. */
  private boolean readAlone() {
    lock();
    try {
      if (taken < filled) {
        return false;
      }
      source.read(own.batch);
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
  private void lock() {
    while (!lock.tryLock()) {
      Thread.yield();
    }
  }

  private <T> T locked(Supplier<T> use) {
    lock();
    try {
      return use.get();
    } finally {
      lock.unlock();
    }
  }

  /** Only right after {@link #next} gave nothing, when no helper reads. */
  long completeUntilMs(long nowMs) {
    return source.completeUntilMs(nowMs);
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
        locked(
            () -> {
              boolean done = source.rewind();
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

  /** Ends the helpers, and closes the source. */
  void close() {
    closed = true;
    helpers.forEach(LockSupport::unpark);
    locked(
        () -> {
          source.close();
          return null;
        });
  }
}
