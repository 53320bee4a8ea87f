package org.highwater.agent.count.account;

import java.util.Arrays;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.PairPacker;
import org.highwater.wire.frame.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Writes blocks into frames, and keeps account of the uplink. There is one limit: at the close, the
 * backlog and the closing reports together are at most {@link Budgets#CLOSING_BYTES}.
 *
 * <p>The backlog is modelled as a queue that drains evenly. The pacer's sliding window sends in
 * bursts, but is never behind that queue, so what fits the model also leaves in time.
 */
public final class ReportWriter {
  private final FrameBuilder frames;
  private long backlog;
  private long ownBacklog;
  private long epochBytes;
  private long lastEpochBytes;
  private long pairBytesToCome;
  private int remainingMs;

  public ReportWriter(FrameBuilder frames) {
    this.frames = frames;
  }

  public void open() {
    lastEpochBytes = epochBytes;
    epochBytes = 0;
    observe(Epochs.LENGTH_MS, 0);
    remainingMs = Epochs.LENGTH_MS;
  }

  /** {@code backlogBytes} include what a failure has held up, as far as that is to count. */
  public void observe(int elapsedMs, long backlogBytes) {
    int passedMs = elapsedMs - elapsedMs();
    ownBacklog = Math.max(0, ownBacklog - (long) Budgets.REPORT_BYTES_PER_MS * passedMs);
    remainingMs -= passedMs;
    backlog = Math.max(backlogBytes, ownBacklog);
  }

  /** Writes reports of a sum, or any measurement's summary. */
  public void report(long measurement, BlockBuilder block, long scale, @Nullable Summary summary) {
    queue(frames.add(measurement, block, scale, summary));
  }

  /**
   * Writes one pack of pairs, and returns the bytes that each took on average.
   *
   * @param reports all 0; by slot, each pair adds one
   */
  public double report(PairPacker pairs, PairPacker.Slots slots, int[] reports) {
    int bytes = frames.add(pairs, slots, reports);
    queue(bytes);
    return (double) bytes / Arrays.stream(reports).sum();
  }

  /** Counts bytes that now wait for the uplink. */
  public void queue(int bytes) {
    backlog += bytes;
    ownBacklog += bytes;
    epochBytes += bytes;
  }

  /** What would be waiting on a link that never failed. Time is that of the records. */
  public long ownBacklog() {
    return ownBacklog;
  }

  public long epochBytes() {
    return epochBytes;
  }

  /** What was reported in the whole epoch before. */
  public long lastEpochBytes() {
    return lastEpochBytes;
  }

  public int remainingMs() {
    return remainingMs;
  }

  public int elapsedMs() {
    return Epochs.LENGTH_MS - remainingMs;
  }

  /** Keeps room for so many more bytes of pairs, which early reports of sums must not take. */
  public void expectPairs(long bytes) {
    pairBytesToCome = bytes;
  }

  public long pairBytesToCome() {
    return pairBytesToCome;
  }

  /** Bytes that could still be added and be gone by the close. */
  public long roomUntilClose() {
    return (long) Budgets.REPORT_BYTES_PER_MS * remainingMs - backlog;
  }

  /** Bytes that could be added now and be gone within one window of the pacer. */
  public long idleRoom() {
    return Budgets.CLOSING_BYTES - backlog;
  }

  /** Bytes that could still be added, closing reports included, within the limit. */
  public long room() {
    return roomUntilClose() + Budgets.CLOSING_BYTES;
  }

  /** The same, but what a failure has held up does not count. */
  public long ownRoom() {
    return room() + backlog - ownBacklog;
  }
}
