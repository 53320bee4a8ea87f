package org.highwater.traffic.collector;

import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.live.RecentMaximum;
import org.jspecify.annotations.Nullable;

/**
 * Finds the silences in a stream of samples that show a hold-up. An agent that was held up may have
 * lost packets that it never counted, and its samples arrive in the wrong epoch.
 *
 * <p>sFlow lets an agent hold a sample for a second. So a silence that is unusual for the stream
 * shows a hold-up only if it is well over that, if a backlog follows it, or if datagrams follow
 * that were stamped during it.
 */
final class SampleSilences {
  /** A shorter silence moves no more traffic than the error that clocks are allowed. */
  private static final int SHORTEST_MS = TimeBudget.CLOCK_ERROR_MS;

  /** Chosen, not measured: how much later than usual an agent's timer may fire. */
  private static final int JITTER_MS = 500;

  private static final int LONG_MS = 1_000 + JITTER_MS;

  /** Datagrams are counted in bursts of this length. pmacct sends its backlog within 50 ms. */
  private static final int BURST_MS = 100;

  /** Chosen, not measured: fewer datagrams than this show no habit, and are no backlog. */
  private static final int FEWEST_DATAGRAMS = 8;

  /** Random samples leave a gap that is worth so many about once in 500 million. */
  private static final int FEWEST_MISSED_SAMPLES = 20;

  /** Chosen, not measured: the samples in a datagram are averaged over about so many. */
  private static final int AVERAGED_DATAGRAMS = 8;

  /** Stamps that are closer may be one uptime, which was set against this host's clock anew. */
  private static final int LEAST_STEP_MS = 20;

  /** Chosen, not measured: so long after its last sign, a habit has ended. */
  private static final int HABIT_MS = 60_000;

  /**
   * A silence that shows a hold-up.
   *
   * @param backlog whether samples from that time followed it. If not, the link may have been idle
   */
  record Silence(long fromMs, long untilMs, boolean backlog) {}

  /** An unusual gap, with the stream's pace before it. */
  private record Gap(
      long fromMs, long untilMs, double datagramsPerMs, double missedSamples, boolean isLong) {}

  private final RecentMaximum gapsMs = new RecentMaximum(Epochs.LENGTH_MS);
  private final RecentMaximum bursts = new RecentMaximum(Epochs.LENGTH_MS);
  private long lastMs;
  private double samplesEach;

  /** The mean gap before the same datagrams. It follows the end of a flood at once. */
  private double gapEachMs;

  private long burstFromMs;
  private long burstDatagrams;
  private long burstSamples;
  private long heldUntilMs = Long.MIN_VALUE;

  /** Waits for the end of the burst that follows it. */
  private @Nullable Gap open;

  /** The last unusual gap, for as long as datagrams that it held up may follow. */
  private @Nullable Gap recent;

  /** Of the first datagram that was stamped during that gap. */
  private long firstHeldStampMs;

  private long lastStampMs;

  private long burstStampMs;
  private long lastAfterMs;

  /** Until this time the stream is taken to hold stamped datagrams in each of its batches. */
  private long holdsStampedUntilMs = Long.MIN_VALUE;

  /** Takes a datagram that arrived between these times. {@link #take} must be asked first. */
  void heard(long afterMs, long nowMs) {
    long gapMs = gapsMs.count() == 0 ? 0 : Math.max(0, afterMs - lastMs);
    if (open == null && Math.abs(afterMs - burstFromMs) >= BURST_MS) {
      bursts.add(burstDatagrams, nowMs);
      burstFromMs = nowMs;
      burstDatagrams = 0;
      burstSamples = 0;
      open = unusual(gapMs, nowMs);
      if (open != null || (recent != null && nowMs > recent.untilMs() + LONG_MS)) {
        recent = open;
        firstHeldStampMs = Long.MAX_VALUE;
      }
    }
    gapsMs.add(open == null ? gapMs : 0, nowMs);
    samplesEach -= samplesEach / AVERAGED_DATAGRAMS;
    gapEachMs += ((open == null ? gapMs : 0) - gapEachMs) / AVERAGED_DATAGRAMS;
    burstDatagrams++;
    lastAfterMs = afterMs;
    lastMs = nowMs;
  }

  /**
   * Takes the time at which the last datagram was stamped, and says whether it shows that samples
   * have been given the wrong epoch. One stale stamp shows nothing, since an uptime may advance in
   * seconds.
   */
  boolean stamped(long stampMs) {
    burstStampMs = burstDatagrams == 1 ? stampMs : burstStampMs;
    boolean heldInBatch =
        recent == null
            && stampMs < lastAfterMs - SHORTEST_MS
            && isFineStep(stampMs - burstStampMs - (lastMs - burstFromMs) - BURST_MS);
    lastStampMs = stampMs;
    if (heldInBatch) {
      boolean isNew = !holdsStampedDatagrams();
      holdsStampedUntilMs = lastMs + HABIT_MS;
      return isNew;
    }
    if (recent == null || stampMs <= recent.fromMs() || stampMs >= lastMs - SHORTEST_MS) {
      return false;
    }
    firstHeldStampMs = Math.min(firstHeldStampMs, stampMs);
    return isFineStep(stampMs - firstHeldStampMs)
        && firstHeldStampMs
            < Math.min(recent.untilMs(), Epochs.startMs(Epochs.at(lastMs))) - SHORTEST_MS;
  }

  private static boolean isFineStep(long stepMs) {
    return stepMs > LEAST_STEP_MS && stepMs < 1_000 - SHORTEST_MS;
  }

  /** Whether its samples are better placed by their datagram's uptime than by their arrival. */
  boolean holdsStampedDatagrams() {
    return lastMs < holdsStampedUntilMs;
  }

  /** Takes a sample of the last datagram. */
  void sampled() {
    samplesEach += 1.0 / AVERAGED_DATAGRAMS;
    burstSamples++;
  }

  private @Nullable Gap unusual(long gapMs, long nowMs) {
    if (gapMs <= SHORTEST_MS || gapsMs.count() < FEWEST_DATAGRAMS) {
      return null;
    }
    long usualMs = gapsMs.get();
    double pace = gapsMs.valuesPerMs();
    double missed = gapMs * Math.min(pace, 1 / gapEachMs) * samplesEach;
    boolean doubled = gapMs > 2 * usualMs;
    // One turn without a sample doubles the gap, give or take the jitter.
    boolean missedItsTimer = usualMs * pace < 1.5 && gapMs > 2 * usualMs + SHORTEST_MS;
    boolean beyondChance =
        missed >= FEWEST_MISSED_SAMPLES
            ? gapMs > usualMs + JITTER_MS
            : doubled && (missedItsTimer || gapMs > 2 * LONG_MS);
    boolean isLong = gapMs > LONG_MS && beyondChance;
    return doubled || isLong ? new Gap(lastMs, nowMs, pace, missed, isLong) : null;
  }

  /** Whether a backlog may still show the last gap to have been a hold-up. */
  boolean isUndecided(long dueMs) {
    return open != null || (recent != null && lastStampMs < dueMs - SHORTEST_MS);
  }

  /**
   * Gives each silence that shows a hold-up once.
   *
   * @param drainedMs every datagram that arrived before this has been heard
   */
  @Nullable Silence take(long drainedMs) {
    Gap gap = open;
    if (gap == null || drainedMs < gap.untilMs() + BURST_MS) {
      return null;
    }
    open = null;
    long gapMs = gap.untilMs() - gap.fromMs();
    boolean backlog =
        burstDatagrams > 2 * bursts.get() + FEWEST_DATAGRAMS
            || (gap.isLong() && burstDatagrams > 1 && burstSamples > gap.missedSamples() / 2);
    double lostMs = gapMs + BURST_MS - burstDatagrams / gap.datagramsPerMs();
    long movedMs = Epochs.startMs(Epochs.at(gap.untilMs())) - gap.fromMs();
    boolean harmful = gap.isLong() || (backlog && Math.max(lostMs, (double) movedMs) > SHORTEST_MS);
    // A hold-up must not become the habit, and hide the next. One after another is a new habit.
    if ((harmful || backlog) && gap.fromMs() > heldUntilMs + SHORTEST_MS) {
      heldUntilMs = gap.untilMs();
      burstDatagrams = 0;
    } else {
      gapsMs.add(gapMs, lastMs);
    }
    return harmful ? new Silence(gap.fromMs(), gap.untilMs(), backlog) : null;
  }
}
