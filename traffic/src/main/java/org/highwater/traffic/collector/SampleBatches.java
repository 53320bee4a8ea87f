package org.highwater.traffic.collector;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;

/**
 * Finds the samples without a time that may be of an earlier epoch than their arrival. Many that
 * come at once after a silence are a <i>batch</i>, and were taken at any time in that silence. If a
 * close lies in it, the batch belongs in the bounds of the epochs on both sides. Nothing is learned
 * about the agent's timer, so first, late and irregular batches are treated as any other.
 *
 * <p>The first samples after such a close wait here, for at most half a second, until their number
 * and what follows them show whether they are a batch.
 */
final class SampleBatches {
  /** A shorter silence moves no more traffic than the error that clocks are allowed. */
  private static final int SHORTEST_SILENCE_MS = TimeBudget.CLOCK_ERROR_MS;

  /** sFlow lets an agent hold a sample for so long. */
  private static final int ALLOWED_HOLD_MS = 1_000;

  /** A batch is sent within this, or a tenth of its silence. pmacct takes up to 50 ms. */
  private static final int SENDING_MS = 100;

  /** One in datagrams of several samples may be paced over half of its silence, up to this. */
  private static final int PACED_MS = 500;

  /** Chosen, not measured: a prompt agent seldom has none, and then so many, twice in a row. */
  private static final int SEVERAL_SAMPLES = 4;

  /** Where a flood follows at once, only so much of its beginning can be what the agent held. */
  private static final int AT_ONCE_MS = 15;

  /** They take 5 MB. */
  private static final int MOST_WAITING = 256 * RecordBatch.CAPACITY;

  /** Takes each sample, as a batch of one record, once its place is known. */
  interface Sink {
    void place(RecordBatch one, long timeMs, int rate);

    void bound(RecordBatch one, long firstEpoch, long lastEpoch, int rate);
  }

  private final Sink sink;

  /** Each has its arrival as its time, and its sampling rate as its packets. */
  private final List<RecordBatch> waiting = new ArrayList<>();

  private boolean heard;
  private long lastSampleMs;
  private boolean datagramIsNew;

  // Of the burst that followed the last silence.
  private long burstMs;
  private long silenceMs;
  private long firstEpoch;
  private long samples;
  private long samplesAtOnce;
  private long datagrams;
  private boolean spokeInSilence;
  private boolean unsampled;
  private boolean undecided;

  /** Whether that burst was a batch; while it is undecided, whether the one before was. */
  private boolean wasBatch;

  /** The bursts in a row with several samples, after a datagram that had none. */
  private long heldWhileSpeaking;

  /** The silence between the last two bursts, if the agent held both; otherwise 0. */
  private long intervalMs;

  SampleBatches(Sink sink) {
    this.sink = sink;
  }

  void beginDatagram() {
    datagramIsNew = true;
  }

  /** Takes a sample of this datagram. */
  void add(RecordBatch one, int rate, Arrival arrival) {
    long nowMs = arrival.latestMs();
    long quietMs = Math.abs(nowMs - lastSampleMs);
    decide(lastSampleMs + quietMs);
    if (!heard || quietMs > SHORTEST_SILENCE_MS) {
      beginBurst(arrival, rate);
    } else if (undecided && nowMs > burstMs + longestBatchMs()) {
      endBurst(samplesAtOnce);
    } else if (nowMs > burstMs + ALLOWED_HOLD_MS) {
      wasBatch = false;
      heldWhileSpeaking = 0;
    }
    heard = true;
    lastSampleMs = nowMs;
    samples++;
    datagrams += datagramIsNew ? 1 : 0;
    datagramIsNew = false;
    samplesAtOnce += nowMs <= burstMs + AT_ONCE_MS ? 1 : 0;
    if (undecided && firstEpoch < Epochs.at(nowMs)) {
      keep(one, nowMs, rate);
    } else {
      sink.place(one, nowMs, rate);
    }
  }

  private void beginBurst(Arrival arrival, int rate) {
    long nowMs = arrival.latestMs();
    long closeMs = Epochs.startMs(Epochs.at(nowMs));
    // An agent that has spoken since the close, and was not waited for, held nothing then.
    boolean spansClose = heard && (isDue(closeMs, nowMs) || arrival.previousMs() < closeMs);
    firstEpoch = Epochs.at(spansClose ? heldSinceMs() : nowMs);
    // The silence before a stream's first batch may have been of any length.
    silenceMs = heard ? nowMs - lastSampleMs : Epochs.LENGTH_MS;
    boolean follows =
        (wasBatch || heldWhileSpeaking > 0 || !heard)
            && silenceMs <= Epochs.LENGTH_MS + SHORTEST_SILENCE_MS;
    intervalMs = follows ? silenceMs : 0;
    spokeInSilence = arrival.previousMs() > lastSampleMs;
    datagrams = 0;
    burstMs = nowMs;
    samples = 0;
    samplesAtOnce = 0;
    unsampled = rate == 1;
    undecided = true;
  }

  private long sendingMs() {
    return Math.clamp(silenceMs / 10, SENDING_MS, SHORTEST_SILENCE_MS);
  }

  private long longestBatchMs() {
    return Math.max(sendingMs(), samples < 2 * datagrams ? 0 : Math.min(silenceMs / 2, PACED_MS));
  }

  /** The next batch began to fill while a paced one was being sent. */
  private long heldSinceMs() {
    long tookMs = lastSampleMs - burstMs;
    return wasBatch && tookMs > SENDING_MS && tookMs <= longestBatchMs() ? burstMs : lastSampleMs;
  }

  private void keep(RecordBatch one, long nowMs, int rate) {
    if (waiting.isEmpty() || waiting.getLast().isFull()) {
      waiting.add(new RecordBatch());
    }
    RecordBatch last = waiting.getLast();
    last.add(one, 0);
    last.timeMs[last.size - 1] = nowMs;
    last.packets[last.size - 1] = rate;
    if (samples % MOST_WAITING == 0) {
      release(Long.MAX_VALUE);
    }
  }

  /** Says that no sample is still to be added that arrived before this time. */
  void decide(long drainedMs) {
    if (undecided && drainedMs > lastSampleMs + sendingMs()) {
      endBurst(samples);
    }
  }

  /**
   * Any agent holds samples until they fill a datagram. So few are within the error of sampling,
   * unless every packet is a sample.
   */
  private void endBurst(long held) {
    boolean isBatch = held > (unsampled ? 1 : SampleIntake.FEW_SAMPLES);
    long heldUntilMs = held == samples ? Long.MAX_VALUE : burstMs + AT_ONCE_MS;
    release(isBatch || wasBatch ? heldUntilMs : Long.MIN_VALUE);
    wasBatch = isBatch;
    heldWhileSpeaking = spokeInSilence && held >= SEVERAL_SAMPLES ? heldWhileSpeaking + 1 : 0;
    undecided = false;
  }

  private void release(long heldUntilMs) {
    if (waiting.isEmpty()) {
      return;
    }
    RecordBatch one = new RecordBatch();
    for (RecordBatch batch : waiting) {
      for (int row = 0; row < batch.size; row++) {
        one.size = 0;
        one.add(batch, row);
        one.packets[0] = 1;
        if (batch.timeMs[row] <= heldUntilMs) {
          sink.bound(one, firstEpoch, Epochs.at(batch.timeMs[row]), (int) batch.packets[row]);
        } else {
          sink.place(one, batch.timeMs[row], (int) batch.packets[row]);
        }
      }
    }
    waiting.clear();
  }

  /** Whether a batch with samples from before this close is arriving, or may still come. */
  boolean isAwaited(long closeMs, long drainedMs) {
    decide(drainedMs);
    // A datagram with a lone sample had room for any others.
    boolean arriving =
        undecided && (wasBatch || samples > 1 || (burstMs < closeMs && !waiting.isEmpty()));
    return (arriving && Epochs.closeMs(firstEpoch) <= closeMs) || isDue(closeMs, drainedMs);
  }

  /** A batch that is overdue at a close may slip by as long as any sample may be held. */
  private boolean isDue(long closeMs, long nowMs) {
    long nextMs = lastSampleMs + intervalMs + SHORTEST_SILENCE_MS;
    return (wasBatch || heldWhileSpeaking > 1)
        && Epochs.closeMs(Epochs.at(heldSinceMs())) == closeMs
        && nowMs <= Math.max(closeMs + ALLOWED_HOLD_MS, nextMs);
  }
}
