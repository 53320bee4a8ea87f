package org.highwater.cli.alert;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.query.QueryNames;
import org.highwater.cli.remote.Durations;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code alert} command. Be told when a key enters or leaves an answer, or a query is degraded.
 */
@Command(
    name = "alert",
    description = "Be told when a key enters or leaves an answer, or a query is degraded.",
    subcommands = {
      AlertCommand.Add.class,
      AlertCommand.Firing.class,
      AlertCommand.ListAll.class,
      AlertCommand.Remove.class,
      DestinationCommand.class
    })
public final class AlertCommand {
  private static final String RULES = "/v1/alerts/rules";

  enum Condition {
    KEYS,
    DEGRADED
  }

  @Command(name = "add", description = "Add an alert rule to a query. Adding it twice gives one.")
  static final class Add extends RemoteCommand {
    @Parameters(paramLabel = "QUERY", description = "Its id or name.")
    String query;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "DESTINATION",
        description = "As 'alert destination list' shows it.")
    String destination;

    @Option(
        names = "--on",
        split = ",",
        paramLabel = "WHAT",
        defaultValue = "keys,degraded",
        description = "keys, degraded or both.")
    Set<Condition> on;

    @Option(
        names = "--for",
        paramLabel = "DURATION",
        defaultValue = "5s",
        converter = Durations.class,
        description = "How long it must hold before the alert fires; 5s is one answer.")
    Duration raiseAfter;

    @Option(
        names = "--hold-down",
        paramLabel = "DURATION",
        defaultValue = "1m",
        converter = Durations.class,
        description = "How long it must be gone before the alert is resolved.")
    Duration holdDown;

    @Override
    protected int run(HighwaterClient client, Output output) {
      ObjectNode body =
          object()
              .put("query", QueryNames.idOf(client, query))
              .put("destination", destination)
              .put("on_keys", on.contains(Condition.KEYS))
              .put("on_degraded", on.contains(Condition.DEGRADED))
              .put("for_epochs", epochs(raiseAfter))
              .put("hold_down_epochs", epochs(holdDown));
      JsonNode rule = client.call(Request.post(RULES, body));
      output.done("Added " + rule.path("id").asText() + ".", rule, Column.text("ID", "id"));
      return 0;
    }

    private static long epochs(Duration duration) {
      return (duration.toMillis() + Epochs.LENGTH_MS - 1) / Epochs.LENGTH_MS;
    }
  }

  @Command(name = "firing", description = "List the alerts that are firing, by key.")
  static final class Firing extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode reply = client.call(Request.get("/v1/alerts"));
      output.table(
          reply,
          reply.path("alerts"),
          List.of(
              Column.text("SINCE", "since"),
              Column.text("RULE", "rule"),
              Column.text("KIND", "kind"),
              Column.text("ALERT", "summary"),
              Column.yesOrNo("UNDELIVERED", "undelivered"),
              Column.text("NO ROUTE", "no_route")));
      return 0;
    }
  }

  @Command(
      name = "list",
      description = "List the alert rules, and whether their alerts get through.")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode reply = client.call(Request.get(RULES));
      Function<JsonNode, String> seconds =
          epochs -> epochs.asLong() * Epochs.LENGTH_MS / 1000 + "s";
      output.table(
          reply,
          reply.path("rules"),
          List.of(
              Column.text("ID", "id"),
              Column.text("QUERY", "query"),
              Column.text("TO", "destination"),
              Column.text("OWNER", "owner"),
              Column.text("STATE", "state"),
              Column.yesOrNo("KEYS", "on_keys"),
              Column.yesOrNo("DEGRADED", "on_degraded"),
              new Column("FOR", "for_epochs", seconds, true),
              new Column("HOLD-DOWN", "hold_down_epochs", seconds, true),
              Column.number("FIRING", "firing"),
              Column.text("TROUBLE", "trouble"),
              Column.number("QUEUED", "queued"),
              Column.text("UNSAFE", "unsafe"),
              Column.yesOrNo("EARLY", "gets_early_notices")));
      return 0;
    }
  }

  @Command(name = "remove", description = "Remove an alert rule, and resolve its alerts.")
  static final class Remove extends RemoteCommand {
    @Parameters(paramLabel = "ID", description = "As 'alert list' shows it.")
    String id;

    @Override
    protected int run(HighwaterClient client, Output output) {
      return remove(client, output, RULES, id, Column.text("ID", "id"));
    }
  }
}
