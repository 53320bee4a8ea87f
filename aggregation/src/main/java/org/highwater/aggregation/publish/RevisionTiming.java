package org.highwater.aggregation.publish;

import java.util.BitSet;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;

/** Decides when a revision that is owed has waited long enough for more reports. */
public final class RevisionTiming {
  /**
   * Late switches tend to come together, so a revision waits this long for more of them. Chosen by
   * judgement, as a tenth of the 10 s in which it is due.
   */
  private static final int REVISION_DELAY_MS = 1_000;

  /** There are only a few slow switches, and each is to be in a revision within a second. */
  private static final int SLOW_REVISION_DELAY_MS = TimeBudget.PAUSE_TOLERANCE_MS;

  /**
   * An extension has a wider bound than a merge of all reports. So it waits until none has come for
   * this long, which leaves time for a close and its own merge within the 10 s.
   */
  private static final int EXTENSION_DELAY_MS = Epochs.REVISION_MS / 2;

  /** A switch that can spare a twentieth of its uplink sends a full report again in this time. */
  private static final int RESEND_MS = 120_000;

  /**
   * A large epoch's revision begins no nearer to a close, since its messages would hold up the
   * first answers'. It takes up to 1.3 s across sites, and the rows are then sorted.
   */
  private static final int LARGE_REVISION_MS = 1_700;

  /** How long one epoch has waited. */
  static final class Wait {
    private long revisableSinceMs = Long.MAX_VALUE;

    /** How many switches the view had whole when last seen, and since when. */
    private int available;

    private long availableSinceMs;

    /**
     * How many it had when some were found to have missed an edit. Adding those takes many merges,
     * and they have had their wait.
     */
    private int availableAtMissedEdit;

    /** A merge of the epoch has begun. */
    void end() {
      revisableSinceMs = Long.MAX_VALUE;
    }
  }

  private final PeerMesh mesh;
  private final ReportLocations locations;
  private final EpochWatermark watermark;
  private final ExpectedSwitches expected;
  private final OwedReports owedReports;
  private final UnfinishedEpochs unfinished;

  /** What the last revision of a large epoch took. */
  private long largeRevisionMs = Long.MAX_VALUE;

  public RevisionTiming(
      PeerMesh mesh,
      ReportLocations locations,
      EpochWatermark watermark,
      ExpectedSwitches expected,
      OwedReports owedReports,
      UnfinishedEpochs unfinished) {
    this.mesh = mesh;
    this.locations = locations;
    this.watermark = watermark;
    this.expected = expected;
    this.owedReports = owedReports;
    this.unfinished = unfinished;
  }

  /**
   * Call it at each look at an epoch that has all its answers, whether or not a revision is owed.
   *
   * @param available the switches that the view has whole
   */
  boolean isDue(
      long epoch, Wait wait, OwedRevision owed, BitSet available, Catalog catalog, long now) {
    if (wait.available != available.cardinality()) {
      wait.available = available.cardinality();
      wait.availableSinceMs = now;
    }
    wait.revisableSinceMs =
        owed.queries().isEmpty() ? Long.MAX_VALUE : Math.min(wait.revisableSinceMs, now);
    if (owed.trigger() == Trigger.MISSED_EDIT) {
      wait.availableAtMissedEdit = wait.available;
    }
    boolean hasWaited =
        owed.trigger() == Trigger.EXTENSION
            ? !awaitsContributors(epoch, wait, catalog, available, now)
                && Math.min(now - wait.availableSinceMs, mesh.sinceOutageMs())
                    >= extensionDelayMs(catalog, owed.reports().switches())
            : now - wait.revisableSinceMs >= revisionDelayMs(epoch, catalog)
                || wait.available == wait.availableAtMissedEdit
                || DeviceSet.copyOf(available).containsAll(catalog.enrolled());
    return hasWaited
        && !awaitsMoreOfABacklog(epoch, wait, owed, available, catalog, now)
        && hasTimeBeforeTheClose(epoch);
  }

  /**
   * Only one or two costly revisions fit between two closes, and a lagging switch needs one of
   * them. So one that has no deadline waits for the reports that are known to be coming, for as
   * long as its epoch was old. One narrow uplink then costs an epoch a revision each time that its
   * age doubles. A window's revision does not wait, since those of later epochs wait for it.
   */
  private boolean awaitsMoreOfABacklog(
      long epoch, Wait wait, OwedRevision owed, BitSet available, Catalog catalog, long now) {
    if (epoch < unfinished.firstSafe()
        || !locations.isCostlyToCopy(epoch, mesh.view().members())
        || !hasNoDeadline(epoch, wait, available, now)
        || owed.queries().stream().anyMatch(each -> each.query().hasWindow())) {
      return false;
    }
    BitSet lacking = catalog.enrolled().toBitSet();
    lacking.andNot(available);
    return owedReports.isComing(epoch, lacking)
        && now - wait.revisableSinceMs < sinceCloseMs(epoch) / 2;
  }

  /**
   * Whether the reports that a revision would add were promised none in time. Those of a switch
   * that waits for exports may have been, and such a switch does not keep up.
   */
  private boolean hasNoDeadline(long epoch, Wait wait, BitSet available, long now) {
    if (epoch < unfinished.firstRecent()) {
      return true;
    }
    BitSet added = (BitSet) available.clone();
    added.andNot(watermark.review(epoch).inAll());
    added.andNot(expected.keepingUp());
    // They may have come during the last revision, before they were seen.
    long seenMs =
        Math.min(sinceCloseMs(epoch), mesh.sinceOutageMs()) - (now - wait.revisableSinceMs);
    return added.isEmpty() && seenMs > Epochs.LATE_REPORT_MS + Epochs.REVISION_MS;
  }

  /** Tells how long a revision took. */
  void noteDuration(long epoch, long ms) {
    largeRevisionMs = locations.isLarge(epoch) ? ms : largeRevisionMs;
  }

  /**
   * How many large epochs may be merged at once. A revision leaves the processors idle while its
   * messages travel, and a lagging switch needs one in each epoch, so one at a time never works a
   * backlog off. A second is begun only if the last one's time would end it before the close.
   */
  int mostLargeMerges() {
    return largeRevisionMs < untilCloseMs() && !watermark.isClosing(mesh.time().nowMs()) ? 2 : 1;
  }

  private boolean hasTimeBeforeTheClose(long epoch) {
    return untilCloseMs() > LARGE_REVISION_MS || !locations.isLarge(epoch);
  }

  private long untilCloseMs() {
    return -sinceCloseMs(Epochs.at(mesh.time().nowMs()));
  }

  private int revisionDelayMs(long epoch, Catalog catalog) {
    return expected.leavesOutSlowSwitches(epoch, catalog)
        ? SLOW_REVISION_DELAY_MS
        : REVISION_DELAY_MS;
  }

  /**
   * A report may only be out of reach, or wait for a link, and a late revision beats a wide one.
   * But no copies are made for a few slow switches, so their revision must not depend on an
   * aggregator that is away. So few switches seldom widen a bound by much.
   */
  private int extensionDelayMs(Catalog catalog, BitSet added) {
    boolean awaitsAggregator =
        mesh.view().members().size() < catalog.aggregators().size()
            && added.cardinality() > SlowSwitches.mostLeftOut(catalog);
    return awaitsAggregator || mesh.areLinksPaced() ? Epochs.LATE_REPORT_MS : EXTENSION_DELAY_MS;
  }

  /**
   * Whether contributors whose reports were dropped or are cut off can still bring them, which
   * spares the answers an extension. They are not waited for if the revision has a deadline, nor if
   * the epoch may be given up meanwhile.
   */
  private boolean awaitsContributors(
      long epoch, Wait wait, Catalog catalog, BitSet available, long now) {
    long cameMs = sinceCloseMs(epoch) - (now - wait.revisableSinceMs);
    if (cameMs <= Epochs.LATE_REPORT_MS || epoch < unfinished.firstSafe()) {
      return false;
    }
    BitSet lost = watermark.contributors(catalog, epoch);
    lost.andNot(available);
    if (owedReports.hasYetToBeAsked(epoch, lost)) {
      // The extension's own wait then gives them the time to be asked, and to say that they come.
      wait.availableSinceMs = now;
    }
    return (owedReports.isComing(epoch, lost) || owedReports.mayReturn(lost))
        && now - wait.availableSinceMs < RESEND_MS;
  }

  private long sinceCloseMs(long epoch) {
    return mesh.time().nowMs() - Epochs.closeMs(epoch);
  }
}
