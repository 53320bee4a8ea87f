package org.highwater.traffic;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.capture.Capture;
import org.highwater.traffic.capture.CaptureSink;
import org.highwater.traffic.capture.Frame;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.live.CaptureLosses;
import org.highwater.traffic.packet.CapturedFrame;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.LinkType;

/**
 * The sources {@code capture://} and {@code xdp://}: the switch is its own meter, so it knows what
 * it has missed.
 */
final class CaptureSource implements RecordSource {
  /** Enough for 200,000 small frames, however many queues the card has. */
  private static final int RING_BYTES = 56_000_000;

  /**
   * Two million digests. The rest does more in the gate's queue, which all receive queues share.
   */
  private static final int XDP_RING_BYTES = 32_000_000;

  private final String name;
  private final Clock clock;
  private final Capture capture;
  private final Counters counters = new Counters();
  private final CaptureLosses losses;
  private final CapturedFrame parsed = new CapturedFrame();

  /** The capture began during this epoch. */
  private long partialEpoch;

  private long accountedMs;
  private long countedMs;
  private long sealedEpoch;

  CaptureSource(String name, List<String> cards, boolean triesXdp, Clock clock) throws IOException {
    this.name = name;
    this.clock = clock;
    losses = new CaptureLosses(counters, clock, why -> name + ": " + Capture.advice(why));
    capture = Capture.open(cards, RING_BYTES, triesXdp ? XDP_RING_BYTES : 0, clock);
    partialEpoch = Epochs.at(clock.unixMs());
  }

  @Override
  public synchronized void read(RecordBatch batch) {
    batch.size = 0;
    try {
      capture.poll(new Filling(batch));
    } catch (IOException e) {
      throw new TraceException(name, 0, "the capture failed: " + e.getMessage());
    }
  }

  private final class Filling implements CaptureSink.OfRecords {
    /** A flood of frames that give no record must not keep the switch from its other work. */
    private static final int MOST_TRAINS = 32_768;

    private final RecordBatch batch;
    private int trains;

    Filling(RecordBatch batch) {
      this.batch = batch;
    }

    @Override
    public RecordBatch batch() {
      return batch;
    }

    @Override
    public boolean hasRoomFor(int more) {
      return batch.size + more <= RecordBatch.CAPACITY && trains < MOST_TRAINS;
    }

    @Override
    public void packets(Frame frame, int count) {
      trains++;
      parsed.parse(
          LinkType.ETHERNET,
          frame.bytes,
          0,
          frame.capturedBytes,
          frame.wireBytes,
          frame.timeMs,
          batch);
      if (parsed.outcome() != Outcome.RECORD) {
        parsed.outcome().count(counters);
        losses.judge(parsed, frame.timeMs, count);
      }
      if (count > 1 && parsed.outcome().hasRecord()) {
        batch.packets[batch.size - 1] = count;
        batch.bytes[batch.size - 1] *= count;
      }
    }

    @Override
    public void lost(int card, Counter why, long fromMs, long untilMs, InputLoss loss) {
      losses.lose(why, fromMs, untilMs, loss);
    }

    @Override
    public void gap(Counter why, long fromMs, long untilMs) {
      counters.add(why);
      losses.gap(why, fromMs, untilMs);
    }

    @Override
    public void counted(long untilMs) {
      countedMs = untilMs;
    }

    @Override
    public void accounted(long untilMs) {
      accountedMs = untilMs;
    }
  }

  @Override
  public int lackingFields() {
    return UnknownFields.ROUTING;
  }

  @Override
  public int ringRecords() {
    return capture.sureRecords();
  }

  @Override
  public int queueBytes() {
    return Budgets.INPUT_BUFFER_BYTES - capture.ringBytes();
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public synchronized long completeUntilMs(long nowMs) {
    return capture.watermarkMs();
  }

  @Override
  public synchronized boolean isSettled(long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    if (losses.isSettled(epoch, accountedMs, countedMs)) {
      return true;
    }
    if (clock.unixMs() >= closeMs + CaptureLosses.GIVE_UP_MS) {
      counters.add(Counter.CAPTURE_BACKLOGS);
      losses.gap(Counter.CAPTURE_BACKLOGS, closeMs - 1, closeMs - 1);
    }
    return losses.hasGap(epoch);
  }

  @Override
  public synchronized InputQuality quality(long epoch) {
    sealedEpoch = epoch;
    losses.sealing(epoch);
    boolean complete = epoch > partialEpoch && !losses.hasGap(epoch);
    return new InputQuality(complete, InputSampling.NONE).plus(losses.lossIn(epoch));
  }

  @Override
  public synchronized InputQuality qualitySoFar(long epoch) {
    return new InputQuality(!losses.hasGap(epoch), InputSampling.NONE).plus(losses.lossIn(epoch));
  }

  @Override
  public synchronized String problem() {
    return losses.problem(sealedEpoch);
  }

  @Override
  public synchronized boolean rewind() {
    try {
      capture.restart();
    } catch (IOException e) {
      throw new TraceException(name, 0, "the capture failed: " + e.getMessage());
    }
    losses.clear();
    accountedMs = 0;
    countedMs = 0;
    partialEpoch = Epochs.at(clock.unixMs());
    return true;
  }

  @Override
  public Map<String, Long> counters() {
    return counters.snapshot();
  }

  @Override
  public synchronized void close() {
    capture.close();
  }
}
