package org.highwater.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.core.flow.InputLoss;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the decoder to every counter and time in IANA's registry, and to their reverses. */
class IanaRegistryTest extends ScriptedRouter {
  private static final String CLIENT = "198.51.100.1";
  private static final long NTP_TO_UNIX_SECONDS = 2_208_988_800L;
  private static final int BOOT_MS = 1;
  private static final int EXPORT_MS = 16_050;

  private record Entry(int number, String name, String role) {}

  private static List<Entry> entries(String... roles) {
    try (InputStream list =
        IanaRegistryTest.class.getResourceAsStream("/iana-counters-and-times.csv")) {
      return new String(list.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(",", -1))
          .map(cells -> new Entry(Integer.parseInt(cells[0]), cells[1], cells[2]))
          .filter(each -> List.of(roles).contains(each.role()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Arguments> bothWays(String... roles) {
    return entries(roles).stream()
        .flatMap(each -> Stream.of(Arguments.of(each, false), Arguments.of(each, true)));
  }

  static Stream<Arguments> countersOfTraffic() {
    return bothWays("traffic");
  }

  static Stream<Arguments> otherCountersAndTimes() {
    return bothWays("flows", "exporter", "losses", "interface", "other time");
  }

  static Stream<Arguments> pairsOfTimes() {
    List<Entry> all = entries("start", "end", "duration");
    return all.stream()
        .flatMap(
            one ->
                all.stream()
                    .filter(other -> one.role().compareTo(other.role()) < 0)
                    .flatMap(
                        other ->
                            Stream.of(false, true)
                                .map(reverse -> Arguments.of(one, other, reverse))));
  }

  private static Fields with(Fields record, Entry element, boolean reverse, long value) {
    byte[] bytes = Octets.big().ints(8, value).bytes();
    return reverse ? record.reverse(element.number(), bytes) : record.with(element.number(), bytes);
  }

  /** Beside a steady flow, one record comes at 16 s. */
  private void exportOnce(Fields record) {
    delayMs = 12_000;
    run(
        30,
        ms -> {
          export(1, FLOWS, flow(OTHER, 1).with(160, BOOT_MS));
          if (ms == EXPORT_MS) {
            export(1, FLOWS + 1, record);
          }
        });
  }

  @ParameterizedTest
  @MethodSource("countersOfTraffic")
  void trafficThatOnlyOneCounterShowsIsBoundedOrCostsItsEpoch(Entry counter, boolean reverse) {
    Fields record = new Fields().with(8, CLIENT).with(12, VICTIM).with(4, 17).from(11_000, 12_000);
    with(record, counter, reverse, 1_000).with(2, 0).with(1, 0);

    exportOnce(record);

    assertThat(collector.isComplete(2) && collector.countedLoss(2).dropped().bytes() < 1_000)
        .isFalse();
  }

  @ParameterizedTest
  @MethodSource("countersOfTraffic")
  void aCounterOfZeroCostsNothing(Entry counter, boolean reverse) {
    exportOnce(with(packets(VICTIM, 9).from(11_000, 12_000), counter, reverse, 0));

    assertThat(counted(2, VICTIM)).isEqualTo(9);
    assertThat(collector.countedLoss(2)).isEqualTo(InputLoss.NONE);
  }

  @ParameterizedTest
  @MethodSource("otherCountersAndTimes")
  void anElementThatIsNotOfTheFlowsTrafficChangesNothing(Entry element, boolean reverse) {
    exportOnce(with(packets(VICTIM, 9).from(11_000, 12_000), element, reverse, 1_000));

    assertThat(counted(2, VICTIM)).isEqualTo(9);
    assertThat(collector.countedLoss(2)).isEqualTo(InputLoss.NONE);
  }

  /** The traffic flows from 11 to 13 s. If it is a biflow's replies, that began at 6 s. */
  @ParameterizedTest
  @MethodSource("pairsOfTimes")
  void anyTwoOfAStartAnEndAndADurationPlaceAFlow(Entry one, Entry other, boolean reverse) {
    Fields record = packets(VICTIM, 1_000).with(160, BOOT_MS);
    if (reverse) {
      record.from(6_000, 15_900).reverse(2, 1_000).reverse(1, 100_000);
    }
    for (Entry each : List.of(one, other)) {
      long ms = each.role().equals("start") ? 11_000 : each.role().equals("end") ? 13_000 : 2_000;
      with(record, each, reverse, inUnitOf(each, ms));
    }

    exportOnce(record);

    String destination = reverse ? CLIENT : VICTIM;
    assertThat(counted(1, destination)).isZero();
    assertThat(counted(2, destination)).isEqualTo(1_000);
  }

  private static long inUnitOf(Entry element, long ms) {
    String name = element.name();
    if (name.endsWith("SysUpTime")) {
      return ms - BOOT_MS;
    } else if (name.endsWith("DeltaMicroseconds")) {
      return 1_000 * (EXPORT_MS / 1_000 * 1_000 - ms);
    } else if (name.endsWith("Milliseconds")) {
      return ms;
    } else if (name.endsWith("Seconds")) {
      return ms / 1_000;
    }
    return element.role().equals("duration")
        ? 1_000 * ms
        : (ms / 1_000 + NTP_TO_UNIX_SECONDS) << 32;
  }
}
