package org.highwater.traffic.pipe;

import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.traffic.collector.Collector;

/**
 * Finds the times at which a live capture's buffer may have overflowed, which pcap does not record.
 * The kernel drops a packet only while the buffer is full, and a frame leaves the buffer before it
 * is read here. So the frames that were not yet read at a frame's time bound how full it was. A
 * backlog is believed if it fits the writer's buffer, and its times have no hole such as a smaller
 * buffer leaves. Its owner guards it.
 */
public final class CaptureBacklog {
  /**
   * The buffer of {@code tcpdump -s 160 -B 65536} has room for about 270,000 frames. So many are
   * believed to fit, since frames that leave may share it with those that enter.
   */
  private static final int MOST_FRAMES = 100_000;

  /** So few fit in the pipe alone, and a hole after them may be a quiet link. */
  private static final int FEW_FRAMES = 128;

  /** Random frames leave a hole that is worth so many about once in 500 million. */
  private static final int FEWEST_MISSED_FRAMES = 20;

  /** A hundredth of an epoch. */
  private static final int HOLE_MS = 50;

  /** A backlog is overstated by at most one part in so many of what fits. */
  private static final int STEPS = 100;

  /** A run of frames, and when the last of them was read. */
  private static final class Step {
    final long framesBefore;
    long readMs;

    Step(long framesBefore) {
      this.framesBefore = framesBefore;
    }
  }

  private final int delayMs;

  /** The frames that were waiting at the last one's time, up to twice as many as fit. */
  private final Deque<Step> steps = new ArrayDeque<>();

  private final long[] recentReadsMs = new long[FEW_FRAMES + 1];
  private final long[] recentTimesMs = new long[FEW_FRAMES + 1];
  private long frames;

  /** What every frame is late by is the way here, or the writer's clock, and no backlog. */
  private long leastLagMs = Collector.MAX_SKEW_MS;

  private long heldUpUntilMs;
  private long lastMs;
  private long lastReadMs;

  /**
   * @param delayMs a frame that is read so much later than the promptest has been held up
   */
  public CaptureBacklog(int delayMs) {
    this.delayMs = delayMs;
  }

  /** Notes the next frame, and when it came out. */
  public void add(long timeMs, long readMs) {
    if (steps.isEmpty() || (frames - steps.getLast().framesBefore) * STEPS >= MOST_FRAMES) {
      steps.add(new Step(frames));
    }
    steps.getLast().readMs = readMs;
    // Times are cut to milliseconds, so what was read in the frame's own may have been waiting.
    while (!steps.isEmpty() && (steps.getFirst().readMs < timeMs || steps.size() > 2 * STEPS)) {
      steps.removeFirst();
    }
    recentTimesMs[(int) (frames % recentTimesMs.length)] = timeMs;
    recentReadsMs[(int) (frames++ % recentReadsMs.length)] = readMs;
    leastLagMs = Math.max(0, Math.min(leastLagMs, readMs - timeMs));
    heldUpUntilMs = readMs - timeMs > leastLagMs + delayMs ? readMs : heldUpUntilMs;
    lastMs = timeMs;
    lastReadMs = readMs;
  }

  /** The time of the last frame. */
  public long lastMs() {
    return lastMs;
  }

  /** When the last frame had been read, after which the buffer had room. */
  public long lastReadMs() {
    return lastReadMs;
  }

  /** Whether frames may have been dropped after the last one, if there is none until this time. */
  public boolean mayHaveDroppedBefore(long nextMs) {
    boolean full = !steps.isEmpty() && frames - steps.getFirst().framesBefore > MOST_FRAMES;
    long holeMs = Math.min(nextMs, lastReadMs) - lastMs;
    boolean hole = lastMs < heldUpUntilMs && holeMs > HOLE_MS;
    boolean manyWaited = recentReadsMs[(int) (frames % recentReadsMs.length)] > lastMs;
    return full || (hole && (manyWaited || isBeyondChance(holeMs)));
  }

  /** With its default snapshot length, tcpdump's buffer is full after a few frames. */
  private boolean isBeyondChance(long holeMs) {
    long gaps = Math.min(frames - 1, FEW_FRAMES);
    long spanMs = lastMs - recentTimesMs[(int) ((frames - 1 - gaps) % recentTimesMs.length)];
    return gaps >= FEWEST_MISSED_FRAMES && holeMs * gaps >= FEWEST_MISSED_FRAMES * spanMs;
  }
}
