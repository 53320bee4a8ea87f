package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Prefix;
import org.highwater.state.message.Breakdown;
import org.highwater.state.message.Incident;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BreakdownsTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 8, 9, 14, 16, 17, 18, 19, 21, 24, 29, 32})
  void sourcesAreShownAtTheLengthThatTheyFill(int length) {
    assertThat(sources(Map.of("96.0.0.0/" + length, 0.95, "0.0.0.0/0", 0.05)))
        .containsExactly("96.0.0.0/" + length);
  }

  @Test
  void eachOfSeveralOriginsIsShownAndForgedSourcesAreNot() {
    assertThat(sources(Map.of("100.64.64.0/18", 0.5, "192.0.2.9", 0.2, "0.0.0.0/0", 0.3)))
        .containsExactly("100.64.64.0/18", "192.0.2.9/32");
    assertThat(sources(Map.of("0.0.0.0/0", 1.0))).isEmpty();
  }

  @Test
  void aVectorThatCameAndWentIsKeptAndTheQuietBetweenIsNot() {
    Incident.Builder incident = Incident.newBuilder();
    double[] totals = {500, 10, 1_000, 10};
    for (int epoch = 0; epoch < totals.length; epoch++) {
      Breakdowns.add(
          incident,
          Breakdowns.of(
              Breakdown.Kind.PROTOCOLS,
              Measure.Kind.BYTES,
              List.of(answer(epoch, Map.of("" + epoch, totals[epoch])))));
    }
    assertThat(incident.getBreakdowns(0).getEpoch()).isEqualTo(2);
    assertThat(incident.getBreakdowns(0).getRowsList())
        .extracting(row -> row.getKey(0))
        .containsExactly("2", "0");
  }

  private static List<String> sources(Map<String, Double> shares) {
    List<Answer> answers = new ArrayList<>();
    for (FollowUp followUp :
        FollowUp.allFor(Target.of(List.of("dst_ip"), List.of("203.0.113.1")))) {
      if (followUp.kind() == Breakdown.Kind.SOURCES) {
        Map<String, Double> counts = new HashMap<>();
        shares.forEach(
            (text, share) -> {
              Prefix origin = Prefixes.parse(text).orElseThrow();
              new Random(1)
                  .longs((long) (10_000 * share), 0, 1L << (32 - origin.length()))
                  .forEach(
                      host ->
                          counts.merge(
                              new Prefix(
                                      false,
                                      0,
                                      origin.low() + host,
                                      followUp.key().getFirst().v4Length())
                                  .toString(),
                              1.0,
                              Double::sum));
            });
        answers.add(answer(0, counts));
      }
    }
    return Breakdowns.of(Breakdown.Kind.SOURCES, Measure.Kind.BYTES, answers).getRowsList().stream()
        .map(row -> row.getKey(0))
        .toList();
  }

  private static Answer answer(long epoch, Map<String, Double> counts) {
    long total = (long) counts.values().stream().mapToDouble(count -> count).sum();
    List<ListedKey> keys =
        counts.entrySet().stream()
            .filter(one -> one.getValue() > 0.04 * total)
            .map(
                one ->
                    new ListedKey(
                        List.of(one.getKey()), one.getValue(), one.getValue(), one.getValue()))
            .toList();
    return new Answer(
        1,
        epoch,
        0,
        Answer.Status.OK,
        null,
        0,
        false,
        DeviceSet.EMPTY,
        DeviceSet.EMPTY,
        total,
        0.04 * total,
        0.1,
        1e-6,
        keys);
  }
}
