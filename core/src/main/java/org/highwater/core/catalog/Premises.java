package org.highwater.core.catalog;

import org.highwater.core.flow.Hashing;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;

/**
 * What an answer takes from the catalog, and a coordinator whose log is behind may have wrong. The
 * participants of a merge must have the same premises, and the log keeps an answer only if they are
 * its own. Nothing else in the catalog is compared, so new queries and envelopes delay no answer.
 */
public final class Premises {
  private Premises() {}

  /**
   * A digest of what gives one query's reports of one epoch their meaning: the plan's base, the
   * query's version, the versions of the query's prefix lists, and for a distinct count the hash
   * secret. It is never 0. The log's entries hold it, so it must not change between releases.
   */
  public static long digest(Plan plan, PlannedQuery query, long epoch) {
    long digest = Hashing.scramble(plan.baseVersion());
    if (query.query().measure().isDistinct()) {
      digest = Hashing.draw(digest, plan.secrets().inForce(epoch).version());
    }
    if (query.queryVersion() > 1) {
      digest = Hashing.draw(digest, query.queryVersion());
    }
    long lists = 0;
    for (String name : query.listNames()) {
      lists += Hashing.scramble(plan.list(name, epoch).map(ListVersion::id).orElse(-1L));
    }
    return Hashing.draw(digest, lists) | 1;
  }

  /**
   * Whether an answer's maker, by its {@link Catalog#fleetChangedMs}, knew of every change of the
   * fleet before the epoch's close, and of none in that time that the log lacks.
   */
  public static boolean knewTheFleet(long makersChangedMs, FleetChanges inLog, long epoch) {
    return makersChangedMs >= inLog.lastBeforeCloseMs(epoch)
        && (makersChangedMs <= inLog.newestMs() || makersChangedMs >= Epochs.closeMs(epoch));
  }
}
