package org.highwater.agent.count.pair;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.highwater.agent.count.account.Reporter;
import org.highwater.core.time.Epochs;

/**
 * Keeps sampled pairs within what the uplink can send by the close, whatever the traffic does. It
 * waits as long as it safely can, since pairs come fastest at the start of an epoch. Then it halves
 * as many probabilities at once as it takes for the present rate to fit.
 */
final class PairThrottle {
  /** Less than this is neither a fair sample of who is sending, nor worth spoiling an answer. */
  private static final int NOTABLE_BYTES = 20_000;

  /** The rate is judged over about this long. */
  private static final int SHORTEST_WINDOW_MS = 100;

  private static final int LONGEST_WINDOW_MS = 500;

  /** It steps in when the room left is less than this part of the uplink's rate. */
  private static final double FIRST_CHANCE = 0.8;

  /** And at this part, even against what is inside its envelope. */
  private static final double LAST_CHANCE = 0.5;

  /** Pairs keep this part of the uplink however long the backlog, which the rest still drains. */
  private static final double LEAST_PART = 0.15;

  /** Counts inside their envelope keep this much of the uplink, whatever the backlog. */
  private static final double SPARED_PART = 0.4;

  /** At the last chance, the bytes of one inside its envelope count for one in so many. */
  private static final int INNOCENCE = 8;

  /** Until then, one that sends less than this part of the excess is not worth spoiling. */
  private static final double LEAST_CURE = 0.15;

  /** No further answer is spoilt to save less than this by the close. */
  private static final int TOLERATED_BYTES = 30_000;

  /** What is degraded anyway goes on down to this part of the room, which spares others later. */
  private static final double DEGRADED_FILL = 0.6;

  /**
   * Inside its envelope, a count uses no more of it than this power of the epoch's elapsed part.
   */
  private static final double EARLY_BIAS = 0.7;

  /** Or this much of it at once. */
  private static final double BURST_PART = 0.5;

  /** What it needs of the distinct counts, by slot. */
  interface Slots {
    boolean isCoarsened(int slot);

    /** Its reports so far, over those that its envelope allows in a whole epoch. */
    double envelopeUsed(int slot);

    /** Whether pairs have so many records that most show up early in the epoch. */
    boolean comeEarly();

    /** Halves its probability, or says that it cannot. */
    boolean halve(int slot);
  }

  private final Reporter reporter;
  private int firstIndex;
  private int[] recentBytes = {};
  private int recentTotal;
  private int recentSinceMs;

  PairThrottle(Reporter reporter) {
    this.reporter = reporter;
  }

  /**
   * @param indexOfFirst the first slot's place in the reporter's account
   */
  void open(int slots, int indexOfFirst) {
    firstIndex = indexOfFirst;
    recentBytes = new int[slots];
    recentTotal = 0;
    recentSinceMs = 0;
  }

  void note(int slot, int bytes) {
    recentBytes[slot] += bytes;
    recentTotal += bytes;
  }

  void enforce(Slots slots) {
    if (recentTotal < NOTABLE_BYTES) {
      return;
    }
    int remainingMs = reporter.remainingMs();
    int nowMs = Epochs.LENGTH_MS - remainingMs;
    int windowMs = Math.max(SHORTEST_WINDOW_MS, nowMs - recentSinceMs);
    double drained = (double) Reporter.DRAIN_RATE * remainingMs;
    double room = reporter.roomUntilClose();
    double allowed = Math.max(room, LEAST_PART * drained + NOTABLE_BYTES) * windowMs / remainingMs;
    boolean lastChance = room < LAST_CHANCE * drained;
    boolean pressed = room < Math.max(FIRST_CHANCE * drained, reporter.claimedUntilClose());
    if (pressed && recentTotal > allowed) {
      double elapsed = (double) nowMs / Epochs.LENGTH_MS;
      double due = slots.comeEarly() ? 1 : Math.max(BURST_PART, Math.pow(elapsed, EARLY_BIAS));
      allowed = Math.max(allowed / 4, allowed - spareInnocents(slots, due, windowMs));
      double tolerated =
          allowed + (room > 0 ? (double) TOLERATED_BYTES * windowMs / remainingMs : 0);
      for (int slot; (slot = mostToBlame(slots, due, lastChance)) >= 0; ) {
        boolean futile = !lastChance && recentBytes[slot] < LEAST_CURE * (recentTotal - allowed);
        if (futile
            || recentTotal <= (slots.isCoarsened(slot) ? DEGRADED_FILL * allowed : tolerated)) {
          break;
        }
        int left = slots.halve(slot) ? recentBytes[slot] / 2 : 0;
        recentTotal -= recentBytes[slot] - left;
        recentBytes[slot] = left;
      }
      Arrays.fill(recentBytes, 0);
      recentTotal = 0;
      recentSinceMs = nowMs;
    } else if (windowMs > LONGEST_WINDOW_MS) {
      Arrays.setAll(recentBytes, slot -> recentBytes[slot] / 2);
      recentTotal /= 2;
      recentSinceMs += windowMs / 2;
    }
  }

  /**
   * Takes counts that are inside their envelope out of the reckoning, as many as the uplink can
   * carry and still work off a backlog. Early in an epoch all are inside, so those furthest inside
   * go first. Returns their recent bytes.
   */
  private int spareInnocents(Slots slots, double due, int windowMs) {
    int[] innocents =
        IntStream.range(0, recentBytes.length)
            .filter(slot -> !slots.isCoarsened(slot) && slots.envelopeUsed(slot) <= due)
            .boxed()
            .sorted(Comparator.comparingDouble(slots::envelopeUsed))
            .mapToInt(slot -> slot)
            .toArray();
    int bytes = 0;
    for (int slot : innocents) {
      if (bytes + recentBytes[slot] <= SPARED_PART * Reporter.DRAIN_RATE * windowMs) {
        bytes += recentBytes[slot];
        recentBytes[slot] = 0;
      }
    }
    recentTotal -= bytes;
    return bytes;
  }

  /**
   * Whichever is sending most; sooner if it is over its claim, or degraded already. One that is
   * inside its envelope is spared until the last chance. -1 if there is none.
   */
  private int mostToBlame(Slots slots, double due, boolean lastChance) {
    int worst = -1;
    double most = 0;
    for (int slot = 0; slot < recentBytes.length; slot++) {
      int index = firstIndex + slot;
      long over = reporter.uplink.used(index) - reporter.uplink.claim(index);
      double sending = recentBytes[slot];
      double blame =
          slots.isCoarsened(slot)
              ? 4 * sending
              : slots.envelopeUsed(slot) > due
                  ? Math.max(Math.min(over, sending), sending / 4)
                  : lastChance ? sending / INNOCENCE : 0;
      if (blame > most) {
        most = blame;
        worst = slot;
      }
    }
    return worst;
  }
}
