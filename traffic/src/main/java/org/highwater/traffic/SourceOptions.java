package org.highwater.traffic;

import java.util.List;
import org.highwater.traffic.decode.EdgeInterfaces;

/**
 * How a source is read. docs/how-to/traffic-sources.md says when to set each.
 *
 * @param shiftMs added to the times in a file or pipe
 * @param edgeInterfaces the ifIndexes, or pcapng interface numbers or names, by which traffic
 *     enters the network; none means all
 * @param exporters the addresses or prefixes that a listener accepts datagrams from; none means
 *     this host alone
 * @param exportDelayMs how long after an epoch's close its records may still come; null for the
 *     source's default
 * @param stampByArrival gives a flow the time at which its export arrives, not at which it ended
 * @param trustSilence takes a silent exporter to be idle, rather than lost
 * @param samplingRate n, for flows sampled 1 in n whose exporter does not say so; 1 promises that
 *     none is sampled; 0 if it is not known
 * @param queueRecords the input buffer of a pipe or listener, at 64 bytes a record
 */
public record SourceOptions(
    long shiftMs,
    List<String> edgeInterfaces,
    List<String> exporters,
    Integer exportDelayMs,
    boolean stampByArrival,
    boolean trustSilence,
    int samplingRate,
    int queueRecords) {
  public static final int DEFAULT_QUEUE_RECORDS = 8_192;

  /** Leaves a few seconds of the 30 in which a report still gets into a revision. */
  public static final int MAX_EXPORT_DELAY_MS = 25_000;

  public static final SourceOptions DEFAULTS =
      new SourceOptions(0, List.of(), List.of(), null, false, false, 0, DEFAULT_QUEUE_RECORDS);

  public SourceOptions {
    edgeInterfaces = List.copyOf(edgeInterfaces);
    exporters = List.copyOf(exporters);
    if (exportDelayMs != null && (exportDelayMs < 0 || exportDelayMs > MAX_EXPORT_DELAY_MS)) {
      throw new IllegalArgumentException(
          "the export delay must be from 0 to " + MAX_EXPORT_DELAY_MS + " ms");
    }
    if (samplingRate < 0) {
      throw new IllegalArgumentException("the sampling rate must be 1 or more");
    }
    if (queueRecords < 512 || queueRecords > 1 << 20) {
      throw new IllegalArgumentException("the queue must hold from 512 to 1048576 records");
    }
  }

  EdgeInterfaces edges() {
    return edgeInterfaces.isEmpty() ? EdgeInterfaces.ALL : new EdgeInterfaces(edgeInterfaces);
  }

  int exportDelayMsOr(int defaultMs) {
    return exportDelayMs == null ? defaultMs : exportDelayMs;
  }
}
