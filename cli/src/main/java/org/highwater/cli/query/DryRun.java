package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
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
   * @throws CommandException if the next change would be refused
   */
  void rehearse(Change change) {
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
      if (isOverQuota || !(verdict.equals("fits") || verdict.equals("over_quota"))) {
        throw new CommandException(
            ExitCodes.REFUSED,
            explained.path("detail").asText("the changes before it use up the quota"));
      }
      queries += kept == null ? 1 : 0;
      share += addedShare;
    }
    queries -= change.stale().size();
    share -= change.stale().stream().mapToDouble(DryRun::shareOf).sum();
  }

  private static double shareOf(JsonNode query) {
    return query.path("quota_share").asDouble();
  }
}
