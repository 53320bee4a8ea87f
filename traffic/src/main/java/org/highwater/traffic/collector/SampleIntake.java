package org.highwater.traffic.collector;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.collector.SampleSilences.Silence;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.sflow.PortBalances;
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

  private final ExportStream stream;
  private final SampleSilences silences = new SampleSilences();

  /** Those in open epochs that are believed only if the port counters around them balance. */
  private final List<Silence> unexplained = new ArrayList<>();

  /** All that the stream had sent by this time has been read or is known to be lost. */
  private long passedMs = Long.MIN_VALUE;

  SampleIntake(Router router, StreamId id, ExportStream stream) {
    super(router, id);
    this.stream = stream;
  }

  @Override
  void begin(Arrival next) {
    super.begin(next);
    judgeSilence(next.earliestMs());
    silences.heard(next.earliestMs(), next.latestMs());
  }

  @Override
  void end() {
    if (headerLagChanged()) {
      spoil(Counter.EXPORTER_STALLS);
    }
    passedMs = arrival.earliestMs();
  }

  private void judgeSilence(long drainedMs) {
    Silence silence = silences.take(drainedMs);
    // A stream that carries flows, or no traffic, is not judged here.
    if (silence != null && passedMs >= silence.fromMs()) {
      if (silence.backlog() || stream.portBalances() == null) {
        spoil(Counter.EXPORTER_STALLS);
      } else {
        unexplained.add(silence);
      }
    }
    unexplained.removeIf(each -> Epochs.at(each.untilMs()) < epochs.first());
  }

  @Override
  @Nullable Doubt silence(long drainedMs) {
    judgeSilence(drainedMs);
    return passedMs >= router.dueMs() && !silences.isUndecided()
        ? null
        : new Doubt(Counter.EXPORTER_SILENCES, id, router.delay.patienceMs());
  }

  @Override
  @Nullable Doubt doubt(long drainedMs) {
    PortBalances ports = stream.portBalances();
    if (ports == null) {
      return null;
    }
    if (ports.lacksSamples()) {
      return new Doubt(Counter.PORTS_UNBALANCED, id, router.delay.patienceMs());
    }
    unexplained.removeIf(each -> ports.accountFor(each.fromMs(), each.untilMs()));
    return unexplained.stream().anyMatch(each -> Epochs.at(each.fromMs()) <= epochs.first())
        ? new Doubt(Counter.EXPORTER_STALLS, id, router.delay.patienceMs())
        : null;
  }

  @Override
  public void packet(RecordBatch one, int statedRate) {
    int rate = rateOf(statedRate);
    silences.sampled();
    long timeMs = stampMs();
    long last = Epochs.at(timeMs);
    Counter fault = scalingFault(one, rate);
    if (fault != null) {
      refuse(fault, rate);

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

    if (rate > 1
        && scalingFault(one, rate) == null
        && last >= epochs.first()
        && losses.lostSamples(last) < FEW_CUT_SAMPLES) {
      doubtfulPacket(one, statedRate, Counter.FRAMES_FIELDS_CUT);
    } else {
      note(Counter.FRAMES_FIELDS_CUT);
      epochs.fields().cut(last, cutFields);
      packet(one, statedRate);
    }
  }

  /** It is not counted, and is in the bound as lost. */
  @Override
  public void doubtfulPacket(RecordBatch one, int statedRate, Counter why) {
    int rate = rateOf(statedRate);
    long epoch = Epochs.at(stampMs());
    Counter fault = scalingFault(one, rate);
    silences.sampled();
    router.counters.add(why);
    if (fault != null) {
      refuse(fault, rate);
    } else if (rate == 1) {
      epochs.declare(epoch, epoch, InputLoss.dropped(1, one.bytes[0]));
    } else {
      router.counters.add(Counter.SAMPLES_LOST);
      losses.sampler(epochs.first(), rate);
      losses.loseSamples(epoch, epoch, 1, why);
    }
  }

  @Override
  public void lose(Counter why) {
    spoil(why);
  }

  @Override
  public void lose(Counter why, String details) {
    router.lose(why, id + ": " + details, arrival.latestMs());
  }

  @Override
  public void loseSamples(Counter why, long samples) {
    loseSamplesSince(arrival.previousMs(), why, samples);
  }

  @Override
  public void loseSamplesSince(long sinceMs, Counter why, long samples) {
    router.counters.add(why);
    router.counters.add(Counter.SAMPLES_LOST, samples);
    long first = Math.max(epochs.first(), Epochs.at(sinceMs));
    losses.loseSamples(first, Epochs.at(arrival.latestMs()), samples, why);
  }
}
