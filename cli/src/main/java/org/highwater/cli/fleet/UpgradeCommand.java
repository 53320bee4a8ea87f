package org.highwater.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code upgrade} command. */
@Command(
    name = "upgrade",
    description = "Follow a rolling upgrade, and finish it.",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
  @Command(name = "status", description = "Show which nodes run which build.")
  static final class Status extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      return show(client.call(Request.get("/v1/upgrade")), output);
    }
  }

  @Command(
      name = "finalize",
      description =
          "Turn on the new release's features, if every node has it. No node can go back afterwards.")
  static final class Finalize extends RemoteCommand {
    @Option(
        names = "--without-absent-switches",
        description =
            "Go on although some switches are away. One that returns with the old build is refused.")
    boolean withoutAbsent;

    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode body = object().put("without_absent_switches", withoutAbsent);
      return show(client.call(Request.post("/v1/upgrade/finalize", body)), output);
    }
  }

  private static int show(JsonNode reply, Output output) {
    List<ObjectNode> rows = new ArrayList<>();
    reply.path("builds").forEach(build -> rows.add(row(build)));
    JsonNode absent = reply.path("absent");
    if (!absent.path("coordinators").isEmpty() || !absent.path("switches").asText().isEmpty()) {
      rows.add(row(absent).put("version", "(absent)"));
    }
    output.table(
        reply,
        rows,
        List.of(
            Column.text("VERSION", "version"), Column.number("WIRE", "wire_version"),
            Column.text("COORDINATORS", "coordinators"), Column.text("SWITCHES", "switches")));
    int written = reply.path("wire_version").asInt();
    output.say(
        "\nThe cluster writes wire version "
            + written
            + ". "
            + (written < reply.path("newest_wire_version").asInt()
                ? "Any node can go back until 'highwater upgrade finalize'."
                : "No upgrade is pending."));
    return 0;
  }

  private static ObjectNode row(JsonNode nodes) {
    String names =
        nodes
            .path("coordinators")
            .valueStream()
            .map(JsonNode::asText)
            .collect(Collectors.joining(","));
    String standbys = nodes.path("standby_collectors").asText();
    String switches =
        nodes.path("switches").asText() + (standbys.isEmpty() ? "" : " standbys of " + standbys);
    return nodes
        .<ObjectNode>deepCopy()
        .put("coordinators", names)
        .put("switches", switches.strip());
  }
}
