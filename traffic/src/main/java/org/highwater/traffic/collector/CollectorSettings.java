package org.highwater.traffic.collector;

import java.util.List;
import java.util.Set;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.query.Prefix;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.export.Protocol;

/**
 * A source's options with every default filled in.
 *
 * @param delayMs how long after an epoch's close its records may still come
 * @param longestDelayMs up to this, the delay follows an exporter that turns out to be slower
 * @param timeoutStated whether the operator has said how long the exporters hold a flow
 * @param activeTimeoutMs as the operator has stated it, or 0
 * @param longestRecordMs the active timeout, if records repeat their flow's first start; 0 to
 *     believe every record's start
 * @param samplingRate for records whose exporter states none, or 0
 * @param maxSamplingRate the coarsest sampling that the switch's certificate allows
 * @param maxPacketBytes the longest IP packet, as the operator has stated it, or 0
 * @param streams how many carry traffic at once, or 0 if that is not stated
 * @param ipv4Only whether the operator has promised that no IPv6 enters at the router
 * @param writesTrains whether a record without a duration is a train of like packets, as in a trace
 */
public record CollectorSettings(
    Protocol protocol,
    List<Prefix> exporters,
    EdgeInterfaces edges,
    int delayMs,
    int longestDelayMs,
    boolean timeoutStated,
    int activeTimeoutMs,
    int longestRecordMs,
    boolean trustSilence,
    int samplingRate,
    int maxSamplingRate,
    int maxPacketBytes,
    long bufferBytes,
    int streams,
    boolean ipv4Only,
    boolean writesTrains,
    Set<StatedFact> facts) {
  /** Leaves a few seconds of the 90 in which a report still gets into a revision. */
  public static final int MAX_DELAY_MS = Epochs.LATE_EXPORT_MS - 5_000;

  /** The usual inactive timeout of routers. */
  public static final int USUAL_TIMEOUT_MS = 15_000;

  /** An exporter notices a timeout at its next scan. softflowd was measured to take up to 2 s. */
  public static final int EXPIRY_SCAN_MS = 2_000;

  /** How long an exporter with this timeout may hold traffic. A Huawei router with 60 s took 71. */
  public static long holdMs(long timeoutMs) {
    long scanMs = timeoutMs <= USUAL_TIMEOUT_MS ? EXPIRY_SCAN_MS : timeoutMs / 5;
    return Math.min(timeoutMs + scanMs, Math.max(timeoutMs, MAX_DELAY_MS));
  }

  /** The longest after its close that an epoch may stay open, whatever the exporter does. */
  public int longestWaitMs() {
    return protocol == Protocol.FLOWS || delayMs > USUAL_TIMEOUT_MS
        ? ExportDelay.LONGEST_WAIT_MS
        : Epochs.LATE_REPORT_MS;
  }

  boolean states(StatedFact fact) {
    return facts.contains(fact);
  }

  /** No packet of the router is longer. */
  public int largestPacketBytes() {
    return maxPacketBytes == 0 ? InputSampling.JUMBO_PACKET_BYTES : maxPacketBytes;
  }

  /** The longest packet that the link is known to carry. */
  int knownPacketBytes() {
    return Math.max(maxPacketBytes, InputSampling.STANDARD_PACKET_BYTES);
  }
}
