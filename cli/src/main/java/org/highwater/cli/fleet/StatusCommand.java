package org.highwater.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.core.answer.DeviceSet;
import picocli.CommandLine.Command;

/**
 * The {@code status} command. Show the coordinators, the switches, the answers' health and the room
 * that is left.
 */
@Command(
    name = "status",
    description = {
      "Show the coordinators, the switches, the answers' health and the room that is left.",
      "Exits with 7 if anything needs attention."
    })
public final class StatusCommand extends RemoteCommand {
  private static final long CLOCK_TOLERANCE_MS = 250;
  private static final int DEGRADED_SHOWN = 5;

  @Override
  protected int run(HighwaterClient client, Output output) {
    ObjectNode status = (ObjectNode) bestView(client);
    List<String> concerns = concerns(status);
    concerns.forEach(status.putArray("concerns")::add);
    output.say(
        "%s, %s of %s switches connected, newest answers for %s,\nas %s sees it at %s\n"
            .formatted(
                Figures.count(
                    status.path("standing_queries").asLong(), "standing query", "standing queries"),
                status.at("/switches/connected"),
                status.at("/switches/enrolled"),
                status.hasNonNull("newest_published_epoch")
                    ? Figures.epoch(status.path("newest_published_epoch").asLong())
                    : "no epoch yet",
                status.path("name").asText(),
                Figures.time(status.path("time_ms").asLong())));
    output.table(
        status,
        status.path("coordinators"),
        List.of(
            Column.text("COORDINATOR", "name"),
            Column.text("API", "api"),
            Column.text("VERSION", "version"),
            Column.yesOrNo("VOTER", "voter"),
            Column.yesOrNo("AGGREGATOR", "aggregator"),
            Column.yesOrNo("LEADER", "leader"),
            Column.yesOrNo("REACHABLE", "reachable"),
            Column.number("SWITCHES", "home_to_switches"),
            Column.number("CLOCK MS", "clock_offset_ms")));
    if (status.path("sites").size() > 1) {
      output.say("");
      output.aligned(
          siteRows(status.path("sites")),
          List.of(
              Column.text("SITE", "name"),
              Column.text("COORDINATORS", "coordinators"),
              Column.number("SWITCHES", "switches"),
              Column.number("CONNECTED", "connected"),
              Column.number("HOMED ELSEWHERE", "homed_elsewhere"),
              Column.number("MISSING", "missing"),
              Column.text("ROUND TRIPS", "round_trips_ms")),
          "");
    }
    output.say("");
    output.aligned(
        status.at("/capacity/budgets"),
        List.of(
            Column.text("BUDGET", "budget"),
            Column.amount("LIMIT", "limit"),
            Column.amount("RESERVED", "reserved"),
            Column.amount("MEASURED", "measured"),
            Column.text("UNIT", "unit")),
        "");
    long withoutNotices = status.path("rules_without_early_notices").asLong();
    if (withoutNotices > 0) {
      output.say(
          "\n%s no early notices: see 'highwater alert list'."
              .formatted(Figures.count(withoutNotices, "alert rule gets", "alert rules get")));
    }
    String delayed = status.at("/answers/delayed_by_exports").asText();
    if (!concerns.isEmpty()) {
      output.say("\n! " + String.join("\n! ", concerns));
    } else if (delayed.isEmpty()) {
      output.say("\nAll is well.");
    } else {
      output.say(
          "\nNothing needs attention. These switches wait for their routers' exports, so they are"
              + " only in revisions: "
              + delayed);
    }
    return concerns.isEmpty() ? 0 : ExitCodes.ATTENTION;
  }

  private static ArrayNode siteRows(JsonNode sites) {
    ArrayNode rows = sites.deepCopy();
    for (JsonNode site : rows) {
      String names =
          site.path("coordinators")
              .valueStream()
              .map(JsonNode::asText)
              .collect(Collectors.joining(", "));
      String trips =
          site.path("round_trips_ms")
              .propertyStream()
              .map(to -> to.getValue() + " ms to " + to.getKey())
              .collect(Collectors.joining(", "));
      ((ObjectNode) site).put("coordinators", names).put("round_trips_ms", trips);
    }
    return rows;
  }

  /** Such as " (1333 in fra, 2 in nyc)". Empty unless there are several sites. */
  private static String missingBySite(JsonNode sites) {
    List<String> parts =
        sites
            .valueStream()
            .filter(site -> site.path("missing").asInt() > 0)
            .map(site -> site.path("missing") + " in " + site.path("name").asText())
            .toList();
    return sites.size() > 1 && !parts.isEmpty() ? " (" + String.join(", ", parts) + ")" : "";
  }

  static List<String> concerns(JsonNode status) {
    List<String> concerns = new ArrayList<>();
    if (!status.path("ready").asBoolean()) {
      concerns.add(
          status.path("name").asText() + " is not ready: " + status.path("waiting_for").asText());
    }
    // The epoch that has just closed is rightly unpublished for a moment.
    if (status.path("unpublished_epochs").asLong() > 1) {
      concerns.add(status.path("unpublished_epochs") + " closed epochs lack answers");
    }
    String room = status.path("disk_room").asText("ample");
    if (!room.equals("ample")) {
      concerns.add("most voters' disks have room for " + room.replace('_', ' '));
    }
    long aheadMs = status.path("clock_disagreement_ms").asLong();
    if (aheadMs != 0) {
      concerns.add(
          "changes of queries are refused: most voters' clocks are %d ms %s the switches'"
              .formatted(Math.abs(aheadMs), aheadMs > 0 ? "ahead of" : "behind"));
    }
    if (status.path("unsigned_revocations").asInt() > 0) {
      concerns.add(
          "Switches are not told of revocations that the authority has not signed. Check them with 'cert revoke', and then add '--sign-listed --dir DIR'.");
    }
    if (status.path("awaits_switch_clocks").asBoolean()) {
      concerns.add(
          "answers wait for most switches to confirm the time: start them, or check the clocks and retire those that are away");
    }
    status.path("coordinators").forEach(one -> addCoordinatorConcerns(one, concerns));
    status.path("troubles").forEach(trouble -> concerns.add(trouble.asText()));
    long away =
        status.at("/switches/enrolled").asLong() - status.at("/switches/connected").asLong();
    if (away > 0) {
      concerns.add(
          Figures.count(away, "switch is", "switches are")
              + " not connected: see 'highwater devices --disconnected'");
    }
    addAnswerConcerns(status, concerns);
    return concerns;
  }

  private static void addCoordinatorConcerns(JsonNode coordinator, List<String> concerns) {
    String name = coordinator.path("name").asText();
    if (!coordinator.path("reachable").asBoolean()) {
      concerns.add(name + " is unreachable");
      return;
    }
    if (!coordinator.path("in_log").asBoolean(true)) {
      concerns.add(name + " is out of the log: its /readyz says why");
    }
    String room = coordinator.path("disk_room").asText("ample");
    if (!room.equals("ample")) {
      concerns.add(name + "'s disk has room for " + room.replace('_', ' '));
    }
    long offsetMs = coordinator.path("clock_offset_ms").asLong();
    if (Math.abs(offsetMs) > CLOCK_TOLERANCE_MS) {
      concerns.add(name + "'s clock is off by " + offsetMs + " ms");
    }
  }

  private static void addAnswerConcerns(JsonNode status, List<String> concerns) {
    JsonNode answers = status.path("answers");
    long noData = answers.path("no_data").asLong();
    if (noData > 0) {
      concerns.add(
          Figures.count(noData, "query has", "queries have") + " no data: no switch contributed");
    }
    long degraded = answers.path("degraded").asLong();
    if (degraded > 0) {
      concerns.add(
          Figures.count(degraded, "query is", "queries are")
              + " degraded"
              + answers
                  .path("not_ok")
                  .valueStream()
                  .filter(one -> one.path("status").asText().equals("degraded"))
                  .limit(DEGRADED_SHOWN)
                  .map(
                      one ->
                          "\n    "
                              + one.path("query").asText()
                              + ": "
                              + one.path("reason").asText())
                  .collect(Collectors.joining()));
    }
    status.at("/switches/implausible").forEach(why -> concerns.add(why.asText()));
    DeviceSet absent =
        DeviceSet.parse(answers.path("missing").asText())
            .plus(DeviceSet.parse(status.at("/switches/declining").asText()));
    if (!absent.isEmpty()) {
      JsonNode incomplete = answers.path("incomplete");
      List<String> lacking =
          incomplete.size() > DEGRADED_SHOWN
              ? List.of()
              : incomplete.valueStream().map(JsonNode::asText).toList();
      concerns.add(
          Figures.count(absent.size(), "switch does", "switches do")
              + " not contribute to the answers"
              + (lacking.isEmpty() ? "" : " of " + String.join(", ", lacking))
              + missingBySite(status.path("sites"))
              + ": see 'highwater devices --problems'");
    }
    DeviceSet slow =
        DeviceSet.parse(status.at("/switches/slow").asText())
            .minus(absent)
            .minus(DeviceSet.parse(answers.path("delayed_by_exports").asText()));
    if (!slow.isEmpty()) {
      concerns.add(
          Figures.count(slow.size(), "switch is", "switches are")
              + " slow: see 'highwater devices --slow'");
    }
    DeviceSet late = DeviceSet.parse(answers.path("late").asText()).minus(slow);
    if (!late.isEmpty()) {
      concerns.add(
          Figures.count(late.size(), "switch reports", "switches report")
              + " after the deadline: see 'highwater devices --problems'");
    }
  }
}
