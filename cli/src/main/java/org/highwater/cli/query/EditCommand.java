package org.highwater.cli.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedEdit;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.time.Epochs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code edit} command. Change a standing query. */
@Command(
    name = "edit",
    description = {
      "Change a standing query. It keeps its id, history, alert rules and firing alerts.",
      "Give the whole new query, or only the parts that change. Its key, measure and window cannot change."
    },
    footerHeading = "%nExample:%n",
    footer = "  highwater query edit floods --threshold '12 Gbps'")
final class EditCommand extends RemoteCommand {
  private static final String AUTO = "auto";

  /** A parsed share does not tell whether its {@code OF total} was written. */
  private static final Pattern OF = Pattern.compile("(?i)\\bOF\\b");

  @Parameters(index = "0", paramLabel = "ID", description = "The query's id or name.")
  String idOrName;

  @Mixin QueryArgument whole;

  @Option(
      names = "--threshold",
      paramLabel = "TEXT",
      description =
          "As after > in a query, such as '12 Gbps' or 1%%. Labels' limits, AT LEAST and OF stay unless you name them. With auto, admission chooses.")
  String threshold;

  @Option(
      names = "--within",
      paramLabel = "TEXT",
      description = "As after WITHIN, such as 10%%. With auto, admission chooses.")
  String within;

  @Option(names = "--delta", paramLabel = "CHANCE", description = "As after DELTA, such as 1e-9.")
  Double delta;

  @Option(
      names = "--where",
      paramLabel = "TEXT",
      description = "As after WHERE. It replaces the whole filter, and '' removes it.")
  String where;

  @Option(names = "--limit", paramLabel = "N", description = "As after LIMIT. 0 removes the limit.")
  Integer limit;

  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "Running the command again with the same key saves no second version.")
  String key;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    String id = QueryNames.idToChange(client, idOrName);
    Query present = QueryJson.parse(client.query(id).json().path("query"));
    ObjectNode patch = patch(present, DeviceNames.of(client::deviceNames));
    SavedEdit saved = Saving.once(key, output, used -> client.edit(id, patch, used));
    output.say(saved.json().path("text").asText());
    output.done(
        "Saved as version %d of %s. Its first answer is for epoch %d, which closes at %s."
            .formatted(
                saved.version(),
                id,
                saved.fromEpoch(),
                Figures.time(Epochs.closeMs(saved.fromEpoch()))),
        saved.json(),
        Column.text("ID", "id"),
        Column.number("VERSION", "version"),
        Column.number("FROM", "from_epoch"));
    Verdicts.sayPrice(saved.json(), output);
    return 0;
  }

  ObjectNode patch(Query present, DeviceNames names) throws IOException {
    ObjectNode patch =
        whole.source == null && whole.file == null ? object() : patchTo(whole.read(names), present);
    if (whole.name != null) {
      patch.put("name", whole.name);
    }
    if (delta != null) {
      patch.put("delta", delta);
    }
    if (limit != null) {
      patch.put("limit", limit == Query.NO_LIMIT ? null : limit);
    }
    ObjectNode clauses = QueryJson.patchTo(clauses(present, names));
    if (threshold != null) {
      ObjectNode old = (ObjectNode) QueryJson.patchTo(present).get("threshold");
      ObjectNode wanted = threshold.equals(AUTO) ? null : (ObjectNode) clauses.get("threshold");
      if (old.has("by_label") && (wanted == null || wanted.has("share"))) {
        throw QuerySources.malformed(
            "that threshold would drop every limit of %s; give the whole new query to do so"
                .formatted(old.get("by_label").asText()));
      }
      patch.set("threshold", wanted == null ? null : withUnnamedParts(wanted, old));
    }
    if (within != null) {
      patch.set("epsilon", within.equals(AUTO) ? null : clauses.get("epsilon"));
    }
    if (where != null) {
      patch.set("filter", clauses.get("filter"));
    }
    if (patch.isEmpty()) {
      throw QuerySources.malformed(
          "give the new query, or any of --threshold, --within, --delta, --where, --limit and --name");
    }
    return patch;
  }

  /** The option changes only the parts of a threshold that it names. */
  private ObjectNode withUnnamedParts(ObjectNode wanted, ObjectNode old) {
    if (!wanted.has("share")) {
      Stream.of("by_label", "at_least")
          .filter(old::has)
          .forEach(part -> wanted.putIfAbsent(part, old.get(part)));
    } else if (old.has("of") && !OF.matcher(threshold).find()) {
      wanted.set("of", old.get("of"));
    }
    return wanted;
  }

  /** A query that is given without a name keeps the one that it has. */
  private static ObjectNode patchTo(QueryRequest wanted, Query present) {
    if (!present.canBeEditedTo(wanted.draft())) {
      throw QuerySources.malformed(
          "a query's key, measure, window, KEEP and EARLY cannot be edited; use 'query add' for a new one");
    }
    ObjectNode patch = QueryJson.patchTo(wanted);
    return wanted.name().isEmpty() ? patch.without("name") : patch;
  }

  /**
   * The options, read as clauses of a query with the same key, measure and window, and stand-ins
   * for the rest.
   */
  private QueryRequest clauses(Query present, DeviceNames names) {
    String measure =
        switch (present.measure().kind()) {
          case BYTES -> "SUM(bytes)";
          case PACKETS -> "SUM(packets)";
          case DISTINCT -> "COUNT(DISTINCT " + present.measure().items().get(0) + ")";
        };
    String text =
        "SELECT %s\n%s\nHAVING %s > %s\nOVER %ds WITHIN %s"
            .formatted(
                present.key().isEmpty()
                    ? measure
                    : present.key().stream()
                        .map(KeyPart::toString)
                        .collect(Collectors.joining(", ")),
                where == null || where.isBlank() ? "" : "WHERE " + where,
                measure,
                threshold == null || threshold.equals(AUTO) ? "1" : threshold,
                present.windowSeconds(),
                within == null || within.equals(AUTO) ? "10%" : within);
    return QuerySources.parse(text, "", names).get(0);
  }
}
