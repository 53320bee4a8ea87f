package org.highwater.aggregation.kept;

import java.util.HashSet;
import java.util.Set;
import org.highwater.wire.message.MergeRequest;

/**
 * Divides a merge's work as the last one for the epoch's first answers divided it. Each partition
 * then has the same buckets and the same reducer, so the {@link KeptCounts} serve.
 */
public final class EarlierLayout {
  private EarlierLayout() {}

  /** Call it once the later merge has its participants and its queries. It may change nothing. */
  public static void copy(MergeRequest first, MergeRequest.Builder later) {
    Set<Long> queries = new HashSet<>(later.getQueriesList());
    if (!later.getExtension()
        && first.getParticipantsList().equals(later.getParticipantsList())
        && queries.containsAll(first.getQueriesList())) {
      later.clearWeights().addAllWeights(first.getWeightsList());
      later.clearGuesses().addAllGuesses(first.getGuessesList());
    }
  }
}
