package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.flow.InputLoss;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of traffic that a record shows, and that is not counted as it stands. */
class UncountedTrafficTest extends ScriptedRouter {
  private static final int EPOCH = 3;
  private static final int EDGE = 1;
  private static final int UNLISTED = 7;
  private static final int CORE = 9;

  private void listPorts() {
    edges = new EdgeInterfaces(List.of("1"), List.of(9L));
  }

  private static Fields withTotals(Fields record, long packets) {
    return record.with(86, packets).with(85, Octets.big().ints(8, 100 * packets).bytes());
  }

  @Test
  void trafficThatIsOnlyInAFlowsTotalsIsInTheBound() {
    run(30, ms -> export(1, FLOWS, withTotals(flow(VICTIM, 0).with(7, ms), 200)));

    assertThat(counted(EPOCH, VICTIM)).isZero();
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(10_000, 1_000_000));
  }

  @Test
  void aLastRecordThatRepeatsTotalsWhichWereCountedCostsNothing() {
    run(
        30,
        ms ->
            export(
                1,
                FLOWS,
                withTotals(flow(VICTIM, 200).with(7, ms), 200),
                withTotals(flow(VICTIM, 0).with(7, ms), 200)));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(10_000);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void aDeltaOfMorePacketsThanWereCountedCostsItsEpoch(int dropped) {
    run(30, ms -> export(1, FLOWS, flow(VICTIM, 5).with(133, dropped)));

    assertThat(collector.isComplete(EPOCH)).isEqualTo(dropped == 5);
  }

  /** The replies are in reverse elements, in 24 and 23, or in the responder's. */
  @ParameterizedTest
  @CsvSource({"2, 1", "24, 23", "299, 232"})
  void repliesThatEnterByAnUnlistedPortCostTheirEpochAndThoseFromTheCoreNothing(
      int packets, int bytes) {
    listPorts();
    for (int output : new int[] {UNLISTED, CORE}) {
      run(
          30,
          ms -> {
            Fields biflow = flow(OTHER, 1).with(10, CORE).with(14, output);
            export(1, FLOWS, flow(VICTIM, 1).with(10, EDGE));
            export(
                1,
                FLOWS + 1,
                packets == 2
                    ? biflow.reverse(packets, 9).reverse(bytes, 900)
                    : biflow.with(packets, 9).with(bytes, 900));
          });
      assertThat(collector.isComplete(EPOCH)).isEqualTo(output == CORE);
    }
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {CORE, EDGE, UNLISTED, 0})
  void recordsWithoutAddressesCostNothingOnlyFromACorePort(int input) {
    listPorts();
    run(
        30,
        ms -> {
          export(1, FLOWS, flow(VICTIM, 1).with(10, EDGE));
          export(
              1, FLOWS + 1, about(70, 250).with(2, 7).with(1, 7_000).with(10, input).from(ms, ms));
        });

    assertThat(collector.isComplete(EPOCH)).isEqualTo(input == CORE);
  }

  @Test
  void aCorePortsRateNeedNotBeConfirmed() {
    listPorts();
    samplingRate = 0;
    run(
        30,
        ms -> {
          export(1, OPTIONS, about(10, ms == 50 ? CORE : EDGE).with(34, 10));
          export(1, FLOWS, flow(VICTIM, 1).with(10, EDGE), flow(OTHER, 1).with(10, CORE));
        });

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(500);
  }

  @Test
  void aCountOfJumboPacketsThatHasWrappedIsInTheBound() {
    long bytes = 520_000 * 9_000L;
    Fields key = new Fields().with(8, OTHER).with(12, VICTIM).with(4, 17).from(16_000, 17_000);
    Fields wrapped = key.with(2, 520_000).with(1, bytes);
    run(30, ms -> export(1, FLOWS, ms == 17_050 ? wrapped : flow(OTHER, 1)));

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(520_000);
    assertThat(collector.countedLoss(EPOCH).dropped().bytes()).isEqualTo(1L << 32);
  }

  @Test
  void aRecordThatIsKnownToBeImpossibleIsNotCounted() {
    Fields key = new Fields().with(8, OTHER).with(12, VICTIM).with(4, 17).from(17_000, 17_000);
    Fields stuck = key.with(2, 0xffff_ffffL).with(1, Octets.big().ints(8, 400L << 32).bytes());
    run(30, ms -> export(1, FLOWS, ms == 17_050 ? stuck : flow(OTHER, 1)));

    assertMissing(EPOCH, "records_overflowed");
    assertThat(given).noneMatch(row -> row.dst().equals(VICTIM));
  }

  @Test
  void anIdleFlowsLastRecordCostsNothingThoughItHasTimesOfItsOwn() {
    run(
        30,
        ms -> {
          export(1, FLOWS, withTotals(flow(VICTIM, 200).with(7, ms), 200));
          if (ms > 1_000) {
            export(1, FLOWS, withTotals(flow(VICTIM, 0).with(7, ms - 1_000), 200));
          }
        });

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(10_000);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void equalFlowsThatAreOnlyInTheirTotalsAreEachInTheBound() {
    run(30, ms -> export(1, FLOWS, withTotals(flow(VICTIM, 0), 200)));

    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.dropped(10_000, 1_000_000));
  }

  /** The replies ended before the switch started, and the requests go on. */
  @Test
  void aBiflowsOldRepliesCostNothingAfterItsFirstRecord() {
    run(
        30,
        ms -> {
          Fields biflow = withTotals(flow(VICTIM, 1), 10 + ms / 100).reverse(2, 0).reverse(1, 0);
          export(
              1, FLOWS, biflow.reverse(86, 900).reverse(85, Octets.big().ints(8, 90_000).bytes()));
        });

    assertThat(counted(EPOCH, VICTIM)).isEqualTo(50);
    assertThat(collector.countedLoss(EPOCH)).isEqualTo(InputLoss.NONE);
  }

  @Test
  void repliesWhoseTimesAndDurationAreLeftEmptyHaveTheirRequests() {
    run(
        30,
        ms -> {
          Fields biflow = packets(VICTIM, 2).from(ms - 40, ms).reverse(2, 3).reverse(1, 300);
          export(1, FLOWS, biflow.reverse(152, 0).reverse(153, 0).reverse(161, 0));
        });

    assertThat(counted(EPOCH, "198.51.100.1")).isEqualTo(150);
  }
}
