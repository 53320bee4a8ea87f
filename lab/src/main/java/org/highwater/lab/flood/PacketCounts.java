package org.highwater.lab.flood;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The exact count: the packets that were sent to each address in each epoch, before sampling. */
final class PacketCounts {

  private record Key(long epoch, long destination) {}

  private final Map<Key, Long> packets = new ConcurrentHashMap<>();

  void add(long epoch, long destination, long more) {
    packets.merge(new Key(epoch, destination), more, Long::sum);
  }

  long of(long epoch, String destination) {
    long address = 0;
    for (String part : destination.split("\\.", -1)) {
      address = address << 8 | Long.parseLong(part);
    }
    return packets.getOrDefault(new Key(epoch, address), 0L);
  }
}
