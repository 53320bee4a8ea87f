package org.highwater.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.highwater.core.time.Epochs;
import org.highwater.lab.history.Entry;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Attack;
import org.highwater.lab.history.Entry.Body;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.Entry.Delivery;
import org.highwater.lab.history.Entry.ForcedStart;
import org.highwater.lab.history.Entry.Heartbeat;
import org.highwater.lab.history.Entry.Sighting;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.history.Recording;
import org.highwater.lab.history.Run;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A faultless record of an idle network is spoiled in one way at a time. */
class CheckerTest {
  private static final List<String> COORDINATORS = List.of("a", "b", "c");
  private static final long EPOCH = 1_000;
  private static final long CLOSE_MS = Epochs.closeMs(EPOCH);
  private static final JsonNode QUERY =
      json(
          "{'name': 'n', 'key': ['proto'], 'measure': 'bytes', 'threshold': {'share': 0.1}, 'epsilon': 0.1}");
  private static final String ANSWER =
      ("{'query': 'q-1', 'epoch': 1000, 'revision': 0, 'status': 'ok', 'published_at_ms': 5005100,"
          + " 'contributors': '0-1', 'missing': '', 'total': 0, 'threshold': 0, 'epsilon': 0,"
          + " 'delta': 1e-6, 'cluster': 'one', 'keys': []}");
  private static final String SAVED =
      "{'id': 'q-1', 'first_epoch': 1000, 'envelope': {'total': 1, 'busiest_switch': 1}}";
  private static final String PARTIAL =
      ANSWER.replace("'0-1', 'missing': ''", "'0', 'missing': '1'");

  private static final String SECOND_VERSION = ANSWER.replace("'status'", "'version': 2, 'status'");

  @TempDir Path directory;

  private final List<Entry> entries = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private boolean live;
  private long endMs = CLOSE_MS + 40_000;

  @BeforeEach
  void submitAndCancel() {
    call(Ask.SUBMIT, "a", "n", CLOSE_MS - 8_000, 201, SAVED);
    call(Ask.CANCEL, "a", "q-1", CLOSE_MS - 1_000, 200, "{'last_epoch': 1000}");
    for (String coordinator : COORDINATORS) {
      call(Ask.FOLLOW, coordinator, coordinator, CLOSE_MS - 9_000, 200, "{}");
      for (long atMs = CLOSE_MS - 5_000; atMs < CLOSE_MS + 10_000; atMs += 250) {
        entries.add(new Heartbeat(coordinator, atMs));
      }
    }
  }

  @Test
  void aFaultlessRecordPasses() throws IOException {
    publish(1, ANSWER, 100, 100, 3_000);
    assertThat(check().passed()).isTrue();
  }

  @Test
  void aMissingAnswer() throws IOException {
    assertThat(check().broken()).containsOnlyKeys(Promise.EVERY_EPOCH);
  }

  @Test
  void aLostQuery() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.LIST, "b", "", CLOSE_MS, 200, "{'queries': []}");
    assertThat(check().broken()).containsOnlyKeys(Promise.QUERY_KEPT);
  }

  @Test
  void aRetryThatMakesASecondQuery() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.SUBMIT, "b", "n", CLOSE_MS - 7_000, 201, SAVED.replace("q-1", "q-2"));
    assertThat(check().broken()).containsOnlyKeys(Promise.IDEMPOTENT);
  }

  @Test
  void onlyTheFailedCoordinatorMayBeLateAndOnlyUntilItIsReady() throws IOException {
    publish(1, ANSWER, 100, 100, 3_001);
    faults.add(new Fault(1, "pause", CLOSE_MS - 900, CLOSE_MS - 800, List.of("c"), null, null));
    call(Ask.READY, "c", "", CLOSE_MS + 10, 200, "{}");
    assertThat(check().passed()).isTrue();

    call(Ask.READY, "c", "", CLOSE_MS - 700, 200, "{}");
    assertThat(check().broken()).containsOnlyKeys(Promise.DEADLINE);
  }

  @Test
  void aFalse404() throws IOException {
    publish(1, ANSWER, 100, 100, 900);
    call(Ask.READ, "c", "q-1/answers/1000?revision=0", CLOSE_MS + 200, 404, "{'status': 404}");
    assertThat(check().broken()).containsOnlyKeys(Promise.NO_FALSE_404);
  }

  @Test
  void aSoundCoordinatorThatWillNotServe() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.READ, "c", "q-1/answers/1000?revision=0", CLOSE_MS + 3_001, 503, "{'status': 503}");
    assertThat(check().broken()).containsOnlyKeys(Promise.READABLE);
  }

  @Test
  void anAnswerWithoutAMajority() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    faults.add(
        new Fault(1, "no-majority", CLOSE_MS - 4_000, CLOSE_MS + 9_000, COORDINATORS, null, null));
    assertThat(check().broken()).containsOnlyKeys(Promise.NO_MAJORITY);
  }

  @Test
  void aRefusalWithoutItsBudget() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.SUBMIT, "b", "greedy", CLOSE_MS, 422, "{'status': 422}");
    assertThat(check().broken()).containsOnlyKeys(Promise.EXPLAINED);
  }

  @Test
  void aSwitchWhoseInterfaceSaysMoreThanItsMeter() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.DEVICES, "a", "", CLOSE_MS, 200, "{'upstream_bits_per_second_peak': 1900000}");
    entries.add(new Entry.Uplink("switch-0", 1, 250_000, CLOSE_MS, true));
    assertThat(check().passed()).isTrue();

    entries.add(new Entry.Uplink("switch-1", 1, 250_001, CLOSE_MS, true));
    assertThat(check().broken()).containsOnlyKeys(Promise.BUDGETS);
  }

  @Test
  void aCaptureThatMissedPacketsProvesNothing() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    entries.add(new Entry.Uplink("switch-0", 1, 1_000, CLOSE_MS, false));
    assertThat(check().broken()).containsOnlyKeys(Promise.BUDGETS);
  }

  @Test
  void aChangedAnswer() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    publish(2, ANSWER.replace("5005100", "5005101"), 200, 200, 200);
    assertThat(check().broken()).containsOnlyKeys(Promise.FINAL);
  }

  @Test
  void aRevisionThatAddsNobody() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    publish(2, ANSWER.replace("'revision': 0", "'revision': 1"), 200, 200, 200);
    assertThat(check().broken()).containsOnlyKeys(Promise.REVISIONS);
  }

  @Test
  void aHealthySwitchLeftOut() throws IOException {
    publish(1, PARTIAL, 100, 100, 100);
    assertThat(check().broken())
        .containsOnlyKeys(Promise.CONTRIBUTORS, Promise.LATE_REPORTS, Promise.NOT_LOST);
  }

  @Test
  void noOutageExcusesAnAnswerThatIsDegradedInsideItsEnvelope() throws IOException {
    faults.add(
        new Fault(1, "kill-all", CLOSE_MS - 4_000, CLOSE_MS + 1_000, COORDINATORS, null, null));
    String degraded = "'degraded', 'reason': 'switch 1 was short'";
    publish(
        1,
        ANSWER.replace("'ok'", degraded).replace("'epsilon': 0,", "'epsilon': 0.2,"),
        2_000,
        2_000,
        2_000);
    assertThat(check().broken()).containsOnlyKeys(Promise.ENVELOPE);
  }

  @Test
  void anEnvelopeThatShrinks() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    String list =
        "{'queries': [{'id': 'q-1', 'name': 'n', 'first_epoch': 1000,"
            + " 'envelope': {'total': %d, 'busiest_switch': 1, 'from_epoch': 1000}}]}";
    call(Ask.LIST, "a", "", CLOSE_MS - 7_000, 200, list.formatted(3));
    assertThat(check().passed()).isTrue();

    call(Ask.LIST, "b", "", CLOSE_MS - 6_000, 200, list.formatted(2));
    assertThat(check().broken()).containsOnlyKeys(Promise.ENVELOPE_KEPT);
  }

  @Test
  void aVersionThatTheLeaderMadeMayHaveASmallerEnvelopeWhichThenMayNotShrink() throws IOException {
    publish(1, SECOND_VERSION, 100, 100, 100);
    String list =
        "{'queries': [{'id': 'q-1', 'name': 'n', 'first_epoch': 1000, 'version': 2,"
            + " 'from_epoch': 1000, 'envelope': {'total': %s, 'busiest_switch': 0.1}}]}";
    call(Ask.LIST, "a", "", CLOSE_MS - 7_000, 200, list.formatted(0.5));
    assertThat(check().broken()).isEmpty();

    call(Ask.LIST, "b", "", CLOSE_MS - 6_000, 200, list.formatted(0.4));
    assertThat(check().broken()).containsOnlyKeys(Promise.ENVELOPE_KEPT);
  }

  @Test
  void aSwitchThatWasCutOffForThirtySecondsLosesNoEpoch() throws IOException {
    endMs = CLOSE_MS + 50_000;
    faults.add(new Fault(1, "cut", CLOSE_MS - 1_000, CLOSE_MS + 29_000, null, "1", null));
    publish(1, PARTIAL, 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.NOT_LOST);

    faults.add(
        new Fault(
            2, "kill", CLOSE_MS + 30_000, CLOSE_MS + 31_000, null, "1", Fault.Forgetful.KILLED));
    assertThat(check().broken()).isEmpty();
  }

  @Test
  void aSwitchOnFlowExportsThatIsNeverRevisedIn() throws IOException {
    live = true;
    publish(1, ANSWER.replace("'0-1', 'missing': ''", "'1', 'missing': '0'"), 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.EXPORTS);
  }

  @Test
  void anOutageExcusesNoSwitchThatIsNeverRevisedIn() throws IOException {
    endMs = CLOSE_MS + 42_000;
    loseTheMajorityUntil(CLOSE_MS + 1_000);
    publish(1, PARTIAL, 2_000, 2_000, 2_000);
    assertThat(check().broken()).containsOnlyKeys(Promise.LATE_REPORTS, Promise.NOT_LOST);

    publish(2, ANSWER.replace("'revision': 0", "'revision': 1"), 9_000, 9_000, 9_000);
    assertThat(check().broken()).isEmpty();
  }

  @Test
  void aLongOutageExcusesNoSwitchThatSaysItDroppedAnEpoch() throws IOException {
    endMs = CLOSE_MS + 60_000;
    loseTheMajorityUntil(CLOSE_MS + 4_100);
    publish(1, PARTIAL, 5_000, 5_000, 5_000);
    call(Ask.DEVICES, "a", "", CLOSE_MS + 9_000, 200, "{'epochs_dropped': {'1': 3}}");
    assertThat(check().broken()).containsOnlyKeys(Promise.LATE_REPORTS, Promise.NOT_LOST);
  }

  @Test
  void anAnswerThatIsReadBeforeItWasProposed() throws IOException {
    publish(1, ANSWER.replace("5005100", "5005400"), 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.PUBLISHED_AT);
  }

  @Test
  void anOverdueAnswerThatDawdles() throws IOException {
    loseTheMajorityUntil(CLOSE_MS + 1_000);
    publish(1, ANSWER, 14_100, 14_100, 14_100);
    assertThat(check().broken()).containsOnlyKeys(Promise.OVERDUE);
  }

  @Test
  void noLaterOutageExcusesASwitchThatNeverHeardOfAQuery() throws IOException {
    loseTheMajorityUntil(CLOSE_MS + 1_000);
    String older = SAVED.replace("q-1", "q-0").replace("1000", "999");
    call(Ask.SUBMIT, "a", "older", CLOSE_MS - 13_000, 201, older);
    call(Ask.CANCEL, "a", "q-0", CLOSE_MS - 1_000, 200, "{'last_epoch': 1000}");
    publish(1, ANSWER.replace("q-1", "q-0").replace("': 1000", "': 999"), 2_000, 2_000, 2_000);
    publish(2, ANSWER.replace("q-1", "q-0"), 2_000, 2_000, 2_000);
    publish(3, PARTIAL, 2_000, 2_000, 2_000);
    assertThat(check().broken()).containsKey(Promise.NEW_QUERY).doesNotContainKey(Promise.OVERDUE);
  }

  @ParameterizedTest
  @CsvSource({"6000, 1000", "6100, 1000", "6000, -5500"})
  void aQueryWhoseReplyWasLostIsNotExcusedThoughItWasSavedAsTheMajorityFell(
      long savedBeforeCloseMs, long backAfterCloseMs) throws IOException {
    entries.removeIf(entry -> entry instanceof Call call && call.ask() == Ask.SUBMIT);
    loseTheMajorityUntil(CLOSE_MS + backAfterCloseMs);
    String stated = "{'submitted_at_ms': " + (CLOSE_MS - savedBeforeCloseMs) + ", ";
    call(Ask.SUBMIT, "a", "n", CLOSE_MS - 6_200, 503, "{}");
    call(Ask.SUBMIT, "a", "n", CLOSE_MS + 1_500, 201, stated + SAVED.substring(1));
    String older = SAVED.replace("q-1", "q-0").replace("1000", "999");
    call(Ask.SUBMIT, "a", "older", CLOSE_MS - 13_000, 201, older);
    call(Ask.CANCEL, "a", "q-0", CLOSE_MS - 1_000, 200, "{'last_epoch': 1000}");
    publish(1, ANSWER.replace("q-1", "q-0").replace("': 1000", "': 999"), 2_000, 2_000, 2_000);
    publish(2, ANSWER.replace("q-1", "q-0"), 2_000, 2_000, 2_000);
    publish(3, PARTIAL, 2_000, 2_000, 2_000);

    assertThat(check().broken()).containsKey(Promise.NEW_QUERY);
  }

  @Test
  void aChangeThatWasUndone() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    change(Ask.NAME_SWITCH, CLOSE_MS, "{'names': {'0': 'first'}}", "{}");
    change(Ask.NAME_SWITCH, CLOSE_MS + 10, "{'names': {'0': 'second'}}", "{}");
    call(Ask.SHOW_NAME, "a", "", CLOSE_MS + 20, 200, "{'devices': [{'name': 'second'}]}");
    call(Ask.SHOW_NAME, "a", "", CLOSE_MS + 30, 200, "{'devices': [{'name': 'first'}]}");
    var broken = check().broken();
    assertThat(broken).containsOnlyKeys(Promise.CHANGE_KEPT);
    assertThat(broken.get(Promise.CHANGE_KEPT)).hasSize(1);
  }

  @Test
  void anAnswerByAFormerListThatLacksASwitch() throws IOException {
    String list = "{'entries': {'0.0.0.0/0': 'all'}}";
    change(Ask.PUT_LIST, CLOSE_MS - 15_000, list, "{'version': 1, 'first_epoch': 999}");
    change(Ask.PUT_LIST, CLOSE_MS - 9_000, list, "{'version': 2, 'first_epoch': 1000}");
    JsonNode query = json(QUERY.toString().replace("proto", "dst_ip@chaos"));
    long sentMs = CLOSE_MS - 8_000;
    JsonNode saved = json(SAVED.replace("q-1", "q-2"));
    entries.add(new Call(Ask.SUBMIT, "a", "labels", query, sentMs, sentMs + 1, 201, saved));
    call(Ask.CANCEL, "a", "q-2", CLOSE_MS - 1_000, 200, "{'last_epoch': 1000}");
    publish(1, ANSWER, 100, 100, 100);
    publish(2, PARTIAL.replace("'q-1'", "'q-2', 'lists': {'chaos': 1}"), 100, 100, 100);
    assertThat(check().broken()).containsKeys(Promise.LIST_EPOCH, Promise.LIST_SWITCHES);
  }

  @Test
  void aForcedStartExcusesOnlyThePositionsFromBeforeIt() throws IOException {
    forceStart("zero", "one", CLOSE_MS - 30_000, 0, Map.of());
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.FOLLOW, "a", "a", CLOSE_MS - 10_000, 410, "{'status': 410}");
    assertThat(check().broken()).doesNotContainKey(Promise.REPLIES);

    call(Ask.FOLLOW, "a", "a", CLOSE_MS + 200, 410, "{'status': 410}");
    assertThat(check().broken()).containsKey(Promise.REPLIES);
  }

  @Test
  void aNewClusterMayLackWhatItsDiskLacked() throws IOException {
    for (long fromMs : new long[] {CLOSE_MS - 30_000, CLOSE_MS + 9_000}) {
      faults.add(new Fault(1, "forced-start", fromMs, CLOSE_MS + 12_000, COORDINATORS, null, null));
    }
    loseTheAnswerAndTheQuery(CLOSE_MS + 20_000);
    forceStart("one", "two", CLOSE_MS + 10_000, 0, Map.of());
    assertThat(check().broken()).isEmpty();
  }

  @Test
  void aNewClusterMayLackNothingThatItsDiskHeld() throws IOException {
    loseTheAnswerAndTheQuery(CLOSE_MS + 20_000);
    forceStart("one", "two", CLOSE_MS + 200, 1, Map.of("q-1", List.of(1.0, 1.0)));
    assertThat(check().broken()).containsKeys(Promise.QUERY_KEPT, Promise.NO_FALSE_404);
  }

  @Test
  void aDiskThatLacksWhatWasSavedBeforeTheFaultExcusesNothing() throws IOException {
    loseTheAnswerAndTheQuery(CLOSE_MS + 20_000);
    faults.add(
        new Fault(
            1, "forced-start", CLOSE_MS + 5_000, CLOSE_MS + 12_000, COORDINATORS, null, null));
    forceStart("one", "two", CLOSE_MS + 10_000, 0, Map.of());
    assertThat(check().broken()).containsKeys(Promise.QUERY_KEPT, Promise.NO_FALSE_404);
  }

  @Test
  void aForcedStartExcusesNothingThatTheOldClusterLost() throws IOException {
    loseTheAnswerAndTheQuery(CLOSE_MS + 9_900);
    forceStart("one", "two", CLOSE_MS + 10_000, 0, Map.of());
    assertThat(check().broken()).containsKeys(Promise.QUERY_KEPT, Promise.NO_FALSE_404);
  }

  @Test
  void aTokenThatAForcedStartDidNotSuspend() throws IOException {
    loseTheAnswerAndTheQuery(CLOSE_MS + 10_500);
    forceStart("one", "two", CLOSE_MS + 10_000, 0, Map.of());
    assertThat(check().broken()).containsOnlyKeys(Promise.SUSPENDED);
  }

  @Test
  void anAnswerThatNamesNoCluster() throws IOException {
    publish(1, ANSWER.replace("'cluster': 'one', ", ""), 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.CLUSTER);
  }

  @Test
  void aNewClusterThatAnswersUnderTheOldId() throws IOException {
    forceStart("one", "two", CLOSE_MS - 30_000, 1, Map.of());
    publish(1, ANSWER, 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.CLUSTER);
  }

  private void loseTheAnswerAndTheQuery(long atMs) {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.LIST, "b", "", atMs, 200, "{'queries': []}");
    call(Ask.READ, "c", "q-1/answers/1000?revision=0", atMs, 410, "{'status': 410}");
  }

  private void forceStart(
      String from, String to, long atMs, long lastPosition, Map<String, List<Double>> queries) {
    ForcedStart.Disk disk = new ForcedStart.Disk(lastPosition, Epochs.at(atMs), queries);
    entries.add(new ForcedStart(from, to, "d", disk, atMs, atMs + 1_000, atMs + 1_100));
  }

  @Test
  void aGapInAStream() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.FOLLOW, "a", "roaming", CLOSE_MS, 200, "{}");
    assertThat(check().broken()).containsOnlyKeys(Promise.STREAM);
  }

  @Test
  void trafficThatNeverWas() throws IOException {
    String key = "[{'key': [6], 'estimate': 0, 'lower': 0, 'upper': 0}]";
    publish(
        1,
        ANSWER
            .replace("'total': 0, 'threshold': 0", "'total': 10, 'threshold': 1")
            .replace("[]", key.replace(": 0", ": 10")),
        100,
        100,
        100);
    assertThat(check().broken()).containsOnlyKeys(Promise.EXACT_TOTAL, Promise.BOUND);
  }

  @Test
  void attacksThatGetThrough() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    attack(Attack.Kind.UNFINISHED_BODY, "{'status_line': null}");
    attack(Attack.Kind.OTHER_WIRE_VERSION, "{'served': true}");
    attack(Attack.Kind.FALSE_STATISTICS, "{'detail': 'Switch 2 sees only 1 packet in 9'}");
    attack(Attack.Kind.REVOKED_KEY, "{'served': true}");
    attack(Attack.Kind.STOLEN_SECRET, "{'in_use': true}");
    attack(Attack.Kind.QUERY_BEYOND_SAMPLES, "{'verdict': 'fits'}");
    var broken = check().broken();
    assertThat(broken)
        .containsOnlyKeys(
            Promise.TOKEN_FIRST,
            Promise.WIRE_VERSION,
            Promise.FALSE_CLAIMS,
            Promise.REVOCATION,
            Promise.SAMPLES);
    assertThat(broken.get(Promise.REVOCATION)).hasSize(2);
  }

  @Test
  void aRefusalThatARetryTurnsIntoAnAdmissionIsCaught() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.SUBMIT, "b", "n", CLOSE_MS - 8_100, 422, "{'status': 422, 'budget': 'counters'}");
    assertThat(check().broken()).containsOnlyKeys(Promise.IDEMPOTENT);
  }

  @Test
  void aKeyThatIsAcceptedWithAnotherBodyIsCaught() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.REUSE_KEY, "b", "n", CLOSE_MS, 201, SAVED);
    assertThat(check().broken()).containsOnlyKeys(Promise.REPLIES);
  }

  @Test
  void anOfferMustFitUnlessAnotherQueryTookItsRoom() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    String refusal = "{'status': 422, 'budget': 'counters'}";
    call(Ask.SUBMIT, "b", "greedy", CLOSE_MS - 7_000, 422, refusal);
    call(Ask.EXPLAIN_OFFER, "b", "greedy", CLOSE_MS - 6_900, 200, "{'verdict': 'does_not_fit'}");
    assertThat(check().broken()).containsOnlyKeys(Promise.OFFER);

    call(Ask.SUBMIT, "a", "n", CLOSE_MS - 6_950, 201, SAVED);
    assertThat(check().broken()).isEmpty();
  }

  @Test
  void anAnswerForTheVersionBeforeAnEditIsCaught() throws IOException {
    edit(CLOSE_MS - 7_000, 2, EPOCH);
    publish(1, ANSWER, 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.VERSION);
  }

  @Test
  void anAnswerForAnEditThatHasNotBegunIsCaught() throws IOException {
    edit(CLOSE_MS - 3_000, 2, EPOCH + 1);
    publish(1, SECOND_VERSION, 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.VERSION);
  }

  @Test
  void anAnswerIsHeldToWhatItsEditAsked() throws IOException {
    edit(CLOSE_MS - 7_000, 2, EPOCH);
    publish(1, SECOND_VERSION.replace("'epsilon': 0,", "'epsilon': 0.08,"), 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.FORM);
  }

  @Test
  void anAnswerIsHeldToTheEpsilonThatAdmissionChose() throws IOException {
    entries.removeIf(entry -> entry instanceof Call call && call.ask() == Ask.SUBMIT);
    String open = "{'name': 'n', 'key': ['proto'], 'measure': 'bytes'}";
    String chosen = "{'threshold': {'share': 0.1}, 'epsilon': 0.05, " + SAVED.substring(1);
    long sentMs = CLOSE_MS - 8_000;
    entries.add(new Call(Ask.SUBMIT, "a", "n", json(open), sentMs, sentMs + 1, 201, json(chosen)));
    publish(1, ANSWER.replace("'epsilon': 0,", "'epsilon': 0.08,"), 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.FORM);
  }

  @Test
  void anEditThatBeginsBeforeItsRequestIsCaught() throws IOException {
    edit(CLOSE_MS - 3_000, 2, EPOCH);
    publish(1, SECOND_VERSION, 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.FIRST_EPOCH);
  }

  @Test
  void aRetriedEditThatMakesAnotherVersionIsCaught() throws IOException {
    edit(CLOSE_MS - 7_000, 2, EPOCH);
    edit(CLOSE_MS - 4_000, 3, EPOCH + 1);
    publish(1, SECOND_VERSION, 100, 100, 100);
    assertThat(check().broken()).containsOnlyKeys(Promise.IDEMPOTENT);
  }

  @Test
  void aListThatHasLostAnEditIsCaught() throws IOException {
    edit(CLOSE_MS - 7_000, 2, EPOCH);
    publish(1, SECOND_VERSION, 100, 100, 100);
    assertThat(check().broken()).isEmpty();

    String list = "{'queries': [{'id': 'q-1', 'name': 'n', 'first_epoch': 1000, 'version': 1}]}";
    call(Ask.LIST, "b", "", CLOSE_MS - 6_000, 200, list);
    assertThat(check().broken()).containsOnlyKeys(Promise.QUERY_KEPT);
  }

  private void edit(long sentMs, int version, long fromEpoch) {
    JsonNode saved =
        json(
            "{'id': 'q-1', 'version': %d, 'from_epoch': %d, 'envelope': {'total': 1}}"
                .formatted(version, fromEpoch));
    JsonNode fields = json("{'epsilon': 0.05}");
    entries.add(new Call(Ask.EDIT, "a", "edit", fields, sentMs, sentMs + 1, 200, saved));
  }

  @Test
  void aLatestThatPassesOverARevisionIsCaught() throws IOException {
    faults.add(new Fault(1, "pause", CLOSE_MS - 900, CLOSE_MS + 400, null, "1", null));
    publish(1, PARTIAL, 100, 100, 100);
    publish(2, ANSWER.replace("'revision': 0", "'revision': 1"), 900, 900, 900);
    call(Ask.LATEST, "a", "q-1", CLOSE_MS + 800, 200, "1");
    assertThat(check().broken()).isEmpty();

    call(Ask.LATEST, "a", "q-1", CLOSE_MS + 1_000, 200, "1");
    assertThat(check().broken()).containsOnlyKeys(Promise.LATEST);
  }

  @Test
  void aLatestThatPassesOverAWholeNewerAnswerIsCaught() throws IOException {
    answerThreeEpochs(false, false, false);
    call(Ask.LATEST, "a", "q-1", CLOSE_MS + 6_000, 200, "1");
    assertThat(check().broken()).containsOnlyKeys(Promise.LATEST);
  }

  @Test
  void aHistoryThatLacksAnAnswerIsCaught() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    JsonNode empty = json("{'answers': [], 'next_epoch': null}");
    long sentMs = CLOSE_MS + 200;
    entries.add(new Call(Ask.HISTORY, "b", "q-1", json("999"), sentMs, sentMs + 1, 200, empty));
    assertThat(check().broken()).containsOnlyKeys(Promise.HISTORY);
  }

  @Test
  void aStreamOfOneQueryMustHaveItsAnswersAndNoOthers() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.FOLLOW, "a", "only-q-2", CLOSE_MS, 200, "{}");
    assertThat(check().broken()).isEmpty();

    call(Ask.FOLLOW, "a", "only-q-1", CLOSE_MS, 200, "{}");
    entries.add(new Sighting("only-q-2", "a", CLOSE_MS + 100, "1", 1));
    assertThat(check().broken().get(Promise.STREAM)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "READ_WITH_TOKEN, -100, 401",
    "WRITE_WITH_TOKEN, 10, 201",
    "READ_WITH_TOKEN, 1100, 200"
  })
  void aTokenThatIsRefusedBeforeItsRevocationOrServedAfterItIsCaught(
      Ask use, long afterMs, int status) throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.REVOKE_TOKEN, "a", "key", CLOSE_MS, 200, "{'id': 't-2'}");
    call(use, "b", "t-2", CLOSE_MS + afterMs, status, "{'status': " + status + "}");
    assertThat(check().broken()).containsOnlyKeys(Promise.TOKENS);
  }

  @ParameterizedTest
  @CsvSource({"q-1, q-1 again", "q-12, q-12"})
  void auditLogsThatDifferOrLackAQueryAreCaught(String one, String other) throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.AUDIT, "a", "", endMs, 200, "{'entries': [{'subject': '" + one + "'}]}");
    call(Ask.AUDIT, "b", "", endMs, 200, "{'entries': [{'subject': '" + other + "'}]}");
    assertThat(check().broken()).containsOnlyKeys(Promise.AUDIT);
  }

  @Test
  void aWrongClockThatTheStatusHidesIsCaught() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    JsonNode status = json("{'coordinators': [{'name': 'b', 'clock_offset_ms': 0}]}");
    entries.add(new Call(Ask.SHOW_CLOCKS, "a", "b", json("10000"), endMs, endMs, 200, status));
    assertThat(check().broken()).containsOnlyKeys(Promise.CLOCK_SHOWN);
  }

  @Test
  void aFilterWithinTheStatedLimitThatDoesNotFitIsCaught() throws IOException {
    publish(1, ANSWER, 100, 100, 100);
    call(Ask.EXPLAIN_LARGEST, "a", "", endMs, 200, "{'verdict': 'does_not_fit'}");
    assertThat(check().broken()).containsOnlyKeys(Promise.LIMITS);
  }

  @Test
  void aListThatHasLostAnAlertRuleIsCaught() throws IOException {
    answerThreeEpochs(false, false, false);
    call(Ask.RULES, "b", "", CLOSE_MS, 200, "{'rules': []}");
    assertThat(check().broken()).containsOnlyKeys(Promise.RULE_KEPT);
  }

  @Test
  void alertsThatFollowTheAnswersPassThoughOneIsRepeated() throws IOException {
    answerThreeEpochs(true, true, false);
    deliver("x", "firing", 5_200);
    deliver("x", "resolved", 10_200);
    deliver("x", "firing", 10_300);
    assertThat(brokenByAlerts()).isEmpty();
  }

  @Test
  void aListedKeyThatNeverFiresIsCaught() throws IOException {
    answerThreeEpochs(true, true, false);
    assertThat(brokenByAlerts()).containsOnly(Promise.ALERT_FIRES);
  }

  @Test
  void anAlertThatTheAnswersDoNotSupportIsCaught() throws IOException {
    answerThreeEpochs(true, false, false);
    deliver("x", "firing", 5_200);
    deliver("x", "resolved", 10_200);
    assertThat(brokenByAlerts()).containsOnly(Promise.ALERT_TRUE);
  }

  @Test
  void anAlertThatEndsWhileItsKeyIsListedIsCaught() throws IOException {
    answerThreeEpochs(true, true, true);
    deliver("x", "firing", 5_200);
    deliver("x", "resolved", 10_200);
    assertThat(brokenByAlerts()).containsOnly(Promise.ALERT_TRUE);
  }

  @ParameterizedTest
  @CsvSource({"x firing", "x resolved x firing", "x firing y firing x resolved y resolved"})
  void alertsThatNeverEndOrComeOutOfTurnAreCaught(String events) throws IOException {
    answerThreeEpochs(true, true, false);
    String[] words = events.split(" ", -1);
    for (int i = 0; i < words.length; i += 2) {
      deliver(words[i], words[i + 1], 10_200 + i);
    }
    assertThat(brokenByAlerts()).containsOnly(Promise.ALERT_ORDER);
  }

  /** The query has an alert rule, and each of its answers lists the key 6 or nothing. */
  private void answerThreeEpochs(boolean... listsKey) {
    entries.removeIf(entry -> entry instanceof Call call && call.ask() == Ask.CANCEL);
    call(Ask.CANCEL, "a", "q-1", CLOSE_MS + 9_000, 200, "{'last_epoch': 1002}");
    String rule = "{'id': 'a-1', 'query': 'q-1', 'for_epochs': 2}";
    call(Ask.ADD_RULE, "a", "rule", CLOSE_MS - 7_000, 201, rule);
    for (int i = 0; i < listsKey.length; i++) {
      long waitMs = 100 + (long) i * Epochs.LENGTH_MS;
      String keys = listsKey[i] ? "[{'key': [6], 'estimate': 0, 'lower': 0, 'upper': 0}]" : "[]";
      String answer =
          ANSWER
              .replace("5005100", Long.toString(CLOSE_MS + waitMs))
              .replace("': 1000", "': " + (EPOCH + i))
              .replace("[]", keys);
      publish(i + 1, answer, waitMs, waitMs, waitMs);
    }
  }

  private void deliver(String incident, String state, long afterCloseMs) {
    String alert =
        "{'id': '%1$s-%2$s', 'incident': '%1$s', 'state': '%2$s', 'cluster': 'one',"
            + " 'since_epoch': 1000, 'key': {'proto': '6'}}";
    entries.add(new Delivery(CLOSE_MS + afterCloseMs, json(alert.formatted(incident, state))));
  }

  private List<Promise> brokenByAlerts() throws IOException {
    return check().broken().keySet().stream().filter(p -> p.name().startsWith("ALERT")).toList();
  }

  private void attack(Attack.Kind kind, String outcome) {
    entries.add(new Attack(kind, "a", CLOSE_MS, CLOSE_MS + 1, json(outcome)));
  }

  private void loseTheMajorityUntil(long backMs) {
    faults.add(new Fault(1, "kill-all", CLOSE_MS - 6_000, backMs, COORDINATORS, null, null));
    COORDINATORS.forEach(coordinator -> call(Ask.READY, coordinator, "", backMs, 200, "{}"));
  }

  private void publish(long digest, String answer, long... waitsMs) {
    entries.add(new Body(digest, json(answer).toString()));
    for (int i = 0; i < waitsMs.length; i++) {
      String at = COORDINATORS.get(i);
      entries.add(new Sighting(at, at, CLOSE_MS + waitsMs[i], Long.toString(digest), digest));
    }
  }

  private void call(Ask ask, String at, String subject, long sentMs, int status, String reply) {
    entries.add(new Call(ask, at, subject, QUERY, sentMs, sentMs + 1, status, json(reply)));
  }

  private void change(Ask ask, long sentMs, String body, String reply) {
    entries.add(
        new Call(ask, "a", "key-" + sentMs, json(body), sentMs, sentMs + 1, 200, json(reply)));
  }

  private Verdict check() throws IOException {
    RecordFiles files = new RecordFiles(directory);
    try (Recording recording = new Recording(files)) {
      entries.forEach(recording::add);
    }
    for (Fault fault : faults) {
      files.append(fault);
    }
    files.write(
        new Run("demo,switches=2,start=2000", 0, COORDINATORS, 1, endMs, live, false, false));
    return Checker.check(files, Integer.MAX_VALUE);
  }

  private static JsonNode json(String text) {
    try {
      return RecordFiles.JSON.readTree(text.replace('\'', '"'));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
