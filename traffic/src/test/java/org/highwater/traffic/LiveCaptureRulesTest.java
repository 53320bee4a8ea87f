package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.traffic.Frames.TCP_V4;
import static org.highwater.traffic.Frames.block;
import static org.highwater.traffic.Frames.enhanced;
import static org.highwater.traffic.Frames.option;
import static org.highwater.traffic.Frames.pcapHeader;
import static org.highwater.traffic.Frames.rawInterface;
import static org.highwater.traffic.Frames.section;
import static org.highwater.traffic.Octets.big;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a capture in a live pipe must show, and what becomes of the losses that it shows. */
class LiveCaptureRulesTest extends DrivenPipe {
  private static InputLoss dropped(int packets) {
    return InputLoss.dropped(packets, packets * 9_216L);
  }

  private static byte[] statistics(int id, long timeMs, long atCard, long inKernel) {
    return block(
        false,
        5,
        big()
            .ints(4, id)
            .ints(8, timeMs * 1_000)
            .add(option(false, 5, big().ints(8, atCard).bytes()))
            .add(option(false, 7, big().ints(8, inKernel).bytes())));
  }

  private void begin() throws Exception {
    write(section(false), rawInterface(false));
    countAt(1_000, 0, 0);
  }

  /** Writes the totals of drops, and a packet that shows when they have been read. */
  private void countAt(long timeMs, long atCard, long inKernel) throws Exception {
    nowMs = timeMs;
    write(statistics(0, timeMs, atCard, inKernel));
    packetAt(timeMs);
  }

  private void packetAt(long timeMs, byte[]... options) throws Exception {
    nowMs = timeMs;
    int packets = given.size() + 1;
    write(enhanced(false, 0, timeMs * 1_000, TCP_V4, INBOUND, Octets.join(options)));
    readUntil(() -> given.size() == packets);
  }

  private void assertRefused(String reason) {
    assertThatThrownBy(() -> readUntil(() -> false))
        .isInstanceOf(UnsuitableInputException.class)
        .hasMessageContainingAll(reason, "highwater capture CARD", "from: capture://CARD");
    assertThatThrownBy(source::check).hasMessageContaining(reason);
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
  void soDoTheDropsThatAPacketDeclares() throws Exception {
    begin();
    packetAt(6_000);
    packetAt(7_000, option(false, 4, big().ints(8, 1_000_000).bytes()));
    assertThat(source.quality(1).loss()).isEqualTo(dropped(1_000_000));
    assertThat(source.quality(2)).isEqualTo(InputQuality.EXACT);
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
    write(section(false), rawInterface(false));
    awaitReader();
    assertThat(source.completeUntilMs(nowMs)).isLessThanOrEqualTo(nowMs);
    assertThat(source.counters()).isEmpty();
  }

  @Test
  void everyInterfaceMustGiveStatistics() throws Exception {
    write(section(false), rawInterface(false), rawInterface(false));
    countAt(1_000, 0, 0);
    countAt(11_000, 0, 0);
    assertThat(source.isSettled(1)).isFalse();
    write(statistics(1, 11_000, 0, 3));
    readUntil(() -> isSealedWhole(1));
    assertThat(source.quality(1).loss()).isEqualTo(dropped(3));
  }

  @Test
  void dropsThatAreDeclaredOnlyAtTheEndComeBeforeTheSeal() throws Exception {
    write(section(false), rawInterface(false));
    packetAt(1_000);
    packetAt(11_000);
    assertThat(isSealedWhole(1)).isFalse();
    countAt(11_500, 0, 5);
    assertThat(source.quality(1).loss()).isEqualTo(dropped(5));
  }

  @Test
  void aCaptureThatNeverGivesStatisticsSealsNothingAndIsRefused() throws Exception {
    write(section(false), rawInterface(false));
    packetAt(1_000);
    packetAt(27_000);
    assertThat(isSealedWhole(1)).isFalse();
    write(enhanced(false, 0, 27_001_000, TCP_V4, INBOUND));
    assertRefused("no statistics");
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
    assertRefused("dumpcap");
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
  @ExpectedToFail(
      value = "I-20: another writer's first drops are in no bound if it declares them late",
      withExceptions = AssertionError.class)
  void firstDropsThatADriverCountsLateLeaveNoEpochExact() throws Exception {
    countNothingUntilTheFirstAnswer();
    assertThat(isSealedWhole(2) && source.quality(2).loss().isNone()).isFalse();
  }

  @Test
  void suchDropsGuardLaterEpochs() throws Exception {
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
  void soIsOneThatDropsEveryHalfMinute() throws Exception {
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

  @Test
  void aPacketThatLeftIsNotCounted() throws Exception {
    begin();
    nowMs = 6_000;
    write(enhanced(false, 0, 6_000_000, TCP_V4, option(false, 2, big().ints(4, 2).bytes())));
    packetAt(7_000);
    assertThat(given).extracting(Row::timeMs).containsExactly(1_000L, 7_000L);
  }

  private void writeUnflaggedWith(String filter) throws Exception {
    byte[] described = option(false, 11, ("\0" + filter).getBytes(UTF_8));
    write(section(false), rawInterface(false, described), enhanced(false, 0, 1_000_000, TCP_V4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not inbound", "udp or inbound", "inbound and tcp or udp"})
  void aPacketWithoutADirectionIsRefusedAndNotCounted(String filter) throws Exception {
    writeUnflaggedWith(filter);
    assertRefused("no direction");
    assertThat(given).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inbound", "tcp or udp and inbound", "inbound and port 53"})
  void unlessItsInterfaceTakesOnlyWhatEnters(String filter) throws Exception {
    writeUnflaggedWith(filter);
    readUntil(() -> given.size() == 1);
    source.check();
  }

  @ParameterizedTest
  @ValueSource(ints = {113, 276})
  void aLiveCaptureOnAnyIsRefused(int link) throws Exception {
    write(pcapHeader(true, false, link));
    assertRefused("'any'");
    close();
    open();
    write(section(false), block(false, 1, big().ints(2, link, 0).ints(4, 0)));
    assertRefused("'any'");
  }

  private void writeLong(long timeMs, int statedBytes, int wireBytes, int source) throws Exception {
    nowMs = timeMs;
    byte[] start =
        ByteBuffer.wrap(TCP_V4.clone()).putShort(2, (short) statedBytes).putInt(12, source).array();
    int packets = given.size() + 1;
    write(Octets.ordered(true).ints(4, timeMs / 1_000, 0, 40, wireBytes).add(start).bytes());
    readUntil(() -> given.size() == packets);
  }

  @ParameterizedTest
  @CsvSource({
    "9216, 9216, 1, true",
    "9217, 9217, 1, false",
    "0, 80040, 1, false",
    "0, 2960, 1, false",
    "29000, 29000, 0x7f000001, true"
  })
  void aPacketThatNoLinkCarriesSpoilsItsEpoch(int stated, int wire, int from, boolean complete)
      throws Exception {
    close();
    open(PipeGapsTest.TRUSTING);
    beginPcap();
    writeLong(6_000, stated, wire, from);
    assertThat(source.quality(1).complete()).isEqualTo(complete);
    assertThat(source.problem().contains("ethtool -K")).isEqualTo(!complete);
  }

  @Test
  void afterOneSuchPacketEveryLongOneIsDoubted() throws Exception {
    beginPcap();
    writeLong(6_000, 29_000, 29_000, 1);
    writeLong(11_000, 1_500, 1_500, 1);
    writeLong(16_000, 2_960, 2_960, 1);
    assertThat(source.quality(2).complete()).isTrue();
    assertThat(source.quality(3).complete()).isFalse();

    writeLong(21_000, 29_000, 29_000, 1);
    assertThat(source.quality(100).complete()).as("the offload is on for good").isFalse();
    assertThat(source.quality(125).complete()).isTrue();
  }
}
