package org.highwater.traffic;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.export.PipeRecords;
import org.highwater.traffic.export.PipeSequences;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.live.LossLog;
import org.highwater.traffic.live.PipeInput;
import org.highwater.traffic.live.RecordQueue;
import org.highwater.traffic.live.UnknownFieldTracker;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A trace that is still being written, as by {@code tcpdump -U -w -}. Its records are nearly in
 * time order, so only an epoch's first are held back, and a full queue makes the writer wait.
 *
 * <p>An epoch is whole only on evidence that the writer has passed its end: a later record or
 * frame, or a {@link LocalCapture} that is waiting for packets. An empty pipe is none, since a
 * stalled writer leaves it empty too. The writer must also have lost nothing, as far as its stream
 * and the {@link CaptureBacklog} show.
 *
 * <p>Some evidence of a loss comes after the next epoch's first records: a straggler, or one of the
 * writer's own {@link LossCounts}. An epoch is <i>settled</i> only once that has had its time.
 *
 * <p>Unless its times are shifted, as for a replay, it is live: a record from the future is
 * dropped, because the switch would take it as proof that every epoch before it was idle.
 */
final class PipeSource implements RecordSource {
  private static final Logger LOG = LoggerFactory.getLogger(PipeSource.class);

  /**
   * A capture from several queues has packets out of order by less than this. Chosen by judgement:
   * it is a few of the scheduler's turns.
   */
  private static final int DISORDER_MS = 100;

  /**
   * An epoch is never settled sooner after its close. Chosen by judgement: the first answer stays
   * well in reach, even by a clock that is as slow as is allowed.
   */
  private static final int SETTLE_MS = 500;

  /** So long after its close an epoch is given up, just before no revision would take it. */
  private static final int GIVE_UP_MS = Epochs.LATE_REPORT_MS - 2_000;

  /** Drivers that read their card's counts by a timer do so every second or two. */
  private static final int CARD_LAG_MS = 2_000;

  /**
   * For so long after a card's last drop, seals wait for its driver, and miss the first answer. A
   * switch must be back in that within three epochs of the drop, which may be counted late.
   */
  private static final int CARD_SUSPECT_MS = 2 * Epochs.LENGTH_MS;

  /** Chosen by judgement: a card that drops again within this time is suspect for as long. */
  private static final int CARD_RELAPSE_MS = 60_000;

  /** Chosen by judgement: a look at a local capture reads three small files. */
  private static final int LOOK_MS = 100;

  /**
   * An exporter that was seen to sample, or to hold a flow over a close, is taken to do so for this
   * long, since neither shows in every epoch. A listener remembers a sampler for as long.
   */
  private static final int EXPORTER_MS = 600_000;

  /** Opening a named pipe waits for its writer, so the reading thread does it. */
  interface Opener {
    InputStream open() throws IOException;
  }

  /** What the reading thread has decoded, and not yet passed on. */
  private static final class Decoded {
    final RecordBatch batch = new RecordBatch();

    /** The times of captured frames, with or without a record. */
    final long[] frameMs = new long[RecordBatch.CAPACITY];

    /** Their lengths in the pipe. */
    final int[] frameBytes = new int[RecordBatch.CAPACITY];

    int frames;

    /** The time of the last frame that gave no record. */
    long skippedMs;
  }

  private final String name;
  private final SourceOptions options;
  private final int delayMs;
  private final Clock clock;
  private final Counters counters = new Counters();
  private final RecordQueue queue;

  /** The first records after a close, which wait for the last ones before it. */
  private final RecordQueue held;

  private final IncompleteEpochs losses = new IncompleteEpochs();
  private final UnknownFieldTracker fields = new UnknownFieldTracker();
  private final LossCounts lossCounts = new LossCounts();

  private final Disorder disorder = new Disorder(SETTLE_MS);
  private final LossLog log = new LossLog();

  private @Nullable PipeInput input;
  private PipeWriter writer = PipeWriter.UNSEEN;
  private CaptureBacklog backlog;
  private @Nullable TraceException failure;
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

  /** Something of an unknown time was skipped, and the writer has not shown its time since. */
  private @Nullable Counter openGap;

  private long sealedEpoch;

  // The card's count of drops, and when it was last read.
  private long cardDrops;
  private long cardReadMs;

  // On the monotonic clock.
  private long cardDroppedMs = Long.MIN_VALUE;
  private long cardSuspectMs;
  private long nextLookMs = Long.MIN_VALUE;

  /** For a pipe whose writer cannot be seen. */
  PipeSource(String name, Opener opener, SourceOptions options, int delayMs, Clock clock) {
    this(name, opener, () -> PipeWriter.UNSEEN, options, delayMs, clock);
  }

  /**
   * @param findWriter asked once the writer has begun
   */
  PipeSource(
      String name,
      Opener opener,
      Supplier<PipeWriter> findWriter,
      SourceOptions options,
      int delayMs,
      Clock clock) {
    this.name = name;
    this.options = options;
    this.delayMs = delayMs;
    this.clock = clock;
    this.queue = new RecordQueue(options.queueRecords());
    this.held = new RecordQueue(options.queueRecords());
    backlog = new CaptureBacklog(delayMs, writer);
    Thread reader = new Thread(() -> run(opener, findWriter), "traffic-pipe");
    // A read of a pipe cannot be interrupted.
    reader.setDaemon(true);
    reader.start();
  }

  @Override
  public synchronized void read(RecordBatch batch) {
    disorder.add(0, clock.monotonicMs());
    if (clock.monotonicMs() >= nextLookMs) {
      checkCard(clock.unixMs());
      checkSent(clock.unixMs());
    }
    if (!held.isEmpty()
        && clock.monotonicMs() - heldSinceMs >= holdMs()
        && requireNonNull(input).isDrainedFor(0)) {
      release();
    }
    queue.poll(batch);
    notifyAll();
    if (batch.size == 0 && failure != null) {
      throw failure;
    }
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
    long closeMs = Epochs.closeMs(Epochs.at(reachedMs()));
    if (!pipe.isDrainedFor(0)) {
      return passedMs;
    }
    if (quietMs < closeMs) {
      // This seals nothing, and keeps the switch of a quiet link from seeming to be behind.
      return Math.max(passedMs, quietMs);
    }
    if (pipe.isDrainedWhile(writer::isIdle)) {
      checkBacklog(nowMs);
      backlog.drained();
      passTo(quietMs);
    } else if (nowMs - GIVE_UP_MS >= closeMs) {
      long lostUntilMs = Epochs.startMs(Epochs.at(nowMs - GIVE_UP_MS));
      counters.add(Counter.PIPE_SILENCES);
      lose(Counter.PIPE_SILENCES, closeMs - 1, lostUntilMs - 1);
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
    checkCard(nowMs);
    checkSent(nowMs);
    if (!ended && nowMs < closeMs + GIVE_UP_MS) {
      return losses.gap(epoch) != null
          || (stragglersAreIn(closeMs, nowMs)
              && cardHasCounted(closeMs, nowMs)
              && lossCounts.havePassed(closeMs));
    }
    if (!lossCounts.havePassed(closeMs)) {
      counters.add(Counter.PIPE_SILENCES);
      lose(Counter.PIPE_SILENCES, closeMs - 1, closeMs - 1);
      lossCounts.giveUp(closeMs);
    }
    return true;
  }

  private void checkCard(long nowMs) {
    long drops = writer.cardDrops();
    if (drops > cardDrops) {
      counters.add(Counter.CARD_DROPS, drops - cardDrops);
      lose(Counter.CARD_DROPS, Math.max(0, cardReadMs - CARD_LAG_MS), nowMs);
      if (!isCardSuspect()) {
        boolean isRelapse = clock.monotonicMs() < cardDroppedMs + CARD_RELAPSE_MS;
        cardSuspectMs = isRelapse ? CARD_RELAPSE_MS : CARD_SUSPECT_MS;
      }
      cardDroppedMs = clock.monotonicMs();
    }
    cardDrops = drops;
    cardReadMs = nowMs;
  }

  private boolean cardHasCounted(long closeMs, long nowMs) {
    return !isCardSuspect() || nowMs > closeMs + CARD_LAG_MS;
  }

  private boolean isCardSuspect() {
    return clock.monotonicMs() < cardDroppedMs + cardSuspectMs;
  }

  private void checkSent(long nowMs) {
    OptionalLong sinceMs = backlog.lookAtSent(nowMs);
    nextLookMs = clock.monotonicMs() + Math.min(LOOK_MS, backlog.nextLookInMs());
    if (sinceMs.isPresent()) {
      counters.add(Counter.CAPTURE_BACKLOGS);
      lose(Counter.CAPTURE_BACKLOGS, sinceMs.getAsLong(), nowMs);
    }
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
    fields.clear();
    lossCounts.rewind();
    backlog = new CaptureBacklog(delayMs, writer);
    latestMs = 0;
    queuedMs = 0;
    passedMs = 0;
    promisedMs = 0;
    cardReadMs = clock.unixMs();
    firstEpoch = input == null ? Long.MAX_VALUE : Epochs.at(clock.unixMs());
    lastEpoch = lastEpoch == Long.MAX_VALUE ? lastEpoch : Long.MIN_VALUE;
    notifyAll();
    return true;
  }

  @Override
  public synchronized InputQuality quality(long epoch) {
    sealedEpoch = epoch;
    losses.forgetBefore(epoch - Epochs.LATE_REPORT_MS / Epochs.LENGTH_MS);
    boolean complete = epoch > firstEpoch && epoch < lastEpoch && losses.gap(epoch) == null;
    return new InputQuality(complete, InputSampling.NONE, fields.unknownIn(epoch));
  }

  @Override
  public synchronized int lackingFields() {
    return fields.lackingAt(sealedEpoch);
  }

  @Override
  public synchronized String problem() {
    Counter gap = losses.gap(sealedEpoch);
    return gap == null ? "the capture did not run for the whole epoch" : log.line(gap);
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

  private void run(Opener opener, Supplier<PipeWriter> findWriter) {
    Decoded decoded = new Decoded();
    TraceException problem = null;
    try (PipeInput pipe = new PipeInput(opener.open(), clock)) {
      try {
        decode(pipe, findWriter, decoded);
      } finally {
        pass(decoded, pipe.readMs());
      }
    } catch (MalformedInputException damage) {
      problem = new TraceException(name, damage.offset(), damage.getMessage());
    } catch (IOException | RuntimeException e) {
      problem = new TraceException(name, 0, "cannot be read: " + e);
    }
    end(problem);
  }

  private void decode(PipeInput pipe, Supplier<PipeWriter> findWriter, Decoded decoded)
      throws IOException {
    ReadBuffer window = new ReadBuffer(pipe, Long.MAX_VALUE);
    EdgeInterfaces edges = options.edges();
    StreamDecoder decoder = Traces.decoder(window, counters, edges);
    if (decoder == null) {
      return;
    }
    boolean live = options.shiftMs() == 0;
    if (decoder instanceof IpfixDecoder ipfix) {
      ipfix.checkSequences(new PipeSequences(edges, live ? new ExportedRecords() : null));
    }
    begin(pipe, findWriter.get());
    RecordBatch batch = decoded.batch;
    long offset = window.offset();
    for (int before = 0; decoder.step(batch); before = batch.size, offset = window.offset()) {
      long frameMs = decoder.frameMs();
      Counter gap = decoder.gap();
      if (frameMs != StreamDecoder.NO_FRAME) {
        decoded.frameBytes[decoded.frames] = (int) (window.offset() - offset);
        decoded.frameMs[decoded.frames++] = frameMs + options.shiftMs();
        decoded.skippedMs = batch.size == before ? frameMs + options.shiftMs() : decoded.skippedMs;
        if (gap != null) {
          loseFrame(gap, frameMs + options.shiftMs());
        } else if (live && decoder.cutFields() != UnknownFields.NONE) {
          loseFields(decoder.cutFields(), frameMs);
        }
      }
      boolean full = batch.isFull() || decoded.frames == decoded.frameMs.length;
      long counted = decoder.countedStream();
      boolean news = gap != null || counted != StreamDecoder.NO_STREAM;
      if ((full || news || !decoder.isStepBuffered()) && !pass(decoded, pipe.readMs())) {
        return;
      }
      if (gap == Counter.CAPTURE_RESTARTS) {
        if (live) {
          restart(findWriter.get());
        }
      } else if (gap != null && frameMs == StreamDecoder.NO_FRAME) {
        openGap(gap, counted);
      }
      if (counted != StreamDecoder.NO_STREAM) {
        count(counted, decoder instanceof IpfixDecoder);
      }
    }
  }

  private synchronized void begin(PipeInput pipe, PipeWriter found) {
    input = pipe;
    watch(found);
    firstEpoch = Epochs.at(clock.unixMs());
  }

  /**
   * Another capture has begun to write, so nothing was captured since the last one's last frame.
   */
  private synchronized void restart(PipeWriter found) {
    checkCard(clock.unixMs());
    watch(found);
    counters.add(Counter.CAPTURE_RESTARTS);
    // The new writer may be seen idle before its first frame, which says nothing of earlier times.
    lose(
        Counter.CAPTURE_RESTARTS,
        Math.max(0, reachedMs() - holdMs()),
        Math.max(reachedMs(), clock.unixMs()));
    openGap = Counter.CAPTURE_RESTARTS;
  }

  private void watch(PipeWriter found) {
    writer = found;
    cardDrops = writer.cardDrops();
    cardReadMs = clock.unixMs();
    backlog = new CaptureBacklog(delayMs, writer);
  }

  private synchronized void loseFields(int cut, long timeMs) {
    long nowMs = clock.unixMs();
    counters.add(Counter.FRAMES_FIELDS_CUT);
    log.note(
        Counter.FRAMES_FIELDS_CUT, nowMs, () -> name + ": " + advice(Counter.FRAMES_FIELDS_CUT));
    fields.cut(Epochs.at(notEarly(timeMs)), cut);
  }

  /** A record from the future is dropped, and costs the present epoch. */
  private long notEarly(long timeMs) {
    return isEarly(timeMs, clock.unixMs()) ? clock.unixMs() : timeMs;
  }

  /** Takes what live IPFIX shows that only a listener could count rightly. */
  private final class ExportedRecords implements PipeRecords.Findings {
    @Override
    public void sampled() {
      synchronized (PipeSource.this) {
        needListener(Math.min(reachedMs(), clock.unixMs()), clock.unixMs() + EXPORTER_MS);
      }
    }

    @Override
    public void notOneWayIn(long endMs) {
      synchronized (PipeSource.this) {
        needListener(notEarly(endMs), notEarly(endMs));
      }
    }

    @Override
    public void flow(long statedEndMs, long durationMs, long header, long packets, int absent) {
      synchronized (PipeSource.this) {
        long endMs = notEarly(statedEndMs);
        // A record without a duration is a train of like packets, as in a trace.
        fields.flow(Epochs.at(endMs), header, absent, durationMs > 0 && packets > 1);
        if (Epochs.at(endMs - durationMs) != Epochs.at(endMs)) {
          needListener(endMs - durationMs, endMs + EXPORTER_MS);
        }
      }
    }

    private void needListener(long fromMs, long untilMs) {
      counters.add(Counter.RECORDS_NEED_LISTENER);
      lose(Counter.RECORDS_NEED_LISTENER, fromMs, untilMs);
    }
  }

  private synchronized void loseFrame(Counter why, long timeMs) {
    long untilMs = notEarly(timeMs);
    lose(why, why == Counter.CAPTURE_DROPS ? 0 : untilMs, untilMs);
  }

  private synchronized void openGap(Counter why, long stream) {
    long fromMs =
        switch (why) {
          case CAPTURE_DROPS -> 0;
          case SEQUENCE_GAPS -> lossCounts.passedMs(stream) - holdMs();
          default -> reachedMs();
        };
    lose(why, Math.max(0, fromMs), reachedMs());
    openGap = why;
  }

  /** A replay is read ahead of its time, and waits for no count. */
  private synchronized void count(long stream, boolean domain) {
    lossCounts.heard(stream, reachedMs(), clock.monotonicMs(), domain, options.shiftMs() == 0);
  }

  private void closeGap(long timeMs) {
    if (openGap != null) {
      lose(openGap, reachedMs(), timeMs);
      openGap = null;
    }
  }

  /** Returns false once the source is closed. */
  private synchronized boolean pass(Decoded decoded, long readMs) {
    long nowMs = clock.unixMs();
    for (int frame = 0; frame < decoded.frames && options.shiftMs() == 0; frame++) {
      // The second test holds for what was read before the clock was set back.
      if (!isEarly(decoded.frameMs[frame], nowMs) && !isEarly(readMs, nowMs)) {
        checkBacklog(decoded.frameMs[frame]);
        backlog.add(decoded.frameMs[frame], decoded.frameBytes[frame], readMs);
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
      if (options.shiftMs() == 0) {
        batch.header[row] = Header.withoutFalsePorts(batch.header[row]);
      }
      long behindMs = Math.min(Math.max(latestMs, passedMs), nowMs) - batch.timeMs[row];
      if (behindMs > 0 && behindMs <= SourceOptions.MAX_EXPORT_DELAY_MS) {
        disorder.add(behindMs, monotonicMs);
      }
      if (!closed && admit(batch.timeMs[row], nowMs)) {
        enqueue(batch, row, nowMs);
      }
    }
    if (decoded.skippedMs > 0 && !isEarly(decoded.skippedMs, nowMs)) {
      closeGap(decoded.skippedMs);
      passTo(decoded.skippedMs - holdMs());
    }
    behind = nowMs - Math.max(latestMs, passedMs) > delayMs;
    batch.size = 0;
    decoded.frames = 0;
    decoded.skippedMs = 0;
    return !closed;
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
      lose(Counter.RECORDS_EARLY, Math.min(reachedMs(), nowMs), nowMs);
      return false;
    }
    if (Epochs.at(timeMs) < Epochs.at(promisedMs)) {
      // The writer buffers for longer than the delay, so the open epoch will be short too.
      counters.add(Counter.RECORDS_LATE);
      lose(Counter.RECORDS_LATE, timeMs, promisedMs);
      return false;
    }
    if (Epochs.at(timeMs) < Epochs.at(queuedMs)) {
      // The switch takes the record that is ahead as proof that all these epochs are over.
      lose(Counter.RECORDS_LATE, timeMs, Epochs.startMs(Epochs.at(queuedMs)) - 1);
    }
    closeGap(timeMs);
    return true;
  }

  /** The capture has no frame between its last one and this time. */
  private void checkBacklog(long nextMs) {
    if (backlog.mayHaveDroppedBefore(nextMs)) {
      counters.add(Counter.CAPTURE_BACKLOGS);
      lose(Counter.CAPTURE_BACKLOGS, backlog.lastMs(), Math.min(nextMs, backlog.lastReadMs()));
    }
  }

  private void lose(Counter why, long fromMs, long untilMs) {
    losses.mark(fromMs, untilMs, why);
    log.note(why, clock.unixMs(), () -> name + ": " + advice(why));
  }

  private static String advice(Counter why) {
    return switch (why) {
      case RECORDS_EARLY ->
          "a record is stamped in the future; check the clock of whatever writes the pipe";
      case RECORDS_LATE ->
          "records are out of order across an epoch's close, or the writer holds them back; raise export_delay_ms";
      case PIPE_SILENCES ->
          "nothing shows that the writer, or one of its observation domains, has passed the epoch's end. It has stalled, or the link is quiet; give it a frame a second";
      case SEQUENCE_GAPS ->
          "the sequence numbers of IPFIX show that records were lost or repeated before the pipe";
      case CAPTURE_BACKLOGS ->
          "the capture was held up for so long that its buffer may have overflowed; give tcpdump -s 160 -B 65536 and the filter inbound, and if its writer holds frames back, raise export_delay_ms";
      case CAPTURE_RESTARTS -> "the capture stopped and began again, and saw nothing meanwhile";
      case FRAMES_FIELDS_CUT ->
          "long headers put ports or flags beyond the captured bytes, so this switch is missing from the queries that use those; raise the capture's -s, and its -B with it";
      case RECORDS_NEED_LISTENER ->
          "records are sampled, count both directions, were seen on egress, or span an epoch's close; send these exports to a listener (ipfix://) in place of a pipe";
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
  private synchronized void end(@Nullable TraceException problem) {
    release();
    failure = problem;
    lastEpoch = Epochs.at(reachedMs());
    if (problem == null && !closed) {
      LOG.warn("{} has ended; this switch contributes to no further epoch", name);
    }
  }
}
