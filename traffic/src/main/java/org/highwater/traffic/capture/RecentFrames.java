package org.highwater.traffic.capture;

import java.util.ArrayDeque;
import java.util.Deque;

/** Captured frames, each of which can explain one step of a card's counter while it is recent. */
final class RecentFrames {
  private static final int STEP_MS = 100;

  /** Frames that were captured within {@link #STEP_MS}. */
  private static final class Step {
    long lastMs;
    long frames;
  }

  private final Deque<Step> steps = new ArrayDeque<>();

  void add(long timeMs, long frames) {
    if (steps.isEmpty() || steps.getLast().lastMs / STEP_MS != timeMs / STEP_MS) {
      steps.add(new Step());
    }
    steps.getLast().frames += frames;
    steps.getLast().lastMs = timeMs;
  }

  /** Uses up frames of this time or later, and returns the part of the count that is left. */
  long unexplained(long count, long sinceMs) {
    steps.removeIf(step -> step.lastMs < sinceMs);
    long left = count;
    for (Step step : steps) {
      long frames = Math.min(step.frames, left);
      step.frames -= frames;
      left -= frames;
    }
    return left;
  }
}
