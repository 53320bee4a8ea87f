package org.highwater.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.names.NameDevicesCommand;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.query.Measure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code highwater devices} command, and the administrator's commands under it. */
@Command(
    name = "devices",
    description =
        "List the switches and what they use of their budgets; enrol, retire and name them.",
    subcommands = {
      DevicesCommand.Enrol.class,
      DevicesCommand.Retire.class,
      NameDevicesCommand.class
    })
public final class DevicesCommand extends RemoteCommand {
  private static final String IDS = "Switch ids, such as 7 or 0-15,20.";

  enum Order {
    ID,
    COUNTERS,
    UPLINK,
    TRAFFIC,
    CLOCK
  }

  @Option(names = "--ids", paramLabel = "IDS", description = IDS)
  String ids;

  @Option(names = "--disconnected", description = "Only those that are not connected.")
  boolean disconnected;

  @Option(names = "--problems", description = "Only those that are missing from answers, or late.")
  boolean problems;

  @Option(names = "--slow", description = "Only those that keep sealing over 500 ms late.")
  boolean slow;

  @Option(
      names = "--sort",
      paramLabel = "BY",
      description = "id, or largest first by counters, uplink, traffic or clock.")
  Order order = Order.ID;

  @Option(names = "--top", paramLabel = "N", description = "Only the first N.")
  Integer top;

  @Override
  protected int run(HighwaterClient client, Output output) {
    StringJoiner asked = new StringJoiner("&", "?", "").setEmptyValue("");
    if (disconnected) {
      asked.add("only=disconnected");
    }
    if (problems) {
      asked.add("only=problems");
    }
    if (slow) {
      asked.add("only=slow");
    }
    if (order != Order.ID) {
      asked.add("sort=" + order.name().toLowerCase(Locale.ROOT));
    }
    if (top != null) {
      asked.add("top=" + Math.max(0, top));
    }
    JsonNode reply = client.call(Request.get((ids == null ? "/v1/devices" : path(ids)) + asked));
    if (asked.length() > 0 && !reply.has("enrolled")) {
      throw new CommandException(
          "this coordinator is of an earlier release, which cannot choose or sort switches");
    }
    List<JsonNode> rows = reply.path("devices").valueStream().toList();
    ObjectNode json = object();
    json.putArray("devices").addAll(rows);
    output.table(
        json,
        rows,
        List.of(
            Column.number("ID", "id"),
            Column.text("NAME", "name"),
            Column.yesOrNo("CONNECTED", "connected"),
            Column.text("HOME", "home"),
            Column.number("PEAK COUNTERS", "counters_peak"),
            Column.amount("PEAK BIT/S UP", "upstream_bits_per_second_peak"),
            Column.amount("RECORDS/EPOCH", "stats/records"),
            Column.rate("TRAFFIC", "stats/bytes", Measure.Kind.BYTES),
            Column.number("CLOCK MS", "clock_offset_ms"),
            Column.text("VERSION", "version"),
            Column.text("PROBLEM", "problem")));
    long away = rows.stream().filter(device -> !device.path("connected").asBoolean()).count();
    long enrolled = reply.path("enrolled").asLong(rows.size());
    output.say(
        "\n"
            + (enrolled - reply.path("disconnected").asLong(away))
            + " of "
            + enrolled
            + " connected.");
    return 0;
  }

  private static String path(String ids) {
    return "/v1/devices/" + Request.escape(ids);
  }

  private static int sayEnrolled(JsonNode reply, Output output) {
    output.done(
        "Enrolled now: " + reply.path("enrolled").asText(),
        reply,
        Column.text("ENROLLED", "enrolled"));
    return 0;
  }

  @Command(name = "enrol", description = "Let switches report, and expect them in every answer.")
  static final class Enrol extends RemoteCommand {
    @Parameters(paramLabel = "IDS", description = IDS)
    String ids;

    @Override
    protected int run(HighwaterClient client, Output output) {
      return sayEnrolled(client.call(Request.put(path(ids), null)), output);
    }
  }

  @Command(
      name = "retire",
      description = "Stop accepting switches, and stop listing them as missing.")
  static final class Retire extends RemoteCommand {
    @Parameters(paramLabel = "IDS", description = IDS)
    String ids;

    @Override
    protected int run(HighwaterClient client, Output output) {
      return sayEnrolled(client.call(Request.delete(path(ids))), output);
    }
  }
}
