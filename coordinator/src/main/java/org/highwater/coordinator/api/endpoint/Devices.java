package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Fleet.Device;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.NodeVersion;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.flow.UnknownFields;
import org.jspecify.annotations.Nullable;

/** The switches, as this coordinator sees them now. */
final class Devices {
  /** A switch's longest advice is about 250 characters. */
  private static final int MAX_PROBLEM_CHARS = 300;

  private final Backend backend;
  private final CurrentAnswers current;

  Devices(Backend backend, CurrentAnswers current) {
    this.backend = backend;
    this.current = current;
  }

  Reply list(Call call) {
    return matching(id -> true);
  }

  Reply some(Call call) {
    return matching(ids(call)::contains);
  }

  static DeviceSet ids(Call call) {
    try {
      return DeviceSet.parse(call.pathParameter("ids"));
    } catch (IllegalArgumentException e) {
      throw Problem.malformed("ids", "must be switch ids such as 7 or 0-15,20");
    }
  }

  private Reply matching(IntPredicate wanted) {
    // Clients turn these names into the ids that their queries are saved with.
    backend.catchUp();
    return Reply.inItsTurn(() -> listOf(wanted));
  }

  private Reply listOf(IntPredicate wanted) {
    List<Device> devices = enrolled();
    Map<Integer, String> names = backend.state().deviceNames();
    Map<Integer, String> implausible = backend.admission().implausible();
    DeviceSet missing = current.missing();
    DeviceSet late = current.late();
    DeviceSet slow = backend.fleet().slowSwitches();
    return Reply.json(
        Json.written(
            json -> {
              json.writeStartObject();
              json.writeArrayFieldStart("devices");
              for (Device device : devices) {
                if (wanted.test(device.id())) {
                  write(
                      json,
                      device,
                      names.get(device.id()),
                      slow.contains(device.id()),
                      problem(device, missing, late, slow),
                      implausible.get(device.id()));
                }
              }
              json.writeEndArray();
              json.writeEndObject();
            }));
  }

  /** The report path learns who is enrolled a moment after the client that changed it is told. */
  private List<Device> enrolled() {
    DeviceSet enrolled = backend.state().catalog().enrolled();
    Map<Integer, Device> known = new HashMap<>();
    backend.fleet().devices().forEach(device -> known.put(device.id(), device));
    // Just after a start it knows nobody, and so cannot say who is connected.
    if (known.isEmpty() && !enrolled.isEmpty()) {
      throw backend.notReady();
    }
    return enrolled.stream()
        .mapToObj(
            id ->
                known.containsKey(id)
                    ? known.get(id)
                    : new Device(id, false, null, 0, 0, 0, 0, null, Map.of(), "", 0))
        .toList();
  }

  /**
   * Why the switch is not in the answers, is not in revision 0, or delays it; null if none holds.
   */
  private static @Nullable String problem(
      Device device, DeviceSet missing, DeviceSet late, DeviceSet slow) {
    if (!device.connected()) {
      return "not connected";
    }
    if (!device.problem().isEmpty()) {
      return device.problem().substring(0, Math.min(device.problem().length(), MAX_PROBLEM_CHARS));
    }
    if (slow.contains(device.id()) && !missing.contains(device.id()) && !device.waitsForExports()) {
      return "slow: it sealed each of the last two epochs over 500 ms late. Check its load, its input, its link and its clock";
    }
    if (!missing.contains(device.id()) && !late.contains(device.id())) {
      return null;
    }
    int unknown =
        device.stats() == null ? UnknownFields.NONE : device.stats().input().unknownFields();
    if (missing.contains(device.id()) && unknown != UnknownFields.NONE) {
      return "its input does not show every packet's "
          + UnknownFields.describe(unknown)
          + ", so it is missing from the queries that use that"
          + (device.waitsForExports()
              ? ". It waits for its exports, so it is only in revisions of the others"
              : "; see its log");
    }
    if (missing.contains(device.id())
        && device.stats() != null
        && device.stats().input().sampling().isSampled()) {
      return "sees only a sample of the packets, so it is missing from distinct counts, and from sums that it sampled nothing of; a device filter leaves it out of those";
    }
    if (device.waitsForExports()) {
      return String.format(
          Locale.ROOT,
          "waits %.0f s for its exports, so it can only be in revisions",
          device.sourceDelayMs() / 1000.0);
    }
    return missing.contains(device.id())
        ? "no whole report arrived: it has just started, has fallen behind, waits for a silent input, or its clock is off"
        : "its reports come after the deadline: check its load, its input, its link and its clock";
  }

  private void write(
      JsonGenerator json,
      Device device,
      @Nullable String name,
      boolean slow,
      @Nullable String problem,
      @Nullable String implausible)
      throws IOException {
    json.writeStartObject();
    json.writeNumberField("id", device.id());
    if (name != null) {
      json.writeStringField("name", name);
    }
    json.writeBooleanField("connected", device.connected());
    json.writeBooleanField("slow", slow);
    json.writeStringField("home", device.home());
    String site = backend.fleet().siteOfSwitch(device.id());
    if (Member.isSiteName(site)) {
      json.writeStringField("site", site);
    }
    json.writeStringField(
        "version",
        backend.fleet().versionOfSwitch(device.id()).map(NodeVersion::version).orElse(null));
    if (problem != null) {
      json.writeStringField("problem", problem);
    }
    if (implausible != null) {
      json.writeStringField("implausible", implausible);
    }
    json.writeNumberField("source_delay_ms", device.sourceDelayMs());
    json.writeNumberField("clock_offset_ms", device.clockOffsetMs());
    json.writeNumberField("counters_peak", device.countersPeak());
    json.writeNumberField("upstream_bits_per_second_peak", device.upstreamBitsPerSecondPeak());
    json.writeNumberField("upstream_bytes_total", device.upstreamBytesTotal());
    json.writeNumberField("spooled_bytes", device.spooledBytes());
    if (device.stats() != null) {
      json.writeFieldName("stats");
      write(json, device.stats());
    }
    json.writeObjectFieldStart("events");
    for (Map.Entry<String, Long> count : device.counters().entrySet()) {
      if (count.getValue() != 0) {
        json.writeNumberField(count.getKey(), count.getValue());
      }
    }
    json.writeEndObject();
    json.writeEndObject();
  }

  private static void write(JsonGenerator json, TrafficStats stats) throws IOException {
    json.writeStartObject();
    json.writeNumberField("epoch", stats.epoch());
    json.writeNumberField("plan_version", stats.planVersion());
    json.writeNumberField("records", stats.records());
    json.writeNumberField("packets", stats.packets());
    json.writeNumberField("bytes", stats.bytes());
    json.writeNumberField("counters_peak", stats.countersPeak());
    json.writeNumberField("counters_needed", stats.countersNeeded());
    json.writeNumberField("report_bytes", stats.reportBytes());
    json.writeNumberField("sampled_pairs", stats.sampledPairs());
    json.writeNumberField("throttled", stats.throttled());
    json.writeNumberField("sampling_rate", stats.input().sampling().rate());
    json.writeNumberField("buffered_bytes", stats.input().bufferedBytes());
    json.writeNumberField("buffer_limit_bytes", stats.input().bufferLimitBytes());
    json.writeEndObject();
  }
}
