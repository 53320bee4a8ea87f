package org.highwater.aggregation.publish;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.highwater.aggregation.cluster.PeerMesh;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.aggregation.store.SavedReports;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;

/**
 * Decides when all the reports of a closed epoch are copied to their standbys and written to the
 * disk. A revision needs every earlier contributor's report, so an epoch that must wait for a
 * switch must not depend on the other switches and their homes staying alive.
 *
 * <p>That costs about as much as receiving the reports did, and most epochs of a large fleet lack a
 * switch for a moment. So nothing is done while the lacking reports are about to come, or have come
 * and only await their merge. Nor is a costly epoch copied or written while the coordinators are
 * short of processors, since that would make the next epoch late too, nor is any copied while the
 * store is crowded. See journal/twins-or-lazy-copies.md, and for large epochs
 * journal/the-wait-in-three-rough-sites.md.
 */
public final class RevisionSafeguards {
  /** How soon an epoch will have all of some switches in its answers. */
  private enum Outlook {
    /** Their reports are here, or are about to come. */
    SOON,
    /** Some switch is connected, but later than it usually is. */
    DOUBTFUL,
    /** Some switch is away or far behind, or the epoch has waited for long. */
    DISTANT
  }

  /** The last sort and the combining of coupons begin within this time. */
  private static final int QUIET_BEFORE_CLOSE_MS = 400;

  private final TimeBudget budget;
  private final PeerMesh mesh;
  private final ReportStore store;
  private final ReportLocations locations;
  private final EpochWatermark watermark;
  private final OwedReports owed;
  private final ExpectedSwitches expected;

  public RevisionSafeguards(
      TimeBudget budget,
      PeerMesh mesh,
      ReportStore store,
      ReportLocations locations,
      EpochWatermark watermark,
      OwedReports owed,
      ExpectedSwitches expected) {
    this.budget = budget;
    this.mesh = mesh;
    this.store = store;
    this.locations = locations;
    this.watermark = watermark;
    this.owed = owed;
    this.expected = expected;
  }

  /** Starts the copies that are due, and writes a small epoch ahead of its first answers. */
  public void tick(Catalog catalog, SavedReports saved) {
    // Once an epoch has waited past its deadline, the next ones will most likely wait too.
    boolean lasts = false;
    for (EpochReports held : store.epochs().values()) {
      long epoch = held.epoch();
      long sinceCloseMs = sinceCloseMs(epoch);
      if (!watermark.awaitsAnswerOrSwitch(epoch) || store.isCrowded() || !hasProcessorsFor(held)) {
        continue;
      }
      lasts = lasts || (sinceCloseMs >= Epochs.DEADLINE_MS && nextEpochsWillWait(epoch, catalog));
      if (!held.toCopy().copiesAll() && (lasts || isDueForCopies(held, catalog))) {
        held.toCopy().copyAll();
      }
      if (sinceCloseMs >= 0 && sinceCloseMs < Epochs.DEADLINE_MS && mayWait(epoch, catalog)) {
        saved.saveAhead(held);
      }
    }
  }

  /**
   * The first epoch whose copies may be sent now. A large epoch's close needs the links and the
   * processors, so a backlog's copies wait for its answers, and all others wait for its merge.
   *
   * @param isMerging whether a merge of an epoch is under way, with all the switches that it needs
   */
  public long firstEpochToCopy(LongPredicate isMerging) {
    long nowMs = mesh.time().nowMs();
    long epoch = Epochs.at(nowMs + QUIET_BEFORE_CLOSE_MS) - 1;
    EpochReports held = store.epochs().get(epoch);
    if (held == null
        || held.isLight()
        || !locations.isLargeHere(epoch, /* part= */ 0.75)
        || (sinceCloseMs(epoch) >= 0 && !watermark.isClosing(nowMs))) {
      return Long.MIN_VALUE;
    }
    return isMerging.test(epoch) ? Long.MAX_VALUE : epoch;
  }

  private boolean isDueForCopies(EpochReports held, Catalog catalog) {
    long epoch = held.epoch();
    if (sinceCloseMs(epoch) < 0) {
      return false;
    }
    // After a later failure, the switches could not send their frames again by the cutoff.
    boolean isLate =
        sinceCloseMs(epoch) >= budget.copyAllMs()
            && watermark.isClosing(mesh.time().nowMs())
            && epoch == Epochs.at(mesh.time().nowMs()) - 1;
    return (isLate && held.toCopy().isQuickToCopy() && !needsTheProcessors(epoch, catalog))
        || switch (outlook(epoch, catalog, catalog.enrolled().toBitSet())) {
          case SOON -> false;
          case DOUBTFUL -> !isLate;
          case DISTANT -> true;
        };
  }

  /** Whether it is a large epoch with all its awaited switches, whose merge can still be quick. */
  private boolean needsTheProcessors(long epoch, Catalog catalog) {
    List<String> view = mesh.view().members();
    return sinceCloseMs(epoch) < budget.schedule().cutoffMs()
        && locations.isLarge(epoch)
        && expected.awaited(epoch, catalog, locations.whole(epoch, view)).isEmpty();
  }

  /**
   * A switch that is back delivers the open epoch first. So a large backlog, which takes long to
   * send and to merge, says nothing of the next epochs unless a switch is still away.
   */
  private boolean nextEpochsWillWait(long epoch, Catalog catalog) {
    BitSet enrolled = catalog.enrolled().toBitSet();
    return outlook(epoch, catalog, enrolled) != Outlook.SOON
        && (!locations.isLarge(epoch)
            || !mesh.hasMajority()
            || !without(enrolled, expected.keepingUp()).isEmpty());
  }

  /**
   * Whether the epoch is to be written, if it is held. When memory runs short, that is far cheaper
   * than having every switch send it again, so it is done for any switch that may still report.
   */
  public boolean isDueForDisk(long epoch, Catalog catalog) {
    EpochReports held = store.epochs().get(epoch);
    if (held == null || sinceCloseMs(epoch) < 0) {
      return false;
    }
    return (store.wantsFramesSaved()
            && sinceCloseMs(epoch) >= Epochs.LENGTH_MS
            && watermark.lacksAnyOf(epoch, owed.claimants()))
        || (watermark.awaitsReports(epoch) && hasProcessorsFor(held) && mayWait(epoch, catalog));
  }

  /**
   * Whether first answers that are likely to need a revision would be out before their reports'
   * copies. Only a merge's last step asks. A copy and the news of it take two trips, and the merge
   * has taken three by then, so it waits only if the copies are held up. A costly epoch's copies
   * would slow the merge, so they follow it, and nothing waits for them.
   */
  public boolean awaitsCopies(long epoch, Catalog catalog) {
    List<String> view = mesh.view().members();
    return sinceCloseMs(epoch) < budget.copyAllMs()
        && mesh.holders() > 1
        && !mesh.areLinksPaced()
        && !mesh.isOverloaded()
        && !store.isCrowded()
        && !locations.isCostlyToCopy(epoch, view)
        && mayWait(epoch, catalog)
        && view.stream().anyMatch(home -> hasFirstCopiesOnTheirWay(epoch, home, catalog));
  }

  /** They go to another site if the view has one, and else to each switch's first standby. */
  private boolean hasFirstCopiesOnTheirWay(long epoch, String home, Catalog catalog) {
    List<String> others =
        mesh.view().members().stream().filter(each -> !each.equals(home)).toList();
    List<String> elsewhere =
        others.stream().filter(each -> !catalog.siteOf(each).equals(catalog.siteOf(home))).toList();
    if (!elsewhere.isEmpty()) {
      return !locations.onlyAt(epoch, home, elsewhere).isEmpty();
    }
    return locations.onlyAt(epoch, home, others).stream()
        .mapToObj(mesh.switchHolders()::of)
        .flatMap(holders -> holders.stream().filter(each -> !each.equals(home)).limit(1))
        .anyMatch(others::contains);
  }

  /** A switch that is out of service is not likely to bring a revision. */
  private boolean mayWait(long epoch, Catalog catalog) {
    return outlook(epoch, catalog, watermark.inService()) != Outlook.SOON;
  }

  private Outlook outlook(long epoch, Catalog catalog, BitSet switches) {
    long sinceCloseMs = sinceCloseMs(epoch);
    if (sinceCloseMs >= Epochs.REVISION_MS || !mesh.hasMajority()) {
      return Outlook.DISTANT;
    }
    BitSet whole = locations.whole(epoch, mesh.view().members());
    BitSet lacking = without(switches, whole);
    if (lacking.isEmpty()) {
      return Outlook.SOON;
    } else if (!without(lacking, expected.keepingUp()).isEmpty()) {
      return Outlook.DISTANT;
    }
    // A switch that keeps up and is not awaited is known to be slow, and has until the deadline.
    if (sinceCloseMs < budget.copyAllMs()
        || (sinceCloseMs < Epochs.DEADLINE_MS
            && expected.awaited(epoch, catalog, whole).isEmpty())) {
      return Outlook.SOON;
    }
    // Peers drop an epoch that has every switch in its answers a moment before this node does.
    if (without(switches, watermark.contributors(catalog, epoch)).isEmpty()) {
      return Outlook.SOON;
    }
    return sinceCloseMs < Epochs.DEADLINE_MS ? Outlook.DOUBTFUL : Outlook.DISTANT;
  }

  private static BitSet without(BitSet switches, BitSet others) {
    BitSet rest = (BitSet) switches.clone();
    rest.andNot(others);
    return rest;
  }

  private boolean hasProcessorsFor(EpochReports held) {
    return held.isLight() || !(mesh.isShortOfProcessors() || mesh.isBehindSwitches());
  }

  private long sinceCloseMs(long epoch) {
    return mesh.time().nowMs() - Epochs.closeMs(epoch);
  }
}
