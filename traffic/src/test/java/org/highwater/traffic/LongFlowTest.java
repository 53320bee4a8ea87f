package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Ipfix.message;
import static org.highwater.traffic.Ipfix.optionsTemplate;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.shorts;
import static org.highwater.traffic.Ipfix.template;
import static org.highwater.traffic.Octets.big;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;

/** A steady flow of 1,000 bytes a millisecond, from a router with an active timeout. */
class LongFlowTest extends DrivenCollector {
  private static final byte[] TIMED = template(256, 152, 8, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4);
  private static final long FROM_MS = 1_000;
  private static final long BYTES_AN_EPOCH = 1_000L * Epochs.LENGTH_MS;

  private boolean keepsFirstStart;
  private long clockAheadMs;
  private long shortFlowBytes;

  /** Of each epoch that was complete at the moment when it finalized. */
  private final List<Long> finalizedBytes = new ArrayList<>();

  private byte[] flow(long startMs, long endMs, long bytes) {
    Octets times = big().ints(8, startMs + clockAheadMs, endMs + clockAheadMs);
    return times.ints(4, 1, 2).ints(1, 17).ints(4, bytes / 100, bytes).bytes();
  }

  /** Empty flows, exported at once, keep the exporter audible. */
  private void export(int timeoutMs, long untilMs) {
    delayMs = 17_000;
    longestDelayMs = 25_000;
    start();
    int sequence = 0;
    long exportedMs = FROM_MS;
    long unfinalized = 1;
    finalizedBytes.clear();
    for (long ms = FROM_MS; ms <= untilMs; ms += 100) {
      send(ms, message(1, sequence++, TIMED, set(256, flow(ms, ms, shortFlowBytes))));
      if (ms - exportedMs >= timeoutMs) {
        byte[] record = flow(keepsFirstStart ? FROM_MS : exportedMs, ms, 1_000 * (ms - exportedMs));
        send(ms, message(1, sequence++, set(256, record)));
        exportedMs = ms;
      }
      for (; Epochs.closeMs(unfinalized) <= collector.completeUntilMs(); unfinalized++) {
        finalizedBytes.addAll(bytesOfCompleteEpochs(unfinalized, unfinalized));
      }
    }
  }

  @Test
  void whatHasBeenExportedShowsLongBeforeItsEpochIsFinalized() {
    shortFlowBytes = 100;
    export(10_000, 11_000);

    assertThat(collector.completeUntilMs()).isLessThan(Epochs.startMs(1));
    assertThat(collector.heldTraffic().lastEpoch()).isEqualTo(2);
    assertThat(collector.heldTraffic().bytes()).isBetween(BYTES_AN_EPOCH, BYTES_AN_EPOCH * 11 / 10);
  }

  private List<Long> bytesOfCompleteEpochs(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .filter(collector::isComplete)
        .mapToObj(
            epoch ->
                given.stream()
                    .filter(row -> Epochs.at(row.timeMs()) == epoch)
                    .mapToLong(Row::bytes)
                    .sum())
        .toList();
  }

  @Property(tries = 30, seed = "1")
  void everyEpochHasTheTrueRate(@ForAll @IntRange(min = 100, max = 16_000) int timeoutMs) {
    export(timeoutMs, 80_000);
    assertThat(bytesOfCompleteEpochs(1, 10)).hasSize(10).containsOnly(BYTES_AN_EPOCH);
  }

  /** Each epoch is judged when it is finalized, as a switch does, and not with hindsight. */
  @Property(tries = 60, seed = "1")
  void noUnstatedTimeoutMakesAnEpochReadTooLow(
      @ForAll @IntRange(min = 4_000, max = 200_000) int timeoutMs) {
    timeoutStated = false;
    export(timeoutMs, 150_000);
    assertThat(finalizedBytes).allMatch(bytes -> bytes == BYTES_AN_EPOCH);
  }

  @Test
  void shortFlowsAloneLeaveTheSwitchOutAndSayWhatToSet() {
    timeoutStated = false;
    export(1_800_000, 80_000);
    assertThat(finalizedBytes).isEmpty();
    assertThat(collector.problem(5))
        .startsWith("exporter_timeout_unknown")
        .contains("active_timeout_ms");
  }

  @Test
  void optionsRecordsMustStateTheActiveTimeoutAndNotOnlyTheInactive() {
    for (int element : new int[] {36, 37}) {
      timeoutStated = false;
      delayMs = 17_000;
      start();
      send(
          0,
          message(1, 0, TIMED, optionsTemplate(300, 149, 2, element, 2), set(300, shorts(1, 10))));
      for (int second = 1; second < 60; second++) {
        send(
            1_000L * second,
            message(1, second, set(256, flow(1_000L * second, 1_000L * second, 0))));
      }
      assertThat(collector.isComplete(4)).isEqualTo(element == 36);
    }
  }

  /** The exporter is down from 30 to 31 s. Epoch 6 holds its restart, and epoch 7 is whole. */
  @Test
  void anExporterThatRestartsOnAnotherPortIsBackInItsFirstWholeEpoch() {
    export(10_000, 30_000);
    router = new InetSocketAddress(ROUTER.getAddress(), ROUTER.getPort() + 1);
    exportShortFlows(31_000, 70_000, 0);
    assertThat(LongStream.rangeClosed(2, 9).filter(collector::isComplete))
        .containsExactly(7L, 8L, 9L);
  }

  @Test
  void anExporterThatSpeaksAfterAnotherPortsArrivalIsStillWaitedFor() {
    delayMs = 17_000;
    start();
    int sequence = exportShortFlows(1_000, 30_000, 0);
    InetSocketAddress second = new InetSocketAddress(ROUTER.getAddress(), ROUTER.getPort() + 1);
    router = second;
    int secondSequence = exportShortFlows(31_000, 32_000, 0);
    router = ROUTER;
    exportShortFlows(33_000, 33_000, sequence);
    router = second;
    exportShortFlows(34_000, 70_000, secondSequence);
    assertThat(LongStream.rangeClosed(2, 9).filter(collector::isComplete)).isEmpty();
  }

  private int exportShortFlows(long fromMs, long untilMs, int sequence) {
    for (long ms = fromMs; ms <= untilMs; ms += 1_000) {
      send(ms, message(1, sequence++, TIMED, set(256, flow(ms, ms, 0))));
    }
    return sequence;
  }

  @Test
  void theDelayFollowsASlowerExporter() {
    export(23_000, 100_000);
    assertThat(collector.delayMs()).isEqualTo(24_000);
    assertThat(bytesOfCompleteEpochs(1, 12)).hasSize(12).containsOnly(BYTES_AN_EPOCH);
  }

  @Test
  void aTimeoutThatIsTooLongLeavesTheSwitchOutAndSaysWhatToSet() {
    export(60_000, 250_000);
    assertThat(bytesOfCompleteEpochs(0, 50)).isEmpty();
    assertThat(collector.problem(40)).contains("up to 60 s", "timeouts to 60 s or less");
  }

  @Test
  void aStatedTimeoutCountsBeforeAnyLongFlowIsSeen() {
    export(10_000, 30_000);
    send(30_000, message(2, 0, optionsTemplate(300, 149, 2, 36, 2), set(300, shorts(1, 60))));
    assertThat(collector.problem(3)).contains("up to 60 s");
  }

  @Test
  void aStatedTimeoutHoldsUntilAnotherIsStated() {
    delayMs = 17_000;
    start();
    byte[] options = optionsTemplate(300, 149, 2, 36, 2);
    for (int second = 0; second < 600; second++) {
      byte[] record = set(256, flow(1_000L * second, 1_000L * second, 0));
      byte[] stated = set(300, shorts(1, second == 0 ? 60 : 10));
      send(
          1_000L * second,
          second % 400 == 0
              ? message(1, second, TIMED, options, stated, record)
              : message(1, second, record));
    }
    assertThat(bytesOfCompleteEpochs(0, 80)).isEmpty();
    assertThat(collector.problem(60)).contains("up to 60 s");
    assertThat(collector.isComplete(110)).isTrue();
  }

  @Test
  void oneMonitorsShortTimeoutDoesNotReplaceAnothersLongOne() {
    delayMs = 17_000;
    start();
    send(0, message(1, 0, TIMED, optionsTemplate(300, 149, 2, 36, 2), set(300, shorts(1, 60))));
    send(0, message(1, 1, optionsTemplate(301, 149, 2, 36, 2), set(301, shorts(1, 10))));
    exportShortFlows(1_000, 300_000, 2);
    assertThat(bytesOfCompleteEpochs(0, 55)).isEmpty();
  }

  @Test
  void aFlowThatStartsAfterItsEndIsNotCountedWholeAtItsEnd() {
    export(10_000, 30_000);
    send(30_000, message(2, 0, TIMED, set(256, flow(30_000, 20_000, 10_000_000))));
    assertThat(counters.snapshot()).containsEntry("records_without_start", 1L);
  }

  /** The header's time is cut to seconds, and every 10.3 s the cut falls elsewhere. */
  @Test
  void netflowV9sWholeSecondsLeaveNoGapsBetweenAFlowsRecords() {
    delayMs = 17_000;
    start();
    long bootMs = -1_234_567;
    byte[] timed = set(0, shorts(256, 7, 22, 4, 21, 4, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4));
    int sequence = 0;
    for (long ms = 1_000, exportedMs = ms; ms <= 80_000; ms += 100) {
      long fromMs = ms - exportedMs >= 10_300 ? exportedMs : ms;
      Octets times = big().ints(4, fromMs - bootMs, ms - bootMs, 1, 2);
      byte[] record = times.ints(1, 17).ints(4, 10 * (ms - fromMs), 1_000 * (ms - fromMs)).bytes();
      send(ms, Ipfix.netflow(ms - bootMs, ms / 1_000, sequence++, timed, set(256, record)));
      exportedMs = fromMs < ms ? ms : exportedMs;
    }
    assertThat(bytesOfCompleteEpochs(1, 10)).hasSize(10).containsOnly(BYTES_AN_EPOCH);
  }

  @Test
  void aRouterThatKeepsAFlowsFirstStartNeedsItsTimeoutStated() {
    keepsFirstStart = true;
    longestRecordMs = 10_000;
    export(10_000, 80_000);
    assertThat(bytesOfCompleteEpochs(1, 10)).hasSize(10).containsOnly(BYTES_AN_EPOCH);
  }
}
