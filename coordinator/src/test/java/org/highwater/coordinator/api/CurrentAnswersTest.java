package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.catalog.Fleet.Device;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.Samples;
import org.highwater.wire.codec.TrafficStatsCodec;
import org.highwater.wire.message.StatsMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CurrentAnswersTest extends TwoNodes {
  private long first;
  private int lackingFields;

  /** What switches 0 and 1 state at the next tick. */
  private final int[] delaysMs = {0, 0};

  private final String[] problems = {"", ""};
  private final boolean[] connected = {true, true};

  @BeforeEach
  void submit() {
    first = a.submit().number("first_epoch");
    fleet.heldEpoch = first;
    fleet.devices = () -> List.of(device(0), device(1));
  }

  private Device device(int id) {
    long epoch = Epochs.at(fleet.nowMs - delaysMs[id]) - 1;
    TrafficStats stats = TrafficStatsCodec.decode(stats(id).setEpoch(epoch).build());
    return new Device(
        id, connected[id], "a", 0, 0, 0, 0, stats, Map.of(), problems[id], delaysMs[id]);
  }

  private StatsMessage.Builder stats(int id) {
    return StatsMessage.newBuilder()
        .setDevice(id)
        .setSamplingRate(fleet.samplingRate)
        .setLackingFields(lackingFields)
        .setEpochUnknownFields(lackingFields);
  }

  private ObjectNode answer(int epoch, int revision, String contributors) throws IOException {
    Answer answer = Samples.answer(1, first + epoch, revision, contributors);
    return (ObjectNode) Node.JSON.readTree(AnswerJson.write(answer, MemoryLog.CLUSTER));
  }

  private void publish(ObjectNode answer, int msAfterClose) {
    long closeMs = Epochs.closeMs(answer.path("epoch").asLong());
    if (answer.path("revision").asInt() == 0) {
      // The tick in the middle of this epoch.
      fleet.nowMs = closeMs - 2_500;
      a.periodicCommands.run();
    }
    fleet.nowMs = closeMs + msAfterClose;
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
  void theStatusAndTheListOfDevicesShowASlowSwitch() throws IOException {
    publish(answer(0, 0, "0-15"), 100);
    fleet.slow = DeviceSet.parse("1");

    assertThat(a.get("/v1/status").json().at("/switches/slow").asText()).isEqualTo("1");
    JsonNode devices = a.get("/v1/devices/0-1").json().path("devices");
    assertThat(devices.findValuesAsText("slow")).containsExactly("false", "true");
    assertThat(devices.findValuesAsText("problem")).singleElement().asString().startsWith("slow: ");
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
    delaysMs[0] = 17_000;
    for (int epoch = 0; epoch < 5; epoch++) {
      publish(answer(epoch, 0, "1-15"), 100);
      if (epoch >= 3) {
        publish(answer(epoch - 3, 1, "0-15"), 17_000);
      }
    }
    assertThat(health().path("missing").asText()).isEmpty();
    assertThat(health().path("delayed_by_exports").asText()).isEqualTo("0");
    assertThat(health().path("trailing"))
        .hasToString("[{\"epoch\":%d,\"revision\":1,\"queries\":[\"q-1\"]}]", first + 1);
    assertThat(a.get("/v1/queries/q-1/answers/latest").text("missing")).isEmpty();
  }

  private long latestEpoch() {
    return a.get("/v1/queries/q-1/answers/latest").number("epoch") - first;
  }

  @Test
  void aRouterWhoseRevisionsComeOnceAMinuteIsInEveryLatestAnswer() throws IOException {
    delaysMs[0] = 60_000;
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
  void aRouterWhoseDelayGrowsStaysInTheLatestAnswer() throws IOException {
    delaysMs[0] = 17_000;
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
  void aFloodWhileARoutersDelayGrowsIsShownAtOnceAndSendsNothingBackInTime(int floodEpochs)
      throws IOException {
    delaysMs[0] = 17_000;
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
          assertThat(recentKeys().contains("203.0.113.0/24") || epoch < 9 || epoch > 20).isTrue();
        }
      }
    }
    assertThat(shown).isSorted().contains(9L).endsWith(20L);
  }

  @Test
  void aScrapeThatWaitsForADeadRouterStillHasAFloodElsewhere() throws IOException {
    delaysMs[0] = 17_000;
    for (int epoch = 0; epoch < 4; epoch++) {
      publish(answer(epoch, 0, "1-15"), 100);
    }
    publish(answer(0, 1, "0-15"), 17_000);
    publish(withFlood(answer(4, 0, "1-15")), 100);

    assertThat(latestEpoch()).isZero();
    assertThat(a.get("/v1/answers/metrics").raw().body())
        .containsPattern("highwater_key_peak_bps.*203.0.113.0/24.* 9.6E12");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloodAtOneLateRouterIsShownAsSoonAsItIsPublishedThoughAnotherHasDied(
      boolean amidLargerFlood) throws IOException {
    Arrays.fill(delaysMs, 17_000);
    ObjectNode itsLast = answer(0, 1, "0-15");
    for (int epoch = 0; epoch < 18; epoch++) {
      connected[0] = epoch <= 3;
      publish(answer(epoch, 0, "2-15"), 100);
      if (epoch >= 5) {
        assertThat(latestEpoch()).isEqualTo(epoch - 4);
      }
      if (epoch == 3) {
        publish(amidLargerFlood ? withFlood(itsLast, "192.0.2.0/24", 5e12) : itsLast, 17_000);
      } else if (epoch > 3) {
        ObjectNode revision = answer(epoch - 3, 1, "1-15");
        publish(epoch - 3 == 7 ? withFlood(revision) : revision, 17_000);
      }
      if (epoch == 10) {
        assertThat(recentKeys()).contains("203.0.113.0/24");
        assertThat(recentKeys().contains("192.0.2.0/24")).isEqualTo(amidLargerFlood);
      }
    }
  }

  private List<String> recentKeys() {
    return a.get("/v1/queries/q-1/recent-keys")
        .json()
        .path("keys")
        .valueStream()
        .map(key -> key.at("/key/0").asText())
        .toList();
  }

  @Test
  void aKeyKeepsItsPeakAndItsEpochForAMinuteAfterThatAnswerWasPublished() throws IOException {
    for (int epoch = 0; epoch < 19; epoch++) {
      ObjectNode answer = answer(epoch, 0, "1-15");
      publish(epoch == 4 ? withFlood(answer, "203.0.113.0/24", 1e12) : answer, 100);
      if (epoch == 5) {
        publish(withFlood(answer(1, 1, "0-15")), 21_000);
      }
      if (epoch == 17) {
        JsonNode peak = a.get("/v1/queries/q-1/recent-keys").json().at("/keys/0");
        assertThat(peak.path("epoch").asLong()).isEqualTo(first + 1);
        assertThat(peak.path("revision").asInt()).isOne();
        assertThat(peak.path("estimate").asDouble()).isEqualTo(6e12);
        assertThat(a.get("/v1/answers/metrics").raw().body())
            .containsPattern(
                "highwater_key_peak_close_timestamp_seconds.*203.0.113.0/24.* "
                    + Epochs.closeMs(first + 1) / 1000.0);
      }
    }
    assertThat(recentKeys()).doesNotContain("203.0.113.0/24");
    assertThat(a.get("/v1/answers/metrics").raw().body()).doesNotContain("203.0.113.0/24");
  }

  @Test
  void aFloodAtTheStartOfALongBacklogIsInTheScrape() throws IOException {
    for (int epoch = 0; epoch < 96; epoch++) {
      ObjectNode answer = answer(epoch, 0, "0-15");
      publish(epoch == 0 ? withFlood(answer) : answer, (96 - epoch) * Epochs.LENGTH_MS);
    }
    assertThat(a.get("/v1/answers/metrics").raw().body()).contains("203.0.113.0/24");
  }

  @Test
  void aDistinctCountsPeakIsItsHighestCountWhileItsWindowFills() throws IOException {
    String text = "SELECT dst_ip/24 HAVING COUNT(DISTINCT src_ip) > 1M OVER 5m WITHIN 25%";
    a.send(Node.ADMIN, "POST", "/v1/queries", "{\"text\": \"" + text + "\"}");
    for (int epoch = 0; epoch < 3; epoch++) {
      ObjectNode json = withFlood(answer(epoch, 0, "0-15"), "192.0.2.0/24", 1e6 + 1e5 * epoch);
      json.put("query", "q-2").put("window_start_epoch", first).putObject("gaps");
      fleet.nowMs = Epochs.closeMs(first + epoch) + 100;
      Answer answer = AnswerJson.parse(json.put("published_at_ms", fleet.nowMs));
      a.publish(
          List.of(
              answer.withPane(
                  new SavedPane(new byte[1], Collections.nCopies(epoch, 0)),
                  null,
                  new Answer.Traffic(1, 1),
                  DeviceSet.EMPTY)));
    }

    JsonNode peak = a.get("/v1/queries/q-2/recent-keys").json().at("/keys/0");
    assertThat(peak.path("covered_epochs").asInt()).isEqualTo(3);
    assertThat(peak.path("estimate").asDouble()).isEqualTo(2.4e6);
  }

  @Test
  void aListOfRecentKeysSaysWhetherItIsComplete() throws IOException {
    publish(withFlood(answer(0, 0, "0-15")), 100);
    publish(withFlood(answer(1, 0, "0-15"), "192.0.2.0/24", 1e12), 100);
    assertThat(a.get("/v1/queries/q-1/recent-keys?top=2").text("complete")).isEqualTo("true");
    assertThat(a.get("/v1/queries/q-1/recent-keys?top=1").text("complete")).isEqualTo("false");
    assertThat(a.get("/v1/queries/q-1/recent-keys?top=2001").text("field")).isEqualTo("top");
  }

  @Test
  void theLatestAnswerStatesItsAge() throws IOException {
    publish(answer(0, 0, "0-15"), 1_234);
    assertThat(
            a.get("/v1/queries/q-1/answers/latest").raw().headers().firstValue("Highwater-Age-Ms"))
        .hasValue("1234");
  }

  @Test
  void aSwitchThatCameLateOnceAndThenHasADuplicateHoldsNoAnswerBack() throws IOException {
    for (int epoch = 0; epoch < 12; epoch++) {
      problems[0] = epoch > 4 ? "duplicate_switch" : "";
      publish(answer(epoch, 0, epoch < 2 ? "0-15" : "1-15"), 100);
      if (epoch == 3) {
        publish(answer(2, 1, "0-15"), 6_000);
      }
      assertThat(latestEpoch()).isEqualTo(epoch);
    }
  }

  @Test
  void aSwitchWhoseReportsAreSteadilyLateIsAwaitedThoughItStatesNoDelay() throws IOException {
    List<Long> shown = new ArrayList<>();
    for (int epoch = 0; epoch < 12; epoch++) {
      publish(answer(epoch, 0, epoch < 2 ? "0-15" : "1-15"), 100);
      shown.add(latestEpoch());
      if (epoch >= 3) {
        publish(answer(epoch - 1, 1, "0-15"), 6_000);
      }
    }
    assertThat(shown).isSorted().endsWith(9L);
    assertThat(health().path("late").asText()).isEqualTo("0");
  }

  @Test
  void aRouterThatComesBackSendsNothingBackInTime() throws IOException {
    delaysMs[0] = 17_000;
    List<Long> shown = new ArrayList<>();
    for (int epoch = 0; epoch < 24; epoch++) {
      connected[0] = epoch < 8 || epoch >= 12;
      publish(answer(epoch, 0, "1-15"), 100);
      if (epoch >= 3 && connected[0]) {
        publish(answer(epoch - 3, 1, "0-15"), 17_000);
      }
      shown.add(latestEpoch());
    }
    assertThat(shown.subList(3, 24)).isSorted().endsWith(20L);
  }

  @Test
  void queriesThatListNothingTakeNoRoomFromOneThatListsMuch() {
    List<Answer> answers = new ArrayList<>(List.of(Samples.answer(1, first, 0, "0-15", 90)));
    for (int query = 2; query <= 10; query++) {
      a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY.replace("big", "other" + query));
      answers.add(Samples.answer(query, first, 0, "0-15", query == 2 ? 10 : 0));
    }
    a.publish(answers);

    assertThat(keysIn("?top=2000&max_keys=100")).hasSize(100);
    assertThat(a.get("/v1/answers/metrics?top=80&max_keys=60").raw().body())
        .contains(
            "highwater_answer_keys_crowded_out{query=\"q-1\",name=\"big\"} 30.0\n",
            "highwater_answer_keys_omitted{query=\"q-1\",name=\"big\"} 40.0\n",
            "highwater_answer_keys_crowded_out{query=\"q-2\",name=\"other2\"} 0.0\n");
  }

  @Test
  void peaksThatUseAnotherQuerysRoomAreEachInTheScrapeOnce() {
    a.send(Node.ADMIN, "POST", "/v1/queries", Node.QUERY.replace("big", "other"));
    a.publish(
        List.of(Samples.answer(1, first, 0, "0-15", 90), Samples.answer(2, first, 0, "0-15", 0)));

    assertThat(a.get("/v1/answers/metrics?top=80&max_keys=60").raw().body().lines())
        .contains("highwater_answer_peaks_crowded_out{query=\"q-1\",name=\"big\"} 20.0")
        .filteredOn(line -> line.startsWith("highwater_key_peak_bps"))
        .hasSize(60)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSampledRouterThatLacksAFieldIsSaidToLackItAndNotJustToSample() throws IOException {
    fleet.samplingRate = 1_024;
    lackingFields = UnknownFields.TCP_FLAGS;
    publish(answer(0, 0, "1-15"), 100);
    assertThat(a.get("/v1/devices/0").json().at("/devices/0/problem").asText())
        .contains("does not show every packet's", "flags");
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
