package org.highwater.cli.incident;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Rates;

/** Prints an incident for a person, as plain text or as Markdown. */
record IncidentReport(JsonNode incident, Output output, boolean markdown) {
  private static final String BARS = "▁▂▃▄▅▆▇█";

  /** One of the fields of an object that has a unit. */
  static String figure(JsonNode amount, String field) {
    Measure.Kind kind =
        switch (amount.path("unit").asText()) {
          case "bps" -> Measure.Kind.BYTES;
          case "pps" -> Measure.Kind.PACKETS;
          default -> Measure.Kind.DISTINCT;
        };
    return Rates.format(kind, Rates.perEpoch(kind, amount.path(field).asDouble()))
        + (kind == Measure.Kind.DISTINCT ? " distinct" : "");
  }

  static String duration(JsonNode seconds) {
    return Duration.ofSeconds(seconds.asLong()).toString().substring(2).toLowerCase(Locale.ROOT);
  }

  void print() {
    output.say(
        (markdown ? "# " : "") + text("Incident %s: %s".formatted(field("id"), field("title"))));
    output.say("");
    fact("Start", field("start"));
    fact(
        "End",
        (incident.hasNonNull("end") ? field("end") + ", after " : "still open, after ")
            + duration(incident.path("seconds")));
    for (JsonNode series : incident.path("series")) {
      JsonNode peak = series.path("peak");
      fact(
          "Peak",
          "%s (%s) at %s"
              .formatted(figure(peak, "value"), interval(peak), peak.path("at").asText()));
      fact("Course", plot(series) + " (" + duration(series.path("step_seconds")) + " a bar)");
    }
    int missing = incident.path("missing_switches").asInt();
    if (missing > 0) {
      fact(
          "Gaps",
          "its answers lacked up to %s, so the peak may have been higher"
              .formatted(Figures.count(missing, "switch", "switches")));
    }
    if (!field("vector").isEmpty()) {
      fact("Vector", field("vector"));
    }
    incident
        .path("breakdowns")
        .properties()
        .forEach(one -> breakdown(one.getKey(), one.getValue()));
    if (incident.has("follow_up_trouble")) {
      paragraph("A follow-up query was refused: " + field("follow_up_trouble"));
    } else if (incident.path("breakdowns").isEmpty()) {
      paragraph(
          switch (field("follow_ups")) {
            case "running" -> "Its follow-up queries have yet to see it.";
            case "waiting" -> "Its follow-up queries wait for those of other incidents.";
            default -> "It ended before follow-up queries could see it.";
          });
    }
    heading("Routes");
    table(
        incident.path("routes"),
        List.of("Route", "State", "From", "Until", "Decided by"),
        route -> cells(route, "route", "state", "from", "until", "decided_by"),
        "None.");
    heading("Alerts");
    table(
        incident.path("alerts"),
        List.of("Key", "Query", "Name", "Rule", "Sent to", "Since", "Resolved"),
        alert ->
            cells(alert, "key", "query", "query_name", "rule", "destination", "since", "resolved"),
        "None.");
    if (incident.path("truncated").asBoolean()) {
      paragraph("It had more alerts or routes than are kept.");
    }
  }

  private void breakdown(String name, JsonNode breakdown) {
    heading(Character.toUpperCase(name.charAt(0)) + name.substring(1).replace('_', ' '));
    table(
        breakdown.path("rows"),
        List.of("What", "Share", "Rate", "True value", "At"),
        row ->
            List.of(
                row.path("text").asText(),
                Math.round(100 * row.path("share").asDouble()) + "%",
                figure(row, "value"),
                interval(row),
                row.path("at").asText()),
        "Widely spread: none has over %s of %s."
            .formatted(
                Figures.percent(breakdown.path("listed_above").asDouble()),
                figure(breakdown, "total")));
    int missing = breakdown.path("missing_switches").asInt();
    if (missing > 0) {
      paragraph("These figures lack " + Figures.count(missing, "switch", "switches") + ".");
    }
  }

  private static String interval(JsonNode amount) {
    if (!amount.hasNonNull("upper")) {
      return "at least " + figure(amount, "lower");
    }
    return amount.path("lower").equals(amount.path("upper"))
        ? "exact"
        : figure(amount, "lower") + " to " + figure(amount, "upper");
  }

  /** A dot is a time in which no answer listed the target. */
  private static String plot(JsonNode series) {
    double peak =
        series.path("values").valueStream().mapToDouble(JsonNode::asDouble).max().orElse(0);
    StringBuilder bars = new StringBuilder();
    for (JsonNode value : series.path("values")) {
      bars.append(
          value.isNull()
              ? '·'
              : BARS.charAt((int) Math.round((BARS.length() - 1) * value.asDouble() / peak)));
    }
    return bars.toString();
  }

  private static List<String> cells(JsonNode row, String... fields) {
    return Stream.of(fields).map(field -> row.path(field).asText("")).toList();
  }

  private String field(String name) {
    return incident.path(name).asText();
  }

  private void fact(String name, String value) {
    output.say(
        markdown ? "- **%s:** %s".formatted(name, text(value)) : "%-8s%s".formatted(name, value));
  }

  private void heading(String title) {
    output.say(markdown ? "\n## " + title + "\n" : "\n" + title);
  }

  private void paragraph(String sentence) {
    output.say("\n" + text(sentence));
  }

  private void table(
      JsonNode items,
      List<String> headings,
      Function<JsonNode, List<String>> cellsOf,
      String ifEmpty) {
    List<List<String>> rows = items.valueStream().map(cellsOf).toList();
    if (rows.isEmpty()) {
      output.say((markdown ? "" : "  ") + ifEmpty);
    } else if (markdown) {
      Stream.concat(Stream.of(headings, Collections.nCopies(headings.size(), "---")), rows.stream())
          .forEach(
              cells ->
                  output.say(
                      cells.stream()
                          .map(this::text)
                          .collect(Collectors.joining(" | ", "| ", " |"))));
    } else {
      output.aligned(
          new JsonMapper().<JsonNode>valueToTree(rows),
          IntStream.range(0, headings.size())
              .mapToObj(
                  i -> Column.text(headings.get(i).toUpperCase(Locale.ROOT), String.valueOf(i)))
              .toList(),
          "  ");
    }
  }

  /** Others wrote the names and labels, and must not be able to add links or markup. */
  private String text(String plain) {
    return markdown ? plain.replaceAll("[\\\\`*\\[\\]<|]", "\\\\$0") : plain;
  }
}
