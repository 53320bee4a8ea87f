package org.highwater.traffic.collector;

import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.export.EarlierRates;
import org.highwater.traffic.export.ExportStream;
import org.highwater.traffic.export.Protocol;
import org.highwater.traffic.export.StreamId;
import org.jspecify.annotations.Nullable;

/**
 * The streams that a listener hears, and what each has shown. One that has carried traffic is
 * waited for until another takes its place, since a dead line card sounds like an idle one.
 */
final class Exporters {
  /** Begins a saved stream whose router states rates. No preamble or memo of losses begins so. */
  private static final Pattern RATES_MEMO = Pattern.compile("04(\\p{XDigit}{8})");

  /** Chosen, not measured: a large router has a few streams for each of about 20 line cards. */
  static final int MAX_STREAMS = 64;

  /**
   * One that is not waited for makes room after this. It is four times the longest usual timeout.
   */
  static final int GONE_AFTER_MS = 60_000;

  static final class Exporter {
    final StreamId id;
    final ExportStream stream;
    final StreamIntake intake;

    /** A stream of nothing but options or counters is not waited for. */
    boolean carriesTraffic;

    /** It is known from before the switch started, and has not been heard since. */
    boolean remembered;

    /** Its traffic since the switch started has shown what it exports, and how it samples. */
    boolean heardTraffic;

    /** The {@link ExportStream#preamble} in hex, as it was last saved. */
    String preamble = "";

    /** Whether it has been silent since a stream from another port took its place. */
    boolean superseded;

    // The listener's count of datagrams at its first traffic, and when it was last heard.
    private long firstDatagram;
    private long lastDatagram;

    // The same count at its last traffic, and when that was read.
    private long lastTrafficDatagram;
    private long lastTrafficMs = Long.MIN_VALUE;

    private long firstHeardMs;

    /** Of its last datagram. */
    @Nullable InetSocketAddress sentFrom;

    private Exporter(StreamId id, ExportStream stream, StreamIntake intake) {
      this.id = id;
      this.stream = stream;
      this.intake = intake;
    }

    /** Its last datagram arrived no earlier than this, though it may have been read much later. */
    long heardMs() {
      return intake.earliestArrivalMs();
    }

    private boolean isAwaited() {
      return carriesTraffic && !superseded;
    }
  }

  private final Map<StreamId, Exporter> byId = new HashMap<>();
  private final RecordBatch scratch = new RecordBatch();
  private final Router router;
  private long datagrams;

  /** That count when a stream of traffic was last superseded. */
  private long lastMoveDatagram;

  Exporters(Router router) {
    this.router = router;
    router.declaredLosses.followMoves(this::hasMovedTo);
  }

  /**
   * A router may send options from a port of their own, so a stream without traffic has moved only
   * if some traffic has moved since it was heard, and none is awaited from its port.
   */
  private boolean hasMovedTo(StreamId from, StreamId to) {
    if (!from.differsOnlyInPort(to)) {
      return false;
    }
    Exporter left = byId.get(from);
    Exporter taken = byId.get(to);
    if (left == null || taken == null) {
      return taken != null;
    }
    return taken.lastDatagram > left.lastDatagram
        && (left.superseded
            || (lastMoveDatagram > left.lastDatagram
                && awaited().noneMatch(each -> Objects.equals(each.sentFrom, left.sentFrom))));
  }

  /** Waits for a stream that carried traffic before the switch started. */
  void remember(StreamId id, String saved, long nowMs) {
    if (byId.size() < MAX_STREAMS) {
      Exporter exporter = newExporter(id);
      exporter.carriesTraffic = true;
      exporter.remembered = true;
      Matcher rates = RATES_MEMO.matcher(saved);
      String rest = saved;
      if (rates.lookingAt()) {
        exporter.stream.recall(new EarlierRates(HexFormat.fromHexDigits(rates.group(1))));
        rest = saved.substring(rates.end());
      }
      exporter.preamble = router.declaredLosses.recall(rest, nowMs) ? "" : rest;
      byId.put(id, exporter);
    }
  }

  private Exporter newExporter(StreamId id) {
    Protocol protocol = router.settings.protocol();
    ExportStream stream = protocol.newStream(id, router.settings.edges(), router.counters, scratch);
    byId.values().forEach(each -> id.join(stream, each.id, each.stream));
    StreamIntake intake =
        protocol == Protocol.SFLOW
            ? new SampleIntake(router, id, stream)
            : new FlowIntake(router, id, stream);
    return new Exporter(id, stream, intake);
  }

  /**
   * The streams that are waited for, each with its memo of rates, and its preamble or else the memo
   * of losses.
   */
  Map<StreamId, String> allAwaited(long nowMs) {
    String memo = router.declaredLosses.memo(nowMs);
    return awaited()
        .collect(
            Collectors.toMap(
                each -> each.id,
                each -> ratesMemo(each) + (each.preamble.isEmpty() ? memo : each.preamble)));
  }

  private String ratesMemo(Exporter exporter) {
    EarlierRates rates = exporter.stream.ratesForNextRun();
    return rates == null ? "" : "04%08x".formatted(rates.refutedRate());
  }

  /** Null if it is new and there is no room for it. */
  @Nullable Exporter find(StreamId id, byte[] datagram, long nowMs) {
    Exporter exporter = byId.get(id);
    if (exporter == null) {
      exporter =
          byId.values().stream()
              .filter(
                  each ->
                      !each.superseded
                          && each.id.differsOnlyInPort(id)
                          && each.stream.isContinuedBy(datagram))
              .findAny()
              .orElse(null);
    }
    if (exporter == null && (byId.size() < MAX_STREAMS || evictGone(nowMs))) {
      exporter = newExporter(id);
      exporter.firstHeardMs = nowMs;
      byId.put(id, exporter);
    }
    if (exporter != null) {
      exporter.lastDatagram = ++datagrams;
    }
    return exporter;
  }

  /** Notes that the datagram just read had traffic. */
  void carriedTraffic(Exporter stream, long nowMs) {
    stream.heardTraffic = true;
    stream.lastTrafficDatagram = datagrams;
    stream.lastTrafficMs = nowMs;
  }

  long carryingTrafficSince(long timeMs) {
    return byId.values().stream().filter(each -> each.lastTrafficMs >= timeMs).count();
  }

  /**
   * Stops waiting for streams that have been silent since before this time, if as many others as
   * the operator has stated have carried traffic after them. Says whether there were any.
   */
  boolean retireReplaced(long silentSinceMs) {
    List<Exporter> replaced =
        awaited().filter(each -> each.heardMs() < silentSinceMs && isReplaced(each)).toList();
    replaced.forEach(this::supersede);
    return !replaced.isEmpty();
  }

  /** Line cards that have worked side by side refute a number of streams that leaves one out. */
  private boolean isReplaced(Exporter silent) {
    int stated = router.settings.streams();
    List<Exporter> later =
        awaited().filter(each -> each.lastTrafficDatagram > silent.lastDatagram).toList();
    long siblings =
        later.stream()
            .filter(each -> each.id.differsOnlyInDomain(silent.id))
            .filter(each -> each.firstDatagram < silent.lastTrafficDatagram)
            .count();
    // A second export from one line card stands in for no other.
    long places =
        later.stream()
            .map(
                each ->
                    each.id.domain() == silent.id.domain()
                        ? each.id
                        : new StreamId(each.id.sender(), 0, 0, each.id.domain()))
            .distinct()
            .count();
    return stated > 0 && places >= stated && siblings < stated;
  }

  /**
   * Waits from now on for a stream that has begun to carry traffic. Its first flows may be a
   * timeout old. Nothing since their start is lost if it was heard then, and any stream that it
   * replaces has not been since.
   */
  void arrive(Exporter stream, long nowMs) {
    long wholeFromMs =
        awaited()
            .mapToLong(each -> each.intake.latestArrivalMs())
            .reduce(Math.max(stream.firstHeardMs, stream.intake.meteringSinceMs()), Math::max);
    router.loseUntil(Math.min(wholeFromMs, nowMs), Counter.EXPORTER_ARRIVALS, stream.id, nowMs);
    stream.carriesTraffic = true;
    stream.firstDatagram = datagrams;
    supersedeOne(stream);
  }

  /** Waits again for a stream that was taken to have restarted, and is alive after all. */
  void revive(Exporter stream) {
    stream.superseded = false;
    supersedeOne(stream);
  }

  /**
   * Streams that differ only in their source port may be runs of one exporter, or of several on one
   * host. The newest is taken for the restart of just one: that which has been silent for longest,
   * if any has been silent ever since.
   */
  private void supersedeOne(Exporter heard) {
    List<Exporter> others =
        byId.values().stream().filter(each -> each.id.differsOnlyInPort(heard.id)).toList();
    long newest =
        others.stream()
            .mapToLong(each -> each.firstDatagram)
            .reduce(heard.firstDatagram, Math::max);
    others.stream()
        .filter(each -> each.isAwaited() && each.lastDatagram < newest)
        .min(Comparator.comparingLong(each -> each.lastDatagram))
        .ifPresent(this::supersede);
  }

  private void supersede(Exporter stream) {
    stream.superseded = true;
    lastMoveDatagram = datagrams;
  }

  Stream<Exporter> awaited() {
    return byId.values().stream().filter(Exporter::isAwaited);
  }

  /** The longest that any stream is known to hold traffic, of the times that can be waited for. */
  long longestHoldMs() {
    return byId.values().stream()
        .filter(each -> !each.superseded)
        .mapToLong(each -> each.intake.longestHoldMs())
        .max()
        .orElse(0);
  }

  private boolean evictGone(long nowMs) {
    return byId.values().stream()
        .filter(each -> !each.isAwaited())
        .filter(each -> each.heardMs() <= nowMs - GONE_AFTER_MS)
        .min(Comparator.comparingLong(each -> each.heardMs()))
        .map(quietest -> byId.remove(quietest.id))
        .isPresent();
  }
}
