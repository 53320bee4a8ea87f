package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CurrentAnswersTest extends TwoNodes {
  private long first;

  @BeforeEach
  void submit() {
    first = a.submit().number("first_epoch");
  }

  private ObjectNode answer(int epoch, int revision, String contributors) throws IOException {
    Answer answer = Samples.answer(1, first + epoch, revision, contributors);
    return (ObjectNode) Node.JSON.readTree(AnswerJson.write(answer, MemoryLog.CLUSTER));
  }

  private void publish(ObjectNode answer, int msAfterClose) {
    fleet.nowMs = Epochs.closeMs(answer.path("epoch").asLong()) + msAfterClose;
    a.publish(List.of(AnswerJson.parse(answer.put("published_at_ms", fleet.nowMs))));
  }

  private JsonNode health() {
    return a.get("/v1/status").json().path("answers");
  }

  @Test
  void theStatusNamesWhatIsDegradedAndWhoIsMissing() throws IOException {
    publish(answer(0, 0, "1-15").put("status", "degraded").put("reason", "too much"), 100);
    assertThat(health().path("degraded").asInt()).isOne();
    assertThat(health().required("trailing")).isEmpty();
    assertThat(health().at("/not_ok/0/reason").asText()).isEqualTo("too much");
    assertThat(health().path("missing").asText()).isEqualTo("0");
    assertThat(a.get("/v1/devices/0").json().at("/devices/0/problem").asText())
        .contains("no whole report");

    publish(answer(1, 0, "0-15"), 100);
    assertThat(health().path("ok").asInt()).isOne();
    assertThat(a.get("/v1/devices/0").json().at("/devices/0").has("problem")).isFalse();
  }

  @Test
  void aScrapeHasRatesAndSaysHowManyKeysItLeftOut() {
    a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY.replace("big", "a \\\"b\\\""));
    Answer answer = Samples.answer(1, first, 0, "0-15", 30);
    a.publish(List.of(answer, Samples.answer(2, first, 0, "0-15", 30)));
    String key = answer.keys().get(0).key().get(0).toString();

    assertThat(a.get("/v1/answers/metrics").raw().body())
        .contains(
            "highwater_key_bps{query=\"q-1\",name=\"big\",key=\"%s\",dst_ip=\"%s\"} %s\n"
                .formatted(key, key, answer.keys().get(0).estimate() / 0.625),
            "highwater_answer_threshold_bps{query=\"q-1\",name=\"big\"} 1.6E9\n",
            "highwater_answer_keys_omitted{query=\"q-2\",name=\"a \\\"b\\\"\"} 10.0\n");
    assertThat(keysIn("?max_keys=9")).hasSize(9).anyMatch(line -> line.contains("q-2"));
    assertThat(keysIn("?query=big&top=100")).hasSize(30);
  }

  private List<String> keysIn(String parameters) {
    String text = a.get("/v1/answers/metrics" + parameters).raw().body();
    return text.lines().filter(line -> line.startsWith("highwater_key_bps")).toList();
  }

  @Test
  void aSwitchThatComesInRevisionsIsLateAndNotMissing() throws IOException {
    for (int epoch = 0; epoch < 5; epoch++) {
      publish(answer(epoch, 0, "1-15"), 100);
      if (epoch >= 3) {
        publish(answer(epoch - 3, 1, "0-15"), 17_000);
      }
    }
    assertThat(health().path("missing").asText()).isEmpty();
    assertThat(health().path("late").asText()).isEqualTo("0");
    assertThat(health().path("trailing"))
        .hasToString("[{\"epoch\":%d,\"revision\":1,\"queries\":[\"q-1\"]}]", first + 1);
    assertThat(a.get("/v1/queries/q-1/answers/latest").text("missing")).isEmpty();
  }

  private long latestEpoch() {
    return a.get("/v1/queries/q-1/answers/latest").number("epoch") - first;
  }

  @Test
  void aRouterWhoseRevisionsComeOnceAMinuteIsInEveryLatestAnswer() throws IOException {
    for (int epoch = 0; epoch < 38; epoch++) {
      publish(answer(epoch, 0, "1-15"), 100);
      if (epoch > 13) {
        assertThat(latestEpoch()).isEqualTo((epoch - 2) / 12 * 12L - 1);
      }
      for (int age = 13; epoch > 1 && epoch % 12 == 1 && age > 1; age--) {
        publish(answer(epoch - age, 1, "0-15"), age * Epochs.LENGTH_MS + 200);
      }
    }
  }

  @Test
  void soIsOneWhoseDelayGrows() throws IOException {
    for (int epoch = 0; epoch < 14; epoch++) {
      publish(answer(epoch, 0, "1-15"), 100);
      if (epoch == 3) {
        publish(answer(0, 1, "0-15"), 17_000);
      }
    }
    assertThat(latestEpoch()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void aFloodWhileItsDelayGrowsSendsNothingBackInTime(int floodEpochs) throws IOException {
    List<Long> shown = new ArrayList<>();
    for (int epoch = 0; epoch < 36; epoch++) {
      int revised = epoch < 7 ? epoch - 3 : epoch < 19 ? -1 : epoch - 15;
      for (int each : revised < 0 ? List.of(epoch) : List.of(epoch, revised)) {
        ObjectNode answer = each == epoch ? answer(each, 0, "1-15") : answer(each, 1, "0-15");
        boolean isFlooded = each >= 9 && each < 9 + floodEpochs;
        int delayMs = each == epoch ? 100 : (epoch - each) * Epochs.LENGTH_MS + 2_000;
        publish(isFlooded ? withFlood(answer) : answer, delayMs);
        if (epoch > 3) {
          shown.add(latestEpoch());
        }
      }
    }
    assertThat(shown).isSorted().contains(9L).endsWith(20L);
  }

  @Test
  void aScrapeThatWaitsForADeadRouterStillHasAFloodElsewhere() throws IOException {
    for (int epoch = 0; epoch < 4; epoch++) {
      publish(answer(epoch, 0, "1-15"), 100);
    }
    publish(answer(0, 1, "0-15"), 17_000);
    publish(withFlood(answer(4, 0, "1-15")), 100);

    assertThat(latestEpoch()).isZero();
    assertThat(a.get("/v1/answers/metrics").raw().body())
        .containsPattern("highwater_newest_key_lower_bps.*203.0.113.0/24.* 4.8E12");
  }

  @Test
  void andOnceThatRouterIsOverdueTheLatestAnswerMovesOnToShowIt() throws IOException {
    loseARouterAfter(answer(0, 1, "0-15"));
  }

  @Test
  @ExpectedToFail("A-811: one answer cannot show both floods")
  void evenIfTheRouterHadALargerFlood() throws IOException {
    loseARouterAfter(withFlood(answer(0, 1, "0-15"), "192.0.2.0/24", 5e12));
  }

  private void loseARouterAfter(ObjectNode itsLast) throws IOException {
    for (int epoch = 0; epoch < 18; epoch++) {
      publish(answer(epoch, 0, "2-15"), 100);
      if (epoch >= 12) {
        assertThat(latestEpoch()).isEqualTo(epoch - 5);
      }
      if (epoch >= 3) {
        ObjectNode revision = epoch == 3 ? itsLast : answer(epoch - 3, 1, "1-15");
        publish(epoch - 3 == 7 ? withFlood(revision) : revision, 17_000);
      }
    }
  }

  private static ObjectNode withFlood(ObjectNode answer) {
    return withFlood(answer, "203.0.113.0/24", 3e12);
  }

  private static ObjectNode withFlood(ObjectNode answer, String target, double least) {
    ObjectNode key = answer.putArray("keys").addObject();
    key.put("estimate", 2 * least).put("lower", least).put("upper", 3 * least);
    key.putArray("key").add(target);
    return answer;
  }

  @Test
  void aPauseBesideASwitchThatIsOutOfServiceSendsNothingBackInTime() throws IOException {
    for (int epoch = 0; epoch < 12; epoch++) {
      publish(answer(epoch, 0, epoch >= 1 && epoch <= 5 ? "2-15" : "1-15"), 100);
      assertThat(latestEpoch()).isEqualTo(epoch);
      for (int age = 4; epoch == 5 && age >= 0; age--) {
        publish(answer(epoch - age, 1, "1-15"), age * Epochs.LENGTH_MS + 200);
        assertThat(latestEpoch()).isEqualTo(epoch);
      }
    }
  }

  @Test
  void aSwitchThatIsASecondLateAndThenDiesIsNotWaitedFor() throws IOException {
    publish(answer(0, 0, "1-15"), 100);
    publish(answer(0, 1, "0-15"), 1_000);
    publish(answer(1, 0, "1-15"), 100);
    publish(answer(2, 0, "1-15"), 100);
    assertThat(latestEpoch()).isEqualTo(2);
  }

  @Test
  void afterAnOutageAQueryKeepsItsLatestAnswerUntilItGetsANewerOne() {
    a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY.replace("big", "other"));
    a.publish(List.of(Samples.answer(1, first, 0, "0-15"), Samples.answer(2, first, 0, "0-15")));
    fleet.nowMs = Epochs.closeMs(first + 18) + 100;
    a.publish(List.of(Samples.answer(1, first + 18, 0, "0-15")));

    assertThat(a.get("/v1/answers/metrics").raw().body())
        .contains("highwater_answer_revision{query=\"q-2\"");
    assertThat(a.get("/v1/queries/q-2/answers/latest").number("epoch")).isEqualTo(first);
    assertThat(a.get("/v1/queries/q-1/answers/latest").number("epoch")).isEqualTo(first + 18);
  }

  @Test
  void aTimeStandsForItsEpoch() throws IOException {
    for (int epoch = 0; epoch < 4; epoch++) {
      publish(answer(epoch, 0, "0-15"), 100);
    }
    Instant second = Instant.ofEpochMilli(Epochs.startMs(first + 1) + 4_999);
    String answers = "/v1/queries/q-1/answers";
    assertThat(a.get(answers + "/" + second).number("epoch")).isEqualTo(first + 1);
    assertThat(a.get(answers + "/latest").number("epoch")).isEqualTo(first + 3);
    String to = second.plusMillis(1).atOffset(ZoneOffset.ofHours(2)).toString();
    assertThat(a.get(answers + "?from=" + second + "&to=" + to).json().path("answers"))
        .extracting(answer -> answer.path("epoch").asLong() - first)
        .containsExactly(1L, 2L);
    assertThat(a.get(answers + "?from=03:00").text("field")).isEqualTo("from");
  }
}
