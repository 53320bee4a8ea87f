package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.traffic.Octets.big;

import java.util.List;
import java.util.Set;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.SourceOptions.Exports;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** IPFIX in a live pipe is held to the same evidence as a listener's. */
class PipedExportsTest extends DrivenPipe {
  private static final int DURATION = 161;

  private final int[] sequences = new int[3];

  private void openWithDelay(int delayMs) throws Exception {
    close();
    open(
        new SourceOptions(
            0,
            List.of(),
            delayMs,
            8_192,
            new Exports(
                List.of(),
                false,
                1,
                0,
                false,
                9_216,
                1,
                0,
                false,
                Set.of(StatedFact.SAMPLES_PACKETS_ONCE))));
    plainAt(1, 1_000);
  }

  /** Writes one record, and waits until the source has taken it. */
  private void export(int domain, byte[]... sets) throws Exception {
    write(Ipfix.message(domain, sequences[domain]++, sets));
    awaitReader();
  }

  private void plainAt(int domain, long timeMs) throws Exception {
    nowMs = timeMs;
    if (sequences[1] > 0) {
      awaitTimer();
    }
    Octets onePacket = big().ints(8, timeMs).ints(4, 1, 2).ints(1, 17).ints(4, 1, 300).ints(2, 1);
    export(domain, Ipfix.PLAIN, Ipfix.set(256, onePacket.bytes()));
  }

  /** Exports a packet a second from each domain. */
  private void runUntil(long untilMs, int... domains) throws Exception {
    for (long ms = nowMs + 1_000; ms <= untilMs; ms += 1_000) {
      for (int domain : domains) {
        plainAt(domain, ms);
      }
      readUntil(() -> true);
    }
  }

  private InputQuality finalized(long epoch) throws Exception {
    readUntil(() -> source.completeUntilMs(nowMs) >= Epochs.closeMs(epoch));
    return source.quality(epoch);
  }

  private long packetsIn(long epoch) {
    return given.stream()
        .filter(row -> Epochs.at(row.timeMs()) == epoch)
        .mapToLong(Row::packets)
        .sum();
  }

  /** Exports a record that ends now, of 100 packets with the flags 0x12 and one more element. */
  private void exportFlow(int proto, int element, long value) throws Exception {
    byte[] fields =
        Ipfix.shorts(153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 7, 2, 11, 2, 6, 1, element, 4);
    byte[] enterprise = element < 0x8000 ? new byte[0] : big().ints(4, 29_305).bytes();
    Octets flow =
        big().ints(8, nowMs).ints(4, 1, 2).ints(1, proto).ints(4, 100, 9_000).ints(2, 7, 2_048);
    export(
        1,
        Ipfix.set(2, Ipfix.shorts(257, 10), fields, enterprise),
        Ipfix.set(257, flow.ints(1, 0x12).ints(4, value).bytes()));
  }

  private InputQuality epochWith(int proto, int element, long value) throws Exception {
    openWithDelay(1_000);
    runUntil(6_000, 1);
    exportFlow(proto, element, value);
    runUntil(16_000, 1);
    return finalized(1);
  }

  @Test
  void withoutAStatedDelayItStopsAtItsFirstMessageWithTheLineToAdd() throws Exception {
    write(Ipfix.message(1, 0, Ipfix.PLAIN));
    assertThatThrownBy(() -> readUntil(() -> false))
        .isInstanceOf(UnsuitableInputException.class)
        .hasMessageContaining("sampling_rate: 1, export_delay_ms");
  }

  @Test
  void theFirstFlowThatWasHeldBackIsInItsEpochs() throws Exception {
    openWithDelay(12_000);
    runUntil(16_000, 1);
    assertThat(isSealedWhole(1)).isFalse();
    exportFlow(17, DURATION, 10_000);
    runUntil(26_000, 1);
    assertThat(finalized(1).complete()).isTrue();
    assertThat(packetsIn(1)).isEqualTo(5 + 40);
  }

  /**
   * Element 32770 is the reverse packets, 34 the sampling rate, 61 the direction, 161 the duration.
   */
  @ParameterizedTest
  @CsvSource({
    "32770, 0, 105",
    "32770, 1,",
    "34, 1, 105",
    "34, 2,",
    "61, 0, 105",
    "61, 1,",
    "161, 1000, 105",
    "161, 1001,"
  })
  void anEpochIsRightOrIncomplete(int element, long value, Long packets) throws Exception {
    assertThat(epochWith(17, element, value).complete() ? (Long) packetsIn(1) : null)
        .isEqualTo(packets);
    assertThat(source.problem().isEmpty()).isEqualTo(packets != null);
    assertThat(finalized(2).complete()).as("the next epoch").isTrue();
    assertThat(packetsIn(2)).isEqualTo(5);
  }

  @Test
  void aFlowThatWasHeldBeyondTheStatedDelayGuardsTheNextEpoch() throws Exception {
    openWithDelay(1_000);
    runUntil(8_000, 1);
    exportFlow(17, DURATION, 4_000);
    runUntil(18_000, 1);
    assertThat(isSealedWhole(2)).isFalse();
    exportFlow(17, DURATION, 4_000);
    runUntil(30_000, 1);
    assertThat(finalized(2).complete() ? packetsIn(2) : -1).isIn(5L + 25, -1L);
  }

  @Test
  void aRateInOptionsIsHeeded() throws Exception {
    openWithDelay(1_000);
    runUntil(6_000, 1);
    export(
        1,
        Ipfix.optionsTemplate(300, 149, 4, 34, 4),
        Ipfix.set(300, big().ints(4, 1, 100).bytes()));
    runUntil(16_000, 1);
    assertThat(finalized(1).complete()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, ''", "500, tcp_flags"})
  void onlyAFlowWithADurationHidesItsPacketsFlags(int durationMs, String unknown) throws Exception {
    InputQuality quality = epochWith(6, DURATION, durationMs);
    assertThat(quality.complete()).isTrue();
    assertThat(UnknownFields.describe(quality.unknownFields() & UnknownFields.TCP_FLAGS))
        .isEqualTo(unknown);
  }

  @Test
  void icmpHasNoPorts() throws Exception {
    epochWith(1, DURATION, 0);
    assertThat(given)
        .filteredOn(row -> row.proto() == 1)
        .extracting(Row::dstPort)
        .containsExactly(0);
  }

  /** The second domain's last message of epoch 1 is lost. */
  @Test
  void recordsThatWereLostBeforeThePipeSpoilTheirEpoch() throws Exception {
    openWithDelay(1_000);
    runUntil(8_000, 1, 2);
    sequences[2]++;
    runUntil(12_000, 1);
    assertThat(isSealedWhole(1)).isFalse();
    runUntil(30_000, 1, 2);
    assertThat(finalized(1).complete()).isFalse();
    assertThat(source.problem()).startsWith("sequence_gaps");
    assertThat(finalized(4).complete()).isTrue();
  }

  @Test
  void aDomainThatFallsSilentIsNotTakenToBeIdle() throws Exception {
    openWithDelay(1_000);
    runUntil(2_000, 1, 2);
    runUntil(20_000, 1);
    assertThat(finalized(1).complete()).isFalse();
    assertThat(source.problem()).startsWith("exporter_silences");
  }

  /** The switch is paused from 6 to 13 s, and the writer's backlog comes after an empty pipe. */
  @Test
  void aWriterThatWasHeldUpIsNotTakenForAnIdleLink() throws Exception {
    openWithDelay(1_000);
    runUntil(6_000, 1);
    nowMs = 13_000;
    awaitTimer();
    export(1, Ipfix.set(256, Ipfix.plain(7_000, 1)));
    awaitTimer();
    readUntil(() -> true);
    assertThat(isSealedWhole(1)).isFalse();
  }

  @Test
  void aReplayIsTakenAtFaceValue() throws Exception {
    close();
    open(new SourceOptions(1, List.of(), null, 8_192, Exports.DEFAULTS));
    exportFlow(1, 34, 2);
    readUntil(() -> given.size() == 1);
    assertThat(source.quality(1)).isEqualTo(InputQuality.EXACT);
    assertThat(given.getFirst().dstPort()).isEqualTo(2_048);
    assertThat(given.getFirst().packets()).isEqualTo(100);
  }
}
