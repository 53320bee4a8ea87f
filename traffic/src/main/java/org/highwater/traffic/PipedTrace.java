package org.highwater.traffic;

import static java.util.Objects.requireNonNull;
import static org.highwater.traffic.live.CaptureLosses.GIVE_UP_MS;
import static org.highwater.traffic.live.CaptureLosses.UNCOUNTED_MS;

import java.io.IOException;
import java.util.Map;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.capture.Capture;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.live.CaptureLosses;
import org.highwater.traffic.packet.CapturedFrame;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.pcap.FrameDecoder;
import org.highwater.traffic.pcap.PcapngDecoder;
import org.highwater.traffic.pcap.PcapngDecoder.Drops;
import org.highwater.traffic.pipe.PipeInput;
import org.highwater.traffic.pipe.RecordQueue;
import org.jspecify.annotations.Nullable;

/**
 * A trace that is still being written: the live pcapng of {@code highwater capture}, or a replay of
 * any trace with shifted times. A full queue makes the writer wait.
 *
 * <p>An epoch is whole only on evidence that the writer has passed its end: a later frame or
 * statistics block. An empty pipe is none, since a stalled writer leaves it empty too. A live
 * capture writes its packets in the order of their epochs, and declares its drops and gaps soon
 * after. So an epoch is <i>settled</i> by the capture's statistics, and never by a wait.
 *
 * <p>A live record from the future is dropped, because the switch would take it as proof that every
 * epoch before it was idle.
 */
final class PipedTrace implements RecordSource {
  /**
   * A backlog is read late too, but it ends, and a wrong clock does not. This allows for the error
   * of clocks, and as much again for the way here.
   */
  private static final int LONGEST_LAG_MS = 2 * TimeBudget.CLOCK_ERROR_MS;

  /** What the reading thread has decoded, and not yet passed on. */
  private static final class Decoded {
    final RecordBatch batch = new RecordBatch();

    /** The time of the last frame that gave no record. */
    long skippedMs;

    /** The time up to which the writer has declared its drops. */
    long accountedMs;

    /** The time up to which it says that they are all counted. */
    long countedMs;

    /** What its clock read as it said so, or 0. */
    long writtenMs;
  }

  private final SourceOptions options;
  private final boolean live;
  private final Clock clock;
  private final Counters counters = new Counters();
  private final RecordQueue queue;
  private final CaptureLosses losses;

  /** The most bytes that a dropped packet can have had. The reading thread owns it. */
  private long longestBytes;

  private @Nullable PipeInput input;
  private boolean closed;

  // The capture covers the epochs strictly between these.
  private long firstEpoch = Long.MAX_VALUE;
  private long lastEpoch = Long.MAX_VALUE;

  /** The time of the latest record. */
  private long latestMs;

  /** The writer has passed this time, by other evidence than a record. */
  private long passedMs;

  private long promisedMs;

  /** Something of an unknown time was skipped, and the writer has not shown its time since. */
  private @Nullable Counter openGap;

  private long sealedEpoch;

  /** A live capture has declared all its drops and gaps before this time. */
  private long accountedMs;

  /** Its drivers have counted the drops before this time. */
  private long countedMs;

  /** The latest of its times that was read soon after, which shows that its clock is not behind. */
  private long punctualMs;

  PipedTrace(String name, SourceOptions options, Clock clock) {
    this.options = options;
    this.clock = clock;
    live = options.shiftMs() == 0;
    queue = new RecordQueue(options.queueRecords());
    losses = new CaptureLosses(counters, clock, why -> name + ": " + advice(why));
    longestBytes = options.exports().largestPacketBytes();
  }

  @Override
  public synchronized void read(RecordBatch batch) {
    queue.poll(batch);
    notifyAll();
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public synchronized long completeUntilMs(long nowMs) {
    if (queue.isEmpty()) {
      long quietMs = nowMs - TimeBudget.CLOCK_ERROR_MS;
      promisedMs = Math.max(promisedMs, isWriting() ? writtenUntilMs(nowMs, quietMs) : quietMs);
    }
    return promisedMs;
  }

  private boolean isWriting() {
    return input != null && lastEpoch == Long.MAX_VALUE;
  }

  private long writtenUntilMs(long nowMs, long quietMs) {
    long closeMs = Epochs.closeMs(Math.max(firstEpoch, Epochs.at(reachedMs())));
    if (!requireNonNull(input).isDrained()) {
      return passedMs;
    }
    if (quietMs < closeMs) {
      // This seals nothing, and keeps the switch of a quiet link from seeming to be behind.
      return Math.max(passedMs, quietMs);
    }
    if (nowMs - GIVE_UP_MS >= closeMs) {
      long lostUntilMs = Epochs.startMs(Epochs.at(nowMs - GIVE_UP_MS));
      counters.add(Counter.PIPE_SILENCES);
      losses.gap(Counter.PIPE_SILENCES, closeMs - 1, lostUntilMs - 1);
      return lostUntilMs;
    }
    return Math.max(passedMs, closeMs - 1);
  }

  @Override
  public synchronized boolean isSettled(long epoch) {
    long closeMs = Epochs.closeMs(epoch);
    if (!live
        || epoch <= firstEpoch
        || losses.hasGap(epoch)
        || (losses.isSettled(epoch, accountedMs, countedMs) && punctualMs >= closeMs)) {
      return true;
    }
    if (isWriting() && clock.unixMs() < closeMs + GIVE_UP_MS) {
      return false;
    }
    Counter why =
        isWriting() && losses.isSettled(epoch, accountedMs, countedMs)
            ? Counter.EXPORTER_CLOCK_WRONG
            : Counter.PIPE_SILENCES;
    counters.add(why);
    losses.gap(why, closeMs - 1, closeMs - 1);
    return true;
  }

  /** How far the capture's statistics may be ahead of what its card's driver has counted. */
  private int settleMs() {
    return Math.max(UNCOUNTED_MS, losses.cardLagMs());
  }

  private long reachedMs() {
    return Math.max(Math.max(latestMs, passedMs), promisedMs);
  }

  /** A replay's records cannot be had again. */
  @Override
  public synchronized boolean rewind() {
    if (!live) {
      return false;
    }
    queue.clear();
    losses.clear();
    accountedMs = 0;
    countedMs = 0;
    punctualMs = 0;
    latestMs = 0;
    passedMs = 0;
    promisedMs = 0;
    firstEpoch = input == null ? Long.MAX_VALUE : Epochs.at(clock.unixMs());
    lastEpoch = lastEpoch == Long.MAX_VALUE ? lastEpoch : Long.MIN_VALUE;
    notifyAll();
    return true;
  }

  @Override
  public synchronized InputQuality quality(long epoch) {
    sealedEpoch = epoch;
    losses.sealing(epoch);
    boolean complete = epoch > firstEpoch && epoch < lastEpoch && !losses.hasGap(epoch);
    return new InputQuality(complete, InputSampling.NONE).plus(losses.lossIn(epoch));
  }

  @Override
  public synchronized InputQuality qualitySoFar(long epoch) {
    return new InputQuality(!losses.hasGap(epoch), InputSampling.NONE).plus(losses.lossIn(epoch));
  }

  @Override
  public synchronized String problem() {
    return losses.problem(sealedEpoch);
  }

  @Override
  public Map<String, Long> counters() {
    return counters.snapshot();
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  /** Decodes the pipe on the caller's thread, until it ends or this source is closed. */
  void decode(PipeInput pipe, ReadBuffer window) throws IOException {
    Decoded decoded = new Decoded();
    try {
      StreamDecoder decoder = Traces.decoder(window, counters, options.edges(), live);
      if (decoder != null) {
        begin(pipe);
        decode(decoder, decoded);
      }
    } finally {
      pass(decoded);
      end();
    }
  }

  private void decode(StreamDecoder decoder, Decoded decoded) throws IOException {
    while (decoder.step(decoded.batch)) {
      if (decoder instanceof FrameDecoder frames) {
        takeFrame(frames, decoded);
      }
      Drops drops = decoder instanceof PcapngDecoder pcapng ? pcapng.drops() : null;
      if (drops != null) {
        declare(Counter.CARD_DROPS, drops.atCard(), drops);
        declare(Counter.CAPTURE_DROPS, drops.inKernel(), drops);
        decoded.accountedMs = drops.accountedMs();
        decoded.countedMs = drops.countedMs();
        decoded.writtenMs = drops.writtenMs();
      }
      Counter gap = decoder.gap();
      if ((decoded.batch.isFull() || gap != null || !decoder.isStepBuffered()) && !pass(decoded)) {
        return;
      }
      if (gap == Counter.CAPTURE_RESTARTS) {
        restart();
      } else if (gap != null) {
        openGap(gap);
      }
    }
  }

  private void takeFrame(FrameDecoder decoder, Decoded decoded) {
    if (decoder.frameMs() == FrameDecoder.NO_FRAME) {
      return;
    }
    long timeMs = decoder.frameMs() + options.shiftMs();
    CapturedFrame frame = decoder.frame();
    if (frame == null || !frame.outcome().hasRecord()) {
      decoded.skippedMs = timeMs;
    } else {
      longestBytes = Math.max(longestBytes, decoded.batch.bytes[decoded.batch.size - 1]);
    }
    if (frame != null && frame.outcome() != Outcome.RECORD) {
      judge(frame, timeMs);
    }
  }

  private synchronized void judge(CapturedFrame frame, long timeMs) {
    if (live || frame.outcome() != Outcome.UNKNOWN_TYPE) {
      losses.judge(frame, notEarly(timeMs), 1);
    }
  }

  private synchronized void declare(Counter why, long frames, Drops drops) {
    if (frames > 0) {
      // The last statistics may have been stamped ahead of the clock, and then did not count.
      long fromMs = Math.min(accountedMs, drops.fromMs());
      long bytes = (long) Math.min(0x1p58, (double) frames * longestBytes);
      losses.lose(why, fromMs, notEarly(drops.untilMs()), InputLoss.dropped(frames, bytes));
    }
  }

  private synchronized void begin(PipeInput pipe) {
    input = pipe;
    firstEpoch = Epochs.at(clock.unixMs());
  }

  /**
   * A live capture begins a new section after each gap, and does not say when the gap began. So no
   * epoch that its statistics have yet to settle is whole.
   */
  private synchronized void restart() {
    if (live) {
      counters.add(Counter.CAPTURE_RESTARTS);
      long fromMs = Math.max(0, accountedMs - settleMs());
      losses.gap(Counter.CAPTURE_RESTARTS, fromMs, Math.max(reachedMs(), clock.unixMs()));
      openGap = Counter.CAPTURE_RESTARTS;
    }
  }

  /** A record from the future is dropped, and costs the present epoch. */
  private long notEarly(long timeMs) {
    return isEarly(timeMs, clock.unixMs()) ? clock.unixMs() : timeMs;
  }

  private synchronized void openGap(Counter why) {
    losses.gap(why, reachedMs(), reachedMs());
    openGap = why;
  }

  private void closeGap(long timeMs) {
    if (openGap != null) {
      losses.gap(openGap, reachedMs(), timeMs);
      openGap = null;
    }
  }

  /** Returns false once the source is closed. */
  private synchronized boolean pass(Decoded decoded) {
    long nowMs = clock.unixMs();
    RecordBatch batch = decoded.batch;
    for (int row = 0; row < batch.size && !closed; row++) {
      if (queue.isFull()) {
        awaitRoom();
        nowMs = clock.unixMs();
      }
      batch.timeMs[row] += options.shiftMs();
      if (!closed && admit(batch.timeMs[row], nowMs)) {
        latestMs = Math.max(latestMs, batch.timeMs[row]);
        queue.add(batch, row);
      }
    }
    if (decoded.skippedMs > 0 && !isEarly(decoded.skippedMs, nowMs)) {
      sawWriterAt(decoded.skippedMs);
    }
    if (decoded.accountedMs > accountedMs && !isEarly(decoded.accountedMs, nowMs)) {
      accountedMs = decoded.accountedMs;
      // The capture of an earlier release does not say.
      countedMs = decoded.countedMs > 0 ? decoded.countedMs : accountedMs - UNCOUNTED_MS;
      sawWriterAt(accountedMs);
      punctualMs = clockAgrees(decoded, nowMs) ? accountedMs : punctualMs;
    }
    batch.size = 0;
    decoded.skippedMs = 0;
    decoded.accountedMs = 0;
    return !closed;
  }

  private boolean clockAgrees(Decoded decoded, long nowMs) {
    if (decoded.writtenMs > 0) {
      return nowMs - decoded.writtenMs <= LONGEST_LAG_MS && !isEarly(decoded.writtenMs, nowMs);
    }
    // An earlier release states only times that trail its clock, the more so while it waits for a
    // driver.
    boolean isHeld = decoded.countedMs > 0 && accountedMs - countedMs >= UNCOUNTED_MS;
    return nowMs - accountedMs
        <= LONGEST_LAG_MS + (isHeld ? CaptureLosses.CARD_LAG_MS : UNCOUNTED_MS);
  }

  private void sawWriterAt(long timeMs) {
    closeGap(timeMs);
    passedMs = Math.max(passedMs, timeMs);
  }

  private boolean isEarly(long timeMs, long nowMs) {
    return live && timeMs > nowMs + TimeBudget.CLOCK_ERROR_MS;
  }

  /** Marks what a record's time shows to be lost, and says whether to keep the record. */
  private boolean admit(long timeMs, long nowMs) {
    if (isEarly(timeMs, nowMs)) {
      counters.add(Counter.RECORDS_EARLY);
      losses.gap(Counter.RECORDS_EARLY, Math.min(reachedMs(), nowMs), nowMs);
      return false;
    }
    if (Epochs.at(timeMs) < Epochs.at(promisedMs)) {
      // The writer is out of order, so the open epoch may be short too.
      counters.add(Counter.RECORDS_LATE);
      losses.gap(Counter.RECORDS_LATE, timeMs, promisedMs);
      return false;
    }
    if (Epochs.at(timeMs) < Epochs.at(latestMs)) {
      // The switch takes the record that is ahead as proof that all these epochs are over.
      counters.add(Counter.RECORDS_LATE);
      losses.gap(Counter.RECORDS_LATE, timeMs, Epochs.startMs(Epochs.at(latestMs)) - 1);
    }
    closeGap(timeMs);
    return true;
  }

  private static String advice(Counter why) {
    return switch (why) {
      case RECORDS_EARLY ->
          "a record is stamped in the future; check the clock of whatever writes the pipe";
      case RECORDS_LATE ->
          "records are out of order across an epoch's close; sort the trace, or have the capturing host's clock slewed";
      case PIPE_SILENCES ->
          "nothing shows that the writer has passed the epoch's end; it has stalled or ended, or its host's clock is wrong";
      case EXPORTER_CLOCK_WRONG ->
          "the capture's times stay behind or ahead of this host's; set both clocks by NTP, or give the pipe and the switch more capacity";
      case CAPTURE_RESTARTS ->
          "the capture stopped and began again, and saw nothing meanwhile; see its own log";
      case FRAMES_UNKNOWN_LINK ->
          "an interface's link type cannot be read; leave it out of the capture or of edge_interfaces";
      case FRAMES_WITHOUT_TIME -> "simple packet blocks have no time; write enhanced ones";
      case SETS_WITHOUT_TEMPLATE, SETS_UNUSABLE -> TraceSource.SKIPPED_SETS;
      default -> Capture.advice(why);
    };
  }

  private void awaitRoom() {
    while (!closed && queue.isFull()) {
      try {
        wait();
      } catch (InterruptedException e) {
        closed = true;
      }
    }
  }

  /** A capture that has stopped is not an idle link. */
  private synchronized void end() {
    lastEpoch = Epochs.at(reachedMs());
  }
}
