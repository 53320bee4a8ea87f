package org.highwater.system.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.highwater.client.AnswerEvent;
import org.highwater.client.AnswerStream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.StreamStart;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.mix.Examples;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.system.support.SteadyTrace;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * docs/how-to/fleet.md under load: an upgrade to a build with another wire, the renewal of every
 * certificate, and routers that come and go. With {@code -Dhighwater.routers=200} it has that many,
 * which needs eight cores.
 */
@Tag("timed")
class RollingChangesIT {
  private static final int ROUTERS = Integer.getInteger("highwater.routers", 12);
  private static final List<String> COLLECTORS = List.of("east", "west");

  /** They replace routers 0 and 1. */
  private static final int ADDED = 2;

  private record Absence(IntPredicate routers, long fromEpoch, long toEpoch) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final List<Absence> excused = new ArrayList<>();
  private final Map<Answer, Long> waitsMs = new ConcurrentHashMap<>();
  private Deployment site;
  private HighwaterClient client;
  private Reader sums;
  private long shiftMs;

  @Test
  void noEpochIsLateAndOnlyARestartedSwitchMissesOne() throws Exception {
    Path next = Builds.next(root.resolve("next"));
    SteadyTrace.write(root.resolve("trace"));
    shiftMs = System.currentTimeMillis();
    try (Deployment deployment = new Deployment(root)) {
      site = deployment;
      client = site.client;
      start();
      sums = new Reader(client, client.submit(Examples.HEAVY_PREFIXES));
      long firstEpoch = client.submit(Examples.SUPERSPREADERS).firstEpoch();
      sums.answer(firstEpoch);
      try (AnswerStream _ = client.follow(StreamStart.fromEpoch(firstEpoch + 1), this::note)) {
        upgradeTo(next);
        renewEveryCertificate();
        replaceRouters();
        long lastEpoch = sums.nextEpoch();
        Shell.await(
            "both queries' answers",
            () ->
                waitsMs.keySet().stream().filter(one -> one.epoch() <= lastEpoch).count()
                    == 2 * (lastEpoch - firstEpoch));
      }
      waitsMs.forEach(this::check);
      System.out.printf(
          "%d answers, the longest wait %d ms%n",
          waitsMs.size(), Collections.max(waitsMs.values()));
      nothingCanGoBack();
    }
  }

  private void start() throws Exception {
    for (String name : Deployment.COORDINATORS) {
      site.restart(name, Builds.present());
    }
    site.awaitReady();
    assertThat(applyFleet(0, ROUTERS)).contains("Issued " + ROUTERS + " certificates");
    for (String name : COLLECTORS) {
      site.restart(name, Builds.present());
    }
    Shell.await(
        "every router's traffic",
        () -> client.devices().stream().allMatch(one -> one.has("stats")));
  }

  private void upgradeTo(Path next) throws Exception {
    restartCollector("east", next);
    restartCoordinator("hw1", next);
    restartCoordinator("hw1", Builds.present());
    for (String name : Deployment.COORDINATORS) {
      restartCoordinator(name, next);
    }
    awaitCensus();
    assertThat(site.highwater("upgrade", "finalize").endsWith(1))
        .contains("Still on", "switches 1,3,5");
    restartCollector("west", next);
    Shell.await(
        "the new build everywhere",
        () ->
            client.devices().stream()
                .allMatch(one -> one.path("version").asText().equals(Builds.NEXT_VERSION)));
    assertThat(client.devices()).noneMatch(one -> one.path("events").has("new_statuses"));
    awaitCensus();
    assertThat(site.highwater("upgrade", "finalize").succeeds())
        .contains("wire version " + Builds.NEXT_WIRE, Builds.NEXT_VERSION, "hw1,hw2,hw3");
    Shell.await(
        "the new wire",
        () -> client.devices().stream().allMatch(one -> one.path("events").has("new_statuses")));
  }

  /** Until all coordinators know the same of every node. */
  private void awaitCensus() throws Exception {
    Shell.await(
        "every node's version",
        () -> {
          List<JsonNode> views = fromEach("/v1/upgrade").distinct().toList();
          return views.size() == 1
              && views.getFirst().at("/absent/switches").asText().isEmpty()
              && views.getFirst().at("/absent/coordinators").isEmpty();
        });
  }

  private void renewEveryCertificate() throws Exception {
    Set<String> before = certificatesInUse();
    BigInteger served = serialServedBy("hw2");
    assertThat(site.highwater("cert", "renew", "--dir", site.pki).succeeds()).contains("Renewed 0");
    assertThat(site.highwater("cert", "renew", "--dir", site.pki, "--all").succeeds())
        .contains("Renewed " + (ROUTERS + 3));
    Shell.await(
        "new certificates on every connection",
        () -> Collections.disjoint(before, certificatesInUse()));
    Shell.await("a new certificate for HTTPS", () -> !serialServedBy("hw2").equals(served));
    assertThat(certificatesInUse())
        .hasSize(ROUTERS + 3)
        .contains(Files.readString(site.pki.resolve("switch-3.pem")));
  }

  private void replaceRouters() throws Exception {
    long fromEpoch = sums.presentEpoch() - 1;
    assertThat(applyFleet(ADDED, ROUTERS + ADDED))
        .contains("retiring 0-1", "Issued 2 certificates");
    excused.add(new Absence(id -> id < ADDED, fromEpoch, Long.MAX_VALUE));
    excused.add(new Absence(id -> id >= ROUTERS, 0, firstWholeEpoch() - 1));
    assertThat(client.deviceNames()).hasSize(ROUTERS).containsEntry(ROUTERS, "edge-" + ROUTERS);
    assertThat(site.logOf("east")).contains("refuses switch 0: it is retired");
  }

  private void nothingCanGoBack() throws Exception {
    Process coordinator = site.restart("hw3", Builds.present());
    site.restart("west", Builds.present());
    Shell.await("the old coordinator to stop", () -> !coordinator.isAlive());
    assertThat(coordinator.exitValue()).isEqualTo(2);
    assertThat(site.logOf("hw3")).contains("upgraded to wire version " + Builds.NEXT_WIRE);
    Shell.await(
        "the old switch to be told", () -> site.logOf("west").contains("this build is too old"));
    restartCoordinator("hw3", root.resolve("next/lib"));
    assertThat(site.etcOf("hw3").resolve("data/set-aside")).doesNotExist();
  }

  private void restartCoordinator(String name, Path lib) throws Exception {
    site.restart(name, lib);
    site.awaitReady();
  }

  private void restartCollector(String name, Path lib) throws Exception {
    // The epoch that has just closed may not have left yet.
    long fromEpoch = Epochs.at(System.currentTimeMillis() - Epochs.DEADLINE_MS);
    site.restart(name, lib);
    excused.add(new Absence(id -> collectorOf(id).equals(name), fromEpoch, firstWholeEpoch() - 1));
  }

  private long firstWholeEpoch() throws Exception {
    long first = sums.nextEpoch();
    for (long epoch = first; epoch < first + 6; epoch++) {
      if (sums.answer(epoch).missing().isEmpty()) {
        return epoch;
      }
    }
    throw new AssertionError("switches stay missing: " + client.devices());
  }

  private String applyFleet(int from, int to) throws Exception {
    Stream<String> rows =
        IntStream.range(from, to)
            .mapToObj(
                id ->
                    "%d,edge-%d,%s,%s,%d"
                        .formatted(id, id, collectorOf(id), root.resolve("trace"), shiftMs));
    Path file =
        Files.write(
            root.resolve("routers.csv"),
            Stream.concat(Stream.of("id,name,collector,from,shift_ms"), rows).toList());
    String printed = site.highwater("fleet", "apply", file, "--dir", site.pki).succeeds();
    for (String name : COLLECTORS) {
      site.copyFolderTo(name);
    }
    return printed;
  }

  private static String collectorOf(int id) {
    return COLLECTORS.get(id % COLLECTORS.size());
  }

  private Stream<JsonNode> fromEach(String path) {
    return Deployment.COORDINATORS.stream()
        .map(name -> client.sendTo(site.apiOf(name), Request.get(path)).json());
  }

  private Set<String> certificatesInUse() {
    return fromEach("/v1/certificates")
        .flatMap(reply -> reply.required("certificates").valueStream())
        .map(one -> one.path("pem").asText())
        .collect(Collectors.toSet());
  }

  private BigInteger serialServedBy(String name) throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(site.pki.resolve("ca.pem").toFile())
                .build();
    try (SSLSocket socket =
        (SSLSocket)
            tls.context()
                .getSocketFactory()
                .createSocket("localhost", site.apiOf(name).getPort())) {
      return ((X509Certificate) socket.getSession().getPeerCertificates()[0]).getSerialNumber();
    }
  }

  private void note(AnswerEvent event) {
    Answer answer = event.answer();
    if (answer.revision() == 0) {
      waitsMs.put(answer, System.currentTimeMillis() - Epochs.closeMs(answer.epoch()));
    }
  }

  private void check(Answer answer, long waitMs) {
    assertThat(waitMs).as("the wait for %s", answer).isLessThanOrEqualTo(Epochs.DEADLINE_MS);
    assertThat(answer.status()).as("%s", answer).isEqualTo(Answer.Status.OK);
    if (answer.total() != null) {
      assertThat(answer.total())
          .isEqualTo(answer.contributors().size() * SteadyTrace.BYTES_PER_EPOCH);
    }
    assertThat(
            IntStream.range(0, ROUTERS + ADDED)
                .filter(
                    id -> !answer.contributors().contains(id) && !isExcused(id, answer.epoch())))
        .as("lacking from %s", answer)
        .isEmpty();
  }

  private boolean isExcused(int id, long epoch) {
    return excused.stream()
        .anyMatch(
            one -> one.routers().test(id) && one.fromEpoch() <= epoch && epoch <= one.toEpoch());
  }
}
