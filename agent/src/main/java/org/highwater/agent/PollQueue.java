package org.highwater.agent;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.highwater.core.time.Clock;

/**
 * Takes turns among the switches that share one thread. A heavy switch needs hundreds of polls an
 * epoch, and its uplink is too full to make up for a delay. If it had one turn in each round of the
 * others, it would be the one to fall behind whenever the thread is busy. So while both kinds are
 * due, the heavy ones get two thirds of the time (weighted fair queueing).
 */
final class PollQueue {
  /** A switch, as far as its turns go. */
  interface Polled {
    /** Returns the milliseconds until the next turn; negative for none. */
    long poll();

    boolean isHeavy();
  }

  /** After so long the thread turns to its sockets, which bring acknowledgements and tuning. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A light switch that is this overdue waits for no heavy one. It is less than a silence. */
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final int HEAVY_WEIGHT = 2;

  private record Turn(Polled node, long dueNanos) {}

  private final Clock clock;
  private final Queue<Turn> heavy = new PriorityQueue<>(Comparator.comparingLong(Turn::dueNanos));
  private final Queue<Turn> light = new PriorityQueue<>(Comparator.comparingLong(Turn::dueNanos));

  /** The time that heavy switches may take before the next light one has its turn. */
  private long creditNanos;

  PollQueue(Clock clock) {
    this.clock = clock;
  }

  void add(Polled node, long pauseMs) {
    long dueNanos = clock.monotonicNanos() + TimeUnit.MILLISECONDS.toNanos(pauseMs);
    (node.isHeavy() ? heavy : light).add(new Turn(node, dueNanos));
  }

  /** Polls switches that are due, for about one slice of time at most. */
  void runSlice() {
    long beganNanos = clock.monotonicNanos();
    for (long now = beganNanos; now >= dueNanos() && now - beganNanos < SLICE_NANOS; ) {
      boolean contended = Math.max(dueNanos(heavy), dueNanos(light)) <= now;
      boolean heavyFirst =
          (contended && now - dueNanos(light) < OVERDUE_NANOS)
              ? creditNanos > 0
              : dueNanos(heavy) < dueNanos(light);
      Polled node = (heavyFirst ? heavy : light).remove().node();
      long pauseMs = node.poll();
      if (pauseMs >= 0) {
        add(node, pauseMs);
      }
      long tookNanos = clock.monotonicNanos() - now;
      now += tookNanos;
      if (contended) {
        // The limit keeps a pause of the process from being taken for work.
        creditNanos += (heavyFirst ? -1 : HEAVY_WEIGHT) * tookNanos;
        creditNanos = Math.clamp(creditNanos, -10 * SLICE_NANOS, 10 * SLICE_NANOS);
      }
    }
  }

  /** When the next turn is due, by the monotonic clock; Long.MAX_VALUE if there is none. */
  long dueNanos() {
    return Math.min(dueNanos(heavy), dueNanos(light));
  }

  private static long dueNanos(Queue<Turn> turns) {
    Turn first = turns.peek();
    return first == null ? Long.MAX_VALUE : first.dueNanos();
  }
}
