package org.highwater.traffic;

import static java.util.Objects.requireNonNullElse;
import static org.highwater.traffic.Sources.require;

import java.util.List;
import java.util.Set;
import org.highwater.core.flow.InputSampling;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.jspecify.annotations.Nullable;

/**
 * How a source is read. docs/how-to/traffic-sources.md says when to set each.
 *
 * @param shiftMs added to the times in a file or pipe
 * @param edgeInterfaces the ifIndexes, or pcapng interface numbers or names, by which traffic
 *     enters the network; none, or {@link #ALL_INTERFACES}, means all
 * @param coreInterfaces ifIndexes of an exporter that are known not to be at the edge; null if that
 *     is not stated
 * @param exportDelayMs how long after an epoch's close its records may still come; null for the
 *     source's default
 * @param queueRecords the input buffer of a pipe, at 68 bytes a record
 */
public record SourceOptions(
    long shiftMs,
    List<String> edgeInterfaces,
    @Nullable List<Long> coreInterfaces,
    @Nullable Integer exportDelayMs,
    int queueRecords,
    Exports exports) {

  /** About 0.5 MB, which is the small fixed input buffer that a switch's budget allows. */
  public static final int DEFAULT_QUEUE_RECORDS = 8_192;

  /** The operator's word that every interface in the input is at the edge. */
  public static final List<String> ALL_INTERFACES = List.of("all");

  public static final SourceOptions DEFAULTS =
      new SourceOptions(0, List.of(), null, DEFAULT_QUEUE_RECORDS, Exports.DEFAULTS);

  /**
   * The options of live exports. A capture in a pipe heeds only {@code maxPacketBytes}.
   *
   * @param exporters the addresses or prefixes that it accepts datagrams from; none means this host
   *     alone
   * @param trustSilence waits as long as a revision can for a silent exporter to show that it was
   *     idle
   * @param samplingRate n, for flows sampled 1 in n whose exporter does not say so; 1 promises that
   *     none is sampled; 0 if it is not known
   * @param activeTimeoutMs the exporters' active timeout; 0 if they must state it
   * @param repeatsFlowStart every record of a flow has its first start time, so none is taken to
   *     span more than the active timeout
   * @param maxPacketBytes the longest IP packet that the link carries; 0 if it is not known
   * @param bufferMegabytes the most that records may take while they wait for the export delay
   * @param streams an epoch is complete only if just so many carry traffic; 0 if it is not known
   * @param ipv4Only promises that no IPv6 enters at the router, which NetFlow v5 could not export
   */
  public record Exports(
      List<String> exporters,
      boolean trustSilence,
      int samplingRate,
      int activeTimeoutMs,
      boolean repeatsFlowStart,
      int maxPacketBytes,
      int bufferMegabytes,
      int streams,
      boolean ipv4Only,
      Set<StatedFact> facts) {
    public static final Exports DEFAULTS =
        new Exports(List.of(), false, 0, 0, false, 0, 512, 0, false, Set.of());

    public Exports {
      exporters = List.copyOf(exporters);
      facts = Set.copyOf(facts);
      require(samplingRate >= 0, "the sampling rate must be 1 or more");
      require(
          activeTimeoutMs >= 0 && activeTimeoutMs < CollectorSettings.MAX_DELAY_MS,
          "the active timeout must be under " + CollectorSettings.MAX_DELAY_MS + " ms");
      require(
          !repeatsFlowStart || activeTimeoutMs > 0, "repeats_flow_start needs active_timeout_ms");
      require(
          maxPacketBytes == 0
              || (maxPacketBytes >= InputSampling.STANDARD_PACKET_BYTES
                  && maxPacketBytes <= 65_535),
          "the largest packet must have from 1500 to 65535 bytes");
      require(streams >= 0, "the number of streams cannot be negative");
      require(bufferMegabytes >= 1, "the buffer must have at least 1 MB");
    }

    int largestPacketBytes() {
      return maxPacketBytes == 0 ? InputSampling.JUMBO_PACKET_BYTES : maxPacketBytes;
    }
  }

  public SourceOptions {
    edgeInterfaces = List.copyOf(edgeInterfaces);
    coreInterfaces = coreInterfaces == null ? null : List.copyOf(coreInterfaces);
    require(
        coreInterfaces == null
            || coreInterfaces.stream().noneMatch(edges(edgeInterfaces, List.of())::contains),
        "core_interfaces needs a list of other ifIndexes as edge_interfaces");
    require(
        exportDelayMs == null
            || (exportDelayMs >= 0 && exportDelayMs <= CollectorSettings.MAX_DELAY_MS),
        "the export delay must be from 0 to " + CollectorSettings.MAX_DELAY_MS + " ms");
    require(
        queueRecords >= 512 && queueRecords <= 1 << 20,
        "the queue must hold from 512 to 1048576 records");
  }

  /** With no interface that is stated to be the core's. */
  public SourceOptions(
      long shiftMs,
      List<String> edgeInterfaces,
      @Nullable Integer exportDelayMs,
      int queueRecords,
      Exports exports) {
    this(shiftMs, edgeInterfaces, null, exportDelayMs, queueRecords, exports);
  }

  EdgeInterfaces edges() {
    return edges(edgeInterfaces, requireNonNullElse(coreInterfaces, List.of()));
  }

  private static EdgeInterfaces edges(List<String> edge, List<Long> core) {
    return edge.isEmpty() || edge.equals(ALL_INTERFACES)
        ? EdgeInterfaces.ALL
        : new EdgeInterfaces(edge, core);
  }

  int exportDelayMsOr(int defaultMs) {
    return exportDelayMs == null ? defaultMs : exportDelayMs;
  }
}
