package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Rates;
import org.highwater.core.time.Epochs;

/** Shows what admission assumed, charged and offered. */
final class Verdicts {
  private Verdicts() {}

  static void sayPrice(JsonNode json, Output output) {
    json.path("warnings").forEach(warning -> output.note(warning.asText()));
    JsonNode envelope = json.path("envelope");
    String unit = envelope.path("unit").asText();
    output.say(
        "It keeps its accuracy up to %s of matching traffic, and %s at one switch (its envelope)."
            .formatted(
                traffic(envelope.path("total").asDouble(), unit),
                traffic(envelope.path("busiest_switch").asDouble(), unit)));
    if (envelope.path("below_threshold").asBoolean()) {
      output.note(
          "That is below its threshold, so an answer that lists a key is ok only while there is spare capacity.");
    }
    if (json.has("ok_from_epoch")) {
      output.note(
          "It has enough of the routers' samples once its window is full. Answers before that of %s may be degraded."
              .formatted(Figures.epoch(json.path("ok_from_epoch").asLong())));
    } else if (envelope.path("needs_full_window").asBoolean()) {
      output.note(
          "It has enough of the routers' samples once its window is full. Earlier answers may be degraded.");
    }
    JsonNode traffic = json.path("traffic");
    if (traffic.isObject()) {
      output.say(
          "Its last answer had %s, and %s at one switch, which is %s of the envelope.%s"
              .formatted(
                  traffic(traffic.path("total").asDouble(), unit),
                  traffic(traffic.path("busiest_switch").asDouble(), unit),
                  Figures.percent(traffic.path("part_of_envelope").asDouble()),
                  traffic.path("outside_envelope").asBoolean()
                      ? " Its answers stay ok only while there is spare capacity."
                      : ""));
    }
    output.say("It reserves:");
    json.path("cost")
        .propertyStream()
        .filter(
            cost -> !cost.getKey().matches("window_memory|history") || cost.getValue().asLong() > 0)
        .forEach(cost -> output.say("  " + cost(cost.getKey(), cost.getValue().asLong())));
  }

  private static String traffic(double perEpoch, String unit) {
    return switch (unit) {
      case "bytes" -> Rates.format(Measure.Kind.BYTES, perEpoch);
      case "packets" -> Rates.format(Measure.Kind.PACKETS, perEpoch);
      default -> Figures.amount(perEpoch) + " distinct " + unit + " in 5 s";
    };
  }

  private static String cost(String budget, long amount) {
    return switch (budget) {
      case "counters" -> Figures.count(amount, "counter", "counters") + " on each switch";
      case "uplink" -> Rates.format(Measure.Kind.BYTES, amount) + " of each switch's reports";
      case "closing_burst" -> Figures.amount(amount) + " bytes of those just after an epoch closes";
      case "processor" ->
          Figures.percent(amount / (1000.0 * Epochs.LENGTH_MS)) + " of a switch's core";
      case "merge" ->
          Figures.amount(amount)
              + (amount == 1 ? " report" : " reports")
              + " in 5 s at the coordinators";
      case "answer_keys" -> Figures.count(amount, "key", "keys") + " in each answer";
      case "window_memory" ->
          Figures.count(amount, "byte", "bytes") + " of each coordinator's memory";
      case "history" -> Figures.count(amount, "byte", "bytes") + " of each coordinator's disk";
      case "plan_entries" -> Figures.count(amount, "entry", "entries") + " in the switches' plan";
      default -> Figures.amount(amount) + " " + budget.replace('_', ' ');
    };
  }

  /** Lines that start with a line break, to follow a refusal; empty if nothing would fit. */
  static String offers(JsonNode refusal) {
    List<String> texts = refusal.path("offer").findValuesAsText("text");
    return texts.isEmpty()
        ? ""
        : "\nThis would fit:\n  " + String.join("\nand so would:\n  ", texts);
  }
}
