package org.highwater.traffic.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * The processors' queues of received frames, as {@code /proc/net/softnet_stat} shows them. A frame
 * there may have its timestamp already, and is in no ring yet.
 */
record KernelBacklogs(List<Queue> queues) {
  private static final int PROCESSED = 0;
  private static final int DROPS = 1;

  /** Linux has had this column since 5.10. */
  private static final int WAITING = 11;

  record Queue(long processed, long drops, long waiting) {}

  static KernelBacklogs read() throws IOException {
    // Not a channel, which an interrupt of the reading thread would close.
    try (InputStream table = new FileInputStream("/proc/net/softnet_stat")) {
      return parse(new String(table.readAllBytes(), UTF_8));
    }
  }

  static KernelBacklogs parse(String table) {
    return new KernelBacklogs(
        table
            .lines()
            .map(line -> line.split(" ", -1))
            .map(row -> new Queue(count(row, PROCESSED), count(row, DROPS), count(row, WAITING)))
            .toList());
  }

  private static long count(String[] row, int column) {
    return column < row.length ? Long.parseLong(row[column], 16) : 0;
  }

  long drops() {
    return queues.stream().mapToLong(Queue::drops).sum();
  }

  /** Whether some frame has waited all this time for a processor that has taken none. */
  boolean isStalledSince(KernelBacklogs earlier) {
    for (int cpu = 0; cpu < Math.min(queues.size(), earlier.queues.size()); cpu++) {
      Queue before = earlier.queues.get(cpu);
      if (before.waiting > 0 && queues.get(cpu).processed == before.processed) {
        return true;
      }
    }
    return false;
  }
}
