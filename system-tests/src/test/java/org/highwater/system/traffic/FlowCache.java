package org.highwater.system.traffic;

import static org.highwater.system.traffic.Routers.ACTIVE_TIMEOUT_MS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.highwater.lab.live.IpfixExporter;

/**
 * A router's flow cache whose active and inactive timeouts are both 10 s. It exports a record for
 * each 10 s of a steady flow, and the last one 10 s after the flow has ended.
 */
public final class FlowCache {
  private static final class Flow {
    int host;
    int gigabits;
    long exportedUntilMs;
    long endMs;
  }

  private final List<Flow> flows = new CopyOnWriteArrayList<>();

  private FlowCache() {}

  /** Starts switch 0 with default settings and a router for it, and waits until it hears that. */
  public static FlowCache feeding(LiveLab lab, Path directory)
      throws IOException, InterruptedException {
    int port = LiveLab.freePort();
    lab.startSwitch(0, "from: 'ipfix://127.0.0.1:" + port + "', sampling_rate: 1");
    FlowCache cache = new FlowCache();
    lab.feed(() -> cache.export(new IpfixExporter(Routers.from("127.0.0.1", port))));
    while (!Files.readString(directory.resolve("switch-0.log")).contains("exporter_arrivals")) {
      Thread.sleep(100);
    }
    return cache;
  }

  /** Adds a flow of DNS replies to 203.0.113.{host}. */
  public void add(int host, int gigabits, long startMs, long endMs) {
    Flow flow = new Flow();
    flow.host = host;
    flow.gigabits = gigabits;
    flow.exportedUntilMs = startMs;
    flow.endMs = endMs;
    flows.add(flow);
  }

  private void export(IpfixExporter exporter) throws IOException, InterruptedException {
    for (long nowMs = System.currentTimeMillis(); ; nowMs += 100) {
      LiveLab.sleepUntil(nowMs);
      exporter.sendTemplates();
      exporter.sendTimeouts(ACTIVE_TIMEOUT_MS / 1_000, ACTIVE_TIMEOUT_MS / 1_000);
      // There is always a flow of one packet that has just timed out.
      long idleSinceMs = nowMs - ACTIVE_TIMEOUT_MS;
      exporter.add(Routers.flow(99, idleSinceMs, 1_000), 0, idleSinceMs);
      for (Flow flow : flows) {
        long untilMs = Math.min(nowMs, flow.endMs);
        long lengthMs = untilMs - flow.exportedUntilMs;
        if (lengthMs >= ACTIVE_TIMEOUT_MS || (lengthMs > 0 && untilMs <= idleSinceMs)) {
          long bytes = 125_000L * flow.gigabits * lengthMs;
          exporter.add(Routers.flow(flow.host, untilMs, bytes), 0, flow.exportedUntilMs);
          flow.exportedUntilMs = untilMs;
        }
      }
      exporter.flush();
    }
  }
}
