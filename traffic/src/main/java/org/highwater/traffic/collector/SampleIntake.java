package org.highwater.traffic.collector;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.collector.SampleSilences.Silence;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.live.RecentMaximum;
import org.highwater.traffic.sflow.PortBalances;
import org.jspecify.annotations.Nullable;

/**
 * Takes a stream of packet samples: sFlow, or IPFIX's elements 313 and 315. A sample belongs to the
 * time that it states, or else to the moment of its arrival, unless {@link SampleBatches} doubts
 * that. The stream has passed an epoch once a datagram has arrived after the epoch was due, and no
 * backlog follows it.
 */
final class SampleIntake extends StreamIntake implements SampleBatches.Sink {
  /** What one datagram holds. Admission leaves room for the loss of so many. */
  static final int FEW_SAMPLES = 18;

  /**
   * With headers of 128 bytes, so many hold about the 20 jumbo samples that any bound allows for.
   */
  private static final int FEW_DATAGRAMS = 3;

  /** Ten minutes, as for a sampling rate. */
  private static final int JUMBOS_REMEMBERED_MS = 600_000;

  private final ExportStream stream;
  private final SampleSilences silences = new SampleSilences();
  private final SampleBatches batches = new SampleBatches(this);
  private final RecordAges ages = new RecordAges(() -> spoil(Counter.EXPORTER_STALLS));

  /** The ages at which samples that state their time have arrived. */
  private final RecentMaximum heldMs = new RecentMaximum(Epochs.LENGTH_MS);

  private long lastJumboMs = Long.MIN_VALUE;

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
    batches.beginDatagram();
    judgeSilence(next.earliestMs());
    silences.heard(next.earliestMs(), next.latestMs());
    heldMs.add(0, next.latestMs());
  }

  @Override
  void end() {
    boolean misplaced = silences.stamped(stream.stampedMs());
    if (headerLagChanged() || misplaced) {
      spoil(Counter.EXPORTER_STALLS);
    }
    passedMs = arrival.earliestMs();
  }

  private void judgeSilence(long drainedMs) {
    batches.decide(drainedMs);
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
    if (awaitsBatch(drainedMs)) {
      return new Doubt(Counter.EXPORTER_SILENCES, id, router.delay.patienceMs() + Epochs.LENGTH_MS);
    }
    return passedMs >= router.dueMs()
            && hasPassedHeldSamples()
            && !silences.isUndecided(router.dueMs())
        ? null
        : new Doubt(Counter.EXPORTER_SILENCES, id, router.delay.patienceMs());
  }

  boolean awaitsBatch(long drainedMs) {
    return batches.isAwaited(Epochs.closeMs(epochs.first()), drainedMs);
  }

  @Override
  boolean mayBeSendingBacklog(long drainedMs) {
    judgeSilence(drainedMs);
    return silences.isUndecided(arrival.earliestMs());
  }

  /** Whether the first open epoch's samples have come, if they are as old as recent ones. */
  boolean hasPassedHeldSamples() {
    return arrival.earliestMs() - heldMs.get() >= Epochs.closeMs(epochs.first());
  }

  /** How long before its arrival a sample says that it was taken; 0 if it does not say. */
  long ageMs(RecordBatch one) {
    long ageMs = statedAgeMs(one);
    if (ageMs <= 0 || ageMs > RecordAges.OLDEST_MS) {
      return 0;
    }
    long unreadMs = arrival.latestMs() - arrival.earliestMs();
    heldMs.add(ageMs - unreadMs, arrival.latestMs());
    return withinOpenEpochs(ageMs);
  }

  private long statedAgeMs(RecordBatch one) {
    if (one.timeMs[0] <= 0) {
      return silences.holdsStampedDatagrams() ? arrival.latestMs() - stream.stampedMs() : 0;
    }
    return exportMs <= arrival.latestMs() + TimeBudget.CLOCK_ERROR_MS
            && headerAgrees(0, TimeBudget.CLOCK_ERROR_MS)
        ? arrival.latestMs() - one.timeMs[0]
        : ages.ofTime(one.timeMs[0], exportMs, arrival.latestMs());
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
    long timeMs = stampMs() - ageMs(one);
    lastJumboMs = isJumbo(one) ? timeMs : lastJumboMs;
    Counter fault = scalingFault(one, rate);
    if (fault != null) {
      refuse(fault, rate);
    } else if (one.timeMs[0] <= 0 && !silences.holdsStampedDatagrams()) {
      batches.add(one, rate, arrival);
    } else {
      place(one, timeMs, rate);
    }
  }

  @Override
  public void place(RecordBatch one, long timeMs, int rate) {
    if (Epochs.at(timeMs) < epochs.first()) {
      router.counters.add(Counter.RECORDS_LATE);
      losses.markIncompleteThrough(epochs.first() - 1, Counter.RECORDS_LATE);
    } else {
      count(one, timeMs, rate, one.bytes[0] * rate, rate);
    }
  }

  @Override
  public void bound(RecordBatch one, long firstEpoch, long lastEpoch, int rate) {
    router.counters.add(Counter.SAMPLES_IN_BATCHES);
    router.log.note(Counter.SAMPLES_IN_BATCHES, id, arrival.latestMs());
    if (rate == 1) {
      epochs.declare(firstEpoch, lastEpoch, InputLoss.dropped(1, one.bytes[0]));
    } else {
      long first = Math.max(epochs.first(), firstEpoch);
      losses.sampler(first, rate);
      losses.unplacedSample(first, lastEpoch, isJumbo(one));
    }
  }

  @Override
  public void cutPacket(RecordBatch one, int statedRate, int cutFields) {
    long last = Epochs.at(arrival.latestMs() - ageMs(one));
    int rate = rateOf(statedRate);

    if (rate > 1
        && scalingFault(one, rate) == null
        && last >= epochs.first()
        && losses.lostSamples(last) < FEW_SAMPLES) {
      doubtfulPacket(one, statedRate, Counter.FRAMES_FIELDS_CUT);
    } else {
      note(Counter.FRAMES_FIELDS_CUT);
      epochs
          .fields()
          .partlyRead(last, cutFields, Math.max(1, rate), one.bytes[0] * Math.max(1, rate));
      packet(one, statedRate);
    }
  }

  /** It is not counted, and is in the bound as lost. */
  @Override
  public void doubtfulPacket(RecordBatch one, int statedRate, Counter why) {
    int rate = rateOf(statedRate);
    long epoch = Epochs.at(stampMs() - ageMs(one));
    Counter fault = scalingFault(one, rate);
    silences.sampled();
    note(why);
    if (fault != null) {
      refuse(fault, rate);
    } else if (rate == 1) {
      epochs.declare(epoch, epoch, InputLoss.dropped(1, one.bytes[0]));
    } else {
      router.counters.add(Counter.SAMPLES_LOST);
      losses.sampler(epochs.first(), rate);
      losses.loseSamples(epoch, epoch, 1, isJumbo(one) ? 1 : 0, why);
    }
  }

  private static boolean isJumbo(RecordBatch one) {
    return one.bytes[0] > InputSampling.STANDARD_PACKET_BYTES;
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
    long first = Math.max(epochs.first(), Epochs.at(sinceMs - heldMs.get()));
    // Datagrams are lost by chance. A long run of losses, or one sampler's, may be of one flood.
    int byChance = FEW_SAMPLES * (why == Counter.SEQUENCE_GAPS ? FEW_DATAGRAMS : 1);
    boolean mayPickJumbos =
        why != Counter.SEQUENCE_GAPS && lastJumboMs > sinceMs - JUMBOS_REMEMBERED_MS;
    long jumbos = mayPickJumbos ? samples : Math.max(0, samples - byChance);
    losses.loseSamples(first, Epochs.at(arrival.latestMs()), samples, jumbos, why);
  }
}
