package org.highwater.traffic.collector;

import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.export.StreamId;
import org.jspecify.annotations.Nullable;

/**
 * Takes a stream of packet samples: sFlow, or IPFIX's elements 313 and 315. A sample is exported as
 * its packet passes, and belongs to the moment of its arrival. The stream has passed an epoch once
 * a datagram has arrived after the epoch was due, and no backlog follows it.
 */
final class SampleIntake extends StreamIntake {
  /**
   * So many samples of an epoch that were cut before their ports or flags go into the bound, as
   * lost. It is what one datagram holds, which admission leaves room for.
   */
  private static final int FEW_CUT_SAMPLES = 18;

  private final StallDetector stalls = new StallDetector();

  /** All that the stream had sent by this time has been read or is known to be lost. */
  private long passedMs = Long.MIN_VALUE;

  SampleIntake(Router router, StreamId id) {
    super(router, id);
  }

  @Override
  void begin(Arrival next) {
    super.begin(next);
    stalls.heard(next.earliestMs(), next.latestMs());
  }

  @Override
  void end() {
    if (headerLagChanged()) {
      spoil(Counter.EXPORTER_STALLS);
    } else if (stalls.endsInterruption() || stalls.endsSamplerSilence()) {
      lose(Counter.EXPORTER_STALLS);
    }
    long before = Epochs.at(arrival.latestMs()) - 1;
    double misplaced = stalls.batches.misplacedSamples();
    if (misplaced > 0 && before >= epochs.first() && losses.exceedsChance(before, misplaced)) {
      note(Counter.EXPORTER_STALLS);
      losses.markIncomplete(before, before, Counter.EXPORTER_STALLS);
    }
    passedMs = arrival.earliestMs();
  }

  @Override
  @Nullable Doubt silence(long drainedMs) {
    return passedMs >= router.dueMs() && drainedMs >= stalls.settledMs()
        ? null
        : new Doubt(Counter.EXPORTER_SILENCES, id, router.delay.patienceMs());
  }

  @Override
  @Nullable Doubt doubt(long drainedMs) {
    return null;
  }

  @Override
  public void packet(RecordBatch one, int statedRate) {
    int rate = rateOf(statedRate);
    long first = Epochs.at(stalls.sampled());
    long timeMs = stampMs();
    long last = Epochs.at(timeMs);
    Counter fault = scalingFault(one, rate);
    if (fault != null) {
      refuse(fault, rate);
    } else if (first != last) {
      // Its epoch is not known, so it is counted in none, and is in the bound of each.
      loseOneSample(first, last, rate, Counter.EXPORTER_STALLS);
    } else if (last < epochs.first()) {
      router.counters.add(Counter.RECORDS_LATE);
      losses.markIncompleteThrough(epochs.first() - 1, Counter.RECORDS_LATE);
    } else {
      count(one, timeMs, rate, one.bytes[0] * rate, rate);
    }
  }

  @Override
  public void cutPacket(RecordBatch one, int statedRate, int cutFields) {
    long last = Epochs.at(arrival.latestMs());
    int rate = rateOf(statedRate);
    note(Counter.FRAMES_FIELDS_CUT);
    if (rate > 1
        && scalingFault(one, rate) == null
        && last >= epochs.first()
        && losses.lostSamples(last) < FEW_CUT_SAMPLES) {
      loseOneSample(
          Epochs.at(stalls.sampled()), Epochs.at(stampMs()), rate, Counter.FRAMES_FIELDS_CUT);
    } else {
      epochs.fields().cut(last, cutFields);
      packet(one, statedRate);
    }
  }

  private void loseOneSample(long first, long last, int rate, Counter why) {
    router.counters.add(Counter.SAMPLES_LOST);
    losses.sampler(epochs.first(), rate);
    losses.loseSamples(Math.max(epochs.first(), first), last, 1, why);
  }

  @Override
  public void lose(Counter why) {
    if (why != Counter.EXPORTER_STALLS || !stalls.excuse(epochs.first())) {
      spoil(why);
    }
  }

  @Override
  public void loseSamples(Counter why, long samples) {
    router.counters.add(why);
    router.counters.add(Counter.SAMPLES_LOST, samples);
    long first = Math.max(epochs.first(), Epochs.at(arrival.previousMs()));
    losses.loseSamples(first, Epochs.at(arrival.latestMs()), samples, why);
  }
}
