package org.highwater.cli.mitigate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The commands that list, approve and withdraw routes. They go through the cluster, so a decision
 * needs only an operator's token, is audited, and outlasts a restart of any process.
 */
final class RouteCommands {
  private static final String PATH = "/v1/mitigations";

  /** The time that a destination has to reply, and a little more. */
  private static final Duration CONFIRM_WITHIN = Duration.ofSeconds(12);

  private static final Duration POLL = Duration.ofMillis(100);

  private RouteCommands() {}

  private static List<JsonNode> read(HighwaterClient client, Predicate<JsonNode> wanted) {
    return client.call(Request.get(PATH)).path("mitigations").valueStream().filter(wanted).toList();
  }

  /** A table has a row for each route. */
  private static void print(List<JsonNode> mitigations, Output output) {
    ObjectNode whole = JsonNodeFactory.instance.objectNode();
    whole.putArray("mitigations").addAll(mitigations);
    List<JsonNode> rows = new ArrayList<>();
    for (JsonNode one : mitigations) {
      one.path("routes").forEach(route -> rows.add(one.<ObjectNode>deepCopy().set("route", route)));
      if (one.path("routes").isEmpty()) {
        rows.add(one);
      }
    }
    output.table(
        whole,
        rows,
        List.of(
            Column.text("KEY", "key"),
            Column.text("RULE", "rule"),
            Column.text("STATE", "state"),
            Column.text("SINCE", "since"),
            Column.text("ROUTE", "route"),
            Column.text("DECIDED BY", "decided_by"),
            Column.text("TROUBLE", "trouble")));
  }

  @Command(name = "list", description = "List the routes of the alerts that are firing.")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      print(read(client, any -> true), output);
      return 0;
    }
  }

  /** Saves a decision, and waits until it has taken effect. */
  abstract static class Decide extends RemoteCommand {
    @Parameters(
        paramLabel = "WHAT",
        description = "A key as 'mitigate list' shows it, or an incident's id.")
    String what;

    @Option(names = "--rule", paramLabel = "ID", description = "Only this rule's routes.")
    String rule;

    /** The last part of the request's path. */
    abstract String verb();

    abstract Set<String> goodStates();

    /** Whether a decision on an incident is also one on this alert of it. */
    abstract boolean takesIn(JsonNode alert);

    /** Throws if the routes are not as was asked, though these decisions have taken effect. */
    void confirm(HighwaterClient client, List<JsonNode> decided, Output output) {}

    @Override
    protected int run(HighwaterClient client, Output output) {
      // Announced routes go last, since the room that they leave would go to the others.
      List<String> ids =
          read(client, chosen(client)).stream()
              .sorted(Comparator.comparing(Decide::holdsRoutes))
              .map(one -> one.path("id").asText())
              .toList();
      if (ids.isEmpty()) {
        throw new CommandException(
            ExitCodes.NOT_FOUND,
            "no firing alert asks for routes for " + what + "; see 'highwater mitigate list'");
      }
      ids.forEach(id -> decide(client, id, ids.size() == 1));
      Instant deadline = Instant.now().plus(CONFIRM_WITHIN);
      while (true) {
        List<JsonNode> now = read(client, one -> ids.contains(one.path("id").asText()));
        boolean isDone =
            now.stream().allMatch(one -> goodStates().contains(one.path("state").asText()));
        if (isDone || Instant.now().isAfter(deadline)) {
          print(now, output);
          if (isDone) {
            confirm(client, now, output);
            return 0;
          }
          throw new CommandException(
              ExitCodes.ATTENTION, "the decision is saved, but has not taken effect yet");
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }

    /** An unconfirmed route may still stand, and otherwise returns with its next renewal. */
    static boolean holdsRoutes(JsonNode mitigation) {
      return Set.of("announced", "unconfirmed").contains(mitigation.path("state").asText());
    }

    /** An alert that is resolved meanwhile does not keep the others from their decision. */
    private void decide(HighwaterClient client, String id, boolean isOnlyOne) {
      try {
        client.call(Request.post(PATH + "/" + id + "/" + verb(), object()));
      } catch (ProblemException e) {
        if (isOnlyOne || ExitCodes.of(e) != ExitCodes.NOT_FOUND) {
          throw e;
        }
      }
    }

    private Predicate<JsonNode> chosen(HighwaterClient client) {
      Predicate<JsonNode> isOfRule = one -> rule == null || one.path("rule").asText().equals(rule);
      if (!what.matches("i-[0-9]+")) {
        return isOfRule.and(one -> one.path("key").asText().equals(what));
      }
      JsonNode alerts = client.incident(what).path("alerts");
      return isOfRule.and(
          one ->
              alerts
                  .valueStream()
                  .anyMatch(
                      alert ->
                          !alert.hasNonNull("resolved")
                              && takesIn(alert)
                              && alert.path("rule").equals(one.path("rule"))
                              && alert.path("key").equals(one.path("key"))));
    }
  }

  @Command(
      name = "approve",
      description =
          "Announce routes that await approval, or were withdrawn. For an incident these are its"
              + " target's, and not those of the prefixes around it.")
  static final class Approve extends Decide {
    @Override
    String verb() {
      return "approve";
    }

    @Override
    boolean takesIn(JsonNode alert) {
      return !alert.path("indirect").asBoolean();
    }

    @Override
    Set<String> goodStates() {
      return Set.of("announced", "dry_run");
    }
  }

  @Command(name = "withdraw", description = "Withdraw routes for as long as their alert is firing.")
  static final class Withdraw extends Decide {
    @Override
    String verb() {
      return "withdraw";
    }

    @Override
    boolean takesIn(JsonNode alert) {
      return true;
    }

    @Override
    Set<String> goodStates() {
      return Set.of("withdrawn", "refused");
    }

    /** A route stays for as long as any alert asks for it. */
    @Override
    void confirm(HighwaterClient client, List<JsonNode> decided, Output output) {
      Set<JsonNode> routes =
          decided.stream()
              .flatMap(one -> one.path("routes").valueStream())
              .collect(Collectors.toSet());
      String keepers =
          read(client, Decide::holdsRoutes).stream()
              .filter(one -> one.path("routes").valueStream().anyMatch(routes::contains))
              .map(
                  one ->
                      "'%s' of rule %s"
                          .formatted(one.path("key").asText(), one.path("rule").asText()))
              .collect(Collectors.joining(", "));
      if (keepers.isEmpty()) {
        return;
      }
      String problem = "the same route stays announced for " + keepers + "; withdraw that too";
      if (rule == null) {
        throw new CommandException(ExitCodes.ATTENTION, "the decision is saved, but " + problem);
      }
      output.note("Rule " + rule + " no longer asks for it, but " + problem + ".");
    }
  }
}
