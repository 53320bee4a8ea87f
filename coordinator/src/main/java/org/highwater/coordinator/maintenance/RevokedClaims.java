package org.highwater.coordinator.maintenance;

import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.highwater.admission.decision.Admission;
import org.highwater.admission.decision.Proposal;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Command;
import org.highwater.state.model.StoredQuery;

/**
 * Takes back the room that a stolen key's false traffic has taken. An envelope grows with the
 * traffic that switches claim, and never shrinks. So only once a certificate is revoked under which
 * a switch made implausible claims, each query whose envelope has grown far beyond the remaining
 * switches' traffic gets a new version, which is priced afresh. The query itself is unchanged, so
 * its window goes on. It keeps at least the envelope that it was admitted with.
 *
 * <p>Every coordinator notes those certificates, so that a new leader carries on. This class is not
 * thread-safe.
 */
public final class RevokedClaims {
  /** By then the revoked switch has left admission's snapshot. */
  private static final int FIRST_LOOK_EPOCHS = 2;

  /** Long enough for thousands of queries, and for an election. */
  private static final int LAST_LOOK_EPOCHS = 60;

  private static final int MOST_EDITS_AN_EPOCH = 100;

  /** An ordinary storm triples the traffic, and the envelopes that it raised are let be. */
  private static final double FAR_FACTOR = 4;

  private final ClusterState state;
  private final Admission admission;
  private final Fleet fleet;

  /** The serial numbers of unrevoked certificates under which implausible claims were made. */
  private final Set<BigInteger> suspect = new HashSet<>();

  private long revokedInEpoch = Long.MIN_VALUE;
  private long planVersionThen;

  public RevokedClaims(ClusterState state, Admission admission, Fleet fleet) {
    this.fleet = fleet;
    this.state = state;
    this.admission = admission;
  }

  /** Call it in each epoch, once the log has been replayed. */
  public void follow(long epoch) {
    Catalog catalog = state.catalog();
    admission.implausible().keySet().forEach(id -> fleet.certificateOf(id).ifPresent(suspect::add));
    if (suspect.removeAll(catalog.revokedSerials())) {
      revokedInEpoch = epoch;
      planVersionThen = catalog.plan().version();
    }
  }

  /** The edits for the leader to propose. One that is lost is due again in the next epoch. */
  public List<Command.Builder> dueEdits(long epoch) {
    if (epoch < revokedInEpoch + FIRST_LOOK_EPOCHS
        || epoch > revokedInEpoch + LAST_LOOK_EPOCHS
        || !admission.hasSnapshot()) {
      return List.of();
    }
    Catalog catalog = state.catalog();
    return catalog.plan().standing().stream()
        .filter(planned -> planned.addedVersion() <= planVersionThen)
        .flatMap(planned -> state.queries().find(planned.number()).stream())
        .filter(stored -> !stored.hasPendingEdit() && stored.newest().hasGrown())
        .flatMap(stored -> renewal(stored, catalog).stream())
        .limit(MOST_EDITS_AN_EPOCH)
        .toList();
  }

  private Optional<Command.Builder> renewal(StoredQuery stored, Catalog catalog) {
    PlannedQuery present = stored.planned();
    Proposal same =
        new Proposal(
            present.query(),
            OptionalLong.of(stored.number()),
            Double.POSITIVE_INFINITY,
            stored.newest().firstEnvelope());
    return admission.assess(same, catalog) instanceof Verdict.Admitted fresh
            && isFarAbove(present.envelope(), fresh.envelope())
        ? Optional.of(
            LeaderEdits.of(stored, present.query(), fresh, stored.newest().receipt().getShare()))
        : Optional.empty();
  }

  private static boolean isFarAbove(Envelope grown, Envelope fresh) {
    return grown.total() > FAR_FACTOR * fresh.total()
        || grown.busiestSwitch() > FAR_FACTOR * fresh.busiestSwitch();
  }
}
