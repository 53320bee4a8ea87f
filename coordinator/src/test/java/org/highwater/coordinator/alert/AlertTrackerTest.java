package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.Answer.Status;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlertTrackerTest {
  private static final Query QUERY =
      QueryJson.parse(
          """
          {"key": ["dst_port"], "measure": "bytes", "threshold": {"absolute": 1}, "epsilon": 0.1}"""
              .getBytes(UTF_8));
  private static final AlertRule RULE =
      AlertRule.newBuilder()
          .setNumber(1)
          .setQuery(1)
          .setOnKeys(true)
          .setOnDegraded(true)
          .setForEpochs(2)
          .setHoldDownEpochs(3)
          .build();

  private static final AlertTracker.Evidence NO_OTHER_ANSWERS =
      new RevisionFollower(
          RULE,
          QUERY,
          AlertProgress.getDefaultInstance(),
          Long.MAX_VALUE,
          new PublishedAnswers(epoch -> QUERY));

  private static AlertTracker tracker() {
    return new AlertTracker(RULE, QUERY, AlertProgress.getDefaultInstance(), NO_OTHER_ANSWERS);
  }

  private static Answer answer(long epoch, Status status, IntStream ports) {
    List<ListedKey> keys = ports.mapToObj(port -> new ListedKey(List.of(port), 2, 1, 3)).toList();
    DeviceSet none = DeviceSet.EMPTY;
    return new Answer(1, epoch, 0, status, null, 0, false, none, none, null, 1, 0.1, 1e-6, keys);
  }

  /** A character an epoch: the key is listed (x), it is not (.), or there is no data (?). */
  private static List<String> newsOf(String epochs) {
    AlertTracker tracker = tracker();
    List<String> news = new ArrayList<>();
    for (int epoch = 0; epoch < epochs.length(); epoch++) {
      char seen = epochs.charAt(epoch);
      IntStream ports = seen == 'x' ? IntStream.of(53) : IntStream.empty();
      for (Alert alert :
          tracker.accept(
              answer(epoch, seen == '?' ? Status.NO_DATA : Status.OK, ports), DeviceSet.EMPTY)) {
        news.add(alert.epoch() + " " + alert.kind() + " " + alert.state());
      }
    }
    return news;
  }

  /** As after the restore of a snapshot, whose lost history may have resolved the alert. */
  @Test
  void aKeyThatIsListedAfterALongGapIsANewIncident() {
    AlertTracker tracker = firingBeforeAGapOf(3);
    String before = tracker.firing().get(0).incident();
    assertThat(tracker.accept(answer(5, Status.OK, IntStream.of(53)), DeviceSet.EMPTY))
        .as("before the key has been listed for two epochs")
        .isEmpty();
    List<Alert> news = tracker.accept(answer(6, Status.OK, IntStream.of(53)), DeviceSet.EMPTY);

    assertThat(news).extracting(Alert::state).containsExactly("resolved", "firing");
    assertThat(news.get(0).incident()).isEqualTo(before);
    assertThat(news.get(1).incident()).isNotEqualTo(before);
    assertThat(tracker.accept(answer(7, Status.OK, IntStream.of(53)), DeviceSet.EMPTY)).isEmpty();
  }

  @Test
  void aKeyThatRevisableAnswersListAfterALongGapIsANewIncident() {
    AlertTracker tracker = firingBeforeAGapOf(3);
    Answer first = answer(5, Status.OK, IntStream.of(53));
    Answer second = answer(6, Status.OK, IntStream.of(53));

    assertThat(tracker.preview(first, epoch -> null)).isEmpty();
    assertThat(tracker.preview(second, epoch -> epoch == 5 ? first : null))
        .extracting(Alert::state)
        .containsExactly("resolved", "firing");
    assertThat(tracker.accept(first, DeviceSet.EMPTY)).isEmpty();
    assertThat(tracker.accept(second, DeviceSet.EMPTY)).isEmpty();
  }

  @Test
  void aDegradedAnswerThatListsItFarBelowTheThresholdLeavesItInDoubt() {
    List<ListedKey> keys = List.of(new ListedKey(List.of(53), 2, 0, 3));
    DeviceSet none = DeviceSet.EMPTY;
    Answer degraded =
        new Answer(1, 5, 0, Status.DEGRADED, "few", 0, false, none, none, null, 1, 2, 1e-6, keys);

    assertThat(firingBeforeAGapOf(3).accept(degraded, none)).isEmpty();
  }

  @Test
  void anAlertStaysInDoubtWheneverItsSwitchIsMissing() {
    assertNoNewsWhileItsSwitchComesAndGoes(new ListedKey(List.of(53), 2, 0, 3));
  }

  @Test
  void anAlertStaysInDoubtIfItsKeyIsNeverListedForLongEnough() {
    assertNoNewsWhileItsSwitchComesAndGoes(new ListedKey(List.of(53), 2, 1, 3));
  }

  private static void assertNoNewsWhileItsSwitchComesAndGoes(ListedKey key) {
    List<ListedKey> keys = List.of(key);
    DeviceSet none = DeviceSet.EMPTY;
    DeviceSet its = DeviceSet.parse("1");
    AlertTracker tracker = firingBeforeAGapOf(3);
    for (long epoch = 5; epoch < 9; epoch += 2) {
      Answer without =
          new Answer(
              1, epoch, 0, Status.OK, null, 0, false, none, its, null, 1, 0.1, 1e-6, List.of());
      Answer with =
          new Answer(
              1, epoch + 1, 0, Status.DEGRADED, "few", 0, false, its, none, null, 1, 2, 1e-6, keys);
      assertThat(tracker.accept(without, its)).as("news of epoch %d", epoch).isEmpty();
      assertThat(tracker.accept(with, none)).isEmpty();
    }
  }

  @Test
  void anAlertWhoseKeyIsNotListedAfterALongGapIsResolvedAtOnce() {
    assertThat(
            firingBeforeAGapOf(3).accept(answer(5, Status.OK, IntStream.empty()), DeviceSet.EMPTY))
        .extracting(Alert::state)
        .containsExactly("resolved");
  }

  @Test
  void aGapThatIsShorterThanTheHoldDownEndsNoIncident() {
    assertThat(
            firingBeforeAGapOf(2).accept(answer(4, Status.OK, IntStream.of(53)), DeviceSet.EMPTY))
        .isEmpty();
  }

  private static AlertTracker firingBeforeAGapOf(int epochs) {
    AlertTracker tracker = tracker();
    tracker.accept(answer(0, Status.OK, IntStream.of(53)), DeviceSet.EMPTY);
    tracker.accept(answer(1, Status.OK, IntStream.of(53)), DeviceSet.EMPTY);
    tracker.skipTo(2 + epochs);
    return new AlertTracker(RULE, QUERY, tracker.progress(), NO_OTHER_ANSWERS);
  }

  /** Each prefix is one epoch's only key. The rule asks for two epochs. */
  @ParameterizedTest
  @CsvSource({
    "10.0.0.0/19 10.0.32.0/19, 10.0.32.0/19",
    "10.0.0.0/22 10.0.0.7/32, 10.0.0.7/32",
    "10.0.0.7/32 10.0.0.7/32 10.0.0.0/22, 10.0.0.7/32",
    "10.0.0.7/32 10.0.0.0/22, ''",
    "10.0.0.0/19 10.0.64.0/19, ''"
  })
  void aKeyOfARangeContinuesItsSiblingOrAWiderKeyButNoNarrowerOne(String listed, String fired) {
    Query range = QueryText.parse("SELECT dst_ip/16..32 HAVING bytes > 1 WITHIN 10%");
    List<Answer> answers = new ArrayList<>();
    AlertTracker.Evidence earlier =
        new AlertTracker.Evidence() {
          @Override
          public boolean holdsForWholeNetwork(ListedKey key, Answer answer) {
            return true;
          }

          @Override
          public boolean isListedLater(String key) {
            return false;
          }

          @Override
          public Answer latestFinal(long epoch) {
            return epoch < 0 ? null : answers.get((int) epoch);
          }
        };
    AlertTracker tracker =
        new AlertTracker(RULE, range, AlertProgress.getDefaultInstance(), earlier);
    for (String prefix : listed.split(" ", -1)) {
      answers.add(listing(prefix, answers.size()));
      tracker.accept(answers.getLast(), DeviceSet.EMPTY);
    }

    assertThat(tracker.firing().stream().map(alert -> alert.track().getKey()).collect(joining(" ")))
        .isEqualTo(fired);
  }

  @Test
  void aKeyOfARangeFiresThoughTheStartOfItsRunIsNoLongerKept() {
    Query range = QueryText.parse("SELECT dst_ip/16..32 HAVING bytes > 1 WITHIN 10%");
    AlertTracker tracker =
        new AlertTracker(RULE, range, AlertProgress.getDefaultInstance(), NO_OTHER_ANSWERS);
    tracker.accept(listing("10.0.0.0/19", 0), DeviceSet.EMPTY);
    tracker.accept(listing("10.0.0.0/19", 1), DeviceSet.EMPTY);

    assertThat(tracker.firing()).hasSize(1);
  }

  private static Answer listing(String prefix, long epoch) {
    DeviceSet none = DeviceSet.EMPTY;
    List<ListedKey> keys = List.of(new ListedKey(List.of(prefix), 2, 1, 3));
    return new Answer(1, epoch, 0, Status.OK, null, 0, false, none, none, null, 1, 0.1, 1e-6, keys);
  }

  @Test
  void aBlipRaisesNothing() {
    assertThat(newsOf("x.x.x?x")).isEmpty();
  }

  @Test
  void aKeyThatFlapsIsOneIncident() {
    assertThat(newsOf("xx..x.x....")).containsExactly("1 key firing", "9 key resolved");
  }

  @Test
  void anOutageRaisesItsOwnAlertAndResolvesNoKey() {
    assertThat(newsOf("xx????xxx"))
        .containsExactly("1 key firing", "3 degraded firing", "8 degraded resolved");
  }

  @Test
  void aDegradedAnswerRaisesOnlyKeysThatAreSurelyNearTheThreshold() {
    List<ListedKey> keys =
        List.of(new ListedKey(List.of(53), 4, 2, 6), new ListedKey(List.of(80), 0.5, 0, 2));
    AlertTracker tracker = tracker();
    DeviceSet none = DeviceSet.EMPTY;
    List<Alert> news = List.of();
    for (int epoch = 0; epoch < 2; epoch++) {
      news =
          tracker.accept(
              new Answer(
                  1, epoch, 0, Status.DEGRADED, "", 0, false, none, none, null, 1, 1, 1e-6, keys),
              DeviceSet.EMPTY);
    }
    assertThat(news)
        .filteredOn(Alert::isAboutKey)
        .extracting(Alert::keyParts)
        .containsExactly(List.of("53"));
  }

  @Test
  void keysBeyondTheLimitShareOneAlert() {
    AlertTracker tracker = tracker();
    tracker.accept(answer(0, Status.OK, IntStream.range(0, 5000)), DeviceSet.EMPTY);
    List<Alert> news =
        tracker.accept(answer(1, Status.OK, IntStream.range(0, 5000)), DeviceSet.EMPTY);
    assertThat(news).hasSize(AlertTracker.MAX_KEYS + 1);
    assertThat(news.get(AlertTracker.MAX_KEYS).summary(Map.of()))
        .contains("5000 keys, 4900 without");
    assertThat(tracker.finish()).hasSameSizeAs(news).noneMatch(Alert::firing);
  }

  /** Gives final answers up to this epoch, which list so many ports from 0. */
  private static List<Alert> acceptUntil(AlertTracker tracker, long until, int ports) {
    List<Alert> news = new ArrayList<>();
    while (tracker.nextEpoch() < until) {
      Answer answer = answer(tracker.nextEpoch(), Status.OK, IntStream.range(0, ports));
      news.addAll(tracker.accept(answer, DeviceSet.EMPTY));
    }
    return news;
  }

  /** Revises epochs 2 and 3, from so many ports to so many. Returns the kinds that fire. */
  private static List<String> reviseLate(AlertTracker tracker, int before, int after) {
    Map<Long, Answer> latest = new HashMap<>();
    List<String> kinds = new ArrayList<>();
    for (long epoch = 2; epoch <= 3; epoch++) {
      Answer previous = answer(epoch, Status.OK, IntStream.range(0, before));
      Answer revision = answer(epoch, Status.OK, IntStream.range(0, after));
      latest.put(epoch, revision);
      tracker.acceptLate(revision, previous, latest::get).forEach(alert -> kinds.add(alert.kind()));
    }
    return kinds;
  }

  @Test
  void aLateRevisionsKeysBeyondTheLimitShareOneAlert() {
    AlertTracker tracker = tracker();
    acceptUntil(tracker, 10, 0);
    assertThat(reviseLate(tracker, 0, 150)).hasSize(101).containsOnlyOnce("too_many_keys");
    assertThat(acceptUntil(tracker, 13, 0)).hasSize(101).noneMatch(Alert::firing);
  }

  @Test
  void aFullRuleSpeaksForALateKeyButNotForAnOldOne() {
    AlertTracker tracker = tracker();
    acceptUntil(tracker, 10, 100);
    assertThat(reviseLate(tracker, 101, 101)).isEmpty();
    assertThat(reviseLate(tracker, 101, 102)).containsExactly("too_many_keys");
  }

  @Test
  void lateKeysThatFitNeedNoSharedAlert() {
    AlertTracker tracker = tracker();
    acceptUntil(tracker, 10, 0);
    assertThat(reviseLate(tracker, 0, 100)).hasSize(100).containsOnly("key");
  }

  @Test
  void aLateRevisionDoesNotRaiseASharedAlertAgainThatHasEnded() {
    AlertTracker tracker = tracker();
    acceptUntil(tracker, 2, 150);
    acceptUntil(tracker, 10, 0);
    assertThat(reviseLate(tracker, 0, 150)).isEmpty();
  }

  /** Gives final answers up to this epoch, which list so many ports from 1,000. */
  private static void acceptOtherKeysUntil(AlertTracker tracker, long until, int ports) {
    while (tracker.nextEpoch() < until) {
      IntStream others = IntStream.range(1_000, 1_000 + ports);
      tracker.accept(answer(tracker.nextEpoch(), Status.OK, others), DeviceSet.EMPTY);
    }
  }

  @Test
  void aLateRevisionRaisesNoSharedAlertForKeysWhoseOwnAlertsHaveEnded() {
    AlertTracker tracker = tracker();
    acceptUntil(tracker, 2, 60);
    acceptUntil(tracker, 5, 0);
    acceptOtherKeysUntil(tracker, 10, 60);
    assertThat(reviseLate(tracker, 0, 60)).isEmpty();
  }

  @Test
  void aNewKeyAmongThemGetsItsOwnAlert() {
    AlertTracker tracker = tracker();
    acceptUntil(tracker, 2, 60);
    acceptUntil(tracker, 5, 0);
    acceptOtherKeysUntil(tracker, 10, 60);
    assertThat(reviseLate(tracker, 0, 61)).containsExactly("key");
  }

  @Test
  void twoFloodsThatFilledTheRuleAreBothRemembered() {
    AlertTracker tracker = tracker();
    acceptUntil(tracker, 2, 150);
    acceptUntil(tracker, 5, 0);
    acceptOtherKeysUntil(tracker, 7, 150);
    acceptUntil(tracker, 10, 0);
    assertThat(reviseLate(tracker, 0, 150)).isEmpty();
  }

  @Test
  void aFloodThatLaterOnesPushedOutOfMemoryIsFoundInTheAnswers() {
    AlertTracker tracker = tracker();
    LongFunction<Answer> answers =
        epoch ->
            answer(
                epoch,
                Status.OK,
                epoch > 0 && (epoch - 1) % 5 < 2
                    ? IntStream.range(0, 100).map(port -> port + (int) epoch / 5 * 100)
                    : IntStream.empty());
    for (int epoch = 0; epoch <= 20; epoch++) {
      tracker.accept(answers.apply(epoch), DeviceSet.EMPTY);
    }
    Answer late =
        answer(0, Status.OK, IntStream.concat(IntStream.range(0, 100), IntStream.of(999)));
    LongFunction<Answer> revised =
        epoch -> epoch == -1 ? answer(-1, Status.OK, IntStream.of(999)) : answers.apply(epoch);

    assertThat(tracker.acceptLate(late, answers.apply(0), revised))
        .extracting(alert -> alert.track().getKey())
        .containsExactly("999");
  }

  @Property(seed = "1")
  void aTrackerRebuiltAtEveryEpochSaysTheSameWithUniqueIds(
      @ForAll List<@IntRange(max = 23) Integer> epochs) {
    AlertTracker lasting = tracker();
    AlertTracker rebuilt = tracker();
    List<String> ids = new ArrayList<>();
    for (int epoch = 0; epoch < epochs.size(); epoch++) {
      int bits = epochs.get(epoch);
      IntStream ports = IntStream.range(0, 3).filter(port -> (bits >> port & 1) != 0);
      Answer answer = answer(epoch, Status.values()[bits / 8], ports);
      rebuilt = new AlertTracker(RULE, QUERY, rebuilt.progress(), NO_OTHER_ANSWERS);
      List<Alert> news = lasting.accept(answer, DeviceSet.EMPTY);
      assertThat(rebuilt.accept(answer, DeviceSet.EMPTY)).isEqualTo(news);
      news.forEach(alert -> ids.add(alert.id()));
    }
    assertThat(ids).doesNotHaveDuplicates();
  }
}
