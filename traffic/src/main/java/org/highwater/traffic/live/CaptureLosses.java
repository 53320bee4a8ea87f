package org.highwater.traffic.live;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.packet.CapturedFrame;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.packet.LinkType;

/**
 * What a capture has missed, by epoch. A loss whose size is known widens the bounds of its epochs.
 * Any other is a gap, and leaves them incomplete. Its owner guards it.
 */
public final class CaptureLosses {
  /** So long after its close an epoch is given up, just before no revision would take it. */
  public static final int GIVE_UP_MS = Epochs.LATE_REPORT_MS - 2_000;

  /** Far more than a switch may trail by. */
  private static final int KEPT_EPOCHS = 64;

  /** Ethernet, IPv6 and a TCP header fit in it, so under it the snapshot length is to blame. */
  private static final int ENOUGH_BYTES = 80;

  /** Drivers that read their card's counts by a timer do so every second or two. */
  public static final int CARD_LAG_MS = 2_000;

  /**
   * A capture's accounts run at most so far ahead of what its drivers have counted. Chosen by
   * judgement, and part of the pipe's format.
   */
  public static final int UNCOUNTED_MS = 500;

  /**
   * For so long after a card's last drop, seals wait for its driver, and miss the first answer. A
   * switch must be back in that within three epochs of the drop, which may be counted late.
   */
  private static final int CARD_SUSPECT_MS = 2 * Epochs.LENGTH_MS;

  /** Chosen by judgement: a card that drops again within this time is suspect for as long. */
  private static final int CARD_RELAPSE_MS = 60_000;

  private final Counters counters;
  private final Clock clock;
  private final Function<Counter, String> advice;
  private final LossLog log = new LossLog();
  private final IncompleteEpochs gaps = new IncompleteEpochs();
  private final NavigableMap<Long, InputLoss> counted = new TreeMap<>();

  // On the monotonic clock.
  private long cardDroppedMs = Long.MIN_VALUE;
  private long cardSuspectMs;

  /**
   * @param advice what an operator can do about each cause
   */
  public CaptureLosses(Counters counters, Clock clock, Function<Counter, String> advice) {
    this.counters = counters;
    this.clock = clock;
    this.advice = advice;
  }

  /** Any amount may be missing from the epochs of both times, and from those between. */
  public void gap(Counter why, long fromMs, long untilMs) {
    gaps.mark(fromMs, untilMs, why);
    note(why);
  }

  /** These packets are in no record, and may belong to any of the epochs between the times. */
  public void lose(Counter why, long fromMs, long untilMs, InputLoss loss) {
    counters.add(why, loss.dropped().packets());
    if (why != Counter.CARD_DROPS) {
      widen(why, fromMs, untilMs, loss);
      return;
    }
    widen(why, fromMs - CARD_LAG_MS, untilMs, loss);
    if (cardLagMs() == 0) {
      boolean isRelapse = clock.monotonicMs() < cardDroppedMs + CARD_RELAPSE_MS;
      cardSuspectMs = isRelapse ? CARD_RELAPSE_MS : CARD_SUSPECT_MS;
    }
    cardDroppedMs = clock.monotonicMs();
  }

  /**
   * Whether no more news of the epoch is to come.
   *
   * @param accountedMs what is known of before this time has been told
   * @param countedMs the frames before this time are all known of, as packets or as drops
   */
  public boolean isSettled(long epoch, long accountedMs, long countedMs) {
    long closeMs = Epochs.closeMs(epoch);
    return countedMs >= closeMs && accountedMs >= closeMs + cardLagMs();
  }

  /** How long after a close the card's counts must be awaited: 0 unless it has lately dropped. */
  public int cardLagMs() {
    return clock.monotonicMs() < cardDroppedMs + cardSuspectMs ? CARD_LAG_MS : 0;
  }

  /**
   * Notes what the capture failed to keep of so many like frames. What was malformed on the wire is
   * no loss, and long headers are no gap, or any sender could take a switch out of the answers.
   */
  public void judge(CapturedFrame frame, long timeMs, int count) {
    Outcome outcome = frame.outcome();
    boolean lacksHeaders =
        outcome == Outcome.CUT_SHORT || outcome.cutFields() != UnknownFields.NONE;
    long bytes = count * frame.wireBytes();
    if (outcome == Outcome.UNKNOWN_LINK) {
      gap(Counter.FRAMES_UNKNOWN_LINK, timeMs, timeMs);
    } else if (outcome == Outcome.AMBIGUOUS) {
      widen(Counter.FRAMES_AMBIGUOUS, timeMs, timeMs, InputLoss.dropped(count, bytes));
    } else if (outcome == Outcome.UNKNOWN_TYPE) {
      widen(Counter.FRAMES_UNKNOWN_TYPE, timeMs, timeMs, InputLoss.dropped(count, bytes));
    } else if (lacksHeaders && frame.isCut()) {
      if (frame.capturedBytes() < ENOUGH_BYTES) {
        gap(Counter.FRAMES_DAMAGED, timeMs, timeMs);
      } else if (outcome == Outcome.CUT_SHORT) {
        widen(Counter.FRAMES_DAMAGED, timeMs, timeMs, InputLoss.dropped(count, bytes));
      } else {
        counters.add(Counter.FRAMES_FIELDS_CUT, count);
        widen(
            Counter.FRAMES_FIELDS_CUT,
            timeMs,
            timeMs,
            InputLoss.partlyRead(outcome.cutFields(), count, bytes));
      }
    } else if (outcome == Outcome.CUT_SHORT && frame.link() == LinkType.RAW_IP) {
      // A link of bare IP packets has no runts.
      gap(Counter.FRAMES_DAMAGED, timeMs, timeMs);
    }
  }

  private void widen(Counter why, long fromMs, long untilMs, InputLoss loss) {
    long last = Epochs.at(untilMs);
    long first = Epochs.at(Math.min(fromMs, untilMs));
    if (first < last - KEPT_EPOCHS) {
      first = last - KEPT_EPOCHS;
      gaps.mark(fromMs, Epochs.startMs(first) - 1, why);
    }
    for (long epoch = first; epoch <= last; epoch++) {
      counted.merge(epoch, loss, InputLoss::plus);
    }
    note(why);
  }

  /** Logs the advice on this cause. */
  public void note(Counter why) {
    log.note(why, clock.unixMs(), () -> advice.apply(why));
  }

  public boolean hasGap(long epoch) {
    return gaps.gap(epoch) != null;
  }

  public InputLoss lossIn(long epoch) {
    return counted.getOrDefault(epoch, InputLoss.NONE);
  }

  /** Why an incomplete epoch is so, and what an operator can do about it. */
  public String problem(long epoch) {
    Counter gap = gaps.gap(epoch);
    return gap == null ? "the capture did not run for the whole epoch" : log.line(gap);
  }

  /** Forgets the epochs that no revision would take any more, once this one is being sealed. */
  public void sealing(long epoch) {
    long oldest = epoch - KEPT_EPOCHS;
    gaps.forgetBefore(oldest);
    counted.headMap(oldest).clear();
  }

  /** For a clock that was set back. */
  public void clear() {
    gaps.clear();
    counted.clear();
  }
}
