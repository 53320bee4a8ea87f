package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.Answer.Status;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.RosterEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switch 0 is on time, and switch 1 waits for its exporter. */
class RevisionFollowerTest {
  private static final Query ABSOLUTE =
      QueryText.parse("SELECT dst_port HAVING bytes > 100 WITHIN 10%");
  private static final Query SHARE =
      QueryText.parse("SELECT dst_port HAVING bytes > 10% WITHIN 10%");

  private static final AlertRule RULE =
      AlertRule.newBuilder()
          .setOnKeys(true)
          .setOnDegraded(true)
          .setForEpochs(2)
          .setHoldDownEpochs(2)
          .build();

  private final PublishedAnswers published = new PublishedAnswers(epoch -> SHARE);
  private int delayEpochs = 4;
  private boolean isShare;

  private Answer answer(
      long epoch, int revision, String contributors, double threshold, double estimate) {
    DeviceSet present = DeviceSet.parse(contributors);
    return new Answer(
        1,
        epoch,
        revision,
        present.isEmpty() ? Status.NO_DATA : Status.OK,
        null,
        0,
        false,
        present,
        DeviceSet.parse("0-1").minus(present),
        isShare ? Math.round(10 * threshold) : null,
        threshold,
        0.1,
        1e-6,
        estimate > threshold
            ? List.of(new ListedKey(List.of(53), estimate, estimate, estimate))
            : List.of());
  }

  private static RosterEntry.Builder lateSwitch() {
    return RosterEntry.newBuilder().setDevice(1).setState(RosterEntry.State.LATE);
  }

  private RevisionFollower follower(Query query, AlertProgress from) {
    isShare = query.threshold() instanceof Threshold.Share;
    return new RevisionFollower(RULE, query, from, Long.MAX_VALUE, published);
  }

  private List<Alert> publish(RevisionFollower follower, Answer answer) {
    published.add(answer);
    return follower.accept(answer);
  }

  /**
   * A character an epoch for each switch: it sees the key (x), does not (.), or never reports (?).
   * Switch 1 has nine times the traffic of switch 0. Returns each alert with the epoch that had
   * just closed when it was raised.
   */
  private List<String> newsOf(Query query, String prompt, String delayed) {
    RevisionFollower follower = follower(query, AlertProgress.getDefaultInstance());
    List<String> news = new ArrayList<>();
    for (int now = 0; now < prompt.length(); now++) {
      double promptBytes = prompt.charAt(now) != 'x' ? 0 : isShare ? 50 : 200;
      String first = prompt.charAt(now) == '?' ? "" : "0";
      List<Alert> alerts =
          new ArrayList<>(
              publish(follower, answer(now, 0, first, isShare ? 10 : 100, promptBytes)));
      int old = now - delayEpochs;
      if (old >= 0 && delayed.charAt(old) != '?') {
        double bytes =
            (prompt.charAt(old) != 'x' ? 0 : isShare ? 50 : 200)
                + (delayed.charAt(old) == 'x' ? 200 : 0);
        alerts.addAll(
            publish(follower, answer(old, 1, prompt.charAt(old) == '?' ? "1" : "0-1", 100, bytes)));
      }
      for (Alert alert : alerts) {
        news.add(now + " " + alert.kind() + " " + alert.state());
      }
    }
    return news;
  }

  /** The epochs in which alerts fire or are resolved, for a window of four epochs. */
  private List<String> newsOfWindows(LongFunction<Answer> answerOf) {
    RevisionFollower follower =
        follower(ABSOLUTE.withWindowEpochs(4), AlertProgress.getDefaultInstance());
    List<String> news = new ArrayList<>();
    for (long epoch = 0; epoch < 40; epoch++) {
      for (Alert alert : publish(follower, answerOf.apply(epoch))) {
        news.add(epoch + " " + alert.state());
      }
    }
    return news;
  }

  @Test
  void aWindowThatRestartsResolvesNothingUntilItIsFull() {
    assertThat(
            newsOfWindows(
                epoch ->
                    answer(epoch, 0, "0-1", 100, epoch < 10 ? 200 : 0)
                        .withWindow(Math.max(epoch < 10 ? 0 : 10, epoch - 3), Map.of())))
        .containsExactly("1 firing", "14 resolved");
  }

  /** Switch 1 is away from epoch 10 to 19, and the key needs so many of its epochs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void aKeyThatDrainsFromAWindowWithItsSwitchIsNotResolved(int needed) {
    LongFunction<Answer> answerOf =
        epoch -> {
          Map<Long, DeviceSet> gaps = new HashMap<>();
          LongStream.rangeClosed(Math.max(10, epoch - 3), Math.min(19, epoch))
              .forEach(lacking -> gaps.put(lacking, DeviceSet.parse("1")));
          boolean isGone = gaps.size() == 4;
          return answer(
                  epoch,
                  0,
                  isGone ? "0" : "0-1",
                  100,
                  epoch < 30 && 4 - gaps.size() >= needed ? 200 : 0)
              .withWindow(epoch - 3, isGone ? Map.of() : gaps);
        };

    assertThat(newsOfWindows(answerOf)).containsExactly("1 firing", "31 resolved");
  }

  @Test
  void aKeyThatOnlyRevisionsListIsOneIncident() {
    assertThat(newsOf(ABSOLUTE, "................", "..xxxxxx........"))
        .containsExactly("7 key firing", "13 key resolved");
  }

  @Test
  void aKeyThatOnlyRevisionsListIsOneIncidentThoughTheyComeNinetySecondsLate() {
    delayEpochs = 18;
    published.enter(lateSwitch().setWaitsForExports(true));
    assertThat(newsOf(ABSOLUTE, ".".repeat(50), ".".repeat(22) + "xxxxxx" + ".".repeat(22)))
        .containsExactly("41 key firing", "47 key resolved");
  }

  @Test
  void aNewRuleOfAFleetWithSlowExportsIsNotDegradedAcrossChangesOfLeader() {
    AlertRule rule = RULE.toBuilder().setFirstEpoch(100).build();
    published.enter(lateSwitch().setWaitsForExports(true));
    AlertProgress progress = AlertProgress.newBuilder().setNextEpoch(100).build();
    for (long now = 100; now < 200; now++) {
      RevisionFollower leader =
          new RevisionFollower(rule, ABSOLUTE, progress, Long.MAX_VALUE, published);
      assertThat(publish(leader, answer(now, 0, "", 100, 0))).isEmpty();
      if (now >= 118) {
        assertThat(publish(leader, answer(now - 18, 1, "0-1", 100, 0))).isEmpty();
      }
      assertThat(leader.isCurrentAt(now + 1)).isTrue();
      progress = leader.progress().build();
    }
  }

  @Test
  void aKeyAtAPromptSwitchDoesNotWaitForTheDelayedOne() {
    assertThat(newsOf(ABSOLUTE, "......xxx.......", "................"))
        .containsExactly("7 key firing", "14 key resolved");
  }

  @Test
  void noDataIsNotDegradedIfARevisionBringsIt() {
    assertThat(newsOf(ABSOLUTE, "????????????????????????", "......??????????????????"))
        .containsExactly("15 degraded firing");
  }

  @Test
  void aLargeShareOfTheFewPromptSwitchesRaisesNothing() {
    published.enter(lateSwitch().setBytes(900));
    assertThat(newsOf(SHARE, "xxxxxxxxxxxxxxxx", "................")).isEmpty();
  }

  @Test
  void aSwitchThatDiedIsWaitedForOnce() {
    assertThat(newsOf(ABSOLUTE, "..............xx....", "..??????????????????"))
        .containsExactly("15 key firing", "17 key resolved");
  }

  @Test
  void aLateRevisionThatListsAFiringKeyRestartsItsHoldDown() {
    RevisionFollower follower =
        new RevisionFollower(
            RULE.toBuilder().setForEpochs(1).setHoldDownEpochs(4).build(),
            ABSOLUTE,
            AlertProgress.newBuilder().setAwaited("0").build(),
            Long.MAX_VALUE,
            published);
    assertThat(publish(follower, answer(0, 0, "0", 100, 200))).hasSize(1);
    for (int epoch = 1; epoch <= 3; epoch++) {
      publish(follower, answer(epoch, 0, "0", 100, 0));
    }
    publish(follower, answer(2, 1, "0-1", 100, 200));

    assertThat(publish(follower, answer(4, 0, "0-1", 100, 0))).isEmpty();
    assertThat(publish(follower, answer(5, 0, "0-1", 100, 0))).isEmpty();
    assertThat(publish(follower, answer(6, 0, "0-1", 100, 0)))
        .extracting(Alert::state)
        .containsExactly("resolved");
  }

  @Test
  void twoKeysWhoseLabelsJoinToTheSameTextHaveAnAlertEach() {
    Query labelled = QueryText.parse("SELECT src_ip@s, dst_ip@d HAVING bytes > 100 WITHIN 10%");
    List<ListedKey> keys =
        List.of(
            new ListedKey(List.of("Acme Cloud", "Hosting"), 300, 300, 300),
            new ListedKey(List.of("Acme", "Cloud Hosting"), 200, 200, 200));
    DeviceSet all = DeviceSet.parse("0-1");
    RevisionFollower follower = follower(labelled, AlertProgress.getDefaultInstance());
    for (int epoch = 0; epoch < 2; epoch++) {
      publish(
          follower,
          new Answer(
              1,
              epoch,
              0,
              Status.OK,
              null,
              0,
              false,
              all,
              DeviceSet.EMPTY,
              null,
              100,
              0.1,
              1e-6,
              keys));
    }

    assertThat(follower.firing()).extracting(Alert::incident).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aLateRevisionRaisesNoSecondIncidentForAFloodThatHasEnded() {
    RevisionFollower follower = afterAFloodIn(0, 2);
    assertThat(publish(follower, answer(1, 1, "0-1", 100, 200))).isEmpty();
    assertThat(publish(follower, answer(3, 1, "0-1", 100, 200))).isEmpty();
    assertThat(publish(follower, answer(6, 1, "0-1", 100, 200)))
        .as("a later flood")
        .extracting(Alert::state)
        .containsExactly("firing");
  }

  @Test
  void aFloodsLateEndRaisesNoSecondIncidentThoughItIsLongerThanTheHoldDown() {
    RevisionFollower follower = afterAFloodIn(0, 1);
    for (int epoch = 2; epoch <= 5; epoch++) {
      assertThat(publish(follower, answer(epoch, 1, "0-1", 100, 200))).isEmpty();
    }
  }

  @Test
  void aFloodsLateBeginningRaisesNoSecondIncidentThoughItIsLongerThanTheHoldDown() {
    RevisionFollower follower = afterAFloodIn(4, 5);
    for (int epoch = 0; epoch <= 3; epoch++) {
      assertThat(publish(follower, answer(epoch, 1, "0-1", 100, 200))).isEmpty();
    }
  }

  @Test
  void aFloodsLateEndRaisesNoSecondIncidentThoughItsHoldDownWouldStillRun() {
    RevisionFollower follower = afterAFloodIn(5, 6);
    assertThat(publish(follower, answer(7, 1, "0-1", 100, 200))).isEmpty();
    assertThat(publish(follower, answer(8, 1, "0-1", 100, 200))).isEmpty();
    assertThat(publish(follower, answer(9, 0, "0-1", 100, 0))).isEmpty();
  }

  @Test
  void aFloodThatGoesOnAtALateSwitchIsRaisedByItsNextEpoch() {
    RevisionFollower follower = afterAFloodIn(5, 6);
    publish(follower, answer(7, 1, "0-1", 100, 200));
    publish(follower, answer(9, 0, "0", 100, 0));
    publish(follower, answer(8, 1, "0-1", 100, 200));
    publish(follower, answer(10, 0, "0", 100, 0));
    assertThat(publish(follower, answer(9, 1, "0-1", 100, 200)))
        .extracting(Alert::state)
        .containsExactly("firing");
  }

  @Test
  void aFloodThatIsRevisedInAfterTenMinutesFiresThoughEveryLaterEpochHasARevision() {
    RevisionFollower follower = follower(ABSOLUTE, AlertProgress.getDefaultInstance());
    for (int epoch = 0; epoch < 130; epoch++) {
      publish(follower, answer(epoch, 0, "0", 100, 0));
      publish(follower, answer(epoch, 1, "0-1", 100, 0));
    }

    assertThat(publish(follower, answer(3, 2, "0-1", 100, 200))).isEmpty();
    assertThat(publish(follower, answer(4, 2, "0-1", 100, 200)))
        .extracting(Alert::state)
        .contains("firing");
  }

  /** Nine epochs without switch 1, of which these two list the key. */
  private RevisionFollower afterAFloodIn(int one, int other) {
    RevisionFollower follower =
        new RevisionFollower(
            RULE.toBuilder().setForEpochs(1).build(),
            ABSOLUTE,
            AlertProgress.newBuilder().setAwaited("0").build(),
            Long.MAX_VALUE,
            published);
    List<Alert> news = new ArrayList<>();
    for (int epoch = 0; epoch < 9; epoch++) {
      news.addAll(
          publish(follower, answer(epoch, 0, "0", 100, epoch == one || epoch == other ? 200 : 0)));
    }
    assertThat(news).extracting(Alert::state).containsExactly("firing", "resolved");
    return follower;
  }

  @Property(seed = "1")
  void aFollowerRebuiltAtEveryAnswerSaysTheSameAndPairsItsAlerts(@ForAll long seed) {
    Random random = new Random(seed);
    published.enter(lateSwitch().setBytes(900));
    Query query = random.nextBoolean() ? ABSOLUTE : SHARE;
    RevisionFollower lasting = follower(query, AlertProgress.getDefaultInstance());
    RevisionFollower rebuilt = follower(query, AlertProgress.getDefaultInstance());
    List<Integer> unrevised = new ArrayList<>();
    List<Alert> all = new ArrayList<>();
    for (int epoch = 0; epoch < 60; ) {
      double estimate = 200 * random.nextDouble();
      Answer answer;
      if (unrevised.isEmpty() || random.nextInt(5) < 3) {
        unrevised.add(epoch);
        answer = answer(epoch++, 0, "0", 100, estimate);
      } else {
        answer =
            answer(unrevised.remove(random.nextInt(unrevised.size())), 1, "0-1", 100, estimate);
      }
      List<Alert> news = publish(lasting, answer);
      rebuilt = follower(query, rebuilt.progress().build());
      assertThat(rebuilt.accept(answer)).isEqualTo(news);
      all.addAll(news);
    }
    assertThat(all).extracting(Alert::id).doesNotHaveDuplicates();
    for (int i = 0; i < all.size(); i++) {
      assertThat(all.get(i).firing()).isEqualTo(i % 2 == 0);
      assertThat(all.get(i).incident()).isEqualTo(all.get(i - i % 2).incident());
    }
  }
}
