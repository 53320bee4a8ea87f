package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.HashSet;
import java.util.Set;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.HighwaterClient;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.QueryRequest;

/**
 * Foretells which of a series of changes would be refused. Admission assesses each beside the
 * queries that stand now, and the quota is added up here over the changes before it.
 */
final class DryRun {
  private final HighwaterClient client;
  private final int maxQueries;
  private final double maxShare;

  /** The budgets in which the changes so far free room, which admission cannot see yet. */
  private final Set<String> eased = new HashSet<>();

  private int queries;
  private double share;

  /**
   * @param caller the reply to {@code GET /v1/me}
   */
  DryRun(HighwaterClient client, JsonNode caller) {
    this.client = client;
    maxQueries = caller.path("max_queries").asInt(Integer.MAX_VALUE);
    maxShare = caller.path("max_share").asDouble(Double.POSITIVE_INFINITY);
    queries = caller.at("/usage/queries").asInt();
    share = caller.at("/usage/share").asDouble();
  }

  /**
   * Returns false if the next change fits only if those before it free enough room.
   *
   * @throws CommandException if it would be refused
   */
  boolean rehearse(Change change) {
    boolean fits = true;
    QueryRequest wanted = change.wanted();
    JsonNode kept = change.kept();
    if (wanted != null && (kept == null || change.isEdit())) {
      JsonNode explained =
          kept == null
              ? client.explain(wanted)
              : client.explainEdit(kept.path("id").asText(), QueryJson.patchTo(wanted));
      String verdict = explained.path("verdict").asText();
      double addedShare = shareOf(explained) - (kept == null ? 0 : shareOf(kept));
      boolean isOverQuota =
          (kept == null && queries >= maxQueries)
              || (addedShare > 0 && share + addedShare > maxShare);
      fits = verdict.equals("fits") || verdict.equals("over_quota");
      if (isOverQuota || !(fits || eased.contains(explained.path("budget").asText()))) {
        throw new CommandException(
            ExitCodes.REFUSED,
            explained.path("detail").asText("the changes before it use up the quota"));
      }
      queries += kept == null ? 1 : 0;
      share += addedShare;
      if (kept != null) {
        noteEased(kept, explained);
      }
      change.stale().forEach(old -> noteEased(old, explained));
    } else {
      change.stale().forEach(old -> noteEased(old, MissingNode.getInstance()));
    }
    queries -= change.stale().size();
    share -= change.stale().stream().mapToDouble(DryRun::shareOf).sum();
    return fits;
  }

  private void noteEased(JsonNode before, JsonNode after) {
    before
        .path("cost")
        .forEachEntry(
            (budget, cost) -> {
              if (cost.asDouble() > after.path("cost").path(budget).asDouble()) {
                eased.add(budget);
              }
            });
  }

  private static double shareOf(JsonNode query) {
    return query.path("quota_share").asDouble();
  }
}
