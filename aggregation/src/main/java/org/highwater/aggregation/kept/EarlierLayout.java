package org.highwater.aggregation.kept;

import java.util.HashSet;
import java.util.Set;
import org.highwater.wire.message.MergeRequest;

/**
 * Divides a revision's work as the epoch's first merge divided it. Each partition then has the same
 * buckets and the same reducer, so the {@link KeptCounts} serve.
 */
public final class EarlierLayout {
  private EarlierLayout() {}

  /** Call it once the revision has its participants and its queries. It may change nothing. */
  public static void copy(MergeRequest first, MergeRequest.Builder revision) {
    Set<Long> queries = new HashSet<>(revision.getQueriesList());
    if (!revision.getExtension()
        && first.getParticipantsList().equals(revision.getParticipantsList())
        && queries.containsAll(first.getQueriesList())) {
      revision.clearWeights().addAllWeights(first.getWeightsList());
      revision.clearGuesses().addAllGuesses(first.getGuessesList());
    }
  }
}
