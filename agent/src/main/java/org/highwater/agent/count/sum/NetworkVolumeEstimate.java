package org.highwater.agent.count.sum;

import org.highwater.agent.count.account.EnvelopeMonitor;
import org.highwater.agent.count.account.TrafficTotals;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.SumSlot;
import org.highwater.core.bound.ErrorBudgetAllocator;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * What a switch knows of the whole network's traffic in this epoch: its own, and what coordinators
 * have told it. It tells them its own in return. This decides cost only, never truth.
 */
public final class NetworkVolumeEstimate {
  /**
   * Headroom on the coordinators' guess at a whole epoch's matching traffic. Chosen by judgement.
   */
  private static final double GUESS_HEADROOM = 1.3;

  /**
   * The guess is rounded up, and may be this much too high. That is one step of {@link LogScale}.
   */
  private static final double GUESS_ERROR = 1.2;

  /**
   * Progress has gone round the coordinators and come back within this. It is the interval of their
   * messages to a switch.
   */
  private static final int ROUND_TRIP_MS = 250;

  /**
   * The part of the last epoch's traffic that a switch which is behind counts on. The lab's {@code
   * storm-down} leaves a fifth.
   */
  private static final int PRESUMED_ONE_IN = 5;

  /**
   * With more records an epoch, a switch needs the sampling thresholds that the others' traffic
   * allows. Chosen by judgement.
   */
  private static final int FAST_RECORDS = 2_000_000;

  /** A few large records can make a pace this much too high. Chosen by judgement. */
  private static final double PACE_ERROR = 1.15;

  /**
   * Of a query that was admitted without room for this switch's sampled input, it spends this part
   * of its error budget. The router's sampling may need the rest. Chosen by judgement.
   */
  private static final double SAMPLED_INPUT_PART = 0.1;

  /**
   * The guess has only part of a flood that enters at one switch, and the others then take up to 1
   * / (2 × {@link #GUESS_HEADROOM}) of the error budget. This much is left for the flooded switch.
   */
  private static final double FLOODED_PART = 1 - 1 / (2 * GUESS_HEADROOM);

  final BudgetTransfer transfer;
  final EnvelopeMonitor envelopes;

  private final TrafficTotals own;

  @SuppressWarnings("NullAway.Init")
  private CompiledPlan compiled;

  private long epoch;
  private int switches;
  private long recordsBefore;

  private long bytesAtLeast;
  private long packetsAtLeast;
  private byte[] atLeastCodes = {};

  /** What it knew at the end of the last epoch. While it stays behind, the most that it knew. */
  private long bytesBefore;

  private long packetsBefore;

  /** The network's bytes in the last epoch for which coordinators answered, however long ago. */
  private long lastHeardBytes;

  private byte[] codesBefore = {};
  private boolean presuming;

  private byte[] guessCodes = {};
  private byte[] lastEpochCodes = {};

  private long toldBytes;
  private long toldPackets;
  private long[] told = {};
  private int elapsedMs;
  private int firstToldMs;

  /** How far the epoch had come by the last tuning. */
  private int heardMs;

  private boolean heardBack;
  private int inputRate = 1;

  public NetworkVolumeEstimate(TrafficTotals own) {
    this.own = own;
    transfer = new BudgetTransfer(own);
    envelopes =
        new EnvelopeMonitor(
            this::envelopeUsed, slot -> own.matched(compiled.sums[slot]), PACE_ERROR);
  }

  /** Call before the totals are reset, as it keeps their size from the last epoch. */
  public void open(long newEpoch, CompiledPlan next, int[] previousSlot, int enrolled) {
    int slots = next.sums.length;
    byte[] guesses = new byte[slots];
    lastEpochCodes = new byte[slots];
    byte[] known = new byte[slots];
    for (int slot = 0; slot < slots; slot++) {
      int before = previousSlot[slot];
      if (before >= 0) {
        guesses[slot] = guessCodes[before];
        int earlier = presuming ? codesBefore[before] & 0xff : 0;
        known[slot] = (byte) Math.max(earlier, atLeastCodes[before] & 0xff);
        lastEpochCodes[slot] = (byte) LogScale.floor(own.matched(compiled.sums[before]));
      }
    }
    codesBefore = known;
    bytesBefore = Math.max(presuming ? bytesBefore : 0, bytesAtLeast);
    packetsBefore = Math.max(presuming ? packetsBefore : 0, packetsAtLeast);
    lastHeardBytes = heardBack ? bytesAtLeast : Math.max(lastHeardBytes, bytesAtLeast);
    recordsBefore = own.records;
    presuming = false;
    transfer.open();
    envelopes.open(previousSlot);
    guessCodes = guesses;
    atLeastCodes = new byte[slots];
    told = new long[slots];
    compiled = next;
    epoch = newEpoch;
    switches = enrolled;
    bytesAtLeast = 0;
    packetsAtLeast = 0;
    toldBytes = 0;
    toldPackets = 0;
    elapsedMs = 0;
    firstToldMs = Epochs.LENGTH_MS;
    heardBack = false;
    heardMs = Epochs.LENGTH_MS;
  }

  /**
   * Left with open sampling thresholds, a switch that is behind does several times the work, and
   * falls further behind. If the traffic has fallen to less than is presumed, answers are degraded,
   * and say so.
   */
  public void presumeLastEpoch() {
    presuming = true;
    bytesAtLeast = bytesBefore / PRESUMED_ONE_IN;
    packetsAtLeast = packetsBefore / PRESUMED_ONE_IN;
    for (int slot = 0; slot < atLeastCodes.length; slot++) {
      atLeastCodes[slot] = (byte) LogScale.floor(value(codesBefore[slot]) / PRESUMED_ONE_IN);
    }
  }

  /** Says that the switch sees 1 packet in so many, which is known only as an epoch ends. */
  public void setInputRate(int rate) {
    inputRate = rate;
  }

  int switches() {
    return switches;
  }

  /**
   * Whether the epoch's first useful tuning has yet to come. A switch in a small fleet sets its
   * sampling thresholds by its own traffic, and expects none.
   */
  public boolean expectsFirstTuning() {
    return !heardBack && switches > ErrorBudgetAllocator.SMALL_FLEET;
  }

  /** Whether it has sent any progress in this epoch. */
  public boolean hasTold() {
    return firstToldMs < Epochs.LENGTH_MS;
  }

  public void observe(int nowElapsedMs) {
    elapsedMs = nowElapsedMs;
  }

  public void hear(Tuning tuning) {
    transfer.hear(tuning);
    heardBack |= tuning.getElapsedMs() >= firstToldMs + ROUND_TRIP_MS;
    heardMs = tuning.getElapsedMs();
    bytesAtLeast = Math.max(bytesAtLeast, tuning.getBytesAtLeast());
    packetsAtLeast = Math.max(packetsAtLeast, tuning.getPacketsAtLeast());
    VolumeList.read(
        tuning.getMeasurements(),
        (id, atLeast, guess) -> {
          int slot = compiled.sumSlotOf(id);
          if (slot >= 0) {
            atLeastCodes[slot] = (byte) Math.max(atLeast, atLeastCodes[slot] & 0xff);
            guessCodes[slot] = (byte) guess;
          }
        });
  }

  /** The traffic not yet told, where it would make a difference. Null if there is none. */
  public Progress.@Nullable Builder tell(int elapsedMs) {
    if (own.packets == toldPackets && own.bytes == toldBytes) {
      return null;
    }
    VolumeList list = new VolumeList();
    for (int slot = 0; slot < told.length; slot++) {
      SumSlot sum = compiled.sums[slot];
      long matched = sum.followsMatched() ? own.matched(sum) : 0;
      long news = matched - told[slot];
      long negligible = Math.max(matched / 8, value(atLeastCodes[slot]) / (8L * switches + 8));
      if (news > negligible) {
        int code = LogScale.floor(news);
        told[slot] += LogScale.value(code);
        list.add(sum.id(), code, 0);
      }
    }
    Progress.Builder progress =
        Progress.newBuilder()
            .setEpoch(epoch)
            .setBytes(own.bytes - toldBytes)
            .setPackets(own.packets - toldPackets)
            .setMeasurements(list.build());
    transfer.tell(elapsedMs, progress);
    toldBytes = own.bytes;
    toldPackets = own.packets;
    firstToldMs = Math.min(firstToldMs, elapsedMs);
    return progress;
  }

  /** See {@link EnvelopeMonitor#part}. */
  double envelopePart(int slot) {
    return Math.max(envelopes.part(slot, elapsedMs), networkEnvelopePart(slot));
  }

  /** The same rule for the network's traffic: it is beyond by now, or was and has not eased. */
  private double networkEnvelopePart(int slot) {
    SumSlot sum = compiled.sums[slot];
    double widest = 1;
    for (ErrorBudgetAllocator allocator : sum.allowances()) {
      widest = Math.max(widest, allocator.envelope().total());
    }
    long soFar = value(atLeastCodes[slot]);
    long before = value(codesBefore[slot]);
    if (sum.filter() == compiled.unfiltered) {
      soFar = sum.countsBytes() ? bytesAtLeast : packetsAtLeast;
      before = sum.countsBytes() ? bytesBefore : packetsBefore;
    }
    double pace = soFar * Epochs.forecastFactor(heardMs);
    return Math.max(soFar, presuming ? 0 : Math.min(before, pace)) / widest;
  }

  /** Of the widest envelope among its queries, since all share its fate. */
  private double envelopeUsed(int slot) {
    double widest = 1;
    for (ErrorBudgetAllocator allocator : compiled.sums[slot].allowances()) {
      widest = Math.max(widest, allocator.envelope().busiestSwitch());
    }
    return own.matched(compiled.sums[slot]) / widest;
  }

  /** The error that this switch may add to the measurement, for its strictest query. */
  double earnedErrorBudget(int slot) {
    SumSlot sum = compiled.sums[slot];
    double matched = own.matched(sum);
    // Traffic that coordinators cannot have reckoned with may be arriving at every switch at once.
    double forecastCovers = 2.0 * Math.max(heardBack ? told[slot] : 0, value(lastEpochCodes[slot]));
    double beyondForecast = (matched - forecastCovers) * switches;
    if (!heardBack && lastHeardBytes > 0) {
      // Until coordinators answer, which in an outage is never, the network is taken to have this
      // switch's mix of traffic. With less, a switch that has just become busy would overrun its
      // reservations, and degrade queries that are inside their envelopes.
      beyondForecast = Math.min(beyondForecast, matched * lastHeardBytes / Math.max(1, own.bytes));
    }
    double guess = value(guessCodes[slot]);
    double least = Double.POSITIVE_INFINITY;
    for (ErrorBudgetAllocator allocator : sum.allowances()) {
      // Caution about traffic beyond the envelope is a luxury for a switch that is short.
      boolean inside = transfer.borrows() && guess <= GUESS_ERROR * allocator.envelope().total();
      double expected = Math.max(inside ? guess : GUESS_HEADROOM * guess, beyondForecast);
      if (matched > allocator.envelope().total()) {
        expected = Math.max(expected, matched / FLOODED_PART);
      }
      double earned = allocator.errorBudget(matched, own.whole(sum), expected, switches);
      if (allocator.takesTransfers() && !allocator.standsAlone(switches)) {
        double part = matched / Math.max(allocator.envelope().total(), expected);
        earned *= allocator.isAbsolute() ? transfer.factorFor(part) : transfer.factor();
      }
      if (inputRate > 1 && !allocator.envelope().leavesRoomForSampling()) {
        earned *= SAMPLED_INPUT_PART;
      }
      least = Math.min(least, earned);
    }
    return least;
  }

  double variancePrice(int slot) {
    double most = 0;
    for (ErrorBudgetAllocator allocator : compiled.sums[slot].allowances()) {
      double threshold = allocator.surviving(thresholdAtLeast(slot, allocator, false), switches);
      most = Math.max(most, allocator.variancePrice(threshold));
    }
    return most;
  }

  double samplingThreshold(int slot) {
    boolean isFast = Math.max(recordsBefore, own.records) > FAST_RECORDS;
    double least = Double.POSITIVE_INFINITY;
    for (ErrorBudgetAllocator allocator : compiled.sums[slot].allowances()) {
      least = Math.min(least, allocator.recordThreshold(thresholdAtLeast(slot, allocator, isFast)));
    }
    return least;
  }

  private double thresholdAtLeast(int slot, ErrorBudgetAllocator allocator, boolean needsOthers) {
    SumSlot sum = compiled.sums[slot];
    if (allocator.standsAlone(switches) && !needsOthers) {
      return allocator.thresholdAtLeast(own.matched(sum), own.whole(sum));
    }
    return allocator.thresholdAtLeast(
        allocator.isShareOfMatched() ? Math.max(own.matched(sum), value(atLeastCodes[slot])) : 0,
        Math.max(own.whole(sum), sum.countsBytes() ? bytesAtLeast : packetsAtLeast));
  }

  private static long value(byte code) {
    return LogScale.value(code & 0xff);
  }
}
