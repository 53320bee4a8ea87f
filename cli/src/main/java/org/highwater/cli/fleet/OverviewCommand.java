package org.highwater.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code overview} command. Turn the console's first page on or off. */
@Command(
    name = "overview",
    description = {
      "Turn the console's overview on or off, or list its queries.",
      "They are ordinary queries, whose thresholds the cluster chooses again as the fleet changes."
    },
    footerHeading = "%nExample:%n",
    footer = "  highwater overview on")
public final class OverviewCommand extends RemoteCommand {
  private static final String PATH = "/v1/overview";

  enum Action {
    ON,
    OFF,
    SHOW
  }

  @Parameters(
      arity = "0..1",
      paramLabel = "on|off|show",
      showDefaultValue = Visibility.NEVER,
      description = "By default, show.")
  Action action = Action.SHOW;

  @Option(
      names = "--customers",
      paramLabel = "LIST",
      description = "With on: the prefix list that labels customers, if it is not named customers.")
  String customers;

  @Override
  protected int run(HighwaterClient client, Output output) {
    JsonNode reply =
        client.call(
            switch (action) {
              case ON ->
                  Request.put(
                      PATH + (customers == null ? "" : "?customers=" + Request.escape(customers)),
                      null);
              case OFF -> Request.delete(PATH);
              case SHOW -> Request.get(PATH);
            });
    JsonNode panels = reply.path("panels");
    if (panels.isEmpty()) {
      output.done("The overview is off. 'highwater overview on' turns it on.", reply);
      return 0;
    }
    output.table(
        reply,
        panels,
        List.of(
            Column.text("PANEL", "panel"), Column.text("ID", "id"), Column.text("QUERY", "text")));
    List<JsonNode> refused = panels.valueStream().filter(panel -> panel.has("refused")).toList();
    refused.forEach(
        panel ->
            output.note(
                panel.path("panel").asText() + " was refused. " + panel.path("refused").asText()));
    return refused.isEmpty() ? 0 : ExitCodes.REFUSED;
  }
}
