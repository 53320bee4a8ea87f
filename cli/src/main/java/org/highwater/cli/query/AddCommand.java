package org.highwater.cli.query;

import java.io.IOException;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedQuery;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code add} command. Submit a query. */
@Command(
    name = "add",
    description = "Submit a query. It is answered every 5 seconds until it is cancelled.",
    footerHeading = "%nExample:%n",
    footer = {
      "  highwater query add --watch --name superspreaders \\",
      "    'SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%%'"
    })
final class AddCommand extends RemoteCommand {
  @Mixin QueryArgument query;

  @Option(
      names = {"-w", "--watch"},
      description = "Then show its answers as they come.")
  boolean watch;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Running the command again with the same key adds no second query.")
  String key;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    Query wanted = query.read(DeviceNames.of(client::deviceNames));
    SavedQuery saved = Saving.once(key, output, used -> client.submit(wanted, used));
    String sentence =
        "Added %s. Its first answer is for epoch %d, which closes at %s."
            .formatted(
                saved.id(), saved.firstEpoch(), Figures.time(Epochs.closeMs(saved.firstEpoch())));
    if (watch) {
      output.note(sentence);
      new Watch(client, output, List.of(saved), AnswerPrinter.DEFAULT_TOP)
          .run(saved.firstEpoch(), Long.MAX_VALUE);
    } else {
      output.done(
          sentence, saved.json(), Column.text("ID", "id"), Column.number("FROM", "first_epoch"));
      Verdicts.sayPrice(saved.json(), output);
    }
    return 0;
  }
}
