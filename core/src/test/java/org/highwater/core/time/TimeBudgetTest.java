package org.highwater.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.highwater.core.plan.Budgets;

/** The inequalities between the report path's times. */
class TimeBudgetTest {
  @Property(seed = "1")
  void theMergeCapacityKeepsTheDeadlineThroughTheToleratedFailures(
      @ForAll @IntRange(max = TimeBudget.MAX_ROUND_TRIP_MS) int roundTripMs,
      @ForAll @IntRange(max = 2) int failures,
      @ForAll @IntRange(max = 6) int nonVoters,
      @ForAll @IntRange(min = 1, max = 16) int cores) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);
    int coordinators = 2 * failures + 1 + nonVoters;

    long capacity = budget.mergeCapacity(coordinators, cores, failures);

    assertThat(capacity)
        .as("a core is worth millions of reports")
        .isGreaterThan(5_000_000L * cores);
    assertThat(budget.worstWaitMs(capacity, coordinators, cores, failures))
        .isLessThanOrEqualTo(Epochs.DEADLINE_MS);
    assertThat(budget.worstWaitMs(capacity + 1_000, coordinators, cores, failures))
        .isGreaterThan(Epochs.DEADLINE_MS);
  }

  @Property(seed = "1")
  void aSwitchThatChangesHomesMakesTheCutoffUpToTheDefaultRoundTrip(
      @ForAll @IntRange(max = 40) int roundTripMs) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);

    assertThat(budget.cutoffMs()).isEqualTo(budget.deliveryMs());
  }

  @Property(seed = "1")
  void aHomeThatAnswersLateAndPausesIsNotLeft(
      @ForAll @IntRange(max = TimeBudget.MAX_ROUND_TRIP_MS) int roundTripMs) {
    assertThat(
            TimeBudget.ANSWER_MS
                + TimeBudget.HEARTBEAT_MS
                + TimeBudget.PAUSE_TOLERANCE_MS
                + roundTripMs)
        .isLessThan(new TimeBudget(roundTripMs, 1_000_000_000).homeSilenceMs());
  }

  @Property(seed = "1")
  void theTimersAreInOrder(@ForAll @IntRange(max = TimeBudget.MAX_ROUND_TRIP_MS) int roundTripMs) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);

    assertThat(budget.suspicionMs())
        .as("an acknowledgement waits for a heartbeat at each end")
        .isGreaterThan(2 * TimeBudget.HEARTBEAT_MS + roundTripMs)
        .isLessThan(TimeBudget.SILENCE_MS);
    assertThat(budget.cutoffMs())
        .as("a switch with little to send is on time even with the worst clock")
        .isGreaterThan(TimeBudget.CLOCK_ERROR_MS + TimeBudget.SEAL_MS + budget.suspicionMs())
        .isLessThan(budget.lastScanMs());
  }

  /** Admission books up to this, and the tuner thins a storm to the same figure. */
  @Property(seed = "1")
  void theBookedCapacityKeepsTheDeadlineThroughFailuresBeforeTheCutoff(
      @ForAll @IntRange(max = TimeBudget.MAX_ROUND_TRIP_MS) int roundTripMs,
      @ForAll @IntRange(max = 2) int failures,
      @ForAll @IntRange(min = 1, max = 16) int cores,
      @ForAll @IntRange(min = 1, max = 8) int headroom) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);
    int coordinators = 2 * failures + 1;

    long booked = budget.bookedCapacity(coordinators, cores, failures, headroom);

    assertThat(budget.waitAfterEarlyFailuresMs(booked, coordinators, cores, failures))
        .isLessThanOrEqualTo(Epochs.DEADLINE_MS);
    assertThat(budget.worstWaitMs(booked / headroom, coordinators, cores, failures))
        .as("the traffic without its headroom survives the worst order")
        .isLessThanOrEqualTo(Epochs.DEADLINE_MS);
  }

  @Property(seed = "1")
  void anExtendedCutoffLeavesTimeForItsMerges(
      @ForAll @IntRange(max = TimeBudget.MAX_ROUND_TRIP_MS) int roundTripMs) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);
    int cutoffMs = budget.cutoffMs();
    int secondMergeMs =
        budget.suspicionMs() + Epochs.DEADLINE_MS - budget.commitMs() - budget.lastScanMs();

    assertThat(budget.extendedCutoffMs(false)).isBetween(cutoffMs, budget.lastScanMs());
    assertThat(budget.extendedCutoffMs(true))
        .as("while another failure is tolerated, a second merge fits after an extension")
        .isBetween(cutoffMs, Math.max(cutoffMs, budget.lastScanMs() - secondMergeMs));
  }

  @Example
  void aFullUplinkCanSendAWholeWindowAgainOnceNoFailureIsLeftToTolerate() {
    assertThat(TimeBudget.DEFAULT.extendedCutoffMs(false))
        .isGreaterThanOrEqualTo(TimeBudget.SEAL_MS + 2 * TimeBudget.UPLINK_WINDOW_MS);
  }

  @Example
  void anEpochOnPacedLinksStillWaitsForThePacersLastRoundTrips() {
    int roundTripMs = TimeBudget.DEFAULT.roundTripMs();
    int sentMs = TimeBudget.CLOCK_ERROR_MS + TimeBudget.SEAL_MS + TimeBudget.UPLINK_WINDOW_MS;

    assertThat(TimeBudget.DEFAULT.pacedCutoffMs())
        .isGreaterThanOrEqualTo(sentMs + 2 * roundTripMs + roundTripMs / 2);
  }

  @Example
  void whatASwitchLeavesForAfterTheCloseFitsOneWindowOfItsUplink() {
    assertThat(Budgets.CLOSING_BYTES).isLessThan(Budgets.UPLINK_BYTES_PER_SECOND);
    assertThat(Budgets.UNACKNOWLEDGED_BYTES / Budgets.REPORT_BYTES_PER_MS)
        .as("sending the unacknowledged frames again fits the time for a failover")
        .isLessThanOrEqualTo(TimeBudget.DEFAULT.suspicionMs() + TimeBudget.DEFAULT.roundTripMs());
  }

  @Property(seed = "1")
  void aFullUplinkMakesTheCutoffUpToARoundTripOf200(@ForAll @IntRange(max = 200) int roundTripMs) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);

    assertThat(budget.cutoffMs())
        .isGreaterThanOrEqualTo(
            TimeBudget.CLOCK_ERROR_MS
                + TimeBudget.SEAL_MS
                + roundTripMs / 2
                + TimeBudget.UPLINK_WINDOW_MS);
  }

  /** Admission books by the stated round trip, before any has been measured. */
  @Property(seed = "1")
  void distanceLeavesAsMuchTimeForWorkAsTheDefaultDoes(
      @ForAll @IntRange(min = 40, max = TimeBudget.MAX_ROUND_TRIP_MS) int roundTripMs) {
    assertThat(TimeBudget.DEFAULT.following(() -> roundTripMs).mergeCapacity(5, 8, 2))
        .isEqualTo(TimeBudget.DEFAULT.mergeCapacity(5, 8, 2));
  }

  @Example
  void aMeasuredRoundTripCountsBetweenTheStatedOneAndTheLimit() {
    assertThat(TimeBudget.DEFAULT.following(() -> 5).roundTripMs()).isEqualTo(40);
    assertThat(TimeBudget.DEFAULT.following(() -> 200).suspicionMs()).isEqualTo(440);
    assertThat(TimeBudget.DEFAULT.following(() -> 900).roundTripMs()).isEqualTo(300);
  }

  @Example
  void theFiguresOfTheDocumentation() {
    assertThat(TimeBudget.DEFAULT.cutoffMs()).isEqualTo(1_770);
    assertThat(TimeBudget.DEFAULT.suspicionMs()).isEqualTo(280);
    assertThat(TimeBudget.DEFAULT.mergeCapacity(3, 8, 1) / 1_000_000).isEqualTo(148);
    assertThat(TimeBudget.DEFAULT.mergeCapacity(5, 8, 2) / 1_000_000).isEqualTo(216);
    assertThat(TimeBudget.DEFAULT.capacityOfOneMerge(5, 8, 2) / 1_000_000).isEqualTo(552);
  }
}
