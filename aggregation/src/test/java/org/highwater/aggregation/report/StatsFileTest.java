package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Switch 1 sends its statistics, and is then away while all coordinators restart. */
class StatsFileTest {

  private static final long RECORDS = 5_000_000;

  @TempDir Path folder;

  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @BeforeEach
  void hearTheSwitch() {
    useTheFile();
    cluster.run(100);
    sendStats(cluster.hostile, RECORDS);
    cluster.run(2 * Epochs.LENGTH_MS);
  }

  @Test
  void itStillCountsAsASilentSwitchButNotAsAFreshOne() {
    for (int restarts = 0; restarts < 2; restarts++) {
      restartAll();

      long epoch = Epochs.at(fleet().clusterTimeMs());
      assertThat(fleet().recentStats())
          .singleElement()
          .satisfies(
              stats -> {
                assertThat(stats.records()).isEqualTo(RECORDS);
                assertThat(stats.isRecentIn(epoch)).isTrue();
                assertThat(stats.isFreshIn(epoch)).isFalse();
              });
    }
  }

  @Test
  void whatItSaysOnItsReturnReplacesWhatWasSaved() {
    restartAll();
    sendStats(cluster.connectHostile(BigInteger.ONE, 1), 7);
    cluster.run(500);

    assertThat(fleet().recentStats()).extracting(TrafficStats::records).containsExactly(7L);
  }

  @Test
  void retiringItDiscardsWhatWasSaved() {
    Catalog before = cluster.catalog;
    cluster.catalog = new Catalog(before.plan(), DeviceSet.parse("0"), before.members(), Set.of());
    restartAll();

    assertThat(fleet().recentStats()).isEmpty();
  }

  @Test
  void aDamagedFileIsIgnored() throws IOException {
    byte[] bytes = Files.readAllBytes(folder.resolve("stats.gz"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(folder.resolve("stats.gz"), bytes);
    restartAll();

    assertThat(fleet().recentStats()).isEmpty();
  }

  private void sendStats(ReportNodeFixture.Link from, long records) {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setEpoch(Epochs.at(fleet().clusterTimeMs()))
            .setSamplingRate(1)
            .setRecords(records);
    from.receive(Messages.control(Upstream.newBuilder().setStats(stats).build()));
  }

  private void restartAll() {
    List.of("a", "b").forEach(cluster::restart);
    useTheFile();
    cluster.run(3 * Epochs.LENGTH_MS);
  }

  private void useTheFile() {
    cluster.nodes.get("a").keepStatsIn(new StatsFile(folder, Runnable::run));
  }

  private Fleet fleet() {
    return cluster.nodes.get("a").fleet();
  }
}
