package org.highwater.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code audit} command. Show who changed what, oldest first. */
@Command(name = "audit", description = "Show who changed what, oldest first.")
public final class AuditCommand extends RemoteCommand {
  @Option(names = "--limit", paramLabel = "N", description = "How many entries, up to 10000.")
  int limit = 100;

  @Option(
      names = "--after",
      paramLabel = "SEQUENCE",
      description = "Those after this entry, rather than the newest.")
  Long after;

  @Override
  protected int run(HighwaterClient client, Output output) {
    JsonNode reply =
        client.call(
            Request.get("/v1/audit?limit=" + limit + (after == null ? "" : "&after=" + after)));
    output.table(
        reply,
        reply.path("entries"),
        List.of(
            Column.number("SEQUENCE", "sequence"),
            Column.time("TIME", "time_ms"),
            Column.text("OWNER", "owner"),
            Column.text("TOKEN", "token_id"),
            Column.text("FROM", "address"),
            Column.text("ACTION", "action"),
            Column.text("OUTCOME", "outcome"),
            Column.text("SUBJECT", "subject"),
            Column.text("PERSON", "person"),
            Column.text("PERSON ID", "person_id")));
    return 0;
  }
}
