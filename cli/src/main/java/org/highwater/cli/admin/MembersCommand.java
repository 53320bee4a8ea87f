package org.highwater.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.highwater.cli.cert.AuthorityOption;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.revocation.Revocation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code members} command. List, add and remove the cluster's coordinators. */
@Command(
    name = "members",
    description = "List, add and remove the cluster's coordinators.",
    subcommands = {
      MembersCommand.ListAll.class,
      MembersCommand.Add.class,
      MembersCommand.Remove.class,
      MembersCommand.Seal.class
    })
public final class MembersCommand {
  private static int print(JsonNode reply, Output output) {
    JsonNode members = reply.path("coordinators");
    output.table(
        JsonNodeFactory.instance.objectNode().set("coordinators", members),
        members,
        List.of(
            Column.text("NAME", "name"),
            Column.yesOrNo("VOTER", "voter"),
            Column.yesOrNo("AGGREGATOR", "aggregator"),
            Column.text("API", "api"),
            Column.text("LOG", "log"),
            Column.text("PEER", "peer"),
            Column.text("SWITCHES", "switches")));
    return 0;
  }

  private static String path(String name) {
    return "/v1/coordinators/" + Request.escape(name);
  }

  @Command(name = "list", description = "List the coordinators and their addresses.")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode status = bestView(client);
      print(status, output);
      if (status.path("ready").asBoolean()) {
        return 0;
      }
      output.note(
          status.path("name").asText()
              + " is not ready, so its list may be out of date: "
              + status.path("waiting_for").asText());
      return ExitCodes.ATTENTION;
    }
  }

  @Command(
      name = "add",
      description =
          "Add a coordinator without a vote, or change any one's addresses or aggregating.")
  static final class Add extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "As in its certificate and configuration.")
    String name;

    @Option(
        names = "--log",
        required = true,
        paramLabel = "HOST:PORT",
        description = "For the replicated log.")
    String log;

    @Option(
        names = "--peer",
        required = true,
        paramLabel = "HOST:PORT",
        description = "For other coordinators.")
    String peer;

    @Option(
        names = "--switches",
        required = true,
        paramLabel = "HOST:PORT",
        description = "For switches.")
    String switches;

    @Option(names = "--api", required = true, paramLabel = "URL", description = "Its HTTP API.")
    String api;

    @Option(names = "--no-vote", description = "It only ingests, merges and serves.")
    boolean noVote;

    @Option(
        names = "--aggregator",
        negatable = true,
        description = "Whether it takes reports. A new one does, and another stays as it is.")
    Boolean aggregator;

    @Override
    protected int run(HighwaterClient client, Output output) {
      ObjectNode member =
          object()
              .put("log", log)
              .put("peer", peer)
              .put("switches", switches)
              .put("api", api)
              .put("voter", !noVote)
              .put("aggregator", aggregator);
      return print(client.call(Request.put(path(name), member)), output);
    }
  }

  @Command(
      name = "remove",
      description =
          "Remove a coordinator that has no vote, and revoke its certificate. It needs ca.key.")
  static final class Remove extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "As 'members list' shows it.")
    String name;

    @Mixin AuthorityOption authority;

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      JsonNode needed = client.call(Request.get("/v1/revocations")).path("needed_for_removal");
      Path directory = authority.directory(client, List.of());
      List<Revocation> signed =
          AuthorityOption.sign(
              directory, needed.path(name).valueStream().map(JsonNode::asText).toList());
      ObjectNode body = object();
      ObjectNode signatures = body.putObject("revocations");
      signed.forEach(one -> signatures.put(one.hex(), one.signature()));
      JsonNode reply = client.call(new Request("DELETE", path(name), body, null));
      if (!signed.isEmpty()) {
        output.note(
            "Revoked " + String.join(", ", signed.stream().map(Revocation::hex).toList()) + ".");
        AuthorityOption.listIn(directory).add(signed);
      }
      if (reply.path("certificate_unknown").asBoolean()) {
        output.note(
            "This cluster never saw the certificate of %s, so it is still valid. Run 'cert revoke' on it."
                .formatted(name));
      }
      return print(reply, output);
    }
  }

  @Command(
      name = "seal",
      description =
          "Stop saving and publishing for good, so that 'coordinator resize' loses nothing.")
  static final class Seal extends RemoteCommand {
    @Option(names = "--accept-downtime", required = true, description = "Say that you know.")
    boolean accepted;

    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode reply = client.call(Request.post("/v1/seal", object()));
      output.done(
          "Sealed %s. Stop every coordinator, and run 'coordinator resize' on one."
              .formatted(reply.path("cluster").asText()),
          reply,
          Column.text("CLUSTER", "cluster"));
      return 0;
    }
  }
}
