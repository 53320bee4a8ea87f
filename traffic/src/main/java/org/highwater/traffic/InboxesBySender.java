package org.highwater.traffic;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.query.Prefix;
import org.highwater.traffic.collector.Collector;
import org.jspecify.annotations.Nullable;

/** The inboxes on one socket at one moment. Finds that of a single address in constant time. */
final class InboxesBySender {
  final List<Inbox> all;
  private final Map<Prefix, Inbox> byAddress = new HashMap<>();
  private final Map<Prefix, Inbox> byNetwork = new HashMap<>();

  InboxesBySender(List<Inbox> inboxes) {
    all = inboxes;
    for (Inbox inbox : all) {
      for (Prefix prefix : inbox.exporters()) {
        boolean isAddress = prefix.length() == (prefix.v6() ? 128 : 32);
        (isAddress ? byAddress : byNetwork).put(prefix, inbox);
      }
    }
  }

  /** Null for a stranger. */
  @Nullable Inbox find(InetAddress sender) {
    Prefix address = Collector.prefixOf(sender);
    Inbox found = byAddress.get(address);
    if (found != null) {
      return found;
    }
    for (Map.Entry<Prefix, Inbox> each : byNetwork.entrySet()) {
      if (each.getKey().contains(address.v6(), address.high(), address.low())) {
        return each.getValue();
      }
    }
    return null;
  }
}
