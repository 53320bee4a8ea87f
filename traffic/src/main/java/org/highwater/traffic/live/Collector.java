package org.highwater.traffic.live;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.export.ExportSink;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.live.Exporters.Exporter;
import org.jspecify.annotations.Nullable;

/**
 * Turns one router's exports, which come late, out of order or not at all, into epochs that are
 * each whole, short by a bounded amount, or known to be incomplete. It has no socket and no clock
 * of its own.
 *
 * <p>A flow is taken to have flowed evenly from its start to its end, and each epoch that it
 * touches gets its part. One epoch is <i>open</i> at a time. Its records go straight to the switch;
 * those of later epochs wait in the buffer, since the first of them would make the switch seal. The
 * open epoch is <i>finalized</i> once the export delay has passed and every exporter has been heard
 * since, because only an exporter's next sequence number shows that its last datagram was not lost.
 *
 * <p>A flow that an exporter still holds leaves no trace, so an epoch is complete only if the
 * exporter's active timeout is known: from the operator, from its options records, or from the
 * {@link ActiveTimeoutDetector}.
 *
 * <p>A listening thread calls {@link #accept} and {@link #drained}; the switch's calls the rest.
 */
public final class Collector {
  /** How far an exporter's clock may be ahead. Some exporters give times in whole seconds. */
  public static final int MAX_SKEW_MS = 1_000;

  /**
   * How long after the longest export delay a silent exporter is still waited for. One second was
   * too little for softflowd, which speaks every 2 s.
   */
  static final int SILENCE_GRACE_MS = 3_000;

  /**
   * A datagram that may have lain in the socket for longer has no usable time of arrival. This is
   * the error that clocks are allowed.
   */
  static final int MAX_UNREAD_MS = 250;

  /**
   * A delay that has followed a slow exporter stays so long after its last slow record. Chosen, not
   * measured: ten minutes.
   */
  private static final int RAISED_DELAY_MS = 600_000;

  /**
   * However late a record is, the switch tries again after this. It is twice the 30 minutes that
   * routers have as their longest default timeout.
   */
  private static final int LONGEST_ABSENCE_MS = 3_600_000;

  /** Records that the switch has not read after so long are of no use to any answer. */
  private static final int KEPT_MS = RecordBuffer.SPAN_MS / 2;

  private static final int SHORTEST_PACKET_BYTES = 20;

  private final CollectorSettings settings;
  private final Counters counters;
  private final Exporters exporters;
  private final RecordBuffer buffer;
  private final EpochLossTracker losses;
  private final LossLog log = new LossLog();
  private final ExportSink sink = new Sink();
  private long openEpoch;
  private long drainedMs;
  private long delayMs;
  private long raisedUntilMs;
  private long lastHeardMs;
  private long parts;

  // Of the datagram being read.
  private long nowMs;
  private long previousMs;
  private @Nullable Object sender;
  private @Nullable Exporter exporter;

  public Collector(CollectorSettings settings, Counters counters, long startMs) {
    this.settings = settings;
    this.counters = counters;
    RecordBatch scratch = new RecordBatch();
    exporters =
        new Exporters(id -> settings.protocol().newStream(id, settings.edges(), counters, scratch));
    buffer = new RecordBuffer(settings.bufferBytes());
    losses = new EpochLossTracker(Epochs.at(startMs));
    delayMs = settings.delayMs();
    openEpoch = Epochs.at(startMs - delayMs);
    drainedMs = startMs;
  }

  /** Whether this is one of its exporters. Any thread may ask. */
  public boolean allows(InetAddress from) {
    ByteBuffer address = ByteBuffer.wrap(from.getAddress());
    boolean v6 = address.remaining() == 16;
    long high = v6 ? address.getLong() : 0;
    long low = v6 ? address.getLong() : Integer.toUnsignedLong(address.getInt());
    for (Prefix prefix : settings.exporters()) {
      if (prefix.contains(v6, high, low)) {
        return true;
      }
    }
    return false;
  }

  public synchronized void accept(
      InetSocketAddress from, byte[] datagram, int length, long arrivalMs) {
    nowMs = arrivalMs;
    sender = from;
    if (!allows(from.getAddress())) {
      note(Counter.DATAGRAMS_NOT_ALLOWED);
      return;
    }
    dropUnread(arrivalMs);
    try {
      read(settings.protocol().identify(from, datagram, length), datagram, length);
    } catch (MalformedInputException damage) {
      sender = sender + ": byte " + damage.offset() + ": " + damage.getMessage();
      lose(Counter.DATAGRAMS_DAMAGED);
    }
  }

  /** Says that every datagram that arrived before this time has been accepted. */
  public synchronized void drained(long untilMs) {
    drainedMs = untilMs;
    dropUnread(untilMs);
    delayMs = untilMs < raisedUntilMs ? delayMs : settings.delayMs();
    while (untilMs >= dueMs()) {
      boolean allHeard =
          settings.trustSilence()
              ? exporters.anyCarriedTraffic()
              : exporters.allHeardSince(dueMs());
      StreamId unknown = exporterWithUnknownTimeout();
      if (!allHeard || unknown != null) {
        if (untilMs < Epochs.closeMs(openEpoch) + settings.longestDelayMs() + SILENCE_GRACE_MS) {
          return;
        }
        Counter why = allHeard ? Counter.EXPORTER_TIMEOUT_UNKNOWN : Counter.EXPORTER_SILENCES;
        counters.add(why);
        log.note(why, allHeard ? unknown : "an exporter", untilMs);
        losses.markIncomplete(openEpoch, openEpoch, why);
      }
      openEpoch++;
    }
  }

  /** Null if there is none, or if the open epoch is lost anyway and so need not wait for it. */
  private @Nullable StreamId exporterWithUnknownTimeout() {
    if (settings.timeoutStated() || losses.gap(openEpoch) != null) {
      return null;
    }
    return exporters.withUnknownTimeout(
        settings.trustSilence() ? Long.MIN_VALUE : dueMs() - Exporters.GONE_AFTER_MS);
  }

  /** Gives records in the order of their epochs, and roughly in time order within one. */
  public synchronized void poll(RecordBatch batch) {
    buffer.poll(Epochs.closeMs(openEpoch), batch);
  }

  /**
   * Within the open epoch this follows the last datagram, so that the switch of a quiet router is
   * not taken to be behind. It reaches the close only when the epoch is finalized.
   */
  public synchronized long completeUntilMs() {
    long heardMs = Math.min(lastHeardMs - delayMs, Epochs.closeMs(openEpoch) - 1);
    return Math.min(Math.max(Epochs.startMs(openEpoch), heardMs), buffer.earliestMs());
  }

  public synchronized boolean isComplete(long epoch) {
    return epoch < openEpoch && losses.gap(epoch) == null;
  }

  /** Why a finalized epoch is not complete, and what an operator can do about it. */
  public synchronized String problem(long epoch) {
    Counter gap = losses.gap(epoch);
    return gap == null ? "" : log.line(gap);
  }

  public synchronized InputSampling sampling(long epoch) {
    return losses.sampling(epoch, settings.largestPacketBytes());
  }

  /** How long after an epoch's close it waits for records at present. */
  public synchronized long delayMs() {
    return delayMs;
  }

  public synchronized long bufferedBytes() {
    return buffer.usedBytes();
  }

  public synchronized long bufferLimitBytes() {
    return buffer.limitBytes();
  }

  private long dueMs() {
    return Epochs.closeMs(openEpoch) + delayMs;
  }

  /** Keeps the buffer's times within its span, if the switch or the listener has stood still. */
  private void dropUnread(long timeMs) {
    long oldest = Epochs.at(timeMs - KEPT_MS);
    if (openEpoch < oldest || buffer.earliestMs() < Epochs.startMs(oldest)) {
      buffer.dropBefore(Epochs.startMs(oldest));
      losses.markIncompleteThrough(oldest - 1, Counter.LISTENER_STALLS);
      openEpoch = Math.max(openEpoch, oldest);
    }
  }

  private void read(StreamId id, byte[] datagram, int length) {
    sender = id;
    exporter = exporters.find(id, nowMs);
    if (exporter == null) {
      lose(Counter.DATAGRAMS_TOO_MANY_EXPORTERS);
      return;
    }
    previousMs = exporter.heardMs;
    exporter.heardMs = nowMs;
    exporter.superseded = false;
    lastHeardMs = nowMs;
    if (exporter.stream.read(datagram, length, sink) && !exporter.carriesTraffic) {
      exporter.carriesTraffic = true;
      exporters.supersedeOthers(id);
      lose(Counter.EXPORTER_ARRIVALS);
    }
  }

  private void note(Counter why) {
    counters.add(why);
    log.note(why, sender, nowMs);
  }

  /** What was lost could have belonged to any epoch that is not yet finalized. */
  private void lose(Counter why) {
    note(why);
    long latestMs = nowMs + (settings.stampByArrival() ? 0 : MAX_SKEW_MS);
    losses.markIncomplete(openEpoch, Math.max(openEpoch, Epochs.at(latestMs)), why);
  }

  /** Waits longer from now on, if it may, for an exporter that holds traffic for this long. */
  private void extendDelayFor(long ageMs) {
    long neededMs = ageMs + MAX_SKEW_MS;
    if (neededMs > settings.delayMs() && neededMs <= settings.longestDelayMs()) {
      delayMs = Math.max(delayMs, neededMs);
      raisedUntilMs = nowMs + RAISED_DELAY_MS;
    }
  }

  /**
   * The exporter holds traffic for longer than it can be waited for. Flows that it holds now will
   * come as late, so no epoch is complete until twice that time has passed without another.
   */
  private void rejectLateExporter(long ageMs) {
    requireNonNull(exporter).showedTimeout = false;
    counters.add(Counter.RECORDS_LATE);
    log.note(Counter.RECORDS_LATE, nowMs, () -> lateAdvice(ageMs));
    long untilMs = nowMs + Math.min(2 * ageMs, LONGEST_ABSENCE_MS);
    losses.markIncompleteThrough(Epochs.at(untilMs), Counter.RECORDS_LATE);
  }

  private String lateAdvice(long ageMs) {
    return String.format(
        Locale.ROOT,
        "%s: traffic is exported up to %.0f s after it flowed, and at most %.0f s can be waited for."
            + " Set the exporter's active and inactive timeouts to 15 s or less, check its clock,"
            + " and leave export_delay_ms unset",
        sender,
        ageMs / 1000.0,
        settings.longestDelayMs() / 1000.0);
  }

  private long arrivalMs() {
    if (nowMs - drainedMs > MAX_UNREAD_MS && Epochs.at(nowMs) != Epochs.at(drainedMs)) {
      lose(Counter.LISTENER_STALLS);
    }
    return nowMs;
  }

  private void take(RecordBatch one, long endMs, long durationMs, int statedRate) {
    int rate = statedRate == ExportSink.UNSTATED_RATE ? settings.samplingRate() : statedRate;
    Counter fault = fault(one, endMs, rate);
    if (fault != null) {
      if (fault == Counter.RECORDS_SAMPLING_NOT_ALLOWED) {
        log.noteSamplingNotAllowed(sender, rate, nowMs);
      }
      lose(fault);
      if (fault == Counter.RECORDS_EARLY && endMs - nowMs < Exporters.GONE_AFTER_MS) {
        losses.markIncomplete(Epochs.at(endMs), Epochs.at(endMs), fault);
      }
      return;
    }
    long startMs = endMs - durationMs;
    extendDelayFor(nowMs - startMs);
    if (!requireNonNull(exporter).showedTimeout && nowMs - startMs <= delayMs) {
      exporter.showedTimeout = exporter.detector.observe(one, startMs, endMs);
    }
    if (Epochs.at(startMs) < openEpoch) {
      if (nowMs - startMs > delayMs) {
        rejectLateExporter(nowMs - startMs);
      } else {
        counters.add(Counter.RECORDS_LATE);
        losses.markIncompleteThrough(openEpoch - 1, Counter.RECORDS_LATE);
      }
    }
    spread(one, startMs, endMs, rate);
  }

  private @Nullable Counter fault(RecordBatch one, long endMs, int rate) {
    if (endMs < 0) {
      return Counter.FRAMES_WITHOUT_TIME;
    }
    if (endMs > nowMs + MAX_SKEW_MS) {
      return Counter.RECORDS_EARLY;
    }
    if (rate < 1) {
      return Counter.RECORDS_UNKNOWN_RATE;
    }
    if (rate > 1 && settings.samplingRate() == 1) {
      return Counter.RECORDS_UNEXPECTEDLY_SAMPLED;
    }
    if (rate > settings.maxSamplingRate()) {
      return Counter.RECORDS_SAMPLING_NOT_ALLOWED;
    }
    long packets = one.packets[0];
    boolean oversized =
        packets > (Long.MAX_VALUE >> 16) / rate
            || (rate > 1 && one.bytes[0] > packets * settings.largestPacketBytes());
    return oversized ? Counter.RECORDS_OVERSIZED : null;
  }

  /** Gives each unfinalized epoch its part. The parts are whole numbers that add up exactly. */
  private void spread(RecordBatch one, long startMs, long endMs, int rate) {
    long longestPacket = one.bytes[0] - SHORTEST_PACKET_BYTES * (one.packets[0] - 1);
    boolean jumbo = rate > 1 && longestPacket > InputSampling.STANDARD_PACKET_BYTES;
    long packets = one.packets[0] * rate;
    long bytes = one.bytes[0] * rate;
    if (Epochs.at(startMs) == Epochs.at(endMs)) {
      hold(one, endMs, packets, bytes, rate, jumbo);
      return;
    }
    double durationMs = (double) (endMs - startMs);
    for (long fromMs = Math.max(startMs, Epochs.startMs(openEpoch)); fromMs < endMs; ) {
      long toMs = Math.min(endMs, Epochs.closeMs(Epochs.at(fromMs)));
      double from = (fromMs - startMs) / durationMs;
      double to = (toMs - startMs) / durationMs;
      // The switch paces its reports by the records' times, so the parts are scattered over theirs.
      long timeMs = fromMs + (++parts * 7_919) % (toMs - fromMs);
      hold(one, timeMs, part(packets, from, to), part(bytes, from, to), rate, jumbo);
      fromMs = toMs;
    }
  }

  private static long part(long count, double from, double to) {
    return Math.round(count * to) - Math.round(count * from);
  }

  private void hold(
      RecordBatch one, long timeMs, long packets, long bytes, int rate, boolean jumbo) {
    long epoch = Epochs.at(timeMs);
    if (epoch < openEpoch) {
      return;
    }
    losses.record(epoch, rate, jumbo ? bytes : 0);
    if (!buffer.offer(one, timeMs, packets, bytes, epoch > openEpoch)) {
      note(Counter.RECORDS_QUEUE_FULL);
      losses.markIncomplete(epoch, epoch, Counter.RECORDS_QUEUE_FULL);
    }
  }

  private final class Sink implements ExportSink {
    @Override
    public void flow(RecordBatch one, long durationMs, int statedRate) {
      requireNonNull(exporter).carriesFlows = true;
      if (durationMs == NO_TIME && one.packets[0] > 1) {
        lose(Counter.RECORDS_WITHOUT_START);
        return;
      }
      long endMs = settings.stampByArrival() ? arrivalMs() : one.timeMs[0];
      long longestMs =
          settings.longestRecordMs() > 0 ? settings.longestRecordMs() : LONGEST_ABSENCE_MS;
      take(one, endMs, Math.max(0, Math.min(durationMs, longestMs)), statedRate);
    }

    @Override
    public void packet(RecordBatch one, int statedRate) {
      take(one, arrivalMs(), 0, statedRate);
    }

    @Override
    public void lose(Counter why) {
      Collector.this.lose(why);
    }

    @Override
    public void loseSamples(Counter why, long samples) {
      counters.add(why);
      counters.add(Counter.SAMPLES_LOST, samples);
      losses.loseSamples(
          Math.max(openEpoch, Epochs.at(previousMs)), Epochs.at(nowMs), samples, why);
    }

    @Override
    public void timeout(long timeoutMs, boolean includesActive) {
      requireNonNull(exporter).statedTimeout = includesActive;
      extendDelayFor(timeoutMs);
      if (timeoutMs > delayMs) {
        rejectLateExporter(timeoutMs);
      }
    }
  }
}
