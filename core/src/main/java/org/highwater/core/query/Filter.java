package org.highwater.core.query;

import java.util.List;

/**
 * Which records a query looks at. An empty list leaves its field free, and so does a flag mask of 0
 * with a value of 0.
 */
public record Filter(
    List<Prefix> srcIp,
    List<Prefix> dstIp,
    List<Range> srcPort,
    List<Range> dstPort,
    List<Range> proto,
    int flagMask,
    int flagValue) {
  public static final Filter ALL =
      new Filter(List.of(), List.of(), List.of(), List.of(), List.of(), 0, 0);

  public Filter {
    srcIp = List.copyOf(srcIp);
    dstIp = List.copyOf(dstIp);
    srcPort = List.copyOf(srcPort);
    dstPort = List.copyOf(dstPort);
    proto = List.copyOf(proto);
  }
}
