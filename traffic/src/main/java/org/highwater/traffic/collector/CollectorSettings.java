package org.highwater.traffic.collector;

import java.util.List;
import org.highwater.core.query.Prefix;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.export.Protocol;

/**
 * A source's options with every default filled in.
 *
 * @param delayMs how long after an epoch's close its records may still come
 * @param longestDelayMs up to this, the delay follows an exporter that turns out to be slower
 * @param timeoutStated whether the operator has said how long the exporters hold a flow
 * @param longestRecordMs the active timeout, if records repeat their flow's first start; 0 to
 *     believe every record's start
 * @param samplingRate for records whose exporter states none, or 0
 * @param maxSamplingRate the coarsest sampling that the switch's certificate allows
 * @param streams the fewest that the router has
 * @param ipv4Only whether the operator has promised that no IPv6 enters at the router
 * @param writesTrains whether a record without a duration is a train of like packets, as in a trace
 */
public record CollectorSettings(
    Protocol protocol,
    List<Prefix> exporters,
    EdgeInterfaces edges,
    boolean stampByArrival,
    int delayMs,
    int longestDelayMs,
    boolean timeoutStated,
    int longestRecordMs,
    boolean trustSilence,
    int samplingRate,
    int maxSamplingRate,
    int largestPacketBytes,
    long bufferBytes,
    int streams,
    boolean ipv4Only,
    boolean writesTrains) {}
