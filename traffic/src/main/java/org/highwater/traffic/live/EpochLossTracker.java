package org.highwater.traffic.live;

import java.util.Arrays;
import java.util.Set;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.traffic.decode.Counter;
import org.jspecify.annotations.Nullable;

/** Remembers what recent epochs lost, and how they were sampled. Its owner guards it. */
public final class EpochLossTracker {
  /** Ten minutes: far longer than a switch may trail and still be of use. */
  private static final int REMEMBERED_EPOCHS = 120;

  private static final int RING_EPOCHS = 2 * REMEMBERED_EPOCHS;

  /**
   * These show only that records of flows have not come in time. Those that have come are right.
   */
  private static final Set<Counter> OVERDUE =
      Set.of(
          Counter.EXPORTER_SILENCES,
          Counter.EXPORTER_STALLS,
          Counter.RECORDS_LATE,
          Counter.EXPORTER_TIMEOUTS_ADD_UP);

  private static final class Entry {
    final long epoch;
    @Nullable Counter gap;
    boolean mayOverstate;
    boolean boundedOtherwise;
    int rate;
    long jumboBytes;
    long samples;
    long lostSamples;
    long lostJumbos;
    long unplacedSamples;
    InputLoss unplacedParts = InputLoss.NONE;
    long latestEndMs;
    long spreadFlows;

    @SuppressWarnings("NullAway.Init")
    Counter lossCause;

    Entry(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Entry[] ring = new Entry[RING_EPOCHS];
  private long incompleteThrough;
  private long mayOverstateThrough;
  private Counter lastingGap;
  private int lastRate = 1;

  /**
   * @param startEpoch the one in which the source was opened, and which it saw only in part
   */
  public EpochLossTracker(long startEpoch) {
    Arrays.fill(ring, new Entry(Long.MIN_VALUE));
    incompleteThrough = startEpoch;
    mayOverstateThrough = startEpoch;
    lastingGap = Counter.EXPORTER_ARRIVALS;
  }

  public void markIncomplete(long first, long last, Counter why) {
    if (last - first > REMEMBERED_EPOCHS) {
      markIncompleteThrough(last, why);
      return;
    }
    for (long epoch = first; epoch <= last; epoch++) {
      Entry entry = entry(epoch);
      entry.gap = entry.gap == null ? why : entry.gap;
      entry.mayOverstate |= !OVERDUE.contains(why);
    }
  }

  public void markIncompleteThrough(long last, Counter why) {
    mayOverstateThrough =
        OVERDUE.contains(why) ? mayOverstateThrough : Math.max(last, mayOverstateThrough);
    if (last > incompleteThrough) {
      incompleteThrough = last;
      lastingGap = why;
    }
  }

  /**
   * Notes one record, or one epoch's part of it.
   *
   * @param jumboBytes its bytes after scaling, if it may have had a jumbo packet; otherwise 0
   */
  public void record(long epoch, int rate, long jumboBytes) {
    Entry entry = entry(epoch);
    entry.rate = Math.max(entry.rate, rate);
    entry.jumboBytes += Math.min(jumboBytes, Long.MAX_VALUE / 2 - entry.jumboBytes);
    entry.samples++;
    lastRate = rate;
  }

  /** Notes the end of a flow that has a part in this epoch. */
  public void flowEnds(long epoch, long endMs) {
    Entry entry = entry(epoch);
    entry.latestEndMs = Math.max(entry.latestEndMs, endMs);
  }

  /**
   * Counts the flows of several epochs that end in this one. Each epoch counts anew, so that steady
   * traffic is rounded alike in all.
   */
  public long numberFlow(long epoch) {
    return ++entry(epoch).spreadFlows;
  }

  /** The epoch's parts of flows rest on what was sampled until then. */
  public long latestEndMs(long epoch) {
    return find(epoch).latestEndMs;
  }

  /** Notes a sampler that runs in this epoch, whether or not it picks anything. */
  public void sampler(long epoch, int rate) {
    Entry entry = entry(epoch);
    entry.rate = Math.max(entry.rate, rate);
    lastRate = Math.max(lastRate, rate);
  }

  /**
   * @param jumbos how many of them the bound must take for jumbo packets
   */
  public void loseSamples(long first, long last, long samples, long jumbos, Counter why) {
    for (long epoch = Math.max(first, last - REMEMBERED_EPOCHS); epoch <= last; epoch++) {
      Entry entry = entry(epoch);
      entry.lostSamples = Math.min(Integer.MAX_VALUE, entry.lostSamples + samples);
      entry.lostJumbos =
          Math.min(entry.lostSamples + entry.unplacedSamples, entry.lostJumbos + jumbos);
      entry.lossCause = why;
    }
  }

  /** A sound agent's sample is of one of these epochs. However many there are, they make no gap. */
  public void unplacedSample(long first, long last, boolean jumbo) {
    for (long epoch = first; epoch <= last; epoch++) {
      Entry entry = entry(epoch);
      entry.unplacedSamples++;
      entry.lostJumbos += jumbo ? 1 : 0;
    }
  }

  /** So much of a flow, after scaling, may or may not belong to this epoch. */
  public void unplacedPart(long epoch, long packets, long bytes) {
    Entry entry = entry(epoch);
    entry.unplacedParts = entry.unplacedParts.plus(InputLoss.dropped(packets, bytes));
  }

  /** The most traffic that such parts can stand for. */
  public InputLoss unplacedParts(long epoch, InputSampling sampling) {
    InputLoss parts = find(epoch).unplacedParts;
    if (parts.isNone() || !sampling.isSampled()) {
      return parts;
    }
    InputLoss.Amount most = sampling.mostBehind(parts.dropped());
    return InputLoss.dropped(most.packets(), most.bytes());
  }

  public long lostSamples(long epoch) {
    return find(epoch).lostSamples;
  }

  /** Whether nothing is wrong with an epoch of flows but that some may not have come. */
  public boolean isOnlyOverdue(long epoch) {
    return !find(epoch).mayOverstate && epoch > mayOverstateThrough;
  }

  /** Says that the epoch's bound has all that may be overdue. */
  public void boundOtherwise(long epoch) {
    entry(epoch).boundedOtherwise = true;
  }

  /** Why the switch cannot contribute to the epoch; null if it can. */
  public @Nullable Counter gap(long epoch) {
    Entry entry = find(epoch);
    if (isMarkedIncomplete(epoch)) {
      return entry.gap == null ? lastingGap : entry.gap;
    }
    // A wide gap in the bound would cost the other switches' traffic its accuracy too.
    boolean unbounded =
        isMuch(entry.lostSamples, entry)
            && (samplingRate(epoch) == 1 || entry.lostSamples > InputSampling.FEW_LOST_SAMPLES);
    return unbounded ? entry.lossCause : null;
  }

  /** Whether more is wrong with the epoch than that it has lost many samples. */
  public boolean isMarkedIncomplete(long epoch) {
    Entry entry = find(epoch);
    return (entry.gap != null || epoch <= incompleteThrough)
        && !(entry.boundedOtherwise && isOnlyOverdue(epoch));
  }

  public InputSampling sampling(long epoch, int largestPacketBytes) {
    int rate = samplingRate(epoch);
    if (rate == 1) {
      return InputSampling.NONE;
    }
    Entry entry = find(epoch);
    long uncounted = entry.lostSamples + entry.unplacedSamples;
    long lostPackets = uncounted * rate;
    long lostJumbos = isMuch(uncounted, entry) ? lostPackets : entry.lostJumbos * rate;
    long lostJumboBytes = (long) Math.min(0x1p61, (double) lostJumbos * largestPacketBytes);
    return new InputSampling(
        rate, largestPacketBytes, entry.jumboBytes + lostJumboBytes, lostPackets);
  }

  /** Where every packet is a sample, lost samples are lost packets. */
  public InputLoss unsampledLoss(long epoch, int largestPacketBytes) {
    long lost = lostSamples(epoch);
    return lost > 0 && samplingRate(epoch) == 1
        ? InputLoss.dropped(lost, lost * largestPacketBytes)
        : InputLoss.NONE;
  }

  private static boolean isMuch(long samples, Entry entry) {
    return samples > InputSampling.MAX_LOST_PART * entry.samples;
  }

  /**
   * The coarsest of late, not only of this epoch: a sampler that happened to pick nothing was still
   * sampling, and its traffic belongs in the bound.
   */
  private int samplingRate(long epoch) {
    int rate = 0;
    for (long earlier = epoch - REMEMBERED_EPOCHS; earlier <= epoch; earlier++) {
      rate = Math.max(rate, find(earlier).rate);
    }
    return rate == 0 ? lastRate : rate;
  }

  private Entry find(long epoch) {
    Entry entry = ring[Math.floorMod(epoch, RING_EPOCHS)];
    return entry.epoch == epoch ? entry : new Entry(epoch);
  }

  private Entry entry(long epoch) {
    int at = Math.floorMod(epoch, RING_EPOCHS);
    if (ring[at].epoch != epoch) {
      markIncompleteThrough(ring[at].epoch, Counter.LISTENER_STALLS);
      ring[at] = new Entry(epoch);
    }
    return ring[at];
  }
}
