package org.highwater.traffic.live;

import java.util.List;
import org.highwater.core.query.Prefix;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.export.Protocol;

/**
 * A source's options with every default filled in.
 *
 * @param samplingRate for records whose exporter states none, or 0
 */
public record CollectorSettings(
    Protocol protocol,
    List<Prefix> exporters,
    EdgeInterfaces edges,
    boolean stampByArrival,
    int delayMs,
    boolean trustSilence,
    int samplingRate,
    int queueRecords) {}
