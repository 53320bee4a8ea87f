package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.incident.ModelRecorder.ANY_PORT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.highwater.coordinator.incident.ModelRecorder.Flood;
import org.highwater.state.message.Amount;
import org.highwater.state.message.Incident;
import org.highwater.state.message.IncidentSeries;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each attack has one true record. Beside each hard case is the same without its trigger. */
class RecordedAttacksTest {
  private static final String HOST = "203.0.113.7";
  private static final String PREFIX = "203.0.113.0/24";
  private static final String BYTES = "SUM(bytes) > 10000";
  private static final int MINUTE = 12;

  private ModelRecorder recorder;

  @BeforeEach
  void form(@TempDir Path directory) throws IOException {
    recorder = new ModelRecorder(directory);
  }

  @AfterEach
  void close() throws IOException {
    recorder.close();
  }

  @Test
  void anAttackThatNarrowsIsOneIncident() {
    rampUpOnOneHost();
    recorder.run(1, new Flood(HOST, 90_000));
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void anAttackThatNarrowedIsStillOneIncidentUnderANewLeader() {
    rampUpOnOneHost();
    recorder.changeLeader();
    recorder.run(1, new Flood(HOST, 90_000));
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void anAttackThatRampsUpInAnOutageIsOneIncidentThoughTheNewestEpochComesFirst() {
    addRulesForHostsAndPrefixes(BYTES, MINUTE);
    Flood usual = new Flood(PREFIX, 7_000);
    recorder.run(2, usual);
    recorder.runWithoutMajority(3, usual, new Flood(HOST, 6_000));
    recorder.runWithoutMajority(4, usual, new Flood(HOST, 90_000));
    recorder.publishNewestEpoch();
    recorder.recordAfter(UnreadEpochs.ORDER_MS);
    assertThat(targets()).as("while the backlog takes long").containsExactly(HOST);
    recorder.publishBacklog();
    assertThat(targets()).containsExactly(HOST);
    assertThat(only().getLastEpoch() - only().getFirstEpoch() + 1).isEqualTo(7);
  }

  @Test
  void aCarpetIsRecordedThoughItsOwnAlertStillHoldsFromAHostsFlood() {
    addRulesForHostsAndPrefixes(BYTES, 15 * MINUTE);
    recorder.run(2, new Flood(HOST, 40_000));
    recorder.run(2);
    recorder.run(3, new Flood("203.0.113.128/25", 19_200));
    recorder.changeLeader();
    recorder.record();
    assertThat(targets()).containsExactly(HOST, PREFIX);
  }

  @Test
  void aFloodsTailIsNoSecondIncidentUnderANewLeader() {
    rampUpOnOneHost();
    Flood[] tail = {new Flood(PREFIX, 7_000), new Flood(HOST, 6_000)};
    recorder.run(3, tail);
    recorder.changeLeader();
    recorder.run(3, tail);
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void anAttackEarlyInABacklogIsRecordedByALeaderThatBeginsAfterIt() {
    recorder.addRule("dst_ip", ANY_PORT, BYTES, MINUTE);
    recorder.run(2);
    recorder.runWithoutMajority(2, new Flood(HOST, 30_000));
    recorder.runWithoutMajority(8 * MINUTE);
    recorder.publishBacklogUnrecorded();
    recorder.changeLeader();
    recorder.record();
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void aPeakKeepsItsUpperBoundIfOneOfItsRulesCountsAllOfEachEpoch() {
    recorder.addRule("dst_ip", 123, BYTES, MINUTE);
    recorder.addRule("dst_ip", ANY_PORT, BYTES + " OVER 1m", MINUTE);
    recorder.addRule("dst_ip", ANY_PORT, BYTES, MINUTE);
    recorder.run(3, new Flood(HOST, 30_000));
    assertThat(only().getSeries(0).getPeak().getPartial()).isFalse();
  }

  private void rampUpOnOneHost() {
    addRulesForHostsAndPrefixes(BYTES, MINUTE);
    Flood usual = new Flood(PREFIX, 7_000);
    recorder.run(3, usual, new Flood(HOST, 6_000));
    recorder.run(4, usual, new Flood(HOST, 90_000));
  }

  @Test
  void peaksBoundTheirSeriesAfterAnAttackNarrows() {
    assertPeaksBoundTheirSeriesAfterNarrowingTo(50_000);
  }

  @Test
  void peaksBoundTheirSeriesAfterAnAttackNarrowsWithLargerPackets() {
    assertPeaksBoundTheirSeriesAfterNarrowingTo(10_000);
  }

  private void assertPeaksBoundTheirSeriesAfterNarrowingTo(double packets) {
    addRulesForHostsAndPrefixes("SUM(bytes) > 100000", MINUTE);
    addRulesForHostsAndPrefixes("SUM(packets) > 5000", MINUTE);
    recorder.run(3, new Flood(PREFIX, 123, 4_000_000, 40_000));
    recorder.run(3, new Flood(HOST, 123, 5_000_000, packets));

    assertThat(only().getSeriesList()).hasSize(2);
    for (IncidentSeries series : only().getSeriesList()) {
      assertAllows(series.getPeak(), Collections.max(series.getValuesList()));
    }
  }

  @Test
  void aPeakHoldsAShortFlood() {
    assertThePeakAllowsAShortFloodUnder(BYTES);
  }

  @Test
  void aPeakHoldsAShortFloodUnderARuleWithAWindow() {
    assertThePeakAllowsAShortFloodUnder(BYTES + " OVER 1m");
  }

  private void assertThePeakAllowsAShortFloodUnder(String having) {
    recorder.addRule("dst_ip", ANY_PORT, having, MINUTE);
    recorder.run(MINUTE);
    recorder.run(2, new Flood(HOST, 60_000));
    recorder.run(MINUTE);
    assertAllows(only().getSeries(0).getPeak(), 60_000);
  }

  @Test
  void aPeakHoldsBothVectorsUnderOneRule() {
    assertThePeakAllowsTwoVectorsUnderRulesFor(ANY_PORT);
  }

  @Test
  void aPeakHoldsBothVectorsUnderARuleForEach() {
    assertThePeakAllowsTwoVectorsUnderRulesFor(53, 1900);
  }

  @Test
  void followUpsLoseTheirRulesFilterOnceARuleWithAnotherFires() {
    recorder.addRule("dst_ip", 53, BYTES, MINUTE);
    recorder.addRule("dst_ip", 1900, BYTES, MINUTE);
    recorder.run(2, new Flood(HOST, 53, 20_000, 1));
    assertThat(only().getLeadFilterDigest()).isNotZero();
    recorder.run(2, new Flood(HOST, 53, 20_000, 1), new Flood(HOST, 1900, 30_000, 1));
    assertThat(only().getLeadFilterDigest()).isZero();
  }

  private void assertThePeakAllowsTwoVectorsUnderRulesFor(int... sourcePorts) {
    for (int port : sourcePorts) {
      recorder.addRule("dst_ip", port, BYTES, MINUTE);
    }
    recorder.run(3, new Flood(HOST, 53, 20_000, 1), new Flood(HOST, 1900, 30_000, 1));
    assertAllows(only().getSeries(0).getPeak(), 50_000);
  }

  @Test
  void anEndedAttackIsNotRecordedAgainAfterAShortOutage() {
    assertAnEndedAttackIsRecordedOnceThroughAnOutageOf(1);
  }

  @Test
  void anEndedAttackIsNotRecordedAgainAfterAnOutageOfTwoMinutes() {
    assertAnEndedAttackIsRecordedOnceThroughAnOutageOf(2 * MINUTE + 2);
  }

  private void assertAnEndedAttackIsRecordedOnceThroughAnOutageOf(int epochs) {
    recorder.addRule("dst_ip", ANY_PORT, BYTES, MINUTE);
    recorder.run(2, new Flood(HOST, 30_000));
    recorder.run(5 * MINUTE);
    recorder.runWithoutMajority(epochs);
    recorder.changeLeader();
    recorder.record();
    recorder.publishBacklog();
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void aCarpetIsRecordedOnceAHostsHoldDownHasEnded() {
    assertACarpetIsRecordedAfterAFloodWithAHoldDownOf(MINUTE);
  }

  @Test
  void aCarpetIsRecordedDuringAHostsHoldDown() {
    assertACarpetIsRecordedAfterAFloodWithAHoldDownOf(15 * MINUTE);
  }

  private void assertACarpetIsRecordedAfterAFloodWithAHoldDownOf(int epochs) {
    recorder.addRule("dst_ip", ANY_PORT, BYTES, epochs);
    recorder.addRule("dst_ip/24", ANY_PORT, BYTES, MINUTE);
    recorder.run(2, new Flood(HOST, 12_000));
    recorder.run(MINUTE + 3);
    recorder.run(8, new Flood("203.0.113.128/25", 19_200));
    assertThat(targets()).containsExactly(HOST, PREFIX);
  }

  @Test
  void anAttackEarlyInAnOutageOfTwoMinutesIsRecorded() {
    assertAnAttackIsRecordedEarlyInAnOutageOf(2 * MINUTE);
  }

  @Test
  void anAttackEarlyInAnOutageOfEightMinutesIsRecorded() {
    assertAnAttackIsRecordedEarlyInAnOutageOf(8 * MINUTE);
  }

  private void assertAnAttackIsRecordedEarlyInAnOutageOf(int epochs) {
    recorder.addRule("dst_ip", ANY_PORT, BYTES, MINUTE);
    recorder.run(2);
    recorder.runWithoutMajority(2, new Flood(HOST, 30_000));
    recorder.runWithoutMajority(epochs - 2);
    recorder.changeLeader();
    recorder.record();
    recorder.publishBacklog();
    assertThat(targets()).containsExactly(HOST);
  }

  @Test
  void anAttackThatBeginsInAnOutageKeepsItsStartAndPeakIfItsEpochsComeInOrder() {
    beginAnAttackInAnOutage();
    assertTheBacklogGivesItsStartAndPeak();
  }

  @Test
  void anAttackThatBeginsInAnOutageKeepsItsStartAndPeakThoughTheNewestEpochComesFirst() {
    beginAnAttackInAnOutage();
    recorder.publishNewestEpoch();
    assertTheBacklogGivesItsStartAndPeak();
  }

  private void beginAnAttackInAnOutage() {
    recorder.addRule("dst_ip", ANY_PORT, BYTES, MINUTE);
    recorder.run(2);
    recorder.runWithoutMajority(2, new Flood(HOST, 90_000));
    recorder.runWithoutMajority(3, new Flood(HOST, 15_000));
  }

  private void assertTheBacklogGivesItsStartAndPeak() {
    recorder.publishBacklog();
    recorder.run(2, new Flood(HOST, 15_000));
    assertAllows(only().getSeries(0).getPeak(), 90_000);
    assertThat(only().getLastEpoch() - only().getFirstEpoch() + 1).isEqualTo(7);
  }

  private void addRulesForHostsAndPrefixes(String having, int holdDownEpochs) {
    recorder.addRule("dst_ip", ANY_PORT, having, holdDownEpochs);
    recorder.addRule("dst_ip/24", ANY_PORT, having, holdDownEpochs);
  }

  /** A partial peak states no upper bound. */
  private static void assertAllows(Amount peak, double amount) {
    assertThat(peak.getPartial() ? Double.POSITIVE_INFINITY : peak.getUpper())
        .as("the peak's upper bound")
        .isGreaterThanOrEqualTo(amount);
  }

  private List<String> targets() {
    return recorder.incidents().stream().map(incident -> incident.getTargetValues(0)).toList();
  }

  private Incident only() {
    assertThat(targets()).hasSize(1);
    return recorder.incidents().getFirst();
  }
}
