package org.highwater.traffic;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StreamDecoder;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Replays a finished trace on its caller's thread. An empty batch means that it has ended. */
final class TraceSource implements RecordSource {
  private final String name;
  private final InputStream input;
  private final ReadBuffer window;
  private final long shiftMs;
  private final EdgeInterfaces edges;
  private final Counters counters = new Counters();
  private @Nullable StreamDecoder decoder;
  private long skipToMs = Long.MIN_VALUE;
  private boolean ended;
  private boolean warned;
  private @Nullable TraceException failure;

  TraceSource(String name, InputStream input, long length, long shiftMs, EdgeInterfaces edges) {
    this.name = name;
    this.input = input;
    this.window = new ReadBuffer(input, length);
    this.shiftMs = shiftMs;
    this.edges = edges;
  }

  @Override
  public void read(RecordBatch batch) {
    batch.size = 0;
    try {
      if (!ended && !fill(batch)) {
        close();
      }
    } catch (MalformedInputException damage) {
      fail(damage.offset(), damage.getMessage());
    } catch (IOException e) {
      fail(window.offset(), "cannot be read: " + e.getMessage());
    }
    warnOfSkippedSets();
    if (batch.size == 0 && failure != null) {
      throw failure;
    }
    for (int row = 0; row < batch.size; row++) {
      batch.timeMs[row] += shiftMs;
    }
  }

  @Override
  public void skipTo(long unixMs) {
    skipToMs = unixMs;
  }

  @Override
  public Map<String, Long> counters() {
    return counters.snapshot();
  }

  @Override
  public void close() {
    ended = true;
    try {
      input.close();
    } catch (IOException e) {
      // Nothing was written, so nothing is lost.
    }
  }

  private boolean fill(RecordBatch batch) throws IOException {
    if (decoder == null) {
      decoder = Traces.decoder(window, counters, edges);
      if (decoder == null) {
        return false;
      }
    }
    if (skipToMs > shiftMs) {
      decoder.skipTo(skipToMs - shiftMs);
      skipToMs = Long.MIN_VALUE;
    }
    while (!batch.isFull()) {
      if (!decoder.step(batch)) {
        return false;
      }
    }
    return true;
  }

  /** A file whose every template lacks something would otherwise pass for an idle switch. */
  private void warnOfSkippedSets() {
    if (!warned
        && counters.get(Counter.SETS_UNUSABLE) + counters.get(Counter.SETS_WITHOUT_TEMPLATE) > 0) {
      warned = true;
      LoggerFactory.getLogger(TraceSource.class)
          .warn(
              "{}: skipping records whose template is unknown, or lacks flowEndMilliseconds, addresses, the protocol or delta counts",
              name);
    }
  }

  private void fail(long offset, @Nullable String problem) {
    failure = new TraceException(name, offset, problem);
    close();
  }
}
