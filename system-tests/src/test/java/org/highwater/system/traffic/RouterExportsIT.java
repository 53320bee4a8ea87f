package org.highwater.system.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.highwater.system.traffic.LiveLab.credentials;
import static org.highwater.system.traffic.LiveLab.freePort;
import static org.highwater.system.traffic.LiveLab.key;
import static org.highwater.system.traffic.LiveLab.query;
import static org.highwater.system.traffic.Routers.GIGABIT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.highwater.client.ProblemException;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.live.Datagrams;
import org.highwater.lab.live.IpfixExporter;
import org.highwater.system.operators.Run;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * One process with default settings serves four routers. Three share a port for IPFIX with an
 * active timeout of 10 s: a steady 8 Gbit/s, an attack of 40, and 200,000 records a second. The
 * fourth sends sFlow at 1 in 1,024, and loses a datagram in a thousand.
 */
@Tag("timed")
class RouterExportsIT {
  private static final int BUSY = 2;
  private static final int SAMPLED = 3;
  private static final int RECORDS_A_MS = 200;
  private static final String SUM = "'name': '%s', 'key': ['dst_ip'], 'measure': 'bytes', ";

  /**
   * One datagram in a thousand is 2.55 an epoch. Nine epochs of such losses by chance have one with
   * 9 or more in about 1 run of 90, and every run here has it.
   */
  private static final int[] LOST_BY_EPOCH = {2, 0, 4, 9, 1, 3, 6, 2, 3};

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static final Map<String, Long> FIRED_MS = new ConcurrentHashMap<>();
  private static LiveLab lab;
  private static HttpServer webhook;
  private static SavedQuery tenGigabits;
  private static SavedQuery share;
  private static SavedQuery busiest;
  private static long attackMs;

  @BeforeAll
  @Timeout(150)
  static void run() throws Exception {
    lab = new LiveLab(dir, 4);
    int ipfix = freePort();
    int sflow = freePort();
    lab.startSwitch(
        "routers",
        """
        tls: {authority: lab/tls/ca.pem}
        source: {from: 'ipfix://127.0.0.1:%d'}
        routers:
          - {%s, exporters: [127.0.0.10], sampling_rate: 1}
          - {%s, exporters: [127.0.0.11], sampling_rate: 1}
          - {%s, exporters: [127.0.0.12], sampling_rate: 1}
          - {%s, from: 'sflow://127.0.0.1:%d'}
        """
            .formatted(
                ipfix, credentials(0), credentials(1), credentials(2), credentials(3), sflow));
    IpfixExporter steady = new IpfixExporter(Routers.from("127.0.0.10", ipfix));
    IpfixExporter attacked = new IpfixExporter(Routers.from("127.0.0.11", ipfix));
    IpfixExporter busy = new IpfixExporter(Routers.from("127.0.0.12", ipfix));
    AtomicLong unevenFromMs = new AtomicLong(Long.MAX_VALUE);
    lab.feed(
        () ->
            Routers.sflow(
                losingOneInAThousand(Routers.from("127.0.0.1", sflow), unevenFromMs),
                1,
                7,
                13,
                20));
    lab.feed(() -> Routers.manyFlows(busy, RECORDS_A_MS));
    long first = lab.awaitSwitches();
    long startMs = System.currentTimeMillis();
    attackMs = Epochs.startMs(first + 3) + 4_000;
    lab.feed(() -> Routers.longFlow(steady, 8, 8, startMs, () -> {}));
    lab.feed(() -> Routers.longFlow(attacked, 40, 40, attackMs, () -> {}));

    // Admission knows of the sampling once an epoch has been sealed.
    LiveLab.sleepUntil(Epochs.closeMs(first) + 2_500);
    tenGigabits = submit("ten", "'threshold': {'absolute': 6.25e9}, 'epsilon': 0.15");
    share = submit("share", "'threshold': {'share': 0.25}, 'epsilon': 0.25");
    busiest =
        submit(
            "busy",
            "'threshold': {'share': 0.01, 'of': 'matched'}, 'epsilon': 0.1, 'filter': {'device': [2]}");
    unevenFromMs.set(Epochs.closeMs(Epochs.at(System.currentTimeMillis())));
    alertOn("ten");
    LiveLab.sleepUntil(attackMs + 31_000);
  }

  /**
   * Loses every thousandth datagram until the queries are admitted, and from the next epoch on
   * {@link #LOST_BY_EPOCH}, at random moments. Admission allows for the worst recent epoch, and
   * rightly refuses the share after one that lost twice as many by chance.
   */
  private static Datagrams losingOneInAThousand(Datagrams output, AtomicLong unevenFromMs) {
    SplittableRandom random = new SplittableRandom(Routers.SEED);
    Queue<Long> lossesMs = new PriorityQueue<>();
    for (int epoch = 0; epoch < LOST_BY_EPOCH.length; epoch++) {
      long startMs = (long) epoch * Epochs.LENGTH_MS;
      random
          .longs(LOST_BY_EPOCH[epoch], startMs, startMs + Epochs.LENGTH_MS)
          .forEach(lossesMs::add);
    }
    AtomicLong sent = new AtomicLong();
    return datagram -> {
      long sinceMs = System.currentTimeMillis() - unevenFromMs.get();
      if (sinceMs >= 0 && !lossesMs.isEmpty()) {
        if (sinceMs >= lossesMs.element()) {
          lossesMs.remove();
          return;
        }
      } else if (sent.incrementAndGet() % 1_000 == 0) {
        return;
      }
      output.send(datagram);
    };
  }

  private static SavedQuery submit(String name, String rest) {
    return lab.client.submit(query("{" + SUM.formatted(name) + rest + "}"));
  }

  private static void alertOn(String query) throws Exception {
    webhook = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    webhook.createContext(
        "/",
        exchange -> {
          for (JsonNode alert :
              new JsonMapper().readTree(exchange.getRequestBody()).path("alerts")) {
            FIRED_MS.putIfAbsent(alert.at("/key/dst_ip").asText(), System.currentTimeMillis());
          }
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    webhook.start();
    String url = "http://127.0.0.1:" + webhook.getAddress().getPort();
    Run.on(lab.cluster, "alert destination set noc --webhook " + url).ok();
    Run.on(lab.cluster, "alert add " + query + " --to noc --on keys").ok();
  }

  @AfterAll
  static void stop() throws Exception {
    lab.close();
    webhook.stop(0);
  }

  @Test
  void lossySamplesAreOkInEveryFirstAnswerWhichWaitsForNoExporter() {
    for (SavedQuery query : List.of(tenGigabits, share)) {
      List<Answer> answers = lab.answers(query);
      System.out.println(
          query.id() + ": " + answers.stream().mapToDouble(Answer::epsilon).summaryStatistics());
      assertThat(answers)
          .hasSizeGreaterThan(7)
          .allSatisfy(
              answer -> {
                assertThat(answer.status()).as("%s", answer).isEqualTo(Answer.Status.OK);
                assertThat(answer.sampled()).hasToString("" + SAMPLED);
                assertThat(answer.late()).isFalse();
                if (query == tenGigabits || answer.revision() == 0) {
                  Answer.ListedKey key = key(answer, "203.0.113.20");
                  assertThat(20 * GIGABIT).isBetween(key.lower(), key.upper());
                }
              });
    }
    assertThat(lab.client.devices().get(SAMPLED).at("/events/samples_lost").asLong()).isPositive();
  }

  @Test
  void theAttackFiresWithinThirtySecondsAndTheSteadyFlowNever() {
    assertThat(FIRED_MS).containsOnlyKeys("203.0.113.13", "203.0.113.20", "203.0.113.40");
    long afterMs = FIRED_MS.get("203.0.113.40") - attackMs;
    System.out.println("the attack fired after " + afterMs + " ms");
    assertThat(afterMs).isLessThan(30_000);
    assertThat(lab.answers(tenGigabits)).anyMatch(answer -> answer.contributors().contains(0));
  }

  @Test
  void everyRecordOfABusyExporterIsCounted() throws Exception {
    Answer answer = lab.await(busiest, Epochs.at(attackMs) + 1, DeviceSet.parse("" + BUSY));
    assertThat(answer.total()).isEqualTo(Routers.FLOW_BYTES * RECORDS_A_MS * Epochs.LENGTH_MS);
    assertThat(answer.sampled().isEmpty()).isTrue();
    JsonNode stats = lab.client.devices().get(BUSY).path("stats");
    System.out.println(stats);
    assertThat(stats.path("buffered_bytes").asLong())
        .isBetween(10_000_000L, stats.path("buffer_limit_bytes").asLong());
  }

  @Test
  void aDistinctCountIsOfferedWithoutTheSampledRouter() {
    String scanners =
        "{'name': 's', 'key': ['src_ip'], 'measure': {'distinct': ['dst_ip']},"
            + " 'threshold': {'absolute': 2000}, 'epsilon': 0.25}";
    ProblemException refusal =
        catchThrowableOfType(ProblemException.class, () -> lab.client.submit(query(scanners)));
    assertThat(refusal).hasMessageContaining("a device filter that leaves out " + SAMPLED);
    lab.client.submit(QueryJson.parse(refusal.problem().at("/offer/with_device_filter/query")));
  }

  @Test
  void aFilterOnFlagsIsOfferedWithoutTheRoutersThatExportFlows() {
    String syns =
        "'threshold': {'absolute': 6.25e10}, 'epsilon': 0.5, 'filter': {'tcp_flags': {'mask': 18, 'value': 2}}";
    ProblemException refusal =
        catchThrowableOfType(ProblemException.class, () -> submit("syns", syns));
    assertThat(refusal)
        .hasMessageContainingAll("each packet's tcp_flags", "a device filter that leaves out 0-2");
  }
}
