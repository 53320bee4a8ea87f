package org.highwater.core.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.EpochSchedule.Links;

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

    assertThat(budget.schedule().cutoffMs()).isEqualTo(budget.deliveryMs());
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
    assertThat(budget.schedule().cutoffMs())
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
  void everyScheduleAddsUp(
      @ForAll @IntRange(max = TimeBudget.MAX_ROUND_TRIP_MS) int roundTripMs, @ForAll Links links) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);
    EpochSchedule schedule = budget.schedule(links);

    assertThat(schedule.lastMergeMs()).isBetween(schedule.cutoffMs(), budget.lastScanMs());
    assertThat(schedule.cutoffMs()).isLessThanOrEqualTo(budget.schedule().cutoffMs());
    assertThat(schedule.lastMergeMs()).isLessThan(schedule.lastResortMs());
  }

  @Example
  void aScheduleThatDoesNotAddUpIsRefused() {
    assertThatThrownBy(
            () -> new EpochSchedule(595, 1_205, 1_635, 2_441, 2_550, 2_710, 90, 310, 250))
        .hasMessageContaining("the last merge is on time");
  }

  /** The fallback's answers are at hand by the cutoff, so that only their commit is left. */
  @Property(seed = "1")
  void aLostLeaderOrAStallOfASecondFitsAfterTheCutoffUpToARoundTripOf100(
      @ForAll @IntRange(min = 40, max = 100) int roundTripMs) {
    TimeBudget budget = new TimeBudget(roundTripMs, 1_000_000_000);
    EpochSchedule schedule = budget.schedule();

    assertThat(schedule.fallbackMs() + schedule.mergeMs()).isLessThan(schedule.cutoffMs());
    assertThat(schedule.cutoffMs() + Math.max(1_000, budget.electionMs()) + schedule.commitMs())
        .isLessThanOrEqualTo(Epochs.DEADLINE_MS);
    assertThat(schedule.fallbackMs())
        .as("a merge has begun by the moment from which admission counts")
        .isLessThanOrEqualTo(budget.twoMergeCutoffMs());
  }

  @Example
  void aFullUplinkCanSendAWholeWindowAgainAfterALoss() {
    assertThat(TimeBudget.DEFAULT.schedule().lastMergeMs())
        .isGreaterThanOrEqualTo(TimeBudget.SEAL_MS + 2 * TimeBudget.UPLINK_WINDOW_MS);
  }

  @Example
  void anEpochOnPacedLinksStillWaitsForThePacersLastRoundTrips() {
    int roundTripMs = TimeBudget.DEFAULT.roundTripMs();
    int sentMs = TimeBudget.CLOCK_ERROR_MS + TimeBudget.SEAL_MS + TimeBudget.UPLINK_WINDOW_MS;

    assertThat(TimeBudget.DEFAULT.schedule(Links.PACED).cutoffMs())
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

    assertThat(budget.schedule().cutoffMs())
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
    assertThat(TimeBudget.DEFAULT.schedule().cutoffMs()).isEqualTo(1_770);
    assertThat(TimeBudget.DEFAULT.suspicionMs()).isEqualTo(280);
    assertThat(TimeBudget.DEFAULT.mergeCapacity(3, 8, 1) / 1_000_000).isEqualTo(148);
    assertThat(TimeBudget.DEFAULT.mergeCapacity(5, 8, 2) / 1_000_000).isEqualTo(216);
    assertThat(TimeBudget.DEFAULT.capacityOfOneMerge(5, 8, 2) / 1_000_000).isEqualTo(552);
  }
}
