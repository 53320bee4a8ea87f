package org.highwater.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.highwater.client.Request;
import org.highwater.core.answer.Answer;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.Measurement;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.attack.HostileSwitch;
import org.highwater.lab.attack.Revoking;
import org.highwater.lab.mix.Examples;
import org.highwater.language.QueryText;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.PackBomb;
import org.highwater.wire.frame.Summary;
import org.highwater.wire.message.PlanUpdate;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * What the holder of a node's key can do, and what is left of it once the key is revoked. Switch 0
 * is honest; the others are played by the test.
 */
class StolenKeyIT extends SwitchPortAttack {
  private static Reader sums;
  private static Reader distinct;

  @BeforeAll
  static void start() throws Exception {
    startCluster(4);
    sums = new Reader(client, client.submit(Examples.HEAVY_PREFIXES));
    distinct = new Reader(client, client.submit(Examples.SUPERSPREADERS));
  }

  @Test
  void everNewPlanVersionsOnEverNewConnectionsDrawOnlyAFewPlans() throws Exception {
    Credentials stolen = issueSwitch(3);
    long base;
    try (HostileSwitch first = new HostileSwitch(stolen, port)) {
      base = first.wholePlan().getBaseVersion();
    }
    long startNanos = System.nanoTime();
    int plans = 0;
    for (int claim = 1; claim <= 200; claim++) {
      try (HostileSwitch again = new HostileSwitch(stolen, port)) {
        again.send(HostileSwitch.status().setPlanBaseVersion(base).setPlanVersion(claim));
        plans += again.receive().hasPlan() ? 1 : 0;
      } catch (IOException overItsRate) {
        // Then it got no plan.
      }
    }
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    assertThat(plans).isLessThanOrEqualTo(8 + (int) seconds);
  }

  @Test
  void packsThatExpandAThousandfoldCostTheHonestSwitchNothing() throws Exception {
    long first = distinct.nextEpoch();
    try (HostileSwitch bomber = new HostileSwitch(issueSwitch(3), port)) {
      PlanUpdate plan = bomber.wholePlan();
      PackBomb bomb = new PackBomb(distinctCountOf(plan), false);
      EpochTrailer seal = new EpochTrailer(plan.getVersion(), plan.getBaseVersion(), 0, 0, 1);
      // Each run alone is just within the reports that a switch may send.
      int frames = 300;
      for (int run = 1; run <= 4; run++) {
        bomber.send(HostileSwitch.status().setIncarnation(run));
        for (int sequence = 0; sequence < frames; sequence++) {
          bomber.send(bomb.frame(first, sequence, sequence == frames - 1 ? seal : null));
          bomber.send(bomb.frame(first + 1, sequence, sequence == frames - 1 ? seal : null));
        }
      }
      for (long epoch = first; epoch <= first + 1; epoch++) {
        assertThat(sums.answer(epoch).contributors().contains(0)).isTrue();
        assertThat(distinct.answer(epoch).contributors()).hasToString("0");
      }
    }
  }

  private static long distinctCountOf(PlanUpdate plan) {
    return plan.getEntriesList().stream()
        .map(entry -> PlanCodec.decode(entry).measurement())
        .filter(measurement -> measurement.measure().isDistinct())
        .findFirst()
        .orElseThrow()
        .id();
  }

  @Test
  void aFalseStatsBlocksNoQueryAndIsForgottenOnRevocation() throws Exception {
    Credentials stolen = issueSwitch(2);
    try (HostileSwitch liar = new HostileSwitch(stolen, port)) {
      liar.wholePlan();
      long epoch = Epochs.at(System.currentTimeMillis()) + 1;
      liar.send(Upstream.newBuilder().setStats(absurdStats(epoch)));
      Shell.await("its study", () -> status().at("/capacity/epoch").asLong() >= epoch);
    }
    for (Query query : ordinaryQueries()) {
      JsonNode verdict = client.explain(query);
      assertThat(verdict.path("verdict").asText()).as("%s", verdict).isEqualTo("fits");
    }
    assertThat(status().at("/switches/implausible/2").asText())
        .startsWith("Switch 2 claims 1,099,511,627,776 records");

    revoke(stolen);
    sums.answer(sums.nextEpoch());
    assertThat(status().at("/switches/implausible").has("2")).isFalse();
    assertThat(client.devices().get(2).has("stats")).isFalse();
  }

  @Test
  void aClaimOfSamplingThatTheCertificateDoesNotAllowBlocksNoQuery() throws Exception {
    try (HostileSwitch liar = new HostileSwitch(issueSwitch(3), port)) {
      PlanUpdate plan = liar.wholePlan();
      long epoch = Epochs.at(System.currentTimeMillis()) + 1;
      StatsMessage.Builder stats =
          StatsMessage.newBuilder().setEpoch(epoch).setRecords(5).setPackets(5).setBytes(5_000);
      liar.send(Upstream.newBuilder().setStats(stats.setSamplingRate(1_024)));
      Shell.await(
          "its study", () -> liar.isServed() && status().at("/capacity/epoch").asLong() >= epoch);
      for (Query query : ordinaryQueries()) {
        JsonNode verdict = client.explain(query);
        assertThat(verdict.path("verdict").asText()).as("%s", verdict).isEqualTo("fits");
      }
      liar.send(HostileSwitch.status().setPlanVersion(plan.getVersion()));
      Shell.await(
          "the switch to be named",
          () -> client.devices().get(3).path("problem").asText().contains("1 packet in 1024"));

      EpochTrailer seal = new EpochTrailer(plan.getVersion(), plan.getBaseVersion(), 0, 0, 1_024);
      assertThat(liar.isClosedAfter(frame(epoch, seal, frames -> {}))).isTrue();
    }
  }

  @Test
  void aSwitchThatDeclaresAnAbsurdErrorIsNamedInTheAnswersThatItDegrades() throws Exception {
    long epoch = distinct.nextEpoch() + 1;
    try (HostileSwitch liar = new HostileSwitch(issueSwitch(3), port)) {
      PlanUpdate plan = liar.wholePlan();
      EpochTrailer seal =
          new EpochTrailer(plan.getVersion(), plan.getBaseVersion(), 1, 1, 1)
              .withSecret(PlanCodec.secrets(plan).inForce(epoch).version());
      liar.send(frame(epoch, seal, frames -> declareAbsurdErrors(plan, frames)));
      for (Reader reader : List.of(sums, distinct)) {
        Answer answer = reader.answer(epoch);
        assertThat(answer.status()).as("%s", answer).isEqualTo(Answer.Status.DEGRADED);
        assertThat(answer.contributors()).hasToString("0,3");
        assertThat(answer.reason()).contains("switch 3");
        assertThat(answer.late()).isFalse();
      }
    }
    assertThat(sums.answer(epoch + 1).status()).isEqualTo(Answer.Status.OK);
  }

  private static void declareAbsurdErrors(PlanUpdate plan, FrameBuilder frames) {
    for (var entry : plan.getEntriesList()) {
      Measurement measurement = PlanCodec.decode(entry).measurement();
      boolean lossy = PairSampling.of(measurement) == PairSampling.LOSSY;
      if (measurement.measure().isDistinct()) {
        Summary nothing = Summary.ofPairs(0, 0, 0, lossy);
        frames.add(measurement.id(), new BlockBuilder(), PairSampling.MAX_LEVEL, nothing);
      } else {
        frames.add(measurement.id(), new BlockBuilder(), 1, new Summary(1, 1L << 50, 0, 0, 0));
      }
    }
  }

  @Test
  void aRevocationBringsANewSecretAndSwitchesWithTheOldOneAreLeftOut() throws Exception {
    Credentials stolen = issueSwitch(1);
    HashSecrets known;
    try (HostileSwitch thief = new HostileSwitch(stolen, port)) {
      known = PlanCodec.secrets(thief.wholePlan());
    }
    long firstEpoch = distinct.presentEpoch();
    revoke(stolen);
    long epoch = Math.max(firstEpoch, Epochs.at(System.currentTimeMillis() + 3_000) + 1);
    Shell.await("that epoch", () -> Epochs.at(System.currentTimeMillis()) >= epoch);

    try (HostileSwitch stale = new HostileSwitch(issueSwitch(1), port);
        HostileSwitch fresh = new HostileSwitch(issueSwitch(2), port)) {
      PlanUpdate plan = fresh.wholePlan();
      HashSecrets.Secret secret = PlanCodec.secrets(plan).inForce(epoch);
      assertThat(known.schedule())
          .extracting(HashSecrets.Secret::value)
          .doesNotContain(secret.value());
      stale.wholePlan();
      stale.send(idleEpoch(epoch, plan, known.inForce(epoch)));
      fresh.send(idleEpoch(epoch, plan, secret));

      assertThat(distinct.answer(epoch).contributors()).hasToString("0,2");
      assertThat(sums.answer(epoch).contributors()).hasToString("0-2");
    }
    for (long each = firstEpoch; each <= epoch; each++) {
      Answer answer = distinct.answer(each);
      assertThat(answer.status()).isEqualTo(Answer.Status.OK);
      assertThat(answer.contributors().contains(0)).isTrue();
    }
  }

  @Test
  void aSwitchSaysNothingToARevokedCoordinator() throws Exception {
    Path keys = directory.resolve("coordinator-keys");
    Credentials stolen = authority.issueCoordinator("stolen", List.of("localhost"), keys);
    Credentials good = authority.issueCoordinator("good", List.of("localhost"), keys);
    revoke(stolen);
    sums.answer(sums.nextEpoch());
    cluster.kill("coordinator-0");
    try (ServerSocket inItsPlace = new ServerSocket()) {
      inItsPlace.setReuseAddress(true);
      inItsPlace.setSoTimeout(60_000);
      inItsPlace.bind(port);
      assertThat(isSpokenTo(inItsPlace, good)).isTrue();
      assertThat(isSpokenTo(inItsPlace, stolen)).isFalse();
    } finally {
      cluster.restart("coordinator-0");
      Shell.await("switch 0", () -> sums.answer(sums.nextEpoch()).contributors().contains(0));
    }
  }

  /** Takes the switch's next connection as a coordinator with these credentials would. */
  private static boolean isSpokenTo(ServerSocket listening, Credentials credentials)
      throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    credentials.certificate().toFile(), credentials.key().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    SSLSocket socket =
        (SSLSocket) tls.context().getSocketFactory().createSocket(listening.accept(), null, true);
    try (socket) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {WireVersion.names().getFirst()});
      socket.setSSLParameters(parameters);
      return socket.getInputStream().read() >= 0;
    } catch (IOException reset) {
      return false;
    }
  }

  private static StatsMessage absurdStats(long epoch) {
    long huge = 1L << 40;
    return StatsMessage.newBuilder()
        .setEpoch(epoch)
        .setSamplingRate(1)
        .setRecords(huge)
        .setPackets(huge)
        .setBytes(huge << 10)
        .setFlows(huge)
        .setAddressPairs(huge)
        .setReportBytes(Integer.MAX_VALUE)
        .setCountersNeeded(Integer.MAX_VALUE)
        .build();
  }

  private static List<Query> ordinaryQueries() {
    return List.of(
            "SELECT src_ip HAVING SUM(bytes) > 2% OF TOTAL WITHIN 10%",
            "SELECT dst_ip WHERE dst_ip IN 203.0.113.0/24 HAVING SUM(packets) > 5% OF MATCHED WITHIN 20%",
            "SELECT dst_ip WHERE src_port = 53 HAVING SUM(bytes) > 1 Gbps WITHIN 20%",
            "SELECT dst_ip WHERE dst_port = 22 HAVING COUNT(DISTINCT src_ip) > 5000 WITHIN 30%")
        .stream()
        .map(QueryText::parse)
        .toList();
  }

  /** The one frame of a switch that saw no traffic in this epoch. */
  private static byte[] idleEpoch(long epoch, PlanUpdate plan, HashSecrets.Secret secret) {
    EpochTrailer seal = new EpochTrailer(plan.getVersion(), plan.getBaseVersion(), 0, 0, 1);
    return frame(epoch, seal.withSecret(secret.version()), frames -> {});
  }

  private static byte[] frame(long epoch, EpochTrailer seal, Consumer<FrameBuilder> addBlocks) {
    byte[][] sealed = new byte[1][];
    FrameBuilder builder = new FrameBuilder((at, message, isSealed) -> sealed[0] = message);
    builder.open(epoch);
    addBlocks.accept(builder);
    builder.seal(seal);
    return sealed[0];
  }

  private static Credentials issueSwitch(int id) throws IOException {
    return authority.issueSwitch(id, Files.createTempDirectory(directory, "keys"));
  }

  private static void revoke(Credentials credentials) throws IOException {
    client.call(Revoking.request(authority, credentials));
  }

  private static JsonNode status() {
    return client.call(Request.get("/v1/status"));
  }
}
