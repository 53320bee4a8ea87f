package org.highwater.traffic;

import static org.highwater.traffic.Sources.require;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;
import org.highwater.traffic.SourceOptions.Exports;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.export.Protocol;

/** Checks the options of a source of exports, and fills in their defaults. */
public final class ExportSettings {

  private static final List<Prefix> THIS_HOST =
      List.of(new Prefix(false, 0, 127L << 24, 8), new Prefix(true, 0, 1, 128));

  private ExportSettings() {}

  /**
   * Throws IllegalArgumentException, with the line to change, if this source is a listener that
   * could not start with these options. It opens nothing.
   */
  public static void check(String spec, SourceOptions options) {
    if (spec.matches("(ipfix|netflow|sflow)://.*")) {
      ofListener(ListenAddress.parse(spec), options, Integer.MAX_VALUE);
    }
  }

  static CollectorSettings ofListener(
      ListenAddress listen, SourceOptions options, int maxSamplingRate) {
    require(
        !options.exports().exporters().isEmpty()
            || listen.socket().getAddress().isLoopbackAddress(),
        "exports are not authenticated, so a listener beyond loopback must name its exporters");
    CollectorSettings settings = settings(listen.protocol(), options, maxSamplingRate, false);
    if (!settings.exporters().stream().allMatch(ExportSettings::isThisHost)) {
      requireWhatNoExportShows(options);
    }
    return settings;
  }

  /** IPFIX in a live pipe has no usual delay, since it may come from a flow cache or from none. */
  static CollectorSettings ofPipe(SourceOptions options, int maxSamplingRate) {
    require(options.exports().exporters().isEmpty(), "a pipe has no addresses; remove 'exporters'");
    require(
        options.exportDelayMs() != null || options.exports().activeTimeoutMs() > 0,
        "IPFIX in a live pipe must say how long its exporter holds a flow. For unsampled records"
            + " that are written at once, add 'sampling_rate: 1, export_delay_ms: 250' to the source."
            + " For a flow cache, give its timeout as active_timeout_ms");
    boolean hasNoFlowCache =
        options.exports().activeTimeoutMs() == 0
            && options.exportDelayMsOr(0) < CollectorSettings.EXPIRY_SCAN_MS;
    return settings(Protocol.FLOWS, options, maxSamplingRate, hasNoFlowCache);
  }

  private static boolean isThisHost(Prefix exporter) {
    return THIS_HOST.stream()
        .anyMatch(own -> own.contains(exporter.v6(), exporter.high(), exporter.low()));
  }

  /** A dead line card sounds like none, and a core link like an edge. */
  private static void requireWhatNoExportShows(SourceOptions options) {
    List<String> keys = new ArrayList<>();
    List<String> meanings = new ArrayList<>();
    if (options.exports().streams() == 0) {
      keys.add("streams: 1");
      meanings.add("the number of its observation domains or sFlow agents that carry traffic");
    }
    if (options.edgeInterfaces().isEmpty()) {
      keys.add("edge_interfaces: all");
      meanings.add("a list of the edge's ifIndexes if it also monitors core links");
    } else if (!options.edges().isAll() && options.coreInterfaces() == null) {
      keys.add("core_interfaces: none");
      meanings.add("a list of its other ifIndexes if it exports any traffic that enters by those");
    }
    require(
        keys.isEmpty(),
        "add '%s' for the router at %s, with %s. No export shows that; 'highwater source check' prints what it can see"
            .formatted(
                String.join(", ", keys),
                String.join(", ", options.exports().exporters()),
                String.join(", and ", meanings)));
  }

  private static CollectorSettings settings(
      Protocol protocol, SourceOptions options, int maxSamplingRate, boolean writesTrains) {
    require(options.shiftMs() == 0, "the times of live exports cannot be shifted");
    require(!options.edges().hasNames(), "exports name interfaces by ifIndex, which is a number");
    Exports exports = options.exports();
    boolean flows = protocol == Protocol.FLOWS;
    int flowDelayMs =
        (int)
            CollectorSettings.holdMs(
                Math.max(CollectorSettings.USUAL_TIMEOUT_MS, exports.activeTimeoutMs()));
    return new CollectorSettings(
        protocol,
        exports.exporters().isEmpty()
            ? THIS_HOST
            : exports.exporters().stream().map(ExportSettings::prefix).toList(),
        options.edges(),
        options.exportDelayMsOr(flows ? flowDelayMs : 0),
        options.exportDelayMsOr(flows ? CollectorSettings.MAX_DELAY_MS : 0),
        exports.activeTimeoutMs() > 0 || options.exportDelayMs() != null,
        exports.activeTimeoutMs(),
        exports.repeatsFlowStart() ? exports.activeTimeoutMs() : 0,
        exports.trustSilence(),
        exports.samplingRate(),
        maxSamplingRate,
        exports.maxPacketBytes(),
        exports.bufferMegabytes() * 1_000_000L,
        exports.streams(),
        exports.ipv4Only(),
        writesTrains,
        exports.facts());
  }

  private static Prefix prefix(String text) {
    return Prefixes.parse(text)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the exporter " + text + " is not an address or prefix"));
  }
}
