package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An sFlow agent that is held up, or loses samples, costs those epochs. A sound one costs none. */
@Tag("slow")
class SflowHoldUpsTest extends JudgedCollector {
  /** As the routers' guide has it, it sends counters every second. On and off last 2 s each. */
  @Test
  void anAgentThatPollsItsCountersIsInEveryEpochOfTrafficThatComesAndGoes() {
    startSflow();
    SplittableRandom random = new SplittableRandom(1);
    boolean on = true;
    double flipMs = 2_000;
    int sequence = 0;
    for (long ms = 0; ms <= 606_000; ms++) {
      for (; ms >= flipMs; flipMs += 2_000 * random.nextExponential()) {
        on = !on;
      }
      boolean sampled = on && random.nextInt(5) == 0;
      if (sampled || ms % 1_000 == 300) {
        byte[] datagram =
            sampled
                ? Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4))
                : Sflow.datagram(sequence++);
        ByteBuffer.wrap(datagram).putInt(20, (int) ms);
        send(ms, datagram);
        given.clear();
      }
    }
    assertThat(complete.size()).as("%s", counters.snapshot()).isEqualTo(120);
  }

  private void startSflow() {
    expectSflow();
    start();
  }

  /** A sample every 10 ms. The agent is paused for 0.9 s over 20 s, and for 2.5 s over 30 s. */
  @Test
  void samplesThatAnAgentHeldOverACloseSpoilBothEpochs() {
    startSflow();
    flows(0, 50_000, 5_000 * 4_000);
    for (int tick = 0; tick <= 5_000; tick++) {
      long ms = 10L * tick;
      long arrivalMs =
          ms >= 19_200 && ms < 20_100 ? 20_100 : ms >= 28_000 && ms < 30_500 ? 30_500 : ms;
      send(arrivalMs, Sflow.datagram(tick, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
    }
    assertCompleteEpochsAreTrue();
    assertThat(complete).containsOnlyKeys(1L, 2L, 7L, 8L, 9L);
  }

  /**
   * Pauses of a second: at 12 s it loses nothing, and at 22 s and over 35 s most of its packets.
   */
  @Test
  void anAgentThatLosesPacketsInAShortPauseSpoilsOnlyThoseEpochs() {
    startSflow();
    flows(0, 50_000, 5_000 * 4_000);
    int sequence = 0;
    for (long ms = 0; ms <= 50_000; ms += 10) {
      long pausedMs = ms < 20_000 ? 12_000 : ms < 30_000 ? 22_000 : 34_100;
      boolean paused = ms >= pausedMs && ms < pausedMs + 1_000;
      if (!paused || pausedMs == 12_000 || ms < pausedMs + 300) {
        byte[] sample = Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4);
        send(paused ? pausedMs + 1_000 : ms, Sflow.datagram(sequence++, sample));
      }
    }
    assertCompleteEpochsAreTrue();
    assertThat(complete).containsOnlyKeys(1L, 2L, 3L, 5L, 8L, 9L);
  }

  @Test
  void anAgentThatSpeaksOnceASecondIsMissedWhenItSkipsItsTurn() {
    startSflow();
    int sequence = 0;
    for (long ms = 100; ms <= 41_000; ms += ms == 23_100 ? 2_500 : 1_000) {
      send(ms, Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
    }
    assertThat(complete).containsOnlyKeys(1L, 2L, 3L, 6L, 7L);
  }

  /** A flood ends at 19 s. From then on the agent has a sample each second, except at 33 s. */
  @Test
  void aQuietSecondIsNotJudgedByThePaceOfAFloodThatHasEnded() {
    startSflow();
    int sequence = 0;
    for (long ms = 100; ms <= 46_000; ms += ms < 19_100 ? 10 : ms == 32_100 ? 1_990 : 1_000) {
      send(ms, Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
    }
    assertThat(complete).containsKeys(5L, 6L, 7L);
  }

  @Test
  void aQuietSecondIsNoStallForAMillisecondsJitter() {
    startSflow();
    int sequence = 0;
    for (long ms = 100; ms <= 41_000; ms += ms == 22_100 ? 2_001 : 1_000) {
      send(ms, Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
    }
    assertThat(complete).containsKeys(3L, 4L, 5L);
  }

  @Test
  void theGapsBetweenRandomSamplesAreNoStalls() {
    for (int meanGapMs : new int[] {20, 100, 200}) {
      startSflow();
      SplittableRandom random = new SplittableRandom(meanGapMs);
      int sequence = 0;
      for (double ms = 0; ms <= 600_000; ms += meanGapMs * random.nextExponential()) {
        send((long) ms, Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
      }
      assertThat(counters.snapshot()).as("%d ms", meanGapMs).doesNotContainKey("exporter_stalls");
    }
  }

  /** From 19.5 s on there is so little traffic that the agent speaks once a second. */
  @Test
  void anAgentWhoseTrafficFallsIsInEveryEpoch() {
    startSflow();
    int sequence = 0;
    for (long ms = 0; ms <= 41_000; ms += ms < 19_500 ? 10 : 1_000) {
      send(ms, Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
    }
    assertThat(complete).containsOnlyKeys(1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  /** Random samples of 1 in 100. From 100 to 115 s a policer drops a third, and counts none. */
  @Test
  void samplesThatOnlyThePoolShowsToBeLostSpoilTheirEpochs() {
    loseSamplesThatOnlyThePoolShows(0);
  }

  @Test
  void samplesThatOnlyThePoolShowsToBeLostSpoilTheirEpochsAmongTheMostSamplers() {
    loseSamplesThatOnlyThePoolShows(4_096);
  }

  @Test
  void moreSamplersThanAreFollowedSpoilTheirEpochs() {
    startSflow();
    for (int ms = 0; ms <= 60_000; ms++) {
      int sampler = ms % (ms < 30_000 ? 4_096 : 4_097);
      send(ms, Sflow.datagram(ms, Sflow.sample(sampler, sampler, 100, 0, Sflow.RAW_TCP_V4)));
    }
    assertThat(complete).containsKeys(2L, 3L, 4L).doesNotContainKeys(7L, 8L, 9L);
    assertThat(collector.problem(8)).startsWith("samplers_too_many");
  }

  private void loseSamplesThatOnlyThePoolShows(int otherSamplers) {
    startSflow();
    SplittableRandom random = new SplittableRandom(1);
    int pool = Integer.MAX_VALUE - 1_000_000;
    int sequence = 0;
    while (sequence < otherSamplers) {
      send(0, Sflow.datagram(sequence++, Sflow.sample(10 + sequence, 7, 100, 0, Sflow.RAW_TCP_V4)));
    }
    for (long ms = 0; ms <= 140_000; ms += 5) {
      pool += 1 + (int) (99.5 * random.nextExponential());
      if (ms < 100_000 || ms >= 115_000 || ms % 15 != 0) {
        byte[] sample = Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4);
        ByteBuffer.wrap(sample).putInt(20, pool);
        send(ms, Sflow.datagram(sequence++, sample));
      }
    }
    assertThat(complete).doesNotContainKeys(20L, 21L, 22L).hasSizeGreaterThanOrEqualTo(23);
    assertThat(collector.problem(20)).startsWith("exporter_drops");
  }

  /** A sample every 10 ms, and each arrives when the function says. */
  private void sampleSteadily(LongUnaryOperator arrivalMs) {
    startSflow();
    flows(0, 50_000, 5_000 * 4_000);
    for (int tick = 0; tick <= 5_000; tick++) {
      byte[] datagram = Sflow.datagram(tick, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
      send(arrivalMs.applyAsLong(10L * tick), datagram);
    }
  }

  private static long pausedAt(long ms, long fromMs, long untilMs) {
    return ms >= fromMs && ms < untilMs ? untilMs : ms;
  }

  @Test
  void aHarmlessPauseOfAnAgentDoesNotHideTheNext() {
    sampleSteadily(ms -> pausedAt(pausedAt(ms, 21_000, 22_000), 23_800, 25_200));
    assertCompleteEpochsAreTrue();
    assertThat(complete).containsOnlyKeys(1L, 2L, 3L, 6L, 7L, 8L, 9L);
  }

  @Test
  void anAgentThatSendsBatchesIsMissedEachTimeThatOneIsLate() {
    sampleSteadily(
        ms -> pausedAt(pausedAt(ms / 1_000 * 1_000 + 990, 19_000, 20_800), 29_000, 30_700));
    runUntil(nowMs + 150);
    assertCompleteEpochsHaveTheirSamples(100, 1_000);
    assertThat(complete).containsOnlyKeys(1L, 2L, 7L, 8L, 9L);
  }

  @Test
  void aLongPauseOfAnAgentThatSendsBatchesDoesNotHideTheNext() {
    sampleSteadily(
        ms -> pausedAt(pausedAt(ms / 1_000 * 1_000 + 990, 18_000, 21_990), 28_000, 30_990));
    runUntil(nowMs + 150);
    assertCompleteEpochsHaveTheirSamples(100, 1_000);
    assertThat(complete).containsOnlyKeys(1L, 2L, 7L, 8L, 9L);
  }

  /** Sixty random samples a second, seven to a datagram. It is paused from 18.5 to 20.5 s. */
  @Test
  void aPauseOfAnAgentWithFewButFullDatagramsSpoilsOnlyItsEpochs() {
    startSflow();
    SplittableRandom random = new SplittableRandom(1);
    byte[][] samples = new byte[7][];
    Arrays.fill(samples, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
    double ms = 0;
    for (int sample = 1; ms <= 601_000; sample++) {
      ms += random.nextExponential() * 1_000 / 60;
      if (sample % 7 == 0) {
        send(pausedAt((long) ms, 18_500, 20_500), Sflow.datagram(sample / 7, samples));
      }
    }
    assertThat(complete).doesNotContainKeys(3L, 4L).hasSize(117);
  }

  /** Fifteen random samples a second, seven to a datagram. It is paused from 18 to 20.1 s. */
  @Test
  void aPauseOfAnAgentWithFifteenSamplesASecondSpoilsItsEpochsOrIsInTheirBounds() {
    byte[][] samples = new byte[7][];
    Arrays.fill(samples, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
    Map<Integer, String> missed = new TreeMap<>();
    for (int seed = 1; seed <= 20; seed++) {
      startSflow();
      SplittableRandom random = new SplittableRandom(seed);
      int[] taken = new int[8];
      double ms = 0;
      for (int sample = 1; ms <= 31_000; sample++) {
        ms += random.nextExponential() * 1_000 / 15;
        taken[(int) Epochs.at((long) ms)]++;
        if (sample % 7 == 0) {
          send(pausedAt((long) ms, 18_000, 20_100), Sflow.datagram(sample / 7, samples));
        }
      }
      for (long epoch : new long[] {3, 4}) {
        long counted = given.stream().filter(row -> Epochs.at(row.timeMs()) == epoch).count();
        long lost = collector.sampling(epoch).lostPackets() / 100;
        // As at any close, up to six samples wait for their datagram to fill.
        long truth = taken[(int) epoch];
        if (collector.isComplete(epoch) && (truth < counted - 6 || truth > counted + lost + 6)) {
          missed.put(seed, counted + " and " + lost + " lost of " + truth);
        }
      }
    }
    assertThat(missed).as("samples in a complete epoch, by seed").isEmpty();
  }

  @Test
  void aHealthyAgentWithFifteenSamplesASecondIsInEveryEpochAndLosesNothing() {
    startSflow();
    byte[][] samples = new byte[7][];
    Arrays.fill(samples, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
    SplittableRandom random = new SplittableRandom(1);
    double ms = 0;
    for (int sample = 1; ms <= 603_000; sample++) {
      ms += random.nextExponential() * 1_000 / 15;
      if (sample % 7 == 0) {
        byte[] datagram = Sflow.datagram(sample / 7, samples);
        ByteBuffer.wrap(datagram).putInt(20, (int) ms);
        send((long) ms, datagram);
      }
    }
    assertThat(complete).hasSize(119);
    assertThat(counters.snapshot()).containsOnlyKeys("exporter_arrivals");
  }

  /** The agent is prompt, and has 1,000 samples a second for 0.2 s of every 1.5 s. */
  @Test
  void trafficThatComesInRegularBurstsIsInEveryEpochAndLosesNothing() {
    startSflow();
    int sequence = 0;
    for (long ms = 600; ms <= 63_000; ms += ms % 1_500 == 799 ? 1_301 : 1) {
      send(ms, Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
    }
    assertThat(LongStream.range(3, 12))
        .allMatch(
            epoch -> collector.isComplete(epoch) && collector.sampling(epoch).lostPackets() == 0);
  }

  /** A sample every 10 ms, from an agent with this uptime, behind a queue with this delay. */
  private void sampleBehindAQueue(LongUnaryOperator uptimeMs, LongUnaryOperator queuedMs) {
    startSflow();
    flows(0, 50_000, 5_000 * 4_000);
    for (long ms = 0; ms <= 50_000; ms += 10) {
      byte[] datagram = Sflow.datagram(ms / 10, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
      ByteBuffer.wrap(datagram).putInt(20, (int) uptimeMs.applyAsLong(ms));
      send(Math.max(nowMs, ms + queuedMs.applyAsLong(ms)), datagram);
    }
    assertCompleteEpochsAreTrue();
  }

  @Test
  void aQueueThatEmptiesDoesNotPutSevenSecondsOfSamplesInOneEpoch() {
    sampleBehindAQueue(ms -> ms, ms -> ms >= 11_000 && ms < 30_000 ? 2_000 : 0);
    assertThat(complete).containsOnlyKeys(1L, 3L, 4L, 5L, 7L, 8L, 9L);
  }

  @Test
  void aQueueThatGrowsSlowlyDoesNotThinTheSamplesOfAnEpoch() {
    sampleBehindAQueue(ms -> ms, ms -> Math.max(0, ms - 10_000) / 8);
  }

  @Test
  void aSlowlyGrowingQueueDoesNotThinTheSamplesOfAnAgentThatCountsWholeSeconds() {
    sampleBehindAQueue(ms -> ms / 1_000 * 1_000, ms -> Math.max(0, ms - 10_000) / 10);
  }

  @Test
  void aQueueThatEmptiesSlowlyDoesNotAddToTheSamplesOfAnEpoch() {
    sampleBehindAQueue(
        ms -> ms, ms -> ms < 100 ? 0 : Math.max(0, 4_000 - Math.max(0, ms - 16_000) / 6));
  }

  @Test
  void aPauseWithinAnEpochIsNoChangeOfTheWay() {
    sampleBehindAQueue(ms -> ms / 1_000 * 1_000, ms -> pausedAt(ms, 21_600, 22_400) - ms);
    assertThat(LongStream.range(1, 10)).allMatch(collector::isComplete);
  }

  /**
   * As pmacct does, it sends a burst for each block of its capture, with the uptime of the burst
   * before. Blocks fill in 200 ms for ten seconds, and time out after a second for the next ten.
   */
  @Test
  void anUptimeThatIsStalerWhenTrafficFallsCostsNoEpoch() {
    startSflow();
    int sequence = 0;
    long uptimeMs = 0;
    for (long ms = 0; ms <= 61_000; ms += (ms + 8_000) % 20_000 < 10_000 ? 1_000 : 200) {
      for (int inBurst = 0; inBurst < 3; inBurst++) {
        byte[] datagram = Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
        ByteBuffer.wrap(datagram).putInt(20, (int) uptimeMs);
        send(ms, datagram);
      }
      uptimeMs = (ms + 700) / 1_000 * 1_000;
    }
    assertThat(LongStream.range(1, 12)).allMatch(collector::isComplete);
  }

  @Test
  void anUptimeThatIsCoarseOrDriftsOrWrapsOrStandsStillCostsNoEpoch() {
    for (LongUnaryOperator uptimeMs :
        List.<LongUnaryOperator>of(
            ms -> ms / 1_000 * 1_000, ms -> ms + ms / 2_000, ms -> ms - 20_000, ms -> 7)) {
      sampleBehindAQueue(uptimeMs, ms -> 0);
      assertThat(LongStream.range(1, 10)).allMatch(collector::isComplete);
      flowed.clear();
    }
  }

  /**
   * Steady traffic gives a sample every 10 ms. The agent sends those that it has at each of these
   * times, by the batch's number.
   *
   * @return the epochs from 1 to 11 that are not complete
   */
  private List<Long> sendInBatches(int rate, LongUnaryOperator timeMs) {
    return sendInBatches(rate, Long.MAX_VALUE, timeMs);
  }

  /** The same, with a datagram that has no samples every second from this time on. */
  private List<Long> sendInBatches(int rate, long firstPollMs, LongUnaryOperator timeMs) {
    startSflow();
    flows(0, 65_000, 6_500L * 40 * rate);
    int sequence = 0;
    int polls = 0;
    for (long batch = 0; timeMs.applyAsLong(batch) < 64_000; batch++) {
      long ms = timeMs.applyAsLong(batch);
      for (; firstPollMs + polls * 1_000L < ms; polls++) {
        send(firstPollMs + polls * 1_000L, Sflow.datagram(sequence + polls));
      }
      for (; sequence < ms / 10; sequence++) {
        send(ms, Sflow.datagram(sequence + polls, Sflow.sample(7, 7, rate, 0, Sflow.RAW_TCP_V4)));
      }
    }
    return LongStream.range(1, 12).filter(epoch -> !complete.containsKey(epoch)).boxed().toList();
  }

  /** Each is exact but for the two batches that span its start and its close. */
  private void assertCompleteEpochsHaveTheirSamples(int rate, int longestBatchMs) {
    complete.forEach(
        (epoch, bytes) -> {
          long doubtful =
              collector.countedLoss(epoch).dropped().packets()
                  + collector.sampling(epoch).lostPackets();
          assertThat(flowed.get(epoch))
              .as("epoch %d", epoch)
              .isBetween(bytes, bytes + 40 * doubtful);
          assertThat(doubtful).isLessThanOrEqualTo(2L * rate * longestBatchMs / 10);
        });
    assertEarlyReportsAreTrue();
  }

  @ParameterizedTest
  @CsvSource({"1000, 5", "1000, 470", "1000, 990", "500, 5", "500, 470", "10, 5"})
  void countersCostNoEpochIfTheBatchesSuitTheEpochs(int everyMs, int pollMs) {
    assertThat(sendInBatches(1, pollMs, batch -> 130 + batch * everyMs)).isEmpty();
    assertCompleteEpochsHaveTheirSamples(1, everyMs);
  }

  /** The last batch before the close at 25 s comes after it, and perhaps after some counters. */
  @ParameterizedTest
  @CsvSource({"700, 500, 100", "850, 200, 20", "100, 950, 5", "680, 420, 99999", "970, 40, 99999"})
  void aBatchThatSlipsOverACloseIsInBothBounds(int firstMs, int lateMs, int pollMs) {
    LongUnaryOperator timeMs = batch -> firstMs + batch * 1_000 + (batch == 24 ? lateMs : 0);
    assertThat(sendInBatches(1, pollMs, timeMs)).isEmpty();
    assertCompleteEpochsHaveTheirSamples(1, 1_000 + lateMs);
  }

  @ParameterizedTest
  @CsvSource({"22, 100", "23, 100", "22, 99999", "23, 99999"})
  void aHarmlessSlipDoesNotHideTheNext(int harmless, int pollMs) {
    LongUnaryOperator timeMs =
        batch -> 700 + batch * 1_000 + (batch == harmless || batch == 24 ? 400 : 0);
    assertThat(sendInBatches(1, pollMs, timeMs)).isEmpty();
    assertCompleteEpochsHaveTheirSamples(1, 1_400);
  }

  @Test
  void aFewSamplesThatSlipOverACloseAreInBothBounds() {
    assertThat(sendInBatches(100, batch -> 850 + batch * 1_000 + (batch == 24 ? 200 : 0)))
        .isEmpty();
    for (long epoch : new long[] {4, 5}) {
      long counted = complete.getOrDefault(epoch, 0L);
      assertThat(flowed.get(epoch))
          .isBetween(counted, counted + 40 * collector.sampling(epoch).lostPackets());
    }
  }

  /** Counters at 100 ms into each second, a burst at 300 ms, and one more packet at 24.9 s. */
  @Test
  void aLonePacketBetweenRegularBurstsCostsNoEpoch() {
    startSflow();
    int sequence = 0;
    for (long ms = 100; ms < 40_000; ms += 100) {
      if (ms % 1_000 == 100) {
        send(ms, Sflow.datagram(sequence++));
      }
      for (int left = ms % 1_000 == 300 ? 100 : ms == 24_900 ? 1 : 0; left > 0; left--) {
        send(ms, Sflow.datagram(sequence++, Sflow.sample(7, 7, 1, 0, Sflow.RAW_TCP_V4)));
      }
    }
    assertThat(complete).containsKeys(3L, 4L, 5L, 6L);
  }

  @Test
  void countersCostNoEpochWhenAFloodEndsTheBatches() {
    LongUnaryOperator timeMs = batch -> batch < 22 ? 200 + batch * 1_000 : 21_020 + batch * 50;
    assertThat(sendInBatches(100, 5, timeMs)).isEmpty();
  }

  /** An epoch has 8 or 9 batches, which is less than its 500 samples vary by chance. */
  @Test
  void aBatchThatIsSmallBesideTheSamplingErrorCostsNoEpoch() {
    assertThat(sendInBatches(100, batch -> 100 + batch * 600)).isEmpty();
  }

  @Test
  void aFloodThatEndsTheBatchesCostsNoEpoch() {
    LongUnaryOperator timeMs = batch -> batch < 22 ? 200 + batch * 1_000 : 21_000 + batch * 50;
    assertThat(sendInBatches(100, timeMs)).isEmpty();
  }

  @Test
  void aPromptAgentWhoseTrafficComesInRegularBurstsIsInEveryEpoch() {
    assertThat(sendInBatches(1, burst -> 100 + burst * 900)).isEmpty();
  }

  @Test
  void anAgentThatAlwaysSendsBatchesIsInEveryEpoch() {
    for (int intervalMs : new int[] {500, 1_000, 2_000, 2_500}) {
      startSflow();
      int sequence = 0;
      for (long ms = 300; ms <= 65_000; ms += intervalMs) {
        for (int each = 0; each < 50; each++) {
          send(ms + each, Sflow.datagram(sequence++, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4)));
        }
      }
      assertThat(LongStream.range(2, 12)).as("%d ms", intervalMs).allMatch(collector::isComplete);
    }
  }

  /**
   * Each tenth of a second it reads its pool, and then sends the samples that the pool includes.
   */
  @Test
  void aBurstAtAnAgentThatReadsItsPoolFirstIsNoLoss() {
    startSflow();
    int pool = 0;
    int sequence = 0;
    for (long ms = 50; ms <= 31_000; ms += 100) {
      int samples = ms % 7_000 == 6_050 ? 300 : 3;
      pool += 100 * samples;
      for (int each = 0; each < samples; each++) {
        byte[] sample = Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4);
        ByteBuffer.wrap(sample).putInt(20, ms < 22_000 ? pool : 2 * pool);
        send(ms, Sflow.datagram(sequence++, sample));
      }
    }
    assertThat(complete).containsOnlyKeys(1L, 2L, 3L);
  }
}
