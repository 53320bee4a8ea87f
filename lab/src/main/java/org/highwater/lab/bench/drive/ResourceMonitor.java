package org.highwater.lab.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.highwater.client.ClientSettings;
import org.highwater.client.HighwaterClient;
import org.highwater.client.HighwaterException;
import org.highwater.client.Request;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link ResourceUsage} in every epoch, after the deadline for answers so as not to disturb
 * them. Memory and disk are read from the operating system, or from metrics on another machine.
 */
public final class ResourceMonitor implements AutoCloseable {
  public static final int AFTER_CLOSE_MS = Epochs.DEADLINE_MS + 100;

  private final Cluster cluster;
  private final int switches;
  private final HighwaterClient client;
  private final List<ResourceUsage> readings = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  public ResourceMonitor(Cluster cluster, int switches) {
    this.cluster = cluster;
    this.switches = switches;
    this.client =
        HighwaterClient.connect(
            ClientSettings.of(cluster.apis(), cluster.token())
                .withTotalTimeout(Duration.ofSeconds(3)));
    long delayMs = Math.floorMod(AFTER_CLOSE_MS - System.currentTimeMillis(), Epochs.LENGTH_MS);
    timer.scheduleAtFixedRate(this::read, delayMs, Epochs.LENGTH_MS, TimeUnit.MILLISECONDS);
  }

  /** Waits for a reading that is under way. */
  public List<ResourceUsage> stop() throws InterruptedException {
    timer.shutdown();
    timer.awaitTermination(10, TimeUnit.SECONDS);
    return List.copyOf(readings);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }

  private void read() {
    long atMs = System.currentTimeMillis();
    List<ResourceUsage.Coordinator> coordinators =
        cluster.coordinators().stream().map(this::coordinator).toList();
    List<String> local =
        cluster.switchProcesses().stream().filter(p -> p.pid() != 0).map(LabProcess::name).toList();
    double cpuMs = local.stream().mapToLong(name -> cluster.cpuTime(name).toMillis()).sum();
    readings.add(
        new ResourceUsage(
            Epochs.at(atMs) - 1,
            atMs,
            coordinators,
            switches(),
            local.isEmpty() ? Double.NaN : cpuMs,
            local.stream().mapToDouble(cluster::peakResidentBytes).max().orElse(Double.NaN)));
  }

  private ResourceUsage.Coordinator coordinator(LabProcess process) {
    Map<String, Double> metrics = metrics(URI.create(process.api()));
    boolean local = process.pid() != 0;
    return new ResourceUsage.Coordinator(
        local
            ? cluster.cpuTime(process.name()).toMillis()
            : metrics.getOrDefault("highwater_cpu_seconds_total", Double.NaN) * 1e3,
        metrics.getOrDefault("highwater_cores", Double.NaN),
        local
            ? cluster.residentBytes(process.name())
            : metrics.getOrDefault("jvm_memory_committed_bytes", Double.NaN),
        metrics.getOrDefault("jvm_memory_used_bytes", Double.NaN),
        local
            ? sizeOf(new File(requireNonNull(process.dataDir())))
            : metrics.getOrDefault("highwater_store_size_bytes", Double.NaN));
  }

  /** Summed over labels. Empty if the coordinator does not reply. */
  private Map<String, Double> metrics(URI api) {
    Map<String, Double> sums = new HashMap<>();
    try {
      String text = new String(client.sendTo(api, Request.get("/metrics")).body(), UTF_8);
      text.lines()
          .filter(line -> line.matches("(jvm_memory|highwater_(cpu|cores|store)).* [0-9.E-]+"))
          .forEach(
              line ->
                  sums.merge(
                      line.split("[{ ]", 2)[0],
                      Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                      Double::sum));
    } catch (HighwaterException e) {
      return Map.of();
    }
    return sums;
  }

  /** Null if no coordinator replies. */
  private ResourceUsage.@Nullable Switches switches() {
    List<JsonNode> devices;
    try {
      devices = client.devices();
    } catch (HighwaterException e) {
      return null;
    }
    long[] upstreamBytes = new long[switches];
    int connected = 0;
    int counters = 0;
    long bits = 0;
    for (JsonNode device : devices) {
      if (device.path("id").asInt() < switches) {
        upstreamBytes[device.path("id").asInt()] = device.path("upstream_bytes_total").asLong();
      }
      connected += device.path("connected").asBoolean() ? 1 : 0;
      counters = Math.max(counters, device.path("counters_peak").asInt());
      bits = Math.max(bits, device.path("upstream_bits_per_second_peak").asLong());
    }
    return new ResourceUsage.Switches(connected, upstreamBytes, counters, (bits + 7) / 8);
  }

  /** Files come and go during the walk, which {@link File} takes calmly. */
  private static long sizeOf(File file) {
    File[] children = file.listFiles();
    long bytes = children == null ? file.length() : 0;
    for (int i = 0; children != null && i < children.length; i++) {
      bytes += sizeOf(children[i]);
    }
    return bytes;
  }
}
