package org.highwater.traffic;

import java.util.ArrayDeque;
import java.util.Deque;
import org.highwater.traffic.live.Collector;

/**
 * Finds the times at which a live capture's buffer may have overflowed, which pcap does not record.
 * The kernel drops a packet only while earlier ones are waiting, and how many waited at a frame's
 * time follows from when they were read. A backlog is believed if it fits the writer's buffer, and
 * its times have no hole such as a smaller buffer leaves. Its owner guards it.
 */
final class CaptureBacklog {
  /** About the room that {@code tcpdump -s 160 -B 65536} has. */
  static final int DOCUMENTED_FRAMES = 270_000;

  /**
   * So many of those are believed to fit, since frames that leave share it with those that enter.
   */
  private static final int MOST_FRAMES = 100_000;

  /** So few fit in the pipe alone, and a hole after them is a quiet link. */
  private static final int FEW_FRAMES = 128;

  /** A hundredth of an epoch. */
  private static final int HOLE_MS = 50;

  private static final int SAMPLE_MS = 10;

  /** A minute's worth. An older backlog is of no use to any answer. */
  private static final int MAX_SAMPLES = 6_000;

  /** So many frames had been read before this time. */
  private record Sample(long readMs, long frames) {}

  private final int delayMs;
  private final long mostFrames;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long frames;
  private long framesReadInTime;

  /** What every frame is late by is the way here, or the writer's clock, and no backlog. */
  private long leastLagMs = Collector.MAX_SKEW_MS;

  private long heldUpUntilMs;
  private long lastMs;
  private long lastReadMs;

  /**
   * @param delayMs a frame that is read so much later than the promptest has been held up
   */
  CaptureBacklog(int delayMs, PipeWriter writer) {
    mostFrames =
        MOST_FRAMES * Math.min(writer.bufferFrames(), DOCUMENTED_FRAMES) / DOCUMENTED_FRAMES;
    this.delayMs = delayMs;
  }

  /** Notes the next frame, and when it came out of the pipe. */
  void add(long timeMs, long readMs) {
    if (readMs / SAMPLE_MS != lastReadMs / SAMPLE_MS && samples.size() < MAX_SAMPLES) {
      samples.add(new Sample(readMs, frames));
    }
    while (!samples.isEmpty() && samples.getFirst().readMs <= timeMs) {
      framesReadInTime = samples.removeFirst().frames;
    }
    if (!samples.isEmpty()) {
      framesReadInTime = samples.getFirst().frames;
    }
    frames++;
    leastLagMs = Math.max(0, Math.min(leastLagMs, readMs - timeMs));
    heldUpUntilMs = readMs - timeMs > leastLagMs + delayMs ? readMs : heldUpUntilMs;
    lastMs = timeMs;
    lastReadMs = readMs;
  }

  /** Forgets the frames so far, since the writer has caught up with the clock. */
  void drained() {
    samples.clear();
    framesReadInTime = frames;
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
    long waiting = frames - framesReadInTime;
    boolean hole = lastMs < heldUpUntilMs && Math.min(nextMs, lastReadMs) - lastMs > HOLE_MS;
    return lastMs < lastReadMs && (waiting > mostFrames || (hole && waiting > FEW_FRAMES));
  }
}
