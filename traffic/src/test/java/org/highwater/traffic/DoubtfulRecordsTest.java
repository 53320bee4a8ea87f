package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the decoders of flows cannot vouch for costs its epoch. Each fault comes once, at 22 s. */
class DoubtfulRecordsTest extends ScriptedRouter {
  private void sendOnce(Supplier<byte[]> faulty) {
    run(
        40,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1));
          if (ms == 22_050) {
            send(ms, faulty.get());
          }
        });
    assertThat(counted(6, OTHER)).isEqualTo(50);
  }

  private void exportOnce(Supplier<Fields> record) {
    sendOnce(() -> datagram(1, FLOWS + 1, record.get()));
  }

  private Fields counting(int width, long packets, long bytes) {
    return new Fields()
        .with(8, OTHER)
        .with(12, VICTIM)
        .with(4, 17)
        .from(nowMs, nowMs)
        .with(2, Octets.big().ints(width, packets).bytes())
        .with(1, Octets.big().ints(4, bytes).bytes());
  }

  @ParameterizedTest
  @CsvSource({"4, 3000000, 4294967295", "2, 65535, 90000000", "1, 255, 300000"})
  void aCountAtItsFieldsMaximumIsNotTakenForExact(int width, long packets, long bytes) {
    exportOnce(() -> counting(width, packets, bytes));

    assertMissing(4, "records_overflowed");
  }

  @ParameterizedTest
  @CsvSource({"4, 3000000, 4294967294", "2, 65534, 90000000"})
  void aCountJustBelowItsFieldsMaximumIsBelieved(int width, long packets, long bytes) {
    exportOnce(() -> counting(width, packets, bytes));

    assertThat(counted(4, VICTIM)).isEqualTo(packets);
  }

  @Test
  void aReplysCountAtItsFieldsMaximumIsNotTakenForExact() {
    exportOnce(() -> flow(VICTIM, 1).reverse(2, 3_000_000).reverse(1, 0xffff_ffffL));

    assertMissing(4, "records_overflowed");
  }

  @Test
  void aCountOfNetflowV5AtItsMaximumIsNotTakenForExact() {
    run(
        40,
        ms -> {
          Octets datagram = Octets.big().ints(2, 5, 1).ints(4, ms, ms / 1_000, 0, ms / 100, 0);
          datagram.ints(4, 1, 2, 3, 0, 3_000_000, ms == 22_050 ? -1 : 4_000_000_000L, ms, ms);
          send(ms, datagram.ints(2, 53, 53).ints(1, 0, 0, 17, 0).ints(4, 0, 0).bytes());
        });

    assertMissing(4, "records_overflowed");
    assertThat(collector.isComplete(6)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "1000, 19999", "0, 1000"})
  void countsThatNoIpPacketsCanHaveAreNotBelieved(long packets, long bytes) {
    exportOnce(() -> counting(4, packets, bytes));

    assertMissing(4, "records_overflowed");
  }

  @Test
  void aTotalOfLossesAtItsFieldsMaximumDoesNotShowThatNothingWasLost() {
    run(
        40,
        ms -> {
          if (ms % 10_000 == 50) {
            export(1, OPTIONS, about(149, 1).with(164, 0xffff_ffffL));
          }
          export(1, FLOWS, flow(VICTIM, 1));
        });

    assertMissing(4, "exporter_declared_losses");
  }

  /** MPLS and VLAN tags may hide IP, and ARP cannot. */
  @ParameterizedTest
  @CsvSource({"0x8847, false", "0x8100, false", "0x0800, false", "0x0806, true"})
  void aFlowWithoutAnIpVersionIsSkippedOnlyIfItsTypeCarriesNoIp(int type, boolean complete) {
    exportOnce(
        () ->
            new Fields()
                .with(8, 0)
                .with(12, 0)
                .with(4, 0)
                .with(60, 0)
                .with(256, type)
                .with(2, 9)
                .with(1, 900)
                .from(nowMs, nowMs));

    assertThat(collector.isComplete(4)).isEqualTo(complete);
  }

  /** A set of an unknown kind, data after a set of length 0, and a record that is cut short. */
  @ParameterizedTest
  @ValueSource(ints = {0x00_05_00_0c, 0, 0x01_00_00_0c})
  void bytesThatAreNeitherRecordsNorPaddingAreNotSkippedUnseen(int setHeader) {
    netflow = true;
    sendOnce(
        () -> {
          byte[] sound = datagram(1, FLOWS, flow(VICTIM, 1));
          return ByteBuffer.allocate(sound.length + 12)
              .put(sound)
              .putInt(setHeader)
              .putLong(-1)
              .array();
        });

    assertThat(collector.isComplete(4)).isFalse();
  }
}
