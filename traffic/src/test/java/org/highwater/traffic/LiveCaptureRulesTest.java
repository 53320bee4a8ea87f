package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.traffic.Frames.TCP_V4;
import static org.highwater.traffic.Frames.block;
import static org.highwater.traffic.Frames.option;
import static org.highwater.traffic.Frames.ownSection;
import static org.highwater.traffic.Frames.pcapHeader;
import static org.highwater.traffic.Frames.rawInterface;
import static org.highwater.traffic.Frames.section;
import static org.highwater.traffic.Frames.statistics;
import static org.highwater.traffic.Octets.big;

import java.util.List;
import java.util.stream.LongStream;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a capture in a live pipe must show, and what becomes of the losses that it shows. */
class LiveCaptureRulesTest extends DrivenPipe {
  private static InputLoss dropped(int packets) {
    return InputLoss.dropped(packets, packets * 9_216L);
  }

  private void begin() throws Exception {
    write(ownSection(), rawInterface(false));
    countAt(1_000, 0, 0);
  }

  /** Writes the totals of drops, and a packet that shows when they have been read. */
  private void countAt(long timeMs, long atCard, long inKernel) throws Exception {
    nowMs = timeMs;
    write(statistics(0, timeMs, atCard, inKernel));
    packetAt(timeMs);
  }

  private void packetAt(long timeMs) throws Exception {
    nowMs = timeMs;
    int packets = given.size() + 1;
    write(Frames.packetAt(timeMs, TCP_V4));
    readUntil(() -> given.size() == packets);
  }

  private void assertRefused() {
    assertThatThrownBy(() -> readUntil(() -> false))
        .isInstanceOf(UnsuitableInputException.class)
        .hasMessageContainingAll("highwater capture CARD", "from: capture://CARD");
    assertThatThrownBy(source::check).hasMessageContaining("highwater capture CARD");
    assertThat(given).isEmpty();
    assertThat(source.quality(1).complete()).isFalse();
  }

  @Test
  void anEpochWaitsForStatisticsAndTheirDropsWidenItsBound() throws Exception {
    begin();
    countAt(7_000, 0, 0);
    packetAt(11_000);
    assertThat(source.isSettled(1)).isFalse();
    countAt(12_000, 0, 5);
    assertThat(isSealedWhole(1)).isTrue();
    countAt(21_000, 0, 5);
    assertThat(LongStream.of(1, 2, 3).mapToObj(epoch -> source.quality(epoch).loss()))
        .containsExactly(dropped(5), dropped(5), InputLoss.NONE);
    assertThat(source.counters()).containsEntry("capture_drops", 5L);
  }

  @Test
  void statisticsAloneShowAnIdleLink() throws Exception {
    begin();
    nowMs = 10_500;
    write(statistics(0, 10_500, 0, 0));
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1)).isEqualTo(InputQuality.EXACT);
  }

  @Test
  void aWriterThatHasJustBegunIsNotCalledSilent() throws Exception {
    nowMs = 101_000;
    write(ownSection(), rawInterface(false));
    awaitReader();
    assertThat(source.completeUntilMs(nowMs)).isLessThanOrEqualTo(nowMs);
    assertThat(source.counters()).isEmpty();
  }

  @Test
  void everyInterfaceMustGiveStatistics() throws Exception {
    write(ownSection(), rawInterface(false), rawInterface(false));
    countAt(1_000, 0, 0);
    countAt(11_000, 0, 0);
    assertThat(source.isSettled(1)).isFalse();
    write(statistics(1, 11_000, 0, 3));
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1).loss()).isEqualTo(dropped(3));
  }

  @Test
  void dropsThatAreDeclaredOnlyAtTheEndComeBeforeTheSeal() throws Exception {
    write(ownSection(), rawInterface(false));
    packetAt(1_000);
    packetAt(11_000);
    assertThat(isSealedWhole(1)).isFalse();
    countAt(11_500, 0, 5);
    assertThat(source.quality(1).loss()).isEqualTo(dropped(5));
  }

  @Test
  void statisticsThatStopLeaveTheirEpochsIncomplete() throws Exception {
    begin();
    packetAt(38_000);
    assertThat(source.isSettled(1)).isTrue();
    assertThat(source.quality(1).complete()).isFalse();
  }

  @Test
  void dumpcapIsRefusedAtItsFirstBlock() throws Exception {
    byte[] application = option(false, 4, "Dumpcap (Wireshark) 4.0".getBytes(UTF_8));
    write(
        block(
            false,
            0x0a0d0d0a,
            big().ints(4, 0x1a2b3c4d).ints(2, 1, 0).ints(8, -1).add(application)));
    assertRefused();
  }

  /** The driver counts a drop of just before this close 2 s later. */
  private void assertALateCountIsWaitedFor(long closeMs, long cardDrops) throws Exception {
    countAt(closeMs + 500, cardDrops, 0);
    assertThat(isSealedWhole(Epochs.at(closeMs - 1))).isFalse();
    countAt(closeMs + 2_000, cardDrops + 5, 0);
    assertThat(isSealedWhole(Epochs.at(closeMs - 1))).isTrue();
    assertThat(source.quality(Epochs.at(closeMs - 1)).loss()).isEqualTo(dropped(5));
  }

  @Test
  void dropsThatACardsDriverCountsJustAfterTheCloseWidenTheBound() throws Exception {
    begin();
    countAt(10_200, 0, 0);
    assertThat(source.isSettled(1)).isFalse();
    countAt(10_500, 5, 0);
    assertThat(source.quality(1).loss()).isEqualTo(dropped(5));
    assertThat(source.counters()).containsEntry("card_drops", 5L);
  }

  /** The driver counts drops of 14.9 s only at 16 s. */
  private void countNothingUntilTheFirstAnswer() throws Exception {
    begin();
    for (long ms = 1_500; ms <= 15_500; ms += 1_000) {
      countAt(ms, 0, 0);
    }
  }

  @Test
  void dropsThatADriverCountsAfterTheFirstAnswerGuardLaterEpochs() throws Exception {
    countNothingUntilTheFirstAnswer();
    countAt(16_500, 5, 0);
    assertThat(source.counters()).containsEntry("card_drops", 5L);
    assertALateCountIsWaitedFor(25_000, 5);
  }

  @Test
  void aCardThatHasJustDroppedIsGivenTimeToCount() throws Exception {
    begin();
    countAt(14_000, 5, 0);
    assertALateCountIsWaitedFor(20_000, 5);
  }

  @Test
  void aCardThatDropsEveryHalfMinuteIsGivenTimeToCount() throws Exception {
    begin();
    for (long ms = 1_100; ms < 60_000; ms += 500) {
      countAt(ms, ms < 2_000 ? 0 : ms < 32_000 ? 2 : 5, 0);
    }
    assertALateCountIsWaitedFor(65_000, 5);
  }

  /** A drop that is counted at 11.9 s may be of 9.9 s. */
  @ParameterizedTest
  @CsvSource({"7500, 10000, 20500", "11900, 15000, 25500"})
  void oneDropWidensItsOwnEpochAndDelaysFewOthers(long countedMs, long exactFromMs, long inTimeMs)
      throws Exception {
    begin();
    for (long ms = 1_100; ms <= inTimeMs; ms += 200) {
      countAt(ms, ms < countedMs ? 0 : 1, 0);
    }
    assertThat(source.quality(1).loss()).isEqualTo(dropped(1));
    assertThat(source.quality(Epochs.at(exactFromMs))).isEqualTo(InputQuality.EXACT);
    assertThat(isSealedWhole(Epochs.at(inTimeMs) - 1)).as("500 ms after its close").isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 101, 113, 276})
  void liveClassicPcapIsRefusedBeforeAnyPacketCounts(int link) throws Exception {
    write(pcapHeader(true, false, link), Frames.pcapPacket(true, 1, 0, TCP_V4));
    assertRefused();
  }

  @Test
  void pcapngOfAnUnnamedWriterIsRefusedThoughItHasStatistics() throws Exception {
    write(
        section(false),
        rawInterface(false),
        statistics(0, 1_000, 0, 0),
        Frames.packetAt(1_000, TCP_V4));
    assertRefused();
  }

  @Test
  void anotherProgramThatFollowsTheCaptureIsRefused() throws Exception {
    write(
        ownSection(),
        rawInterface(false),
        section(false),
        rawInterface(false),
        Frames.packetAt(1_000, TCP_V4));
    assertRefused();
  }

  @Test
  void aCaptureThatEndsBeforeItsDriverHasCountedLeavesItsLastEpochIncomplete() throws Exception {
    begin();
    countAt(10_200, 0, 0);
    writer.close();
    assertThatThrownBy(() -> readUntil(() -> false)).hasMessageContaining("its writer has ended");
    assertThat(source.isSettled(1)).isTrue();
    assertThat(source.quality(1).complete()).isFalse();
  }

  @Test
  void aFirstLatePacketIsInItsEpochOrSpoilsItHoweverLateItIsWritten() throws Exception {
    begin();
    packetAt(11_000);
    nowMs = 30_000;
    assertThat(isSealedWhole(1)).isFalse();
    write(Frames.packetAt(9_999, TCP_V4), statistics(0, 30_000, 0, 0));
    readUntil(() -> source.isSettled(1));
    assertThat(source.quality(1).complete()).isFalse();
  }

  @Test
  void aTotalOfDropsThatIsStuckAtItsMaximumIsDamage() throws Exception {
    begin();
    write(statistics(0, 1_100, 0, -1));
    assertThatThrownBy(() -> readUntil(() -> false)).hasMessageContaining("a total of drops");
  }

  @Test
  void aListOfEdgeCardsIsRefusedBecauseATypoInItWouldHideACard() throws Exception {
    close();
    open(new SourceOptions(0, List.of("0", "eht2"), null, 512, SourceOptions.Exports.DEFAULTS));
    write(ownSection());
    assertThatThrownBy(() -> readUntil(() -> false)).hasMessageContaining("remove edge_interfaces");
  }
}
