package org.highwater.coordinator.incident;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.state.message.Amount;
import org.highwater.state.message.Breakdown;
import org.highwater.state.message.Incident;

/** Turns the answers of follow-ups into what an incident keeps of them. */
final class Breakdowns {
  /** As many as are sure to be listed when traffic is spread evenly. */
  private static final int MAX_ROWS = 16;

  /** A key of another epoch is kept if it had this part of the peak's total. */
  private static final double OTHER_VECTOR = 0.2;

  private Breakdowns() {}

  /**
   * @param answers of one epoch: for addresses one for each length, and otherwise one
   */
  static Breakdown of(Breakdown.Kind kind, Measure.Kind measure, List<Answer> answers) {
    Answer fullest = Collections.max(answers, Comparator.comparingDouble(Breakdowns::totalOf));
    double total = totalOf(fullest);
    Breakdown.Builder breakdown =
        Breakdown.newBuilder()
            .setKind(kind)
            .setMeasure(measure.name())
            .setEpoch(fullest.epoch())
            .setTotal(total)
            .setMissingSwitches(fullest.missing().size())
            .setFloor(
                (float)
                    Math.min(
                        1,
                        answers.stream()
                            .mapToDouble(
                                answer -> (1 + answer.epsilon()) * answer.threshold() / total)
                            .max()
                            .orElseThrow()));
    List<ListedKey> keys = answers.stream().flatMap(answer -> answer.keys().stream()).toList();
    boolean hasPrefixes = kind == Breakdown.Kind.SOURCES || kind == Breakdown.Kind.DESTINATIONS;
    for (ListedKey listed : hasPrefixes ? summarized(keys) : keys) {
      breakdown.addRows(
          Breakdown.Row.newBuilder()
              .addAllKey(listed.key().stream().map(String::valueOf).toList())
              .setShare((float) Math.min(1, listed.estimate() / total))
              .setAmount(
                  Amount.newBuilder()
                      .setEpoch(fullest.epoch())
                      .setEstimate(listed.estimate())
                      .setLower(listed.lower())
                      .setUpper(Math.min(Double.MAX_VALUE, listed.upper()))));
    }
    return withRows(breakdown.build(), breakdown.getRowsList().stream());
  }

  static double totalOf(Answer answer) {
    if (answer.traffic() != null) {
      return (double) answer.traffic().total();
    }
    return answer.total() != null
        ? answer.total().doubleValue()
        : answer.keys().stream().mapToDouble(ListedKey::estimate).sum();
  }

  private static List<ListedKey> summarized(List<ListedKey> prefixes) {
    List<PrefixSummary.Part> parts =
        prefixes.stream()
            .map(
                listed ->
                    new PrefixSummary.Part(
                        Prefixes.parse(String.valueOf(listed.key().getFirst())).orElseThrow(),
                        listed.estimate(),
                        listed.lower(),
                        listed.upper()))
            .toList();
    return PrefixSummary.of(parts).stream()
        .map(
            part ->
                new ListedKey(
                    List.of(part.prefix().toString()), part.estimate(), part.lower(), part.upper()))
        .toList();
  }

  /** Keeps the epoch with more traffic, and from the other any large key that this one lacks. */
  static void add(Incident.Builder incident, Breakdown read) {
    Breakdown fresh = read.toBuilder().setDigest(incident.getRound().getDigest()).build();
    for (int i = 0; i < incident.getBreakdownsCount(); i++) {
      Breakdown held = incident.getBreakdowns(i);
      if (held.getKind() == fresh.getKind()) {
        // What is known of an earlier target stays only until there is something about this one.
        held = held.getDigest() == fresh.getDigest() ? held : fresh;
        incident.setBreakdowns(
            i, fresh.getTotal() > held.getTotal() ? merge(fresh, held) : merge(held, fresh));
        return;
      }
    }
    incident.addBreakdowns(fresh);
  }

  private static Breakdown merge(Breakdown peak, Breakdown other) {
    Stream<Breakdown.Row> others =
        other.getRowsList().stream()
            .filter(row -> row.getAmount().getEstimate() >= OTHER_VECTOR * peak.getTotal())
            .filter(row -> peak.getRowsList().stream().noneMatch(held -> overlap(held, row)));
    return withRows(peak, Stream.concat(peak.getRowsList().stream(), others));
  }

  private static boolean overlap(Breakdown.Row one, Breakdown.Row other) {
    Optional<Prefix> a = Prefixes.parse(one.getKey(0));
    Optional<Prefix> b = Prefixes.parse(other.getKey(0));
    return one.getKeyList().equals(other.getKeyList())
        || (a.isPresent() && b.isPresent() && (a.get().covers(b.get()) || b.get().covers(a.get())));
  }

  private static Breakdown withRows(Breakdown breakdown, Stream<Breakdown.Row> rows) {
    List<Breakdown.Row> largest =
        rows.sorted(Comparator.comparingDouble(row -> -row.getAmount().getEstimate()))
            .limit(MAX_ROWS)
            .toList();
    return breakdown.toBuilder().clearRows().addAllRows(largest).build();
  }
}
