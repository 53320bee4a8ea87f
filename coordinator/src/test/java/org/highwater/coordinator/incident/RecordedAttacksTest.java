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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each attack has one true record. Beside each marked test is the same without its trigger. */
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
  @ExpectedToFail(
      value = "C-4201: a new leader reads the epochs before the narrowing again",
      withExceptions = AssertionError.class)
  void anAttackThatNarrowedIsStillOneIncidentUnderANewLeader() {
    rampUpOnOneHost();
    recorder.changeLeader();
    recorder.run(1, new Flood(HOST, 90_000));
    assertThat(targets()).containsExactly(HOST);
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
  @ExpectedToFail(
      value = "C-4202: narrowing clears every measure's peak, and keeps its values",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "C-4203: a window's mean is given with the bounds of a peak",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "C-4203: a filtered query is taken to measure its whole target",
      withExceptions = AssertionError.class)
  void aPeakHoldsBothVectorsUnderARuleForEach() {
    assertThePeakAllowsTwoVectorsUnderRulesFor(53, 1900);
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
  @ExpectedToFail(
      value = "C-4204: a new leader reads further back than the incidents that it loads",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "C-4205: an unlisted host explains a threshold's worth for its whole hold-down",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "C-4206: a backlog's ended alert is forgotten before the recorder has read it",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "C-4207: the epochs before the one that fired the alert are no attack",
      withExceptions = AssertionError.class)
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
