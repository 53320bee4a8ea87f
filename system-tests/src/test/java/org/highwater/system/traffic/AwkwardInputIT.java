package org.highwater.system.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.highwater.system.traffic.LiveLab.freePort;
import static org.highwater.system.traffic.LiveLab.key;
import static org.highwater.system.traffic.LiveLab.query;
import static org.highwater.system.traffic.Routers.GIGABIT;

import java.nio.file.Path;
import java.util.List;
import org.highwater.client.ProblemException;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.live.IpfixExporter;
import org.highwater.language.QueryText;
import org.highwater.system.support.Shell;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** No live input gives an answer that is wrong about the traffic which really flowed. */
class AwkwardInputIT {
  private static final int PIPE = 0;
  private static final int LONG_FLOWS = 1;
  private static final int UNREADABLE = 2;
  private static final int SAMPLED = 3;
  private static final int SLOW_ROUTER = 4;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static LiveLab lab;
  private static List<Answer> answers;
  private static volatile long strayAtMs;

  @BeforeAll
  @Timeout(120)
  static void run() throws Exception {
    lab = new LiveLab(dir, 5);
    int[] ports = {0, freePort(), freePort(), freePort(), freePort()};
    Process piped = lab.startSwitch(PIPE, "from: '-', sampling_rate: 1, export_delay_ms: 1500");
    for (int id : List.of(LONG_FLOWS, UNREADABLE, SLOW_ROUTER)) {
      lab.startSwitch(id, "from: 'ipfix://127.0.0.1:" + ports[id] + "', sampling_rate: 1");
    }
    lab.startSwitch(SAMPLED, "from: 'sflow://127.0.0.1:" + ports[SAMPLED] + "'");

    long startMs = System.currentTimeMillis();
    IpfixExporter plain = new IpfixExporter(Routers.from("127.0.0.1", ports[LONG_FLOWS]));
    IpfixExporter mixed = new IpfixExporter(Routers.from("127.0.0.1", ports[UNREADABLE]));
    lab.feed(
        () ->
            Routers.pipe(
                piped.getOutputStream(), 20, 20, ms -> ms == strayAtMs ? ms + 20_000 : ms));
    lab.feed(() -> Routers.longFlow(plain, 8, 8, startMs, () -> {}));
    lab.feed(() -> Routers.longFlow(mixed, 9, 9, startMs, mixed::sendFlowByMacAddress));
    IpfixExporter slow = new IpfixExporter(Routers.from("127.0.0.1", ports[SLOW_ROUTER]));
    lab.feed(() -> Routers.longFlow(slow, 7, 7, startMs, 1_800_000, () -> {}));
    lab.feed(() -> Routers.sflow(Routers.from("127.0.0.1", ports[SAMPLED]), 12));

    long first = lab.awaitSwitches();
    SavedQuery saved = lab.client.submit(over(5, 0.5));
    first = Math.max(first, saved.firstEpoch());
    strayAtMs = Epochs.startMs(first + 1) + 2_000;
    LiveLab.sleepUntil(Epochs.closeMs(first + 2) + 24_000);
    answers = lab.answers(saved);
  }

  @AfterAll
  static void stop() throws Exception {
    lab.close();
  }

  private static Query over(int gigabits, double epsilon) {
    return query(
        "{'name': 'n', 'key': ['dst_ip'], 'measure': 'bytes', 'threshold': {'absolute': %s}, 'epsilon': %s}"
            .formatted(gigabits * GIGABIT, epsilon));
  }

  private static List<Answer> with(int device) {
    return answers.stream().filter(answer -> answer.contributors().contains(device)).toList();
  }

  private static void assertRate(int device, int gigabits) {
    assertThat(with(device))
        .isNotEmpty()
        .allSatisfy(
            answer -> {
              Answer.ListedKey key = key(answer, "203.0.113." + gigabits);
              assertThat(gigabits * GIGABIT).as("%s", answer).isBetween(key.lower(), key.upper());
            });
  }

  @Test
  void aRecordStampedAheadDoesNotBlindAPipe() {
    assertRate(PIPE, 20);
    assertThat(with(PIPE)).extracting(Answer::epoch).contains(Epochs.at(strayAtMs) + 2);
  }

  @Test
  void aLongFlowReadsAsItsTrueRate() {
    assertRate(LONG_FLOWS, 8);
  }

  @Test
  void aRouterThatHoldsAFlowForHalfAnHourIsMissingAndSaysWhatToSet() {
    assertThat(with(SLOW_ROUTER)).isEmpty();
    assertThat(lab.client.devices().get(SLOW_ROUTER).path("problem").asText())
        .contains("active_timeout_ms");
  }

  @Test
  void aSampledSwitchNeitherRefusesNorDegradesASumWhoseTrafficItNeverSees() throws Exception {
    SavedQuery small =
        lab.client.submit(
            QueryText.parse(
                "SELECT dst_ip WHERE dst_ip = 203.0.113.20 HAVING SUM(bytes) > 100 Mbps WITHIN 10%"));
    Answer answer = lab.await(small, small.firstEpoch(), DeviceSet.parse("" + PIPE));
    assertThat(answer.status()).as("%s", answer).isEqualTo(Answer.Status.OK);
    assertThat(answer.missing().contains(SAMPLED)).isTrue();
    Shell.await(
        "the switch to say why",
        () ->
            lab.client.devices().get(SAMPLED).path("problem").asText().contains("sampled nothing"));
    Answer.ListedKey key = key(answer, "203.0.113.20");
    assertThat(20 * GIGABIT).isBetween(key.lower(), key.upper());
  }

  @Test
  void aSwitchWithUnreadableSetsIsMissingAndSaysWhy() {
    assertThat(with(UNREADABLE)).isEmpty();
    assertThat(lab.client.devices().get(UNREADABLE).path("problem").asText())
        .startsWith("sets_unusable");
  }

  @Test
  void aSumThatSamplesCannotGiveIsRefusedWithAnOffer() {
    ProblemException refusal =
        catchThrowableOfType(ProblemException.class, () -> lab.client.submit(over(10, 0.1)));
    assertThat(refusal).hasMessageContaining("1 packet in 1,024");
    assertThat(refusal.status()).isEqualTo(422);
    lab.client.submit(over(10, refusal.problem().at("/offer/epsilon").asDouble()));
  }
}
