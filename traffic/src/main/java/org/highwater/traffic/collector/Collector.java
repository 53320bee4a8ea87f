package org.highwater.traffic.collector;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.highwater.core.flow.HeldTraffic;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.capture.MiscountedFrames;
import org.highwater.traffic.collector.Exporters.Exporter;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.export.Protocol;
import org.highwater.traffic.export.StreamId;
import org.highwater.traffic.live.OpenEpochs;
import org.jspecify.annotations.Nullable;

/**
 * Turns one router's exports, which come late, out of order or not at all, into epochs that are
 * each whole, short by a bounded amount, or known to be incomplete. It has no socket and no clock
 * of its own.
 *
 * <p>The first open epoch is <i>finalized</i> once the export delay has passed. It is complete only
 * on evidence from the {@link StreamIntake} of every stream that has carried traffic, before a
 * restart too. Those must be saved ({@link KnownStreams}), unless their number is stated.
 *
 * <p>A listening thread calls {@link #accept} and {@link #drained}; the switch's calls the rest.
 */
public final class Collector {
  /** How far an exporter's clock may be ahead. Some exporters give times in whole seconds. */
  public static final int MAX_SKEW_MS = 1_000;

  /** How long before its arrival a header of flows may be stamped. */
  public static final int MAX_HEADER_AGE_MS =
      StreamIntake.HEADER_ERROR_MS + FlowIntake.LONGEST_TRANSIT_MS;

  /**
   * A datagram that may have lain in the socket for longer has no usable time of arrival. This is
   * the error that clocks are allowed.
   */
  static final int MAX_UNREAD_MS = 250;

  private final CollectorSettings settings;
  private final Router router;
  private final OpenEpochs epochs;
  private final Exporters exporters;
  private final KnownStreams known;
  private long drainedMs;
  private long lastHeardMs;
  private Consumer<InetSocketAddress> onNewSender = unused -> {};

  public Collector(CollectorSettings settings, Counters counters, long startMs) {
    this(settings, new KnownStreams(), counters, startMs);
  }

  public Collector(
      CollectorSettings settings, KnownStreams known, Counters counters, long startMs) {
    this.known = known;
    this.settings = settings;
    router = new Router(settings, counters, startMs);
    epochs = router.epochs;
    exporters = new Exporters(router);
    known.get().entrySet().stream()
        .filter(each -> allows(each.getKey().sender()))
        .forEach(each -> exporters.remember(each.getKey(), each.getValue(), startMs));
    if (!known.get().isEmpty()) {
      router.believedRate.followsAnEarlierRun();
    }
    drainedMs = startMs;
  }

  /** The addresses that it takes datagrams from. */
  public List<Prefix> exporters() {
    return settings.exporters();
  }

  public static Prefix prefixOf(InetAddress sender) {
    ByteBuffer address = ByteBuffer.wrap(sender.getAddress());
    return address.remaining() == 16
        ? new Prefix(true, address.getLong(), address.getLong(), 128)
        : new Prefix(false, 0, Integer.toUnsignedLong(address.getInt()), 32);
  }

  private boolean allows(InetAddress from) {
    Prefix address = prefixOf(from);
    for (Prefix prefix : settings.exporters()) {
      if (prefix.contains(address.v6(), address.high(), address.low())) {
        return true;
      }
    }
    return false;
  }

  /** Takes a datagram that arrived after a later time than {@link #drained} was last told. */
  public synchronized void accept(
      InetSocketAddress from, byte[] datagram, int length, long afterMs, long arrivalMs) {
    drainedMs = Math.max(drainedMs, Math.min(afterMs, arrivalMs));
    accept(from, datagram, length, arrivalMs);
  }

  public synchronized void accept(
      InetSocketAddress from, byte[] datagram, int length, long arrivalMs) {
    if (!allows(from.getAddress())) {
      router.note(Counter.DATAGRAMS_NOT_ALLOWED, from, arrivalMs);
      return;
    }
    checkOwnClock(arrivalMs);
    epochs.dropUnread(arrivalMs);
    Object sender = from;
    try {
      StreamId id = settings.protocol().identify(from, datagram, length);
      sender = id;
      Exporter exporter = exporters.find(id, datagram, arrivalMs);
      if (exporter == null) {
        router.lose(Counter.DATAGRAMS_TOO_MANY_EXPORTERS, id, arrivalMs);
      } else {
        read(exporter, from, datagram, length, arrivalMs);
      }
    } catch (MalformedInputException damage) {
      String where = sender + ": byte " + damage.offset() + ": " + damage.getMessage();
      router.lose(Counter.DATAGRAMS_DAMAGED, where, arrivalMs);
    }
  }

  private void read(
      Exporter exporter, InetSocketAddress from, byte[] datagram, int length, long nowMs) {
    Arrival arrival = new Arrival(Math.min(drainedMs, nowMs), nowMs, exporter.heardMs());
    exporter.intake.begin(arrival);
    lastHeardMs = nowMs;
    // An sFlow agent is the same stream after a restart, but another process on another port.
    boolean moved = router.isProbe && !from.equals(exporter.sentFrom);
    exporter.sentFrom = from;
    boolean changed = exporter.superseded || exporter.remembered;
    if (exporter.superseded) {
      exporters.revive(exporter);
    }
    if (exporter.remembered) {
      exporter.remembered = false;
      exporter.stream.resume(HexFormat.of().parseHex(exporter.preamble), datagram);
      router.lose(Counter.EXPORTER_ARRIVALS, exporter.id, nowMs);
    }
    byte[] preamble = exporter.stream.preamble();
    if (exporter.stream.read(datagram, length, exporter.intake)) {
      exporters.carriedTraffic(exporter, nowMs);
    }
    if (exporter.heardTraffic && !exporter.carriesTraffic) {
      exporters.arrive(exporter, nowMs);
      changed = true;
    }
    if (changed || moved) {
      onNewSender.accept(from);
    }
    if (changed || !Arrays.equals(preamble, exporter.stream.preamble())) {
      exporter.preamble = HexFormat.of().formatHex(exporter.stream.preamble());
      known.set(exporters.allAwaited(nowMs));
    }
    if (exporter.carriesTraffic) {
      exporter.intake.end();
    }
  }

  /** Sets who is told where each stream sends from, when it begins to carry traffic. */
  public synchronized void onNewSender(Consumer<InetSocketAddress> listener) {
    onNewSender = listener;
  }

  /** Says that an exporter is softflowd or pmacct on this host. */
  public synchronized void recognizeProbe(boolean isSoftflowd) {
    router.recognizeProbe(isSoftflowd);
  }

  /** Says that an exporter has just lost packets, which any flow that it holds may lack. */
  public synchronized void lostBeforeExport(Counter why, long nowMs) {
    router.counters.add(why);
    router.log.note(
        why,
        nowMs,
        () ->
            switch (why) {
              case CARDS_STACKED ->
                  "the probe captures on 'any', so it counts a packet again at each card that it passes. Have it name one card, or use 'from: capture://CARD' in its place";
              case CARD_MERGES ->
                  "the probe's card merges packets, which it counts as one. Run 'ethtool -K CARD gro off lro off' for it and any card beneath it, or use 'from: capture://CARD' in its place";
              default ->
                  "the probe on this host may have dropped packets. Enlarge its buffer and its card's, or use 'from: capture://CARD' in its place";
            });
    epochs.markIncompleteUntil(nowMs + router.delay.ms(), why);
  }

  /** Takes the frames that have passed a local probe's cards since the last call for it. */
  public synchronized void miscounted(
      InetSocketAddress sender, Map<MiscountedFrames.Kind, Long> frames, long nowMs) {
    router.watchedProbes.take(sender, frames, nowMs);
    if (frames.containsKey(MiscountedFrames.Kind.MUCH_LONGER)) {
      epochs.markIncompleteUntil(nowMs + router.delay.ms(), Counter.FRAMES_MISCOUNTED);
    }
    if (frames.keySet().stream().anyMatch(kind -> kind != MiscountedFrames.Kind.ANY)) {
      router.note(Counter.FRAMES_MISCOUNTED, sender, nowMs);
    }
  }

  /** Says that every datagram that arrived before this time has been accepted. */
  public synchronized void drained(long untilMs) {
    checkOwnClock(untilMs);
    if (Epochs.at(untilMs) != Epochs.at(drainedMs)
        && !exporters.allAwaited(untilMs).equals(known.get())) {
      known.set(exporters.allAwaited(untilMs));
    }
    drainedMs = untilMs;
    epochs.dropUnread(untilMs);
    router.delay.relax(untilMs, exporters::longestHoldMs);
    while (untilMs >= router.dueMs() && judgeFirstEpoch()) {
      epochs.finalizeFirst();
      known.retry();
    }
  }

  /** Decides whether the first open epoch, which is due, is complete. False if it must wait. */
  private boolean judgeFirstEpoch() {
    long epoch = epochs.first();
    if (exporters.retireReplaced(Epochs.startMs(epoch))) {
      known.set(exporters.allAwaited(drainedMs));
    }
    Counter gap = epochs.losses().gap(epoch);
    if (gap == null && Epochs.startMs(epoch) <= router.holdsTooLongUntilMs) {
      gap = Counter.RECORDS_LATE;
    } else if (gap == null) {
      Doubt doubt = doubt();
      if (doubt == null
          && exporters.awaited().anyMatch(each -> each.intake.expectsMore(drainedMs))) {
        return false;
      }
      doubt = doubt == null ? router.unmonitoredIngress() : doubt;
      if (doubt == null) {
        router.believedRate.completed(epoch, epochs.losses().latestEndMs(epoch));
        return true;
      }
      if (drainedMs < Epochs.closeMs(epoch) + doubt.patienceMs()) {
        return false;
      }
      gap = doubt.why();
      router.note(gap, doubt.about(), drainedMs);
    }
    epochs.losses().markIncomplete(epoch, epoch, gap);
    if (isOverdueAtWatchedProbes(epoch) && router.watchedProbes.boundIfQuiet(epoch)) {
      epochs.losses().boundOtherwise(epoch);
    }
    return true;
  }

  /** softflowd is handed its frames in whole blocks, which take minutes to fill on a quiet link. */
  private boolean isOverdueAtWatchedProbes(long epoch) {
    return settings.protocol() == Protocol.FLOWS
        && !sampling(epoch).isSampled()
        && epochs.losses().isOnlyOverdue(epoch)
        && (known.areKept() || settings.streams() > 0)
        && exporters.awaited().count() == Math.max(1, settings.streams())
        && exporters.awaited().allMatch(this::isWatched);
  }

  /** The evidence that the first open epoch still lacks; null if it has all. */
  private @Nullable Doubt doubt() {
    long patienceMs = router.delay.patienceMs();
    if (settings.streams() > 1 && exporters.awaited().count() < settings.streams()) {
      return new Doubt(Counter.EXPORTER_SILENCES, "one of the stated streams", patienceMs);
    }
    long carrying = exporters.carryingTrafficSince(Epochs.startMs(epochs.first()));
    if (settings.streams() > 0 && carrying > settings.streams()) {
      return new Doubt(
          Counter.EXPORTER_STREAMS_EXCEEDED, "'streams: " + carrying + "' would fit", 0);
    }
    Doubt silence = firstDoubt(intake -> intake.silence(drainedMs));
    if (silence != null) {
      return silence;
    }
    if (exporters.awaited().noneMatch(each -> each.heardTraffic)) {
      return new Doubt(Counter.EXPORTER_SILENCES, "an exporter", patienceMs);
    }
    if (!known.areKept() && known.get().size() > settings.streams()) {
      return new Doubt(Counter.STREAMS_NOT_SAVED, known, patienceMs);
    }
    String unmatched = router.edgePorts.unmatched(epochs.first());
    if (unmatched != null) {
      return new Doubt(Counter.EDGE_INTERFACES_UNMATCHED, unmatched, patienceMs);
    }
    Doubt losing = router.declaredLosses.doubt(drainedMs);
    Doubt ofExports = losing != null ? losing : firstDoubt(intake -> intake.doubt(drainedMs));
    return ofExports != null ? ofExports : unwatchedProbe();
  }

  /** Whether it is a local probe whose cards were watched all through the first open epoch. */
  private boolean isWatched(Exporter exporter) {
    return exporter.sentFrom != null
        && router.watchedProbes.covers(exporter.sentFrom, epochs.first());
  }

  private @Nullable Doubt unwatchedProbe() {
    return exporters
        .awaited()
        .filter(each -> router.isProbe || each.stream.comesFromProbe())
        .filter(each -> !isWatched(each))
        .map(each -> new Doubt(Counter.FRAMES_UNWATCHED, each.id, router.delay.patienceMs()))
        .findFirst()
        .orElse(null);
  }

  private @Nullable Doubt firstDoubt(Function<StreamIntake, @Nullable Doubt> question) {
    return exporters
        .awaited()
        .map(each -> question.apply(each.intake))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Says that this host's clock has been stepped, so that arrivals were stamped wrongly. */
  public synchronized void clockStepped(long fromMs, long toMs) {
    router.note(Counter.LISTENER_CLOCK_STEPS, "the listener", toMs);
    epochs.markIncompleteUntil(Math.max(fromMs, toMs), Counter.LISTENER_CLOCK_STEPS);
    drainedMs = Math.min(drainedMs, toMs);
  }

  private void checkOwnClock(long timeMs) {
    if (timeMs < drainedMs - MAX_UNREAD_MS) {
      clockStepped(drainedMs, timeMs);
    }
  }

  /** Gives records in the order of their epochs, and roughly in time order within one. */
  public synchronized void poll(RecordBatch batch) {
    epochs.poll(batch);
  }

  /**
   * Within the open epoch this follows the last datagram, so that the switch of a quiet router is
   * not taken to be behind. It reaches the close only when the epoch is finalized.
   */
  public synchronized long completeUntilMs() {
    long heardMs = Math.min(lastHeardMs - router.delay.ms(), Epochs.closeMs(epochs.first()) - 1);
    return Math.min(Math.max(Epochs.startMs(epochs.first()), heardMs), epochs.earliestUnreadMs());
  }

  public synchronized boolean isComplete(long epoch) {
    return epoch < epochs.first() && epochs.losses().gap(epoch) == null;
  }

  /**
   * Whether nothing shows that an open epoch's records may overstate its traffic, as after a
   * hold-up. Lost samples do no harm.
   */
  public synchronized boolean isSoundSoFar(long epoch) {
    return exporters.awaited().noneMatch(each -> each.intake.mayBeSendingBacklog(drainedMs))
        && !epochs.losses().isMarkedIncomplete(epoch);
  }

  /** Why a finalized epoch is not complete, and what an operator can do about it. */
  public synchronized String problem(long epoch) {
    Counter gap = epochs.losses().gap(epoch);
    return gap == null ? "" : router.log.line(gap);
  }

  public synchronized InputSampling sampling(long epoch) {
    return epochs.losses().sampling(epoch, settings.largestPacketBytes());
  }

  public synchronized InputLoss countedLoss(long epoch) {
    return epochs
        .countedLoss(epoch)
        .plus(epochs.fields().partlyReadIn(epoch, sampling(epoch)))
        .plus(epochs.losses().unplacedParts(epoch, sampling(epoch)))
        .plus(epochs.losses().unsampledLoss(epoch, settings.largestPacketBytes()));
  }

  public synchronized int unknownFields(long epoch) {
    return epochs.fields().unknownIn(epoch);
  }

  public synchronized int lackingFields() {
    return epochs.fields().lackingAt(epochs.first());
  }

  /** How long after an epoch's close it waits for records at present. */
  public synchronized long delayMs() {
    return router.delay.ms();
  }

  public synchronized HeldTraffic heldTraffic() {
    return epochs.heldTraffic();
  }

  public synchronized long bufferedBytes() {
    return epochs.bufferedBytes();
  }

  public synchronized long bufferLimitBytes() {
    return epochs.bufferLimitBytes();
  }
}
