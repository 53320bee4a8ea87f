package org.highwater.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.highwater.cli.cert.AuthorityOption;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.catalog.Member;
import org.highwater.core.revocation.Revocation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code members} command. List, add, drain and remove the cluster's coordinators. */
@Command(
    name = "members",
    description = "List, add, drain and remove the cluster's coordinators.",
    subcommands = {
      MembersCommand.ListAll.class,
      MembersCommand.Add.class,
      MembersCommand.AddFrom.class,
      MembersCommand.Drain.class,
      MembersCommand.Resume.class,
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
      if (Boolean.FALSE.equals(aggregator)) {
        requireSuccessorOf(name, bestView(client));
      }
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
      name = "add-from",
      description = "Add every coordinator that a configuration file lists, and the cluster lacks.")
  static final class AddFrom extends RemoteCommand {
    @Parameters(paramLabel = "FILE", description = "That of any coordinator of a new site.")
    Path file;

    @Override
    protected int run(HighwaterClient client, Output output) {
      List<Member> listed = CoordinatorConfig.coordinatorsIn(file);
      JsonNode reply = bestView(client);
      List<String> present = namesOf(reply.path("coordinators").valueStream().toList());
      List<Member> lacking = listed.stream().filter(one -> !present.contains(one.name())).toList();
      for (Member member : lacking) {
        if (member.voter()) {
          throw new CommandException(
              ExitCodes.MALFORMED,
              "the voters are fixed, so %s needs 'voter: false' in %s. Nothing was added"
                  .formatted(member.name(), file));
        }
      }
      if (present.size() + lacking.size() > Member.MAX_COUNT) {
        throw new CommandException(
            ExitCodes.MALFORMED,
            "a cluster can have %d coordinators, and this would make %d. Nothing was added"
                .formatted(Member.MAX_COUNT, present.size() + lacking.size()));
      }
      for (Member member : lacking) {
        ObjectNode body =
            object()
                .put("log", member.logAddress())
                .put("peer", member.peerAddress())
                .put("switches", member.switchAddress())
                .put("api", member.api())
                .put("voter", false)
                .put("aggregator", member.aggregator());
        reply = client.call(Request.put(path(member.name()), body));
        output.note("Added " + member.name() + ".");
      }
      return print(reply, output);
    }
  }

  /** Makes some coordinators take reports, or cease to. A run that is cut short can be repeated. */
  abstract static class SetAggregating extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "As 'members list' shows them.")
    List<String> names = new ArrayList<>();

    @Option(names = "--site", paramLabel = "SITE", description = "All coordinators of this site.")
    List<String> sites = new ArrayList<>();

    /** Returns the names of those that were meant. */
    List<String> set(boolean aggregates, List<JsonNode> all, HighwaterClient client) {
      requireKnown(names, all, "name", "coordinator");
      requireKnown(sites, all, "site", "site");
      List<JsonNode> chosen =
          all.stream()
              .filter(
                  one ->
                      names.contains(one.path("name").asText())
                          || sites.contains(one.path("site").asText()))
              .toList();
      if (chosen.isEmpty()) {
        throw new CommandException(ExitCodes.MALFORMED, "name a coordinator, or give --site");
      }
      if (!aggregates) {
        requireAggregatorBesides(namesOf(chosen), all);
      }
      for (JsonNode member : chosen) {
        if (member.path("aggregator").asBoolean() != aggregates) {
          ObjectNode body =
              member.<ObjectNode>deepCopy().retain("log", "peer", "switches", "api", "voter");
          client.call(
              Request.put(path(member.path("name").asText()), body.put("aggregator", aggregates)));
        }
      }
      return namesOf(chosen);
    }

    private static void requireKnown(
        List<String> given, List<JsonNode> all, String field, String what) {
      Set<String> known = new TreeSet<>();
      all.forEach(one -> known.add(one.path(field).asText()));
      for (String one : given) {
        if (!known.contains(one)) {
          throw new CommandException(
              ExitCodes.MALFORMED,
              "there is no %s %s, only %s".formatted(what, one, String.join(", ", known)));
        }
      }
    }
  }

  @Command(
      name = "drain",
      description =
          "Move all switches off some coordinators or a site, and wait until they have moved.")
  static final class Drain extends SetAggregating {
    /** Four times the three epochs in which switches move. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final Duration POLL = Duration.ofMillis(500);

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      List<JsonNode> before = membersIn(bestView(client));
      int homed = switchesAt(before.stream().filter(MembersCommand::isReachable));
      List<String> drained = set(false, before, client);
      Instant end = Instant.now().plus(PATIENCE);
      while (true) {
        JsonNode status = bestView(client);
        Predicate<JsonNode> isDrained = one -> drained.contains(one.path("name").asText());
        List<JsonNode> all = membersIn(status);
        int left = switchesAt(all.stream().filter(isDrained));
        int moved =
            switchesAt(all.stream().filter(isDrained.negate().and(MembersCommand::isReachable)));
        if (left == 0 && moved >= homed && status.path("ready").asBoolean()) {
          output.note("No switch reports to " + String.join(", ", drained) + " any longer.");
          return print(status, output);
        }
        if (Instant.now().isAfter(end)) {
          output.note(
              "%d of %d switches report to the other aggregators. Check that the rest reach them, or run 'members resume'."
                  .formatted(moved, homed));
          print(status, output);
          return ExitCodes.ATTENTION;
        }
        try {
          Thread.sleep(POLL);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted");
        }
      }
    }
  }

  @Command(
      name = "resume",
      description = "Let drained coordinators, or a drained site, take reports again.")
  static final class Resume extends SetAggregating {
    @Override
    protected int run(HighwaterClient client, Output output) {
      set(true, membersIn(bestView(client)), client);
      return print(bestView(client), output);
    }
  }

  /** The cluster itself refuses only to lose its last aggregator, dead or alive. */
  private static void requireAggregatorBesides(List<String> leaving, List<JsonNode> all) {
    List<JsonNode> staying =
        all.stream()
            .filter(one -> one.path("aggregator").asBoolean())
            .filter(one -> !leaving.contains(one.path("name").asText()))
            .toList();
    if (staying.isEmpty()) {
      throw new CommandException(
          ExitCodes.MALFORMED, "no aggregator would be left, so nothing was changed");
    } else if (staying.stream().noneMatch(MembersCommand::isReachable)) {
      throw new CommandException(
          ExitCodes.ATTENTION,
          "only %s would be left to take reports, and cannot be reached, so nothing was changed"
              .formatted(String.join(", ", namesOf(staying))));
    }
  }

  /** For a change that ends one coordinator's aggregating, if it has switches to lose. */
  private static void requireSuccessorOf(String name, JsonNode status) {
    List<JsonNode> all = membersIn(status);
    if (switchesAt(all.stream().filter(one -> name.equals(one.path("name").asText()))) > 0) {
      requireAggregatorBesides(List.of(name), all);
    }
  }

  private static boolean isReachable(JsonNode member) {
    return member.path("reachable").asBoolean();
  }

  private static int switchesAt(Stream<JsonNode> members) {
    return members.mapToInt(one -> one.path("home_to_switches").asInt()).sum();
  }

  private static List<JsonNode> membersIn(JsonNode status) {
    return status.path("coordinators").valueStream().toList();
  }

  private static List<String> namesOf(List<JsonNode> members) {
    return members.stream().map(one -> one.path("name").asText()).toList();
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
      requireSuccessorOf(name, bestView(client));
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
