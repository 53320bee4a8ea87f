package org.highwater.agent.count.account;

import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Epochs;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EncodedPack;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Writes blocks into frames, and keeps account of the uplink and of what coordinators will decode.
 * The uplink has one limit: at the close, the backlog and the closing reports together are at most
 * {@link Budgets#CLOSING_BYTES}.
 *
 * <p>The backlog is modelled as a queue that drains evenly. The pacer's sliding window sends in
 * bursts, but is never behind that queue, so what fits the model also leaves in time.
 *
 * <p>Coordinators take a switch that passes {@link Budgets#DECODED_WORDS} or {@link
 * Budgets#FRAMES_PER_EPOCH} for damaged. Those who report keep within both by {@link #wordRoom}.
 * Should that ever fail, the rest is discarded here, and the epoch {@link #isCutShort}.
 */
public final class ReportWriter {
  /** A frame counts as at least so many words, so that one account serves both limits. */
  private static final int WORDS_A_FRAME = Budgets.DECODED_WORDS / Budgets.FRAMES_PER_EPOCH + 1;

  /** More than one block or pack can take, with the frames that follow it. */
  private static final int LAST_WRITE_WORDS = 25_000;

  private final FrameBuilder frames;
  private final SlidingUplink window = new SlidingUplink();
  private @Nullable FrameBuilder discarded;
  private long words;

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
    words = 0;
    discarded = null;
    observe(Epochs.LENGTH_MS, 0);
    remainingMs = Epochs.LENGTH_MS;
    window.open();
  }

  /** {@code backlogBytes} include what a failure has held up, as far as that is to count. */
  public void observe(int elapsedMs, long backlogBytes) {
    int passedMs = elapsedMs - elapsedMs();
    ownBacklog = Math.max(0, ownBacklog - (long) Budgets.REPORT_BYTES_PER_MS * passedMs);
    remainingMs -= passedMs;
    window.advanceTo(elapsedMs);
    backlog = Math.max(backlogBytes, ownBacklog);
  }

  /** Writes reports of a sum, or any measurement's summary. */
  public void report(long measurement, BlockBuilder block, long scale, @Nullable Summary summary) {
    queue(output().add(measurement, block, scale, summary));
    countWords();
  }

  /** Writes one pack of pairs. */
  public void report(EncodedPack pack) {
    queue(output().add(pack));
    countWords();
  }

  private FrameBuilder output() {
    if (discarded == null && words + LAST_WRITE_WORDS > Budgets.DECODED_WORDS) {
      discarded = new FrameBuilder((epoch, message, last) -> {});
    }
    return discarded == null ? frames : discarded;
  }

  private void countWords() {
    words = Math.max(frames.words(), (long) WORDS_A_FRAME * frames.frames());
  }

  /** What is left of {@link Budgets#PLANNED_WORDS}; negative beyond it. */
  public long wordRoom() {
    return Budgets.PLANNED_WORDS - words;
  }

  /** Whether reports were discarded, so that the epoch must be sealed as partial. */
  public boolean isCutShort() {
    return discarded != null;
  }

  /** Counts bytes that now wait for the uplink. */
  public void queue(int bytes) {
    backlog += bytes;
    ownBacklog += bytes;
    epochBytes += bytes;
    window.add(bytes);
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

  /** Of {@link #room}, what leaves by a third of a second after the close. */
  public long promptRoom() {
    return roomUntilClose() + Budgets.PROMPT_CLOSING_BYTES;
  }

  /** At the close: what the pacer's window really lets through that soon. */
  public long promptClosingRoom() {
    return window.roomWithin(Budgets.PROMPT_CLOSING_BYTES / Budgets.REPORT_BYTES_PER_MS);
  }

  /** As {@link #room}, but what a failure has held up does not count. */
  public long ownRoom() {
    return room() + backlog - ownBacklog;
  }
}
