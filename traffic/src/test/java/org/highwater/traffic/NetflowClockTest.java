package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Ipfix.netflow;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.shorts;
import static org.highwater.traffic.Octets.big;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Where a NetFlow v9 router's flows are placed, though its headers have only whole seconds. */
class NetflowClockTest extends DrivenCollector {
  private static final byte[] TEMPLATE =
      set(0, shorts(256, 7, 22, 4, 21, 4, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4));

  /** Uptimes that are all multiples of 8 ms and whole seconds apart could have been cut. */
  private static final long BOOT_MS = 123_457;

  private LongUnaryOperator uptimeAt = ms -> ms - BOOT_MS;
  private long clockAheadMs;
  private long transitMs = 5;
  private long sentMs = 200_000;
  private int sequence;

  @BeforeEach
  void listen() {
    delayMs = 17_000;
    start();
  }

  /** Exports a packet of that very moment after each gap, and gives how late each was placed. */
  private List<Long> errorsMs(int datagrams, long gapMs) {
    return LongStream.range(0, datagrams).mapToObj(unused -> errorMs(gapMs)).toList();
  }

  private long errorMs(long gapMs) {
    sentMs += gapMs;
    long uptimeMs = uptimeAt.applyAsLong(sentMs);
    byte[] record = big().ints(4, uptimeMs, uptimeMs, 1, 2).ints(1, 17).ints(4, 1, 100).bytes();
    long seconds = (sentMs + clockAheadMs) / 1_000;
    given.clear();
    send(sentMs + transitMs, netflow(uptimeMs, seconds, sequence++, TEMPLATE, set(256, record)));
    // Its epoch is open once the one before has been given up on.
    runUntil(sentMs + 55_000);
    assertThat(given).hasSize(1);
    return given.get(0).timeMs() - sentMs;
  }

  @Test
  void aRouterThatAlwaysExportsLateInTheSecondIsPlacedRightly() {
    sentMs += 800;
    assertThat(errorsMs(10, 60_000)).containsOnly(transitMs);
  }

  @Test
  void aRouterThatAlwaysExportsEarlyInTheSecondIsPlacedRightly() {
    assertThat(errorsMs(10, 60_000)).allMatch(ms -> Math.abs(ms) <= transitMs);
  }

  @Test
  void aSlowDatagramHardlyMovesItAndASlowFirstOneIsForgotten() {
    sentMs += 400;
    transitMs = 2_000;
    errorsMs(1, 60_000);
    transitMs = 5;
    assertThat(errorsMs(2, 60_000)).containsOnly(5L);
    transitMs = 2_000;
    assertThat(errorMs(60_000)).isBetween(0L, 15L);
  }

  @Test
  void aRouterIsPlacedRightlyAfterARebootAndAfterItsClockWasWrong() {
    sentMs += 600;
    errorsMs(2, 60_000);
    long bootMs = sentMs + 1_234;
    uptimeAt = ms -> ms - bootMs;
    assertThat(errorsMs(2, 60_000)).containsOnly(transitMs);

    sentMs += 60_000;
    send(sentMs, netflow(sentMs - bootMs, sentMs / 1_000 + 3_600, sequence++, TEMPLATE));
    assertThat(errorsMs(2, 60_000)).containsOnly(transitMs);
  }

  @Test
  void aRouterIsPlacedRightlyAfterItsClockWasSetBackByUnderASecond() {
    sentMs += 100;
    clockAheadMs = 950;
    errorsMs(4, 60_000);
    clockAheadMs = 0;
    assertThat(errorsMs(20, 60_000)).allMatch(ms -> ms <= 250 + transitMs);
    assertThat(errorsMs(5, 60_000)).containsOnly(transitMs);
  }

  /** By 50 parts in a million, which is 0.9 s in these five hours. */
  @Test
  void anUptimeThatDriftsEitherWayIsFollowed() {
    sentMs += 500;
    uptimeAt = ms -> ms - BOOT_MS - ms / 20_000;
    assertThat(errorsMs(300, 60_000)).allMatch(ms -> Math.abs(ms) <= 10);
    long lostMs = sentMs / 20_000;
    uptimeAt = ms -> ms - BOOT_MS - 2 * lostMs + ms / 20_000;
    assertThat(errorsMs(600, 60_000)).allMatch(ms -> Math.abs(ms) <= 10);
  }

  @Test
  void headersFromAllOverTheSecondOutweighASlowPath() {
    transitMs = 600;
    errorsMs(10, 60_300);
    assertThat(errorsMs(30, 60_300)).allMatch(ms -> Math.abs(ms) <= 160);
  }

  /** Each move leaves a gap between a flow's records, or an overlap. */
  @Test
  void aClockThatIsAheadDoesNotMakeThePlaceSwing() {
    clockAheadMs = 240;
    errorsMs(10, 60_300);
    assertThat(errorsMs(30, 60_300)).allMatch(ms -> ms >= 140 && ms <= 240);
  }
}
