package org.highwater.state.alert;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.highwater.state.message.AlertQueue;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.QueuedAlert;
import org.highwater.state.message.SavedAlerts;
import org.highwater.state.store.Store;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AlertQueuesTest {
  private static final Comparator<QueuedAlert> BY_SEQUENCE =
      Comparator.comparingLong(QueuedAlert::getSequence);
  private static final AlertRule BUSY = rule(1, "eve");
  private static final AlertRule OTHER = rule(2, "desk");
  private static final AlertRule STUCK = rule(99, "stuck");

  private Store store;
  private AlertQueues queues;

  /** Why nothing more goes to the disk. Either way the last limit is reached with few alerts. */
  enum NoDisk {
    ROOM_USED_UP,
    UPGRADE_UNFINISHED
  }

  private boolean usesDisk = true;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    store = new Store(directory.resolve("store"), new SimpleMeterRegistry());
    queues = new AlertQueues(SavedAlerts.getDefaultInstance(), store);
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  private static AlertRule rule(long number, String owner) {
    return AlertRule.newBuilder().setNumber(number).setOwner(owner).build();
  }

  private static QueuedAlert alert(String key, long sinceEpoch, boolean firing) {
    return QueuedAlert.newBuilder()
        .setFiring(firing)
        .setEpoch(sinceEpoch)
        .setTrack(AlertTrack.newBuilder().setKey(key).setSinceEpoch(sinceEpoch))
        .build();
  }

  /** Each fires and is resolved. */
  private static List<QueuedAlert> floods(int count, int keys) {
    List<QueuedAlert> alerts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      alerts.add(alert("key " + i % keys, i, true));
      alerts.add(alert("key " + i % keys, i, false));
    }
    return alerts;
  }

  private AlertQueues.Changes change() {
    return queues.change(List.of(BUSY, OTHER), usesDisk);
  }

  /** The room is taken by a rule that no test's changes name, whose oldest page is still unsent. */
  private void leave(NoDisk why) {
    usesDisk = why == NoDisk.ROOM_USED_UP;
    if (usesDisk) {
      queues.change(List.of(STUCK), true).append(STUCK, floods(15_000, 15_000));
      SavedAlerts.Builder saved = SavedAlerts.newBuilder().addAllQueues(queues.all());
      queues = new AlertQueues(saved.setLastPage(2L * AlertQueues.MAX_PAGED_IN_ALL).build(), store);
    }
  }

  private List<AlertQueue> allButTheStuck() {
    return queues.all().stream().filter(queue -> queue.getRule() != STUCK.getNumber()).toList();
  }

  private List<QueuedAlert> unsent(AlertRule rule) {
    AlertQueue queue = queues.of(rule.getNumber());
    return queue.getAlertsList().subList(queue.getSendable(), queue.getAlertsCount());
  }

  @ParameterizedTest
  @EnumSource
  void aQueueBeyondItsOwnersLimitKeepsEachKeysNewestAlertAndCountsTheOthers(NoDisk why) {
    leave(why);
    change().append(BUSY, floods(10_001, 3));

    assertThat(unsent(BUSY))
        .extracting(alert -> alert.getTrack().getSinceEpoch())
        .containsExactly(9_998L, 9_998L, 9_999L, 9_999L, 10_000L, 10_000L, 500L);
    assertThat(unsent(BUSY).getLast().getTrack().getFolded()).isEqualTo(10_001 - 500 - 3);
  }

  @Test
  void everyAlertOfALongOutageIsKept() {
    change().append(BUSY, floods(10_001, 10_001));
    assertThat(drain()).hasSize(20_002).isSortedAccordingTo(BY_SEQUENCE);
  }

  @Test
  @ExpectedToFail(
      value = "K-301: beyond a million waiting events, whole alerts are folded into a count",
      withExceptions = AssertionError.class)
  void everyAlertIsKeptThoughTheRoomOnDiskIsUsedUp() {
    useUpTheDiskBehindSomeFloods();
    assertThat(AlertQueues.lengthOf(queues.of(1))).isEqualTo(60_000);
  }

  @Test
  void whatFindsNoRoomOnDiskIsCountedAfterThePages() {
    useUpTheDiskBehindSomeFloods();
    List<QueuedAlert> heard = drain();
    assertThat(heard).hasSize(30_001).isSortedAccordingTo(BY_SEQUENCE);
    assertThat(heard.getLast().getTrack().getFolded()).isEqualTo(15_000);

    change().append(BUSY, floods(15_000, 15_000));
    assertThat(drain()).as("once the disk is free again").hasSize(30_000);
  }

  private void useUpTheDiskBehindSomeFloods() {
    change().append(BUSY, floods(15_000, 15_000));
    SavedAlerts.Builder saved = SavedAlerts.newBuilder().addAllQueues(queues.all());
    queues = new AlertQueues(saved.setLastPage(AlertQueues.MAX_PAGED_IN_ALL).build(), store);
    change().append(BUSY, floods(15_000, 15_000));
  }

  private List<QueuedAlert> drain() {
    Map<Long, QueuedAlert> heard = new LinkedHashMap<>();
    while (queues.of(1).getAlertsCount() > 0) {
      send(heard, true);
    }
    return List.copyOf(heard.values());
  }

  @ParameterizedTest
  @EnumSource
  void aQueueOfTooManyKeysBecomesOneSummary(NoDisk why) {
    leave(why);
    change().append(BUSY, floods(10_001, 10_001));
    assertThat(unsent(BUSY)).extracting(one -> one.getTrack().getFolded()).containsExactly(9_501L);
  }

  @ParameterizedTest
  @EnumSource
  void oneOwnerAtTheLimitFoldsNothingOfAnother(NoDisk why) {
    leave(why);
    change().append(BUSY, floods(10_000, 3));
    change().append(OTHER, floods(10_000, 3));
    assertThat(allButTheStuck())
        .extracting(AlertQueue::getAlertsCount)
        .containsOnly(20_000)
        .hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void manyOwnersShareOneLimitBeyondWhatEachMaySend(NoDisk why) {
    leave(why);
    List<AlertRule> rules = LongStream.range(0, 10).mapToObj(n -> rule(n, "owner " + n)).toList();
    rules.forEach(rule -> queues.change(rules, usesDisk).append(rule, floods(10_000, 10_000)));
    assertThat(allButTheStuck().stream().mapToInt(AlertQueue::getAlertsCount).sum())
        .isLessThanOrEqualTo(AlertQueues.MAX_IN_ALL + 5 * 1_001);
  }

  /** The webhook hears requests whose replies are lost, and accepts one only now and then. */
  @ParameterizedTest
  @CsvSource({
    "300, ROOM_USED_UP",
    "30000, ROOM_USED_UP",
    "300, UPGRADE_UNFINISHED",
    "30000, UPGRADE_UNFINISHED"
  })
  void everyAlertIsHeardOrCountedAndNoneThatWasHeardStaysFiring(int keys, NoDisk why) {
    leave(why);
    Random random = new Random(keys);
    Map<String, Long> firing = new HashMap<>();
    Map<Long, QueuedAlert> heard = new LinkedHashMap<>();
    int fired = 0;
    for (long epoch = 0; epoch < 400; epoch++) {
      List<QueuedAlert> news = new ArrayList<>();
      for (String key : List.copyOf(firing.keySet())) {
        if (random.nextInt(10) > 0) {
          news.add(alert(key, firing.remove(key), false));
        }
      }
      while (firing.size() < 100) {
        String key = "key " + random.nextInt(keys);
        if (firing.putIfAbsent(key, epoch) == null) {
          news.add(alert(key, epoch, true));
          fired++;
        }
      }
      change().append(BUSY, news);
      assertThat(queues.of(1).getAlertsCount()).isLessThanOrEqualTo(AlertQueues.MAX_PER_OWNER);
      send(heard, random.nextInt(40) == 0);
    }
    while (queues.of(1).getAlertsCount() > 0) {
      send(heard, true);
    }

    Set<AlertIdentity> open = new HashSet<>();
    long told = 0;
    long folded = 0;
    for (QueuedAlert alert : heard.values()) {
      folded += alert.getTrack().getFolded();
      if (alert.getFiring()) {
        told++;
        open.add(AlertIdentity.of(alert.getTrack()));
      } else if (alert.getTrack().getKind() == AlertTrack.Kind.KEY) {
        assertThat(open.remove(AlertIdentity.of(alert.getTrack()))).isTrue();
      }
    }
    assertThat(folded).isPositive().isEqualTo(fired - told);
    assertThat(open).extracting(AlertIdentity::key).hasSameElementsAs(firing.keySet()).hasSize(100);
  }

  private void send(Map<Long, QueuedAlert> heard, boolean isAccepted) {
    List<QueuedAlert> request = queues.of(1).getAlertsList().subList(0, queues.of(1).getSendable());
    request.forEach(alert -> heard.putIfAbsent(alert.getSequence(), alert));
    if (isAccepted) {
      change().accept(BUSY, request.getLast().getSequence());
    }
  }
}
