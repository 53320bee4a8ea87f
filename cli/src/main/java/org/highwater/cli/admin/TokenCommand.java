package org.highwater.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.Durations;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code token} command. Issue and revoke the tokens of the API. */
@Command(
    name = "token",
    description = "Issue and revoke the tokens of the API.",
    subcommands = {
      TokenCommand.Issue.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class,
      TokenCommand.Enable.class,
      TokenCommand.WhoAmI.class
    })
public final class TokenCommand {
  private static final List<Column> COLUMNS =
      List.of(
          Column.text("ID", "id"),
          Column.text("OWNER", "owner"),
          Column.text("ROLE", "role"),
          Column.number("MAX QUERIES", "max_queries"),
          Column.percent("MAX SHARE", "max_share"),
          Column.time("EXPIRES", "expires_at_ms"),
          Column.time("REVOKED", "revoked_at_ms"),
          Column.yesOrNo("SUSPENDED", "suspended"),
          Column.text("PERSON", "person"),
          Column.text("PERSON ID", "person_id"));

  enum Role {
    VIEWER,
    OPERATOR,
    ADMINISTRATOR
  }

  @Command(name = "issue", description = "Print a new token. It cannot be shown again.")
  static final class Issue extends RemoteCommand {
    @Parameters(paramLabel = "OWNER", description = "Whose it is. Quotas are counted by owner.")
    String owner;

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description = "viewer, operator or administrator.")
    Role role = Role.OPERATOR;

    @Option(names = "--max-queries", paramLabel = "N", description = "The most standing queries.")
    Integer maxQueries;

    @Option(
        names = "--max-share",
        paramLabel = "FRACTION",
        description = "The largest part of any budget, such as 0.1.")
    Double maxShare;

    @Option(names = "--unlimited", description = "No quota, rate limit or stream limit.")
    boolean unlimited;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        converter = Durations.class,
        description = "Such as 12h or 90d; by default a year.")
    Duration life;

    @Option(names = "--never-expires", description = "It lasts until it is revoked.")
    boolean lasts;

    @Override
    protected int run(HighwaterClient client, Output output) {
      ObjectNode body =
          object()
              .put("owner", owner)
              .put("role", role.name().toLowerCase(Locale.ROOT))
              .put("max_queries", maxQueries)
              .put("max_share", maxShare)
              .put("unlimited", unlimited)
              .put("never_expires", lasts)
              .put("expires_in_seconds", life == null ? null : Long.valueOf(life.toSeconds()));
      JsonNode token = client.call(Request.post("/v1/tokens", body));
      output.note(
          "Issued "
              + token.path("id").asText()
              + " to "
              + owner
              + ". Keep it now: only its hash is saved.");
      output.done(
          token.path("token").asText(),
          token,
          Column.text("ID", "id"),
          Column.text("TOKEN", "token"));
      return 0;
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode reply = client.call(Request.get("/v1/tokens"));
      output.table(reply, reply.path("tokens"), COLUMNS);
      return 0;
    }
  }

  @Command(name = "revoke", description = "Revoke a token and end its streams. Its queries stay.")
  static final class Revoke extends RemoteCommand {
    @Parameters(paramLabel = "ID", description = "As 'token list' shows it.")
    String id;

    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode token = client.call(Request.delete("/v1/tokens/" + Request.escape(id)));
      output.done("Revoked " + id + ".", token, COLUMNS.toArray(Column[]::new));
      return 0;
    }
  }

  @Command(
      name = "enable",
      description = "Enable tokens that a forced start or a restore suspended.")
  static final class Enable extends RemoteCommand {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "As 'token list' shows it.")
    List<String> ids;

    @Override
    protected int run(HighwaterClient client, Output output) {
      ObjectNode reply = object();
      ArrayNode tokens = reply.putArray("tokens");
      for (String id : ids) {
        tokens.add(
            client.call(Request.post("/v1/tokens/" + Request.escape(id) + "/enable", object())));
      }
      output.table(reply, tokens, COLUMNS);
      return 0;
    }
  }

  @Command(name = "whoami", description = "Show your own role, quota and use of it.")
  static final class WhoAmI extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      List<Column> columns = new ArrayList<>(COLUMNS);
      columns.add(Column.number("QUERIES", "usage/queries"));
      columns.add(Column.percent("SHARE", "usage/share"));
      output.fields(client.call(Request.get("/v1/me")), columns);
      return 0;
    }
  }
}
