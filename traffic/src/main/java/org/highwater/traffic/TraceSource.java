package org.highwater.traffic;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.live.IncompleteEpochs;
import org.highwater.traffic.packet.CapturedFrame;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.pcap.FrameDecoder;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Replays a finished trace on its caller's thread. An empty batch means that it has ended. A set of
 * IP flows that cannot be read spoils the epochs from the record before it to the record after it.
 */
final class TraceSource implements RecordSource {
  static final String SKIPPED_SETS =
      "a set has no template, or lacks flowEndMilliseconds, addresses, the protocol or delta counts";

  private static final String TWO_READINGS =
      "a frame can be read as two different packets; capture on a named card, at the network's edge";

  private final String name;
  private final PipeSource.@Nullable Opener again;
  private final long length;
  private final long shiftMs;
  private final EdgeInterfaces edges;
  private final Counters counters = new Counters();
  private final IncompleteEpochs losses = new IncompleteEpochs();
  private InputStream input;
  private ReadBuffer window;
  private @Nullable StreamDecoder decoder;
  private long skipToMs = Long.MIN_VALUE;
  private boolean ended;
  private boolean warned;
  private volatile int lackingFields;
  private @Nullable TraceException failure;

  /** The time of the last record that was read, once shifted. */
  private long lastMs;

  /** A set was skipped after that record. */
  private @Nullable Counter openGap;

  private @Nullable Counter sealedGap;

  /** For a stream that can be read only once. */
  TraceSource(String name, InputStream input, long length, long shiftMs, EdgeInterfaces edges) {
    this(name, input, null, length, shiftMs, edges);
  }

  TraceSource(
      String name,
      InputStream input,
      PipeSource.@Nullable Opener again,
      long length,
      long shiftMs,
      EdgeInterfaces edges) {
    this.name = name;
    this.input = input;
    this.again = again;
    this.length = length;
    window = new ReadBuffer(input, length);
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
  public boolean rewind() {
    if (again == null) {
      return false;
    }
    close();
    losses.clear();
    lastMs = 0;
    openGap = null;
    decoder = null;
    failure = null;
    ended = false;
    try {
      input = again.open();
      window = new ReadBuffer(input, length);
    } catch (IOException e) {
      fail(0, "cannot be read again: " + e.getMessage());
    }
    return true;
  }

  @Override
  public InputQuality quality(long epoch) {
    losses.forgetBefore(epoch);
    sealedGap = openGap != null && epoch >= Epochs.at(lastMs) ? openGap : losses.gap(epoch);
    return new InputQuality(sealedGap == null, InputSampling.NONE);
  }

  @Override
  public int lackingFields() {
    return lackingFields;
  }

  @Override
  public String problem() {
    if (sealedGap == null) {
      return "";
    }
    return sealedGap.label()
        + ": "
        + (sealedGap == Counter.FRAMES_AMBIGUOUS ? TWO_READINGS : SKIPPED_SETS);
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
      decoder = Traces.decoder(window, counters, edges, false);
      if (decoder == null) {
        return false;
      }
      lackingFields = decoder instanceof FrameDecoder ? UnknownFields.ROUTING : UnknownFields.NONE;
    }
    if (skipToMs > shiftMs) {
      decoder.skipTo(skipToMs - shiftMs);
      skipToMs = Long.MIN_VALUE;
    }
    while (!batch.isFull()) {
      int before = batch.size;
      if (!decoder.step(batch)) {
        return false;
      }
      if (decoder.skippedEarlyRecords()) {
        // The gap ended before any epoch that is still of use.
        openGap = null;
      }
      if (batch.size > before) {
        if (openGap != null) {
          losses.mark(lastMs, batch.timeMs[before] + shiftMs, openGap);
          openGap = null;
        }
        lastMs = batch.timeMs[batch.size - 1] + shiftMs;
      }
      if (decoder instanceof FrameDecoder frames) {
        noteFrame(frames);
      }
      if (decoder.skippedIpFlows()) {
        openGap = decoder.gap();
        warnOfSkippedSets();
      }
    }
    return true;
  }

  /** A recording of frames is the traffic, whatever its capture left out. */
  private void noteFrame(FrameDecoder frames) {
    CapturedFrame frame = frames.frame();
    if (frame != null && frame.outcome() == Outcome.AMBIGUOUS) {
      long frameMs = frames.frameMs() + shiftMs;
      losses.mark(frameMs, frameMs, Counter.FRAMES_AMBIGUOUS);
    }
  }

  private void warnOfSkippedSets() {
    if (!warned) {
      warned = true;
      LoggerFactory.getLogger(TraceSource.class).warn("{}: {}", name, SKIPPED_SETS);
    }
  }

  private void fail(long offset, @Nullable String problem) {
    failure = new TraceException(name, offset, problem);
    close();
  }
}
