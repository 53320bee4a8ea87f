package org.highwater.traffic.collector;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.export.Protocol;
import org.highwater.traffic.live.EdgePorts;
import org.highwater.traffic.live.LossLog;
import org.highwater.traffic.live.OpenEpochs;
import org.highwater.traffic.probe.WatchedProbes;
import org.jspecify.annotations.Nullable;

/** What all the streams of one router share. Its {@link Collector} guards it. */
final class Router {
  final CollectorSettings settings;
  final Counters counters;
  final LossLog log = new LossLog();
  final ExportDelay delay;
  final OpenEpochs epochs;
  final EdgePorts edgePorts;
  final WatchedProbes watchedProbes;
  final DeclaredLosses declaredLosses;
  final BelievedRate believedRate;

  /** Null unless the router is stated or proven to repeat its flows' starts. */
  @Nullable RepeatedStarts repeatedStarts;

  private final Map<InetAddress, IngressMonitors> monitors = new HashMap<>();

  /** Flows that began before this may have been sampled at an earlier rate. */
  long rateChangedMs = Long.MIN_VALUE;

  /** A late record has shown that flows of any epoch up to this time may come too late. */
  long holdsTooLongUntilMs = Long.MIN_VALUE;

  /** Whether any record from an edge interface has been counted. */
  boolean countedAny;

  /** Whether it is known to be a program that captures behind a card, which may merge packets. */
  boolean isProbe;

  /** Whether that program counts a short frame's padding among its bytes, as softflowd does. */
  boolean countsPadding;

  /** Whether a record has shown packets of over the standard size. */
  boolean carriesJumbos;

  Router(CollectorSettings settings, Counters counters, long startMs) {
    this.settings = settings;
    this.counters = counters;
    delay = new ExportDelay(settings);
    declaredLosses = new DeclaredLosses(this);
    believedRate = new BelievedRate(this, startMs);
    edgePorts = new EdgePorts(settings.edges());
    epochs =
        new OpenEpochs(Epochs.at(startMs - delay.ms()), Epochs.at(startMs), settings.bufferBytes());
    watchedProbes =
        new WatchedProbes(
            epochs, settings.largestPacketBytes(), settings.protocol() == Protocol.FLOWS);
    repeatedStarts =
        settings.longestRecordMs() > 0
            ? new RepeatedStarts(settings.longestRecordMs(), startMs)
            : null;
  }

  void recognizeProbe(boolean isSoftflowd) {
    isProbe = true;
    countsPadding |= isSoftflowd;
  }

  /** When all records of the first open epoch should have come. */
  long dueMs() {
    return Epochs.closeMs(epochs.first()) + delay.ms();
  }

  /** Counts and logs a problem. */
  void note(Counter why, Object about, long nowMs) {
    counters.add(why);
    log.note(why, about, nowMs);
  }

  /** An unknown amount was lost, which could have belonged to any epoch that is still open. */
  void lose(Counter why, Object about, long nowMs) {
    loseUntil(nowMs, why, about, nowMs);
  }

  /** The same, of traffic up to an earlier time. */
  void loseUntil(long untilMs, Counter why, Object about, long nowMs) {
    note(why, about, nowMs);

    if (repeatedStarts != null && why != Counter.RECORDS_WITHOUT_START) {
      repeatedStarts.missed(nowMs);
    }
    epochs.markIncompleteUntil(
        untilMs + (settings.protocol() == Protocol.FLOWS ? Collector.MAX_SKEW_MS : 0), why);
  }

  /** Those of the device at this address, by which its ports are numbered. */
  IngressMonitors monitorsOf(InetAddress sender) {
    return monitors.computeIfAbsent(sender, unused -> new IngressMonitors());
  }

  /**
   * Puts packets that are in no record into the bounds of these epochs, as far as they are open. At
   * a router that samples, each is taken for a lost sample.
   */
  void bound(long fromEpoch, long toEpoch, long packets, long bytes, Counter why) {
    int rate = epochs.losses().sampling(toEpoch, settings.largestPacketBytes()).rate();
    if (rate > 1) {
      epochs.losses().loseSamples(Math.max(epochs.first(), fromEpoch), toEpoch, packets, 0, why);
      // A lost sample stands for packets of the standard length.
      long jumboBytes =
          Math.min(bytes, packets * settings.largestPacketBytes())
              - packets * InputSampling.STANDARD_PACKET_BYTES;
      if (jumboBytes > 0) {
        epochs.declare(
            fromEpoch, toEpoch, InputLoss.dropped(1, (long) ((double) jumboBytes * rate)));
      }
    } else {
      epochs.declare(fromEpoch, toEpoch, InputLoss.dropped(packets, bytes));
    }
  }

  /** Null unless the first open epoch's traffic of some edge port was seen only as it left. */
  @Nullable Doubt unmonitoredIngress() {
    for (Map.Entry<InetAddress, IngressMonitors> each : monitors.entrySet()) {
      OptionalInt port = each.getValue().unmonitoredPort(epochs.first());
      if (port.isPresent()) {
        String about =
            each.getKey().getHostAddress()
                + " (interface "
                + Integer.toUnsignedString(port.getAsInt())
                + ")";
        return new Doubt(Counter.RECORDS_UNKNOWN_DIRECTION, about, 0);
      }
    }
    return null;
  }
}
