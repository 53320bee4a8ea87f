package org.highwater.cli.fleet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.answer.DeviceSet;
import org.highwater.wire.tls.Serials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code fleet} command. */
@Command(
    name = "fleet",
    description = "Keep the routers as one file describes them.",
    subcommands = FleetCommand.Apply.class)
public final class FleetCommand {
  @Command(
      name = "apply",
      description = "Enrol and name the file's routers, and retire all others.",
      footerHeading = "%nExample of a file:%n",
      footer = {
        "  id,name,collector,from,exporters,streams,edge_interfaces,core_interfaces,max_sampling_rate",
        "  7,fra-edge-1,fra,sflow://0.0.0.0:6343,192.0.2.1,1,501 502,9,4096"
      })
  static final class Apply extends RemoteCommand {
    @Parameters(
        paramLabel = "FILE",
        description = "CSV with a row for each router; - is standard input.")
    Path file;

    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description =
            "The authority's directory. Certificates are then issued, and DIR/collectors gets a folder for each collector.")
    Path directory;

    @Option(
        names = "--dry-run",
        description = "Only say what would be enrolled, named and retired.")
    boolean dryRun;

    @Option(
        names = "--retire-most",
        description = "Allow a file that lacks over half of the routers.")
    boolean retireMost;

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      FleetFile fleet = new FleetFile(file);
      if (!fleet.ignoredColumns().isEmpty()) {
        output.note("Ignoring the columns " + String.join(", ", fleet.ignoredColumns()) + ".");
      }
      CollectorFolders.check(fleet);
      Map<Integer, String> present = new HashMap<>();
      client
          .devices()
          .forEach(one -> present.put(one.path("id").asInt(), one.path("name").asText()));
      BitSet ids = new BitSet();
      present.keySet().forEach(ids::set);
      DeviceSet coming = fleet.ids().minus(DeviceSet.copyOf(ids));
      DeviceSet going = DeviceSet.copyOf(ids).minus(fleet.ids());
      if (2 * going.size() > present.size() && !retireMost) {
        throw new CommandException(
            ExitCodes.MALFORMED,
            "%s lacks %d of the %d routers, so nothing was changed. If it is whole, add --retire-most"
                .formatted(file, going.size(), present.size()));
      }
      ObjectNode names = changedNames(fleet, present, going);
      ObjectNode result =
          object()
              .put("enrolled", coming.toString())
              .put("retired", going.toString())
              .put("renamed", names.size());
      output.say(
          (dryRun
                  ? "Would enrol %s, rename %d and retire %s."
                  : "Enrolling %s, renaming %d and retiring %s.")
              .formatted(listed(coming), names.size(), listed(going)));
      if (!dryRun) {
        if (directory != null) {
          writeFiles(fleet, client, output, result);
        }
        change(client, names, coming, going);
      }
      output.done(
          dryRun
              ? "Nothing was changed."
              : "The fleet has " + Figures.count(fleet.ids().size(), "router", "routers") + ".",
          result,
          Column.text("ENROLLED", "enrolled"),
          Column.number("RENAMED", "renamed"),
          Column.text("RETIRED", "retired"));
      return 0;
    }

    /** A retired router gives up its name, so that a later one can have it. */
    private static ObjectNode changedNames(
        FleetFile fleet, Map<Integer, String> present, DeviceSet going) {
      Map<Integer, String> wanted = new TreeMap<>();
      if (fleet.hasNames()) {
        going.stream().forEach(id -> wanted.put(id, ""));
        fleet.routers().forEach(router -> wanted.put(router.id(), router.name()));
      }
      ObjectNode names = object();
      wanted.forEach(
          (id, name) -> {
            if (!name.equals(present.getOrDefault(id, ""))) {
              names.put(id.toString(), name.isEmpty() ? null : name);
            }
          });
      return names;
    }

    private void writeFiles(
        FleetFile fleet, HighwaterClient client, Output output, ObjectNode result)
        throws IOException {
      CollectorFolders folders = new CollectorFolders(directory);
      Set<BigInteger> revoked =
          client
              .call(Request.get("/v1/revocations"))
              .path("serials")
              .valueStream()
              .map(serial -> Serials.parse(serial.asText()))
              .collect(Collectors.toSet());
      List<String> coordinators =
          bestView(client)
              .path("coordinators")
              .valueStream()
              .filter(one -> one.path("aggregator").asBoolean())
              .map(one -> one.path("switches").asText())
              .toList();
      int issued = folders.issueCertificates(fleet, revoked);
      output.say("Issued " + Figures.count(issued, "certificate", "certificates") + ".");
      ArrayNode unused = result.putArray("collectors_to_stop");
      for (String name : folders.emptyUnused(fleet)) {
        unused.add(name);
        output.say("Stop the collector " + name + " first, since it has no router left.");
      }
      ArrayNode changed = result.put("issued", issued).putArray("changed_folders");
      for (Path folder : folders.write(fleet, coordinators)) {
        changed.add(folder.toString());
        output.say("Copy " + folder + " to its collector.");
      }
    }

    /** Each step can be repeated, so a run that is cut short is finished by the next. */
    private static void change(
        HighwaterClient client, ObjectNode names, DeviceSet coming, DeviceSet going) {
      if (!names.isEmpty()) {
        client.call(new Request("PATCH", "/v1/devices", object().set("names", names), null));
      }
      for (List<String> ranges : inRequests(coming)) {
        client.call(Request.put("/v1/devices/" + String.join(",", ranges), null));
      }
      for (List<String> ranges : inRequests(going)) {
        client.call(Request.delete("/v1/devices/" + String.join(",", ranges)));
      }
    }

    /** 200 ranges of ids fit a request line. */
    private static List<List<String>> inRequests(DeviceSet ids) {
      return Stream.of(ids.toString().split(","))
          .filter(range -> !range.isEmpty())
          .gather(Gatherers.windowFixed(200))
          .toList();
    }

    private static String listed(DeviceSet ids) {
      return ids.isEmpty() ? "none" : ids.toString();
    }
  }
}
