package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.highwater.coordinator.api.call.ArrayReply;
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

  /** What a switch's row keeps in memory while a reply is written, apart from shared statistics. */
  private static final int ROW_BYTES = 120;

  private record Row(
      Device device,
      @Nullable String name,
      boolean slow,
      @Nullable String problem,
      @Nullable String implausible) {
    @Nullable Long stat(ToLongFunction<TrafficStats> figure) {
      return device.stats() == null ? null : figure.applyAsLong(device.stats());
    }
  }

  private static final Map<String, Function<Row, @Nullable Object>> COLUMNS =
      Map.of(
          "name", Row::name,
          "connected", row -> row.device().connected(),
          "problem", Row::problem,
          "clock_offset_ms", row -> row.device().clockOffsetMs(),
          "counters_peak", row -> row.device().countersPeak(),
          "upstream_bits_per_second_peak", row -> row.device().upstreamBitsPerSecondPeak(),
          "stats.bytes", row -> row.stat(TrafficStats::bytes),
          "stats.counters_needed", row -> row.stat(TrafficStats::countersNeeded),
          "stats.report_bytes", row -> row.stat(TrafficStats::reportBytes),
          "stats.throttled", row -> row.stat(TrafficStats::throttled));

  private static final Map<String, Predicate<Row>> FILTERS =
      Map.of(
          "disconnected", row -> !row.device().connected(),
          "problems", row -> row.problem() != null,
          "slow", Row::slow);

  /** The largest come first. */
  private static final Map<String, ToLongFunction<Row>> ORDERS =
      Map.of(
          "id", row -> -row.device().id(),
          "counters", row -> row.device().countersPeak(),
          "uplink", row -> row.device().upstreamBitsPerSecondPeak(),
          "traffic", row -> Objects.requireNonNullElse(row.stat(TrafficStats::bytes), 0L),
          "clock", row -> Math.abs(row.device().clockOffsetMs()));

  private final Backend backend;
  private final CurrentAnswers current;

  Devices(Backend backend, CurrentAnswers current) {
    this.backend = backend;
    this.current = current;
  }

  Reply list(Call call) {
    return matching(call, id -> true);
  }

  Reply some(Call call) {
    return matching(call, ids(call)::contains);
  }

  static DeviceSet ids(Call call) {
    try {
      return DeviceSet.parse(call.pathParameter("ids"));
    } catch (IllegalArgumentException e) {
      throw Problem.malformed("ids", "must be switch ids such as 7 or 0-15,20");
    }
  }

  private Reply matching(Call call, IntPredicate wanted) {
    Predicate<Row> only =
        valuesOf(call, "only", FILTERS).values().stream().reduce(_ -> true, Predicate::and);
    Collection<ToLongFunction<Row>> orders = valuesOf(call, "sort", ORDERS).values();
    Comparator<Row> order =
        orders.stream()
            .map(figure -> Comparator.comparingLong(figure).reversed())
            .reduce((_, _) -> 0, Comparator::thenComparing);
    long top = call.number("top").orElse(Long.MAX_VALUE);
    // Clients turn these names into the ids that their queries are saved with.
    backend.catchUp();
    return Reply.inItsTurn(
        () -> {
          List<Row> all = rows(wanted);
          List<Row> listed = all.stream().filter(only).sorted(order).limit(top).toList();
          ObjectNode counts =
              Json.object()
                  .put("enrolled", all.size())
                  .put(
                      "disconnected",
                      all.stream().filter(row -> !row.device().connected()).count());
          return ArrayReply.after(
              counts,
              "devices",
              listed.stream().map(this::view).iterator(),
              (long) ROW_BYTES * listed.size());
        });
  }

  /** Some fields of every switch, as an array for each, in a tenth of the bytes of a listing. */
  Reply columns(Call call) {
    call.allowOnly("columns");
    Map<String, Function<Row, @Nullable Object>> columns = valuesOf(call, "columns", COLUMNS);
    return Reply.inItsTurn(
        () -> {
          List<Row> rows = rows(_ -> true);
          BitSet ids = new BitSet();
          rows.forEach(row -> ids.set(row.device().id()));
          return Reply.json(
              Json.written(
                  json -> {
                    json.writeStartObject();
                    json.writeStringField("ids", DeviceSet.copyOf(ids).toString());
                    json.writeObjectFieldStart("columns");
                    for (var column : columns.entrySet()) {
                      json.writeArrayFieldStart(column.getKey());
                      for (Row row : rows) {
                        write(json, column.getValue().apply(row));
                      }
                      json.writeEndArray();
                    }
                    json.writeEndObject();
                    json.writeEndObject();
                  }));
        });
  }

  private static void write(JsonGenerator json, @Nullable Object value) throws IOException {
    switch (value) {
      case null -> json.writeNull();
      case Number number -> json.writeNumber(number.longValue());
      case Boolean flag -> json.writeBoolean(flag);
      default -> json.writeString(value.toString());
    }
  }

  /** Those that a parameter names, repeated or with commas, in that order. */
  private static <T> Map<String, T> valuesOf(Call call, String parameter, Map<String, T> known) {
    Map<String, T> named = new LinkedHashMap<>();
    for (String names : call.parameters().getAll(parameter)) {
      for (String name : names.split(",", -1)) {
        T value = known.get(name);
        if (value == null) {
          throw Problem.malformed(
              parameter, "must be among " + String.join(", ", new TreeSet<>(known.keySet())));
        }
        named.put(name, value);
      }
    }
    return named;
  }

  /** By rising id. */
  private List<Row> rows(IntPredicate wanted) {
    List<Device> devices = enrolled();
    Map<Integer, String> names = backend.state().deviceNames();
    Map<Integer, String> implausible = backend.admission().implausible();
    DeviceSet missing = current.missing();
    DeviceSet late = current.late();
    DeviceSet slow = backend.fleet().slowSwitches();
    return devices.stream()
        .filter(device -> wanted.test(device.id()))
        .map(
            device ->
                new Row(
                    device,
                    names.get(device.id()),
                    slow.contains(device.id()),
                    problem(device, missing, late, slow),
                    implausible.get(device.id())))
        .toList();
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

  private ObjectNode view(Row row) {
    Device device = row.device();
    ObjectNode json = Json.object();
    json.put("id", device.id());
    if (row.name() != null) {
      json.put("name", row.name());
    }
    json.put("connected", device.connected());
    json.put("slow", row.slow());
    json.put("home", device.home());
    String site = backend.fleet().siteOfSwitch(device.id());
    if (Member.isSiteName(site)) {
      json.put("site", site);
    }
    json.put(
        "version",
        backend.fleet().versionOfSwitch(device.id()).map(NodeVersion::version).orElse(null));
    if (row.problem() != null) {
      json.put("problem", row.problem());
    }
    if (row.implausible() != null) {
      json.put("implausible", row.implausible());
    }
    json.put("source_delay_ms", device.sourceDelayMs());
    json.put("clock_offset_ms", device.clockOffsetMs());
    json.put("counters_peak", device.countersPeak());
    json.put("upstream_bits_per_second_peak", device.upstreamBitsPerSecondPeak());
    json.put("upstream_bytes_total", device.upstreamBytesTotal());
    json.put("spooled_bytes", device.spooledBytes());
    if (device.stats() != null) {
      describe(device.stats(), json.putObject("stats"));
    }
    ObjectNode events = json.putObject("events");
    for (Map.Entry<String, Long> count : device.counters().entrySet()) {
      if (count.getValue() != 0) {
        events.put(count.getKey(), count.getValue());
      }
    }
    return json;
  }

  private static void describe(TrafficStats stats, ObjectNode json) {
    json.put("epoch", stats.epoch());
    json.put("plan_version", stats.planVersion());
    json.put("records", stats.records());
    json.put("packets", stats.packets());
    json.put("bytes", stats.bytes());
    json.put("counters_peak", stats.countersPeak());
    json.put("counters_needed", stats.countersNeeded());
    json.put("report_bytes", stats.reportBytes());
    json.put("sampled_pairs", stats.sampledPairs());
    json.put("throttled", stats.throttled());
    json.put("sampling_rate", stats.input().sampling().rate());
    json.put("buffered_bytes", stats.input().bufferedBytes());
    json.put("buffer_limit_bytes", stats.input().bufferLimitBytes());
  }
}
