package org.highwater.cli.names;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.input.TextFiles;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.coordinator.sheet.NamesCsv;
import org.highwater.core.answer.DeviceSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code name} command. Give switches names, which queries can use and tables show. */
@Command(
    name = "name",
    description = "Give switches names, which queries can use and tables show.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  highwater devices name 7=fra-edge-1 8=fra-edge-2",
      "  highwater devices name --file routers.csv"
    })
public final class NameDevicesCommand extends RemoteCommand {
  @Parameters(paramLabel = "ID=NAME", description = "An empty name takes a switch's name away.")
  Map<String, String> names = new LinkedHashMap<>();

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "CSV with an id and a name on each line; - is standard input.")
  Path file;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    if (names.isEmpty() == (file == null)) {
      throw new CommandException(ExitCodes.MALFORMED, "give either ID=NAME or --file");
    }
    Map<String, String> given =
        file == null
            ? names
            : new NamesCsv(
                    TextFiles.open(file),
                    Integer.MAX_VALUE,
                    "a switch's id",
                    text -> Optional.of(text).filter(id -> id.matches("[0-9]+")))
                .names(DeviceSet.ID_LIMIT);
    ObjectNode body = object();
    ObjectNode byId = body.putObject("names");
    given.forEach((id, name) -> byId.put(id, name.isEmpty() ? null : name));
    JsonNode reply = client.call(new Request("PATCH", "/v1/devices", body, null));
    output.done(
        "Switches with a name: " + reply.path("named").asInt() + ".",
        reply,
        Column.number("NAMED", "named"));
    return 0;
  }
}
