package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Upstream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** A switch with a good certificate and bad intentions harms nobody but itself. */
@Timeout(60)
class HostileSwitchTest {
  private final ReportNodeFixture cluster = new ReportNodeFixture();

  @ParameterizedTest
  @FieldSource("org.highwater.aggregation.report.ReportFuzzer#TARGETS")
  void theFuzzersSeedsAndFindingsAreHandled(String target) throws IOException {
    try (Stream<Path> listed = Files.list(Path.of("src/test/corpus", target))) {
      List<Path> inputs = listed.toList();
      assertThat(inputs).isNotEmpty();
      for (Path input : inputs) {
        assertThatCode(() -> ReportFuzzer.check(target, Files.readAllBytes(input)))
            .as(input.toString())
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aBadFrameClosesItsOwnConnection() {
    cluster.hostile.receive(new byte[] {Messages.FRAME, 1});
    cluster.finish();
    assertThat(cluster.hostile.closed).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, false", "90, false", "98, true", "99, true"})
  void anUnknownFieldTooDeepToBePassedOnClosesOnlyItsOwnConnection(int depth, boolean isRefused)
      throws IOException {
    ByteSink stats =
        new ByteSink().oneByte(StatsMessage.EPOCH_FIELD_NUMBER << 3).varint(FuzzTargets.EPOCH - 1);
    for (int type : List.of(WireFormat.WIRETYPE_START_GROUP, WireFormat.WIRETYPE_END_GROUP)) {
      for (int level = 0; level < depth; level++) {
        stats.varint(2_000 << 3 | type);
      }
    }
    cluster.hostile.receive(
        Messages.control(
            Upstream.newBuilder().setStats(StatsMessage.parseFrom(stats.toArray())).build()));
    cluster.finish();
    assertThat(cluster.hostile.closed).isEqualTo(isRefused);
    assertThat(cluster.nodes.get("b").fleet().recentStats()).hasSize(isRefused ? 0 : 1);
  }

  @Test
  void anUnreadableBlockMakesItsSwitchMissing() {
    cluster.hostile.receive(ReportFuzzer.frame(new byte[] {0, 3, 0, 1, 1}, 1));
    cluster.finish();
    assertThat(cluster.answers).allMatch(answer -> answer.missing().contains(FuzzTargets.HOSTILE));
  }

  @Test
  void countsCannotWrapAroundToHideAKey() {
    ByteSink block = new ByteSink().oneByte(0).varint(1).varint(4);
    for (int i = 0; i < 4; i++) {
      block.fixed(0, 4).varint((1L << 62) - FuzzTargets.HEAVY / 4);
    }
    ByteSink section = new ByteSink().varint(0).varint(block.size()).append(block);
    cluster.hostile.receive(ReportFuzzer.frame(section.toArray(), 1));
    cluster.finish();
  }

  @Test
  void madeUpMeasurementsDoNotReachOtherSwitches() {
    VolumeList madeUp = new VolumeList();
    for (int id = 1_000; id < 20_000; id++) {
      madeUp.add(id, 9, 9);
    }
    Progress.Builder progress =
        Progress.newBuilder().setEpoch(FuzzTargets.EPOCH).setMeasurements(madeUp.build());
    cluster.hostile.receive(Messages.control(Upstream.newBuilder().setProgress(progress).build()));
    cluster.finish();
    assertThat(cluster.toHonest).isNotEmpty().allMatch(message -> message.length < 1_000);
  }

  @Test
  void smallMessagesCannotDrawThePlanAgainAndAgain() {
    for (int i = 0; i < 1_000; i++) {
      cluster.hostile.receive(cluster.status(i % 2 == 1, 1));
    }
    cluster.finish();
    assertThat(cluster.toHostile)
        .filteredOn(message -> Messages.parseControl(message, Downstream.parser()).hasPlan())
        .hasSizeBetween(1, 10);
  }

  @Test
  void aStatsWithNegativeFiguresNeverReachesAdmission() {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder().setEpoch(FuzzTargets.EPOCH - 1).setBytes(-1);
    cluster.hostile.receive(Messages.control(Upstream.newBuilder().setStats(stats).build()));
    cluster.finish();
    assertThat(cluster.nodes.get("b").fleet().recentStats()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, tcp_flags", "2, tcp_flags or src_port or dst_port or proto"})
  void onlyASwitchThatMaySampleIsBelievedToLackMoreThanTheFlags(
      int maxSamplingRate, String believed) {
    StatsMessage.Builder stats =
        StatsMessage.newBuilder()
            .setEpoch(FuzzTargets.EPOCH - 1)
            .setLackingFields(UnknownFields.ALL);
    cluster
        .connectHostile(BigInteger.TWO, 2, maxSamplingRate)
        .receive(Messages.control(Upstream.newBuilder().setStats(stats).build()));
    cluster.finish();
    for (String node : List.of("a", "b")) {
      assertThat(cluster.nodes.get(node).fleet().recentStats())
          .extracting(each -> UnknownFields.describe(each.input().lackingFields()))
          .containsExactly(believed);
    }
  }

  @Test
  void restartsDoNotMultiplyWhatIsHeldOfASwitch() {
    EpochReports held = new EpochReports(FuzzTargets.EPOCH, new ChunkPool(Long.MAX_VALUE));
    for (int i = 0; i < 1_000; i++) {
      ByteSink frame =
          new ByteSink().oneByte(Messages.FRAME).varint(FuzzTargets.EPOCH).varint(2L * i);
      frame.fixed(1, 8).varint(60_000).append(new byte[60_000], 0, 60_000);
      held.add(FuzzTargets.HOSTILE, i % 4, frame.toArray(), true);
    }
    assertThat(held.bytes()).isLessThan(3L * Budgets.SEND_BUFFER_BYTES);
  }
}
