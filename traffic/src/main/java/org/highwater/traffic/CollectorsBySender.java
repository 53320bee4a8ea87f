package org.highwater.traffic;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.query.Prefix;
import org.highwater.traffic.collector.Collector;
import org.jspecify.annotations.Nullable;

/** The collectors on one socket at one moment. Finds that of a single address in constant time. */
final class CollectorsBySender {
  final List<Collector> all;
  private final Map<Prefix, Collector> byAddress = new HashMap<>();
  private final Map<Prefix, Collector> byNetwork = new HashMap<>();

  CollectorsBySender(List<Collector> collectors) {
    all = collectors;
    for (Collector collector : all) {
      for (Prefix prefix : collector.exporters()) {
        boolean isAddress = prefix.length() == (prefix.v6() ? 128 : 32);
        (isAddress ? byAddress : byNetwork).put(prefix, collector);
      }
    }
  }

  /** Null for a stranger. */
  @Nullable Collector find(InetAddress sender) {
    Prefix address = Collector.prefixOf(sender);
    Collector found = byAddress.get(address);
    if (found != null) {
      return found;
    }
    for (Map.Entry<Prefix, Collector> each : byNetwork.entrySet()) {
      if (each.getKey().contains(address.v6(), address.high(), address.low())) {
        return each.getValue();
      }
    }
    return null;
  }
}
