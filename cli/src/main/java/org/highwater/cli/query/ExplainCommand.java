package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.core.json.DeviceNames;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * The {@code explain} command. Say whether a query would fit and what it would cost, without adding
 * it.
 */
@Command(
    name = "explain",
    description = "Say whether a query would fit and what it would cost, without adding it.")
final class ExplainCommand extends RemoteCommand {
  @Mixin QueryArgument query;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    JsonNode verdict = client.explain(query.read(DeviceNames.of(client::deviceNames)));
    boolean fits = verdict.path("verdict").asText().equals("fits");
    output.say(verdict.path("text").asText());
    Verdicts.sayPrice(verdict, output);
    output.done(
        fits
            ? "It fits."
            : "It would be refused. " + verdict.path("detail").asText() + Verdicts.offers(verdict),
        verdict,
        Column.text("VERDICT", "verdict"),
        Column.text("DETAIL", "detail"));
    return fits ? 0 : ExitCodes.REFUSED;
  }
}
