package org.highwater.traffic;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.OptionalLong;
import org.highwater.traffic.collector.Collector;

/**
 * Finds the times at which a live capture's buffer may have overflowed, which pcap does not record.
 * The kernel drops a packet only while the buffer is full, and a frame leaves the buffer before it
 * is read here. So the frames that were not yet read at a frame's time bound how full it was. A
 * backlog is believed if it fits the writer's buffer, and its times have no hole such as a smaller
 * buffer leaves. Its owner guards it.
 */
final class CaptureBacklog {
  /** About the room that {@code tcpdump -s 160 -B 65536} has. */
  static final int DOCUMENTED_FRAMES = 270_000;

  /**
   * So many of those are believed to fit, since frames that leave may share it with those that
   * enter, as each does on loopback.
   */
  private static final int MOST_FRAMES = 100_000;

  /** What is left for frames that leave, less a margin, as a multiple of that. */
  private static final double SENT_SHARE = 1.5;

  /** So few fit in the pipe alone, and a hole after them is a quiet link. */
  private static final int FEW_FRAMES = 128;

  /** A hundredth of an epoch. */
  private static final int HOLE_MS = 50;

  /** A backlog is overstated by at most one part in so many of what fits. */
  private static final int STEPS = 100;

  /** Chosen by judgement: a writer is looked at so often while frames that leave would fill it. */
  private static final int LOOKS_A_BUFFER = 16;

  /** Up to a minute's worth. An older backlog is of no use to any answer. */
  private static final int MAX_LOOKS = 600;

  /** A run of frames, and when the last of them was read. */
  private static final class Step {
    final double slotsBefore;
    long readMs;

    Step(double slotsBefore) {
      this.slotsBefore = slotsBefore;
    }
  }

  private record Look(long timeMs, double sentSlots) {}

  private final int delayMs;
  private final PipeWriter writer;
  private final long mostSlots;

  /** The frames that were waiting at the last one's time, up to twice as many as fit. */
  private final Deque<Step> steps = new ArrayDeque<>();

  /** The first is from before the writer's last known progress. */
  private final Deque<Look> looks = new ArrayDeque<>();

  private Look lastLook = new Look(0, 0);
  private double sentSlotsPerMs;

  private final long[] recentReadsMs = new long[FEW_FRAMES + 1];
  private long frames;
  private double slots;

  /** What every frame is late by is the way here, or the writer's clock, and no backlog. */
  private long leastLagMs = Collector.MAX_SKEW_MS;

  private long heldUpUntilMs;
  private long lastMs;
  private long lastReadMs;

  /**
   * @param delayMs a frame that is read so much later than the promptest has been held up
   */
  CaptureBacklog(int delayMs, PipeWriter writer) {
    mostSlots =
        MOST_FRAMES * Math.min(writer.bufferFrames(), DOCUMENTED_FRAMES) / DOCUMENTED_FRAMES;
    this.delayMs = delayMs;
    this.writer = writer;
  }

  /** Notes the next frame, its length in the pipe, and when it came out. */
  void add(long timeMs, int bytes, long readMs) {
    if (steps.isEmpty() || (slots - steps.getLast().slotsBefore) * STEPS >= mostSlots) {
      steps.add(new Step(slots));
    }
    steps.getLast().readMs = readMs;
    slots += writer.slots(bytes, Math.max(0, timeMs - lastMs));
    // Times are cut to milliseconds, so what was read in the frame's own may have been waiting.
    while (!steps.isEmpty() && (steps.getFirst().readMs < timeMs || steps.size() > 2 * STEPS)) {
      steps.removeFirst();
    }
    recentReadsMs[(int) (frames++ % recentReadsMs.length)] = readMs;
    leastLagMs = Math.max(0, Math.min(leastLagMs, readMs - timeMs));
    heldUpUntilMs = readMs - timeMs > leastLagMs + delayMs ? readMs : heldUpUntilMs;
    lastMs = timeMs;
    lastReadMs = readMs;
  }

  /** Forgets the frames so far, since the writer has caught up with the clock. */
  void drained() {
    steps.clear();
    Arrays.fill(recentReadsMs, 0);
    heldUpUntilMs = 0;
    leastLagMs = 0;
  }

  /** The time of the last frame. */
  long lastMs() {
    return lastMs;
  }

  /** When the last frame had been read, after which the buffer had room. */
  long lastReadMs() {
    return lastReadMs;
  }

  /** Whether frames may have been dropped after the last one, if there is none until this time. */
  boolean mayHaveDroppedBefore(long nextMs) {
    boolean full = !steps.isEmpty() && slots - steps.getFirst().slotsBefore > mostSlots;
    boolean hole = lastMs < heldUpUntilMs && Math.min(nextMs, lastReadMs) - lastMs > HOLE_MS;
    return full || (hole && recentReadsMs[(int) (frames % recentReadsMs.length)] > lastMs);
  }

  /**
   * Looks at the frames that leave, which the writer takes from its buffer and does not pass on.
   *
   * @return since when they may have filled the buffer; empty if they cannot have
   */
  OptionalLong lookAtSent(long nowMs) {
    double sentSlots = writer.sentSlots();
    if (sentSlots == 0 && looks.isEmpty()) {
      return OptionalLong.empty();
    }
    if (nowMs != lastLook.timeMs) {
      sentSlotsPerMs = Math.max(0, (sentSlots - lastLook.sentSlots) / (nowMs - lastLook.timeMs));
      lastLook = new Look(nowMs, sentSlots);
    }
    Look first = looks.peekFirst();
    if (writer.isBufferEmpty()) {
      looks.clear();
    }
    if (looks.size() < MAX_LOOKS) {
      looks.add(new Look(nowMs, sentSlots));
    }
    Look passed = looks.removeFirst();
    while (!looks.isEmpty() && looks.getFirst().timeMs < lastMs) {
      passed = looks.removeFirst();
    }
    looks.addFirst(passed);
    return first != null && sentSlots - first.sentSlots > SENT_SHARE * mostSlots
        ? OptionalLong.of(first.timeMs)
        : OptionalLong.empty();
  }

  /** How soon to look again, so that the frames between two looks are no backlog by themselves. */
  long nextLookInMs() {
    return sentSlotsPerMs == 0
        ? Long.MAX_VALUE
        : (long) (SENT_SHARE * mostSlots / LOOKS_A_BUFFER / sentSlotsPerMs);
  }
}
