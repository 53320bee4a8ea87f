package org.highwater.traffic;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.live.Collector;
import org.highwater.traffic.live.EpochLossTracker;
import org.highwater.traffic.live.LossLog;
import org.highwater.traffic.live.PipeInput;
import org.highwater.traffic.live.RecordQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A trace that is still being written, as by {@code tcpdump -U -w -}. Its records are in time
 * order, so nothing is held back, and a full queue makes the writer wait rather than lose any.
 *
 * <p>Unless its times are shifted, as for a replay, it is live: a record from the future is
 * dropped, because the switch would take it as proof that every epoch before it was idle.
 */
final class PipeSource implements RecordSource {
  private static final Logger LOG = LoggerFactory.getLogger(PipeSource.class);

  /** A capture from several queues has packets out of order by less than this. */
  private static final int DISORDER_MS = 10;

  /** Opening a named pipe waits for its writer, so the reading thread does it. */
  interface Opener {
    InputStream open() throws IOException;
  }

  private final String name;
  private final SourceOptions options;
  private final int delayMs;
  private final Clock clock;
  private final Counters counters = new Counters();
  private final RecordQueue queue;
  private final EpochLossTracker losses = new EpochLossTracker(Long.MIN_VALUE);
  private final LossLog log = new LossLog();

  private @Nullable PipeInput input;
  private @Nullable TraceException failure;
  private boolean closed;

  // The capture covers the epochs strictly between these.
  private long firstEpoch = Long.MAX_VALUE;
  private long lastEpoch = Long.MAX_VALUE;

  private long latestMs;
  private long promisedMs;
  private long skippedSets;
  private long sealedEpoch;

  PipeSource(String name, Opener opener, SourceOptions options, int delayMs, Clock clock) {
    this.name = name;
    this.options = options;
    this.delayMs = delayMs;
    this.clock = clock;
    this.queue = new RecordQueue(options.queueRecords());
    Thread reader = new Thread(() -> run(opener), "traffic-pipe");
    // A read of a pipe cannot be interrupted.
    reader.setDaemon(true);
    reader.start();
  }

  @Override
  public synchronized void read(RecordBatch batch) {
    queue.poll(batch);
    notifyAll();
    if (batch.size == 0 && failure != null) {
      throw failure;
    }
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public synchronized long completeUntilMs(long nowMs) {
    if (queue.isEmpty()) {
      boolean capturing = input != null && lastEpoch == Long.MAX_VALUE;
      promisedMs =
          Math.max(
              promisedMs, (capturing ? requireNonNull(input).drainedMs(nowMs) : nowMs) - delayMs);
    }
    return promisedMs;
  }

  @Override
  public synchronized InputQuality quality(long epoch) {
    sealedEpoch = epoch;
    boolean complete = epoch > firstEpoch && epoch < lastEpoch && losses.gap(epoch) == null;
    return new InputQuality(complete, InputSampling.NONE);
  }

  @Override
  public synchronized String problem() {
    Counter gap = losses.gap(sealedEpoch);
    return gap == null ? "the capture did not run for the whole epoch" : log.line(gap);
  }

  @Override
  public Map<String, Long> counters() {
    return counters.snapshot();
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  private void run(Opener opener) {
    RecordBatch batch = new RecordBatch();
    TraceException problem = null;
    try (PipeInput pipe = new PipeInput(opener.open(), clock)) {
      try {
        decode(pipe, batch);
      } finally {
        pass(batch);
      }
    } catch (MalformedInputException damage) {
      problem = new TraceException(name, damage.offset(), damage.getMessage());
    } catch (IOException | RuntimeException e) {
      problem = new TraceException(name, 0, "cannot be read: " + e);
    }
    end(problem);
  }

  private void decode(PipeInput pipe, RecordBatch batch) throws IOException {
    ReadBuffer window = new ReadBuffer(pipe, Long.MAX_VALUE);
    EdgeInterfaces edges = options.edges();
    StreamDecoder decoder = Traces.decoder(window, counters, edges);
    if (decoder == null) {
      return;
    }
    begin(pipe);
    while (decoder.step(batch)) {
      if ((batch.isFull() || !decoder.isStepBuffered()) && !pass(batch)) {
        return;
      }
    }
  }

  private synchronized void begin(PipeInput pipe) {
    input = pipe;
    firstEpoch = Epochs.at(clock.unixMs());
  }

  /** Returns false once the source is closed. */
  private synchronized boolean pass(RecordBatch batch) {
    long nowMs = clock.unixMs();
    for (int row = 0; row < batch.size && !closed; row++) {
      long timeMs = batch.timeMs[row] += options.shiftMs();
      if (options.shiftMs() == 0 && timeMs > nowMs + Collector.MAX_SKEW_MS) {
        counters.add(Counter.RECORDS_EARLY);
        lose(
            Counter.RECORDS_EARLY,
            nowMs,
            "a record is stamped in the future; check the clock of whatever writes the pipe");
      } else if (Epochs.at(timeMs) < Epochs.at(promisedMs)) {
        // The writer buffers for longer than the delay, so the open epoch will be short too.
        counters.add(Counter.RECORDS_LATE);
        lose(
            Counter.RECORDS_LATE,
            promisedMs,
            "the writer holds records back; raise export_delay_ms");
      } else {
        if (Epochs.at(timeMs) < Epochs.at(latestMs) && latestMs - timeMs > DISORDER_MS) {
          lose(Counter.RECORDS_LATE, timeMs, "records are out of order across an epoch's close");
          // The switch takes the record that is ahead as proof that all these epochs are over.
          losses.markIncomplete(Epochs.at(timeMs), Epochs.at(latestMs) - 1, Counter.RECORDS_LATE);
        }
        latestMs = Math.max(latestMs, timeMs);
        enqueue(batch, row);
      }
    }
    batch.size = 0;
    long skipped =
        counters.get(Counter.SETS_UNUSABLE) + counters.get(Counter.SETS_WITHOUT_TEMPLATE);
    if (skipped > skippedSets) {
      skippedSets = skipped;
      lose(
          Counter.SETS_UNUSABLE,
          Math.max(nowMs, latestMs),
          "a set has no template, or lacks flowEndMilliseconds, addresses, the protocol or delta counts");
    }
    return !closed;
  }

  /** Gives up this time's epoch, and any earlier one that the capture has not left. */
  private void lose(Counter why, long timeMs, String advice) {
    long reachedMs = Math.max(latestMs, promisedMs);
    long firstMs = reachedMs == 0 ? timeMs : Math.min(timeMs, reachedMs);
    losses.markIncomplete(Epochs.at(firstMs), Epochs.at(timeMs), why);
    log.note(why, clock.unixMs(), () -> name + ": " + advice);
  }

  private void enqueue(RecordBatch batch, int row) {
    while (!closed && !queue.offer(batch, row)) {
      try {
        wait();
      } catch (InterruptedException e) {
        closed = true;
      }
    }
  }

  /** A capture that has stopped is not an idle link. */
  private synchronized void end(@Nullable TraceException problem) {
    failure = problem;
    lastEpoch = Epochs.at(Math.max(latestMs, promisedMs));
    if (problem == null && !closed) {
      LOG.warn("{} has ended; this switch contributes to no further epoch", name);
    }
  }
}
