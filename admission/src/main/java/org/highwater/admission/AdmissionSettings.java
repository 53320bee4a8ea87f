package org.highwater.admission;

import java.util.List;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.DiskBudget;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.Placement;
import org.highwater.core.time.TimeBudget;

/**
 * What admission assumes.
 *
 * @param headroom recent traffic is multiplied by this
 * @param expectedLoad assumed instead where it is larger
 * @param mergeReportsPerSecond what one coordinator can receive, replicate and merge
 * @param trustedSwitches are believed even if they claim far more traffic than any other
 * @param mergeThreads how many each coordinator merges on
 */
public record AdmissionSettings(
    double headroom,
    ExpectedLoad expectedLoad,
    long mergeReportsPerSecond,
    DeviceSet trustedSwitches,
    TimeBudget timeBudget,
    int mergeThreads,
    DiskBudget disk) {
  /**
   * Half of eight cores, at the 100 ns that a report costs a coordinator in all
   * (journal/sharded-merge.md).
   */
  public static final long DEFAULT_MERGE_REPORTS_PER_SECOND = 40_000_000;

  /** Traffic entering the whole network, and its busiest switch. */
  public record ExpectedLoad(double totalBitsPerSecond, double busiestBitsPerSecond) {
    public static final ExpectedLoad NONE = new ExpectedLoad(0, 0);
  }

  /** For a disk that is large enough. */
  public AdmissionSettings(
      double headroom,
      ExpectedLoad expectedLoad,
      long mergeReportsPerSecond,
      DeviceSet trustedSwitches,
      TimeBudget timeBudget,
      int mergeThreads) {
    this(
        headroom,
        expectedLoad,
        mergeReportsPerSecond,
        trustedSwitches,
        timeBudget,
        mergeThreads,
        DiskBudget.UNLIMITED);
  }

  public AdmissionSettings withDisk(DiskBudget room) {
    return new AdmissionSettings(
        headroom,
        expectedLoad,
        mergeReportsPerSecond,
        trustedSwitches,
        timeBudget,
        mergeThreads,
        room);
  }

  /** For coordinators of eight cores, on the default network. */
  public AdmissionSettings(double headroom, ExpectedLoad expectedLoad, long mergeReportsPerSecond) {
    this(headroom, expectedLoad, mergeReportsPerSecond, DeviceSet.EMPTY, TimeBudget.DEFAULT, 8);
  }

  /**
   * The most reports an epoch that may be reserved. Reservations are for the headroom, so today's
   * traffic keeps the deadline through failures in the worst order. With all of the headroom used,
   * it keeps it only through failures that come before the cutoff. All of it, with its spare
   * copies, fits the configured links.
   */
  public long reportsWithinDeadline(List<Member> members) {
    int coordinators = (int) Math.max(1, members.stream().filter(Member::aggregator).count());
    int failures = Placement.failuresTolerated(members);
    return Math.min(
        timeBudget.bookedCapacity(coordinators, mergeThreads, failures, headroom),
        timeBudget.linkCapacity(coordinators, failures));
  }

  public static AdmissionSettings withHeadroom(double headroom) {
    return new AdmissionSettings(headroom, ExpectedLoad.NONE, DEFAULT_MERGE_REPORTS_PER_SECOND);
  }
}
