package org.highwater.traffic;

import static java.util.Objects.requireNonNull;
import static org.highwater.traffic.live.CaptureLosses.GIVE_UP_MS;
import static org.highwater.traffic.live.CaptureLosses.SETTLE_MS;

import java.io.IOException;
import java.util.Map;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.live.CaptureLosses;
import org.highwater.traffic.packet.CapturedFrame;
import org.highwater.traffic.packet.FrameParser.Outcome;
import org.highwater.traffic.pcap.FrameDecoder;
import org.highwater.traffic.pcap.FrameDecoder.Drops;
import org.highwater.traffic.pcap.PcapngDecoder;
import org.highwater.traffic.pipe.CaptureBacklog;
import org.highwater.traffic.pipe.Disorder;
import org.highwater.traffic.pipe.OffloadGuard;
import org.highwater.traffic.pipe.PipeInput;
import org.highwater.traffic.pipe.RecordQueue;
import org.highwater.traffic.pipe.SmallMerges;
import org.jspecify.annotations.Nullable;

/**
 * A trace that is still being written, as by {@code tcpdump -U -w -}. Its records are nearly in
 * time order, so only an epoch's first are held back, and a full queue makes the writer wait.
 *
 * <p>An epoch is whole only on evidence that the writer has passed its end: a later record, frame
 * or statistics block. An empty pipe is none, since a stalled writer leaves it empty too. Live
 * pcapng declares its drops, which widen the bounds. Classic pcap does not, so it is incomplete
 * wherever the {@link CaptureBacklog} shows that there may have been some.
 *
 * <p>Some evidence of a loss comes after the next epoch's first records: a straggler, or the
 * writer's statistics. An epoch is <i>settled</i> only once that has had its time.
 *
 * <p>Unless its times are shifted, as for a replay, it is live: a record from the future is
 * dropped, because the switch would take it as proof that every epoch before it was idle.
 */
final class PipedTrace implements RecordSource {
  /**
   * A capture from several queues has packets out of order by less than this. Chosen by judgement:
   * it is a few of the scheduler's turns.
   */
  private static final int DISORDER_MS = 100;

  /** Disorder beyond this could not be waited for in any case. */
  private static final int MOST_DISORDER_MS = 25_000;

  /** What the reading thread has decoded, and not yet passed on. */
  private static final class Decoded {
    final RecordBatch batch = new RecordBatch();

    /** The times of captured frames, with or without a record. */
    final long[] frameMs = new long[RecordBatch.CAPACITY];

    int frames;

    /** The time of the last frame that gave no record. */
    long skippedMs;

    /** The time up to which the writer has declared its drops. */
    long accountedMs;
  }

  private final SourceOptions options;
  private final int delayMs;
  private final Clock clock;
  private final Counters counters = new Counters();
  private final RecordQueue queue;

  /** The first records after a close, which wait for the last ones before it. */
  private final RecordQueue held;

  private final CaptureLosses losses;
  private final OffloadGuard offload;
  private final SmallMerges merges = new SmallMerges();
  private final Disorder disorder = new Disorder(SETTLE_MS);

  private @Nullable PipeInput input;
  private CaptureBacklog backlog;
  private boolean closed;

  // The capture covers the epochs strictly between these.
  private long firstEpoch = Long.MAX_VALUE;
  private long lastEpoch = Long.MAX_VALUE;

  /** The time of the latest record. */
  private long latestMs;

  /** The same of those that have reached the queue. */
  private long queuedMs;

  /** On the monotonic clock. */
  private long heldSinceMs;

  /** The writer has passed this time, by other evidence than a record. */
  private long passedMs;

  private long promisedMs;
  private boolean behind;

  /** Its statistics may be {@code SETTLE_MS} ahead of what a card's driver has counted. */
  private volatile boolean ownCapture;

  /** Something of an unknown time was skipped, and the writer has not shown its time since. */
  private @Nullable Counter openGap;

  private long sealedEpoch;

  /** The writer has declared all its drops before this time; the largest if it declares none. */
  private long accountedMs = Long.MAX_VALUE;

  PipedTrace(String name, SourceOptions options, int delayMs, Clock clock) {
    this.options = options;
    this.delayMs = delayMs;
    this.clock = clock;
    this.queue = new RecordQueue(options.queueRecords());
    this.held = new RecordQueue(options.queueRecords());
    losses = new CaptureLosses(counters, clock, why -> name + ": " + advice(why));
    offload = new OffloadGuard(options.exports().largestPacketBytes(), losses, counters);
    backlog = new CaptureBacklog(delayMs);
  }

  @Override
  public synchronized void read(RecordBatch batch) {
    disorder.add(0, clock.monotonicMs());
    if (!held.isEmpty()
        && clock.monotonicMs() - heldSinceMs >= holdMs()
        && requireNonNull(input).isDrainedFor(0)) {
      release();
    }
    queue.poll(batch);
    notifyAll();
  }

  @Override
  public boolean isLive() {
    return true;
  }

  @Override
  public synchronized long completeUntilMs(long nowMs) {
    if (queue.isEmpty() && held.isEmpty()) {
      boolean capturing = input != null && lastEpoch == Long.MAX_VALUE;
      promisedMs = Math.max(promisedMs, capturing ? capturedUntilMs(nowMs) : nowMs - delayMs);
    }
    return promisedMs;
  }

  private long capturedUntilMs(long nowMs) {
    PipeInput pipe = requireNonNull(input);
    long quietMs = nowMs - delayMs;
    long closeMs = Epochs.closeMs(Math.max(firstEpoch, Epochs.at(reachedMs())));
    if (!pipe.isDrainedFor(0)) {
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

  /** How far into an epoch its first records wait for stragglers. */
  private long holdMs() {
    return Math.max(DISORDER_MS, disorder.expectedMs() * 5 / 4);
  }

  @Override
  public synchronized boolean isSettled(long epoch) {
    long nowMs = clock.unixMs();
    long closeMs = Epochs.closeMs(epoch);
    boolean ended = input == null || lastEpoch != Long.MAX_VALUE;
    if (!ended && nowMs < closeMs + GIVE_UP_MS) {
      return losses.hasGap(epoch)
          || (stragglersAreIn(closeMs, nowMs)
              && accountedMs >= closeMs + Math.max(ownCapture ? SETTLE_MS : 0, losses.cardLagMs()));
    }
    if (accountedMs < closeMs) {
      counters.add(Counter.PIPE_SILENCES);
      losses.gap(Counter.PIPE_SILENCES, closeMs - 1, closeMs - 1);
    }
    return true;
  }

  private boolean stragglersAreIn(long closeMs, long nowMs) {
    long waitMs = Math.max(Math.max(SETTLE_MS, delayMs), holdMs() + DISORDER_MS);
    return nowMs >= closeMs + waitMs
        && (reachedMs() >= closeMs + waitMs
            || requireNonNull(input).isDrainedFor(behind ? waitMs : 0));
  }

  private long reachedMs() {
    return Math.max(Math.max(latestMs, passedMs), promisedMs);
  }

  private void passTo(long timeMs) {
    closeGap(timeMs);
    passedMs = Math.max(passedMs, timeMs);
    if (Epochs.at(passedMs) >= Epochs.at(latestMs)) {
      release();
    }
  }

  /** A replay's records cannot be had again. */
  @Override
  public synchronized boolean rewind() {
    if (options.shiftMs() != 0) {
      return false;
    }
    queue.clear();
    held.clear();
    losses.clear();
    backlog = new CaptureBacklog(delayMs);
    accountedMs = declaresDrops() ? 0 : accountedMs;
    latestMs = 0;
    queuedMs = 0;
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
    return new InputQuality(complete, InputSampling.NONE)
        .plus(losses.lossIn(epoch).plus(uncountedMerges(epoch)));
  }

  private InputLoss uncountedMerges(long epoch) {
    InputLoss hidden = merges.uncounted(epoch);
    if (hidden.isNone() || options.exports().facts().contains(StatedFact.FRAMES_ARE_PLAIN)) {
      return InputLoss.NONE;
    }
    losses.note(Counter.CARD_MERGES);
    return hidden;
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
      boolean live = options.shiftMs() == 0;
      StreamDecoder decoder = Traces.decoder(window, counters, options.edges(), live);
      if (decoder != null) {
        begin(pipe, live && decoder instanceof PcapngDecoder);
        decode(pipe, decoder, decoded);
      }
    } finally {
      pass(decoded, pipe.readMs());
      end();
    }
  }

  private void decode(PipeInput pipe, StreamDecoder decoder, Decoded decoded) throws IOException {
    long lastAccountedMs = 0;
    while (decoder.step(decoded.batch)) {
      if (decoder instanceof PcapngDecoder pcapng && pcapng.isOwnCapture() != ownCapture) {
        ownCapture = pcapng.isOwnCapture();
      }
      if (decoder instanceof FrameDecoder frames) {
        takeFrame(frames, decoded);
      }
      if (decoder instanceof PcapngDecoder pcapng && pcapng.accountedMs() != lastAccountedMs) {
        lastAccountedMs = pcapng.accountedMs();
        decoded.accountedMs = lastAccountedMs;
      }
      Counter gap = decoder.gap();
      boolean full = decoded.batch.isFull() || decoded.frames == decoded.frameMs.length;
      if ((full || gap != null || !decoder.isStepBuffered()) && !pass(decoded, pipe.readMs())) {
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
    Drops drops = decoder.drops();
    if (drops != null) {
      declare(Counter.CARD_DROPS, drops.atCard(), drops);
      declare(Counter.CAPTURE_DROPS, drops.inKernel(), drops);
    }
    if (decoder.frameMs() == FrameDecoder.NO_FRAME) {
      return;
    }
    long timeMs = decoder.frameMs() + options.shiftMs();
    decoded.frameMs[decoded.frames++] = timeMs;
    CapturedFrame frame = decoder.frame();
    if (frame == null || !frame.outcome().hasRecord()) {
      decoded.skippedMs = timeMs;
    } else if (options.shiftMs() == 0 && OffloadGuard.isLong(decoded.batch)) {
      // Only the operator, or a writer that undoes merges, can tell a jumbo frame from merged
      // packets.
      boolean mayBeJumbo = options.exports().maxPacketBytes() > 0 || ownCapture;
      checkLength(frame, timeMs, decoded.batch, mayBeJumbo);
    } else if (options.shiftMs() == 0
        && !ownCapture
        && !decoded.batch.isFromLoopback(decoded.batch.size - 1)) {
      SmallMerges.Merge merge =
          merges.follow(frame.bytes(), frame.plainIpAt(), frame.end(), timeMs);
      if (merge != null) {
        bound(merge);
      }
    }
    if (frame != null && frame.outcome() != Outcome.RECORD) {
      judge(frame, timeMs);
    }
  }

  private synchronized void checkLength(
      CapturedFrame frame, long timeMs, RecordBatch batch, boolean mayBeJumbo) {
    offload.check(batch, notEarly(timeMs), frame.outcome() == Outcome.OFFLOADED, mayBeJumbo);
  }

  private synchronized void bound(SmallMerges.Merge merge) {
    long timeMs = notEarly(merge.timeMs());
    losses.lose(Counter.CARD_MERGES, timeMs, timeMs, merge.hidden());
  }

  private synchronized void judge(CapturedFrame frame, long timeMs) {
    losses.judge(frame, notEarly(timeMs), 1);
  }

  private synchronized void declare(Counter why, long frames, Drops drops) {
    if (frames == 0) {
      return;
    }
    // The last statistics may have been stamped ahead of the clock, and then did not count.
    long fromMs = Math.min(accountedMs, drops.fromMs() + options.shiftMs());
    long untilMs = notEarly(drops.untilMs() + options.shiftMs());
    losses.lose(why, fromMs, untilMs, InputLoss.dropped(frames, frames * offload.longestBytes()));
    if (offload.isSuspect(untilMs)) {
      losses.gap(Counter.RECORDS_OVERSIZED, fromMs, untilMs);
    }
  }

  private synchronized void begin(PipeInput pipe, boolean declaresDrops) {
    input = pipe;
    accountedMs = declaresDrops ? 0 : Long.MAX_VALUE;
    firstEpoch = Epochs.at(clock.unixMs());
  }

  private boolean declaresDrops() {
    return accountedMs != Long.MAX_VALUE;
  }

  /** Another live capture has begun to write, and the last one's final drops are unknown. */
  private synchronized void restart() {
    if (options.shiftMs() == 0) {
      counters.add(Counter.CAPTURE_RESTARTS);
      long fromMs = Math.max(0, Math.min(accountedMs, reachedMs()) - holdMs());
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
  private synchronized boolean pass(Decoded decoded, long readMs) {
    long nowMs = clock.unixMs();
    for (int frame = 0;
        frame < decoded.frames && options.shiftMs() == 0 && !declaresDrops();
        frame++) {
      // The second test holds for what was read before the clock was set back.
      if (!isEarly(decoded.frameMs[frame], nowMs) && !isEarly(readMs, nowMs)) {
        checkBacklog(decoded.frameMs[frame]);
        backlog.add(decoded.frameMs[frame], readMs);
      }
    }
    RecordBatch batch = decoded.batch;
    long monotonicMs = clock.monotonicMs();
    for (int row = 0; row < batch.size && !closed; row++) {
      if (queue.isFull()) {
        awaitRoom();
        nowMs = clock.unixMs();
      }
      batch.timeMs[row] += options.shiftMs();
      long behindMs = Math.min(Math.max(latestMs, passedMs), nowMs) - batch.timeMs[row];
      if (behindMs > 0 && behindMs <= MOST_DISORDER_MS) {
        disorder.add(behindMs, monotonicMs);
      }
      if (!closed && admit(batch.timeMs[row], nowMs)) {
        enqueue(batch, row, nowMs);
      }
    }
    if (decoded.skippedMs > 0 && !isEarly(decoded.skippedMs, nowMs)) {
      sawWriterAt(decoded.skippedMs);
    }
    if (decoded.accountedMs > accountedMs && !isEarly(decoded.accountedMs, nowMs)) {
      accountedMs = decoded.accountedMs;
      sawWriterAt(accountedMs);
    }
    behind = nowMs - Math.max(latestMs, passedMs) > delayMs;
    batch.size = 0;
    decoded.frames = 0;
    decoded.skippedMs = 0;
    decoded.accountedMs = 0;
    return !closed;
  }

  private void sawWriterAt(long timeMs) {
    closeGap(timeMs);
    passTo(timeMs - holdMs());
  }

  /** The switch seals an epoch as soon as it is given a record of the next. */
  private void enqueue(RecordBatch batch, int row, long nowMs) {
    long timeMs = batch.timeMs[row];
    long epoch = Epochs.at(timeMs);
    if (epoch > Epochs.at(latestMs)) {
      release();
    }
    boolean latest = epoch >= Epochs.at(latestMs);
    latestMs = Math.max(latestMs, timeMs);
    boolean waits =
        epoch > Epochs.at(Math.max(queuedMs, Math.max(passedMs, promisedMs)))
            && timeMs < Epochs.startMs(epoch) + holdMs()
            && (options.shiftMs() != 0 || timeMs <= nowMs + TimeBudget.CLOCK_ERROR_MS);
    if (latest && waits && !held.isFull()) {
      heldSinceMs = held.isEmpty() ? clock.monotonicMs() : heldSinceMs;
      held.add(batch, row);
      return;
    }
    if (latest) {
      release();
    }
    queuedMs = Math.max(queuedMs, timeMs);
    queue.add(batch, row);
  }

  private void release() {
    held.moveTo(queue);
    queuedMs = latestMs;
  }

  private boolean isEarly(long timeMs, long nowMs) {
    return options.shiftMs() == 0 && timeMs > nowMs + Collector.MAX_SKEW_MS;
  }

  /** Marks what a record's time shows to be lost, and says whether to keep the record. */
  private boolean admit(long timeMs, long nowMs) {
    if (isEarly(timeMs, nowMs)) {
      counters.add(Counter.RECORDS_EARLY);
      losses.gap(Counter.RECORDS_EARLY, Math.min(reachedMs(), nowMs), nowMs);
      return false;
    }
    if (Epochs.at(timeMs) < Epochs.at(promisedMs)) {
      // The writer buffers for longer than the delay, so the open epoch will be short too.
      counters.add(Counter.RECORDS_LATE);
      losses.gap(Counter.RECORDS_LATE, timeMs, promisedMs);
      return false;
    }
    if (Epochs.at(timeMs) < Epochs.at(queuedMs)) {
      // The switch takes the record that is ahead as proof that all these epochs are over.
      counters.add(Counter.RECORDS_LATE);
      losses.gap(Counter.RECORDS_LATE, timeMs, Epochs.startMs(Epochs.at(queuedMs)) - 1);
    }
    closeGap(timeMs);
    return true;
  }

  /** The capture has no frame between its last one and this time. */
  private void checkBacklog(long nextMs) {
    if (backlog.mayHaveDroppedBefore(nextMs)) {
      counters.add(Counter.CAPTURE_BACKLOGS);
      losses.gap(
          Counter.CAPTURE_BACKLOGS, backlog.lastMs(), Math.min(nextMs, backlog.lastReadMs()));
    }
  }

  private static String advice(Counter why) {
    return switch (why) {
      case RECORDS_EARLY ->
          "a record is stamped in the future; check the clock of whatever writes the pipe";
      case RECORDS_LATE ->
          "records are out of order across an epoch's close, or the writer holds them back; raise export_delay_ms";
      case PIPE_SILENCES ->
          "nothing shows that the writer has passed the epoch's end. It has stalled, or the link is quiet; write the pipe with 'highwater capture', or give it a frame a second and, in pcapng, statistics";
      case CAPTURE_BACKLOGS ->
          "the capture was held up for so long that its buffer may have overflowed; give tcpdump -s 160 -B 65536 and the filter inbound, and if its writer holds frames back, raise export_delay_ms";
      case CAPTURE_RESTARTS ->
          "the capture stopped and began again, and saw nothing meanwhile; see its own log";
      case FRAMES_FIELDS_CUT ->
          "long headers put ports or flags beyond the captured bytes, which widens the bounds of the queries that use those; raise the capture's -s, and its -B with it";
      case FRAMES_AMBIGUOUS ->
          "some frames can be read as two different packets, so bounds widen by those";
      case RECORDS_OVERSIZED, CARD_MERGES ->
          "the writer's card merges packets; write the pipe with 'highwater capture', or run 'ethtool -K CARD gro off lro off' there and restart this switch. If its packets really are so long, add 'max_packet_bytes: 9216' or its MTU. If it is virtual and merges nothing, add 'frames_are_plain: true'";
      case CAPTURE_DROPS -> "the capture says that it dropped packets; raise its buffer's size";
      case CARD_DROPS -> "the network card dropped packets; enlarge its ring with ethtool -G";
      case FRAMES_DAMAGED -> "frames are cut short within their headers; capture 160 bytes of each";
      case FRAMES_UNKNOWN_LINK ->
          "an interface's link type cannot be read; leave it out of the capture or of edge_interfaces";
      case FRAMES_WITHOUT_TIME -> "simple packet blocks have no time; write enhanced ones";
      default -> TraceSource.SKIPPED_SETS;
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
    release();
    lastEpoch = Epochs.at(reachedMs());
  }
}
