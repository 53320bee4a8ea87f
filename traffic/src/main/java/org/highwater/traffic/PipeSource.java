package org.highwater.traffic;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.highwater.core.flow.HeldTraffic;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.traffic.collector.KnownStreams;
import org.highwater.traffic.decode.Bytes;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.pipe.PipeInput;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A pipe, and the thread that reads it. Its first bytes choose the path: live IPFIX is counted as a
 * listener's is, by an {@link ExportSource}, and anything else is a {@link PipedTrace}.
 *
 * <p>A live pipe is opened again when its writer ends, and the next writer gets a path of its own,
 * in which no earlier epoch is whole. If no writer can follow, as on standard input, the source
 * fails.
 */
final class PipeSource implements RecordSource {
  private static final Logger LOG = LoggerFactory.getLogger(PipeSource.class);

  /** Opening a named pipe waits for its writer, so the reading thread does it. */
  interface Opener {
    InputStream open() throws IOException;

    /** Whether it has a name, by which another writer can open it. */
    default boolean isNamed() {
      return false;
    }
  }

  private final String name;
  private final SourceOptions options;
  private final int maxSamplingRate;
  private final Clock clock;
  private final KnownStreams streams = new KnownStreams();

  /** What the paths of earlier writers counted. */
  private Map<String, Long> earlierCounts = Map.of();

  /** Until the writer has begun, a trace that has no whole epoch. */
  private volatile RecordSource path;

  private volatile @Nullable RuntimeException failure;
  private volatile boolean closed;

  /** The reading thread owns it. */
  private InputStream input = InputStream.nullInputStream();

  PipeSource(String name, Opener opener, SourceOptions options, int maxSamplingRate, Clock clock) {
    this.name = name;
    this.options = options;
    // The switch must know before the first byte whether samples may come.
    this.maxSamplingRate = options.exports().samplingRate() > 1 ? maxSamplingRate : 1;
    this.clock = clock;
    PipedTrace first = newTrace();
    path = first;
    // A read of a pipe cannot be interrupted.
    Thread.ofPlatform().name("traffic-pipe").daemon().start(() -> run(first, opener));
  }

  private PipedTrace newTrace() {
    return new PipedTrace(name, options, clock);
  }

  private void run(PipedTrace first, Opener opener) {
    try (Closeable _ = () -> input.close()) {
      readWriter(opener, () -> first);
      while (!closed && options.shiftMs() == 0) {
        LOG.warn("The writer of {} has ended; this switch is missing until another begins", name);
        if (!readWriter(opener, this::newTrace) && !opener.isNamed()) {
          throw new EOFException("its writer has ended, and no other follows");
        }
      }
      if (!closed) {
        LOG.warn("{} has ended; this switch contributes to no further epoch", name);
      }
    } catch (UnsuitableInputException unsuitable) {
      failure = new UnsuitableInputException(name + ": " + unsuitable.getMessage());
    } catch (MalformedInputException damage) {
      failure = new TraceException(name, damage.offset(), damage.getMessage());
    } catch (IOException | RuntimeException e) {
      failure = new TraceException(name, 0, "cannot be read: " + e);
    }
  }

  /** Reads all that one writer writes. False if that is nothing, or this source is closed. */
  private boolean readWriter(Opener opener, Supplier<PipedTrace> traces) throws IOException {
    boolean live = options.shiftMs() == 0;
    PipeInput pipe = new PipeInput(opener.open());
    // Only now, since a writer that finds the pipe without a reader is killed.
    input.close();
    input = pipe;
    try {
      ReadBuffer window = new ReadBuffer(pipe, Long.MAX_VALUE);
      if (closed || (live && !window.fill(4))) {
        return false;
      }
      if (live && IpfixDecoder.recognises(Bytes.i32(window.bytes, window.position()))) {
        readExports(pipe, window);
      } else {
        if (live && (options.exports().samplingRate() > 1 || !options.edges().isAll())) {
          throw new UnsuitableInputException(
              "a live capture counts every packet that enters its cards; remove edge_interfaces and sampling_rate, and give 'highwater capture' only the edge's cards");
        }
        PipedTrace trace = traces.get();
        follow(trace);
        trace.decode(pipe, window);
      }
    } catch (MalformedInputException damage) {
      // A writer that is killed leaves its last record cut short.
      if (!live || !pipe.hasEnded()) {
        throw damage;
      }
    }
    return true;
  }

  private synchronized void follow(RecordSource next) {
    RecordSource last = path;
    if (!next.equals(last)) {
      earlierCounts = counters();
      path = next;
      last.close();
    }
    if (closed) {
      next.close();
    }
  }

  private void readExports(PipeInput pipe, ReadBuffer window) throws IOException {
    PipedExports feed = new PipedExports(pipe, clock);
    try {
      follow(ExportSource.ofPipe(feed, options, maxSamplingRate, streams, clock));
    } catch (IllegalArgumentException lacking) {
      throw new UnsuitableInputException(String.valueOf(lacking.getMessage()));
    }
    feed.read(window);
  }

  @Override
  public void read(RecordBatch batch) {
    // Read first, so that every record before the failure is already there.
    RuntimeException failed = failure;
    path.read(batch);
    if (batch.size == 0 && failed != null) {
      throw failed;
    }
  }

  @Override
  public void check() {
    if (failure instanceof UnsuitableInputException unsuitable) {
      throw unsuitable;
    }
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public boolean maySample() {
    return maxSamplingRate > 1;
  }

  @Override
  public long completeUntilMs(long nowMs) {
    return path.completeUntilMs(nowMs);
  }

  @Override
  public boolean rewind() {
    return path.rewind();
  }

  @Override
  public boolean isSettled(long epoch) {
    return path.isSettled(epoch);
  }

  @Override
  public InputQuality quality(long epoch) {
    return path.quality(epoch);
  }

  @Override
  public InputQuality qualitySoFar(long epoch) {
    return path.qualitySoFar(epoch);
  }

  @Override
  public String problem() {
    return path.problem();
  }

  @Override
  public InputSampling recentSampling() {
    return path.recentSampling();
  }

  @Override
  public int lackingFields() {
    return path.lackingFields();
  }

  @Override
  public Holding holding() {
    return path.holding();
  }

  @Override
  public HeldTraffic heldTraffic() {
    return path.heldTraffic();
  }

  @Override
  public synchronized Map<String, Long> counters() {
    Map<String, Long> counts = new TreeMap<>(earlierCounts);
    path.counters().forEach((label, count) -> counts.merge(label, count, Long::sum));
    return counts;
  }

  @Override
  public void close() {
    closed = true;
    path.close();
  }
}
