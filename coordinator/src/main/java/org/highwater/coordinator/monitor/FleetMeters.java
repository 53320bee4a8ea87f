package org.highwater.coordinator.monitor;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.highwater.core.catalog.Fleet.Device;
import org.highwater.core.catalog.Fleet.Peer;
import org.highwater.core.flow.TrafficStats;

/**
 * The switches as sums and maxima. A series for each switch would be tens of thousands from every
 * coordinator; the API's list of devices says which switch is behind a figure.
 */
final class FleetMeters {
  /** Switches name their events, and a faulty one must not be able to flood Prometheus. */
  private static final int MAX_EVENT_NAMES = 100;

  /** Rules use these, and Prometheus misses the first increase of a series that is new. */
  private static final List<String> EVENTS_FROM_THE_START =
      List.of(
          "epochs_dropped_from_send_buffer",
          "epochs_incomplete",
          "epochs_by_unconfirmed_plan",
          "epochs_skipped",
          "records_out_of_order",
          "spool_writes_failed");

  private final MeterRegistry metrics;
  private final Map<DoubleConsumer, ToDoubleFunction<List<Device>>> gauges = new LinkedHashMap<>();
  private final DoubleConsumer unreachablePeers;
  private final DoubleConsumer peerClockOffset;
  private final Map<String, Counter> events = new HashMap<>();
  private final Map<Integer, Map<String, Long>> eventsSeen = new HashMap<>();

  FleetMeters(MeterRegistry metrics) {
    this.metrics = metrics;
    gauge("enrolled", "Switches that belong", List::size);
    gauge(
        "connected",
        "Switches connected to some coordinator",
        all -> all.stream().filter(Device::connected).count());
    gauge(
        "records",
        "Traffic records in the switches' last epoch",
        all -> stats(all, TrafficStats::records).sum());
    gauge(
        "traffic.bytes",
        "Traffic in the switches' last epoch",
        all -> stats(all, TrafficStats::bytes).sum());
    gauge(
        "throttled",
        "Switches that degraded a measurement in their last epoch, to keep a budget",
        all -> stats(all, TrafficStats::throttled).filter(count -> count > 0).count());
    gauge(
        "max.counters",
        "The most counters that one switch held in its last epoch",
        all -> stats(all, TrafficStats::countersPeak).max().orElse(0));
    gauge(
        "max.report.bytes",
        "The largest reports of one switch in its last epoch",
        all -> stats(all, TrafficStats::reportBytes).max().orElse(0));
    gauge(
        "max.spooled.bytes",
        "The most reports that one switch keeps on its disk",
        all ->
            all.stream().filter(Device::connected).mapToLong(Device::spooledBytes).max().orElse(0));
    gauge(
        "worst.clock.offset.seconds",
        "How far the worst switch's clock is from the cluster's",
        all ->
            all.stream()
                    .filter(Device::connected)
                    .mapToLong(one -> Math.abs(one.clockOffsetMs()))
                    .max()
                    .orElse(0)
                / 1000.0);
    unreachablePeers =
        Gauges.settable(
            metrics, "highwater.peers.unreachable", "Coordinators that this one cannot reach");
    peerClockOffset =
        Gauges.settable(
            metrics,
            "highwater.peers.worst.clock.offset.seconds",
            "How far the worst coordinator's clock is from the cluster's");
    EVENTS_FROM_THE_START.forEach(this::event);
  }

  void sample(List<Device> devices, List<Peer> peers) {
    gauges.forEach((gauge, figure) -> gauge.accept(figure.applyAsDouble(devices)));
    devices.stream().filter(device -> device.stats() != null).forEach(this::countEvents);
    unreachablePeers.accept(peers.stream().filter(peer -> !peer.reachable()).count());
    peerClockOffset.accept(
        peers.stream()
                .filter(Peer::reachable)
                .mapToLong(peer -> Math.abs(peer.clockOffsetMs()))
                .max()
                .orElse(0)
            / 1000.0);
  }

  /** Adds up increases, since a sum of the switches' own counts would fall when one restarts. */
  private void countEvents(Device device) {
    Map<String, Long> before = eventsSeen.put(device.id(), device.counters());
    if (before == null) {
      return;
    }
    device
        .counters()
        .forEach(
            (name, count) -> {
              long earlier = before.getOrDefault(name, 0L);
              if (count != earlier && count > 0) {
                boolean fits =
                    events.containsKey(name)
                        || (events.size() < MAX_EVENT_NAMES && name.matches("\\w{1,64}"));
                event(fits ? name : "other").increment(count > earlier ? count - earlier : count);
              }
            });
  }

  private Counter event(String name) {
    return events.computeIfAbsent(
        name,
        fresh ->
            Counter.builder("highwater.switches.events")
                .description("The switches' own drops, retries and stalls")
                .tag("event", name)
                .register(metrics));
  }

  private void gauge(String name, String description, ToDoubleFunction<List<Device>> figure) {
    gauges.put(Gauges.settable(metrics, "highwater.switches." + name, description), figure);
  }

  private static LongStream stats(List<Device> devices, ToLongFunction<TrafficStats> figure) {
    return devices.stream()
        .filter(Device::connected)
        .map(Device::stats)
        .filter(Objects::nonNull)
        .mapToLong(figure);
  }
}
