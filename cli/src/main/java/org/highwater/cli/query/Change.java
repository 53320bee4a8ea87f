package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.client.SavedQuery;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to leave exactly the wanted query standing under one name. Its steps are ordered so
 * that, wherever they are interrupted, applying again finishes the job.
 *
 * @param wanted null if none should be left
 * @param keptId a standing query that is already as wanted; null if there is none
 */
record Change(@Nullable Query wanted, @Nullable String keptId, List<String> staleIds) {
  /** The guarantees allow clocks to differ by this much. */
  private static final long CLOCK_MARGIN_MS = 250;

  static Change of(@Nullable Query wanted, List<JsonNode> standing) {
    String keptId = null;
    List<String> staleIds = new ArrayList<>();
    for (JsonNode query : standing) {
      if (keptId == null && QueryJson.parse(query.path("query")).equals(wanted)) {
        keptId = query.path("id").asText();
      } else {
        staleIds.add(query.path("id").asText());
      }
    }
    return new Change(wanted, keptId, staleIds);
  }

  boolean isNeeded() {
    return keptId == null || !staleIds.isEmpty();
  }

  String action() {
    if (wanted == null) {
      return "cancel";
    }
    return !staleIds.isEmpty() ? "replace" : keptId == null ? "add" : "keep";
  }

  /** Returns the id of the query that now stands; null if none does. */
  @Nullable String carryOut(HighwaterClient client) {
    if (wanted == null) {
      staleIds.forEach(client::cancel);
      return null;
    }
    SavedQuery successor = keptId == null ? client.submit(wanted) : client.query(keptId);
    if (!staleIds.isEmpty()) {
      moveAlertRules(client, successor.id());
      awaitEpoch(client, successor.firstEpoch() - 1);
      staleIds.forEach(client::cancel);
    }
    return successor.id();
  }

  /** Rules end with their query, and editing a threshold must not switch an alert off. */
  private void moveAlertRules(HighwaterClient client, String successor) {
    for (JsonNode rule : client.call(Request.get("/v1/alerts/rules")).path("rules")) {
      if (staleIds.contains(rule.path("query").asText())
          && rule.path("state").asText().equals("standing")) {
        ObjectNode copy = rule.deepCopy();
        copy.retain("destination", "on_keys", "on_degraded", "for_epochs", "hold_down_epochs");
        client.call(Request.post("/v1/alerts/rules", copy.put("query", successor)));
      }
    }
  }

  /**
   * A cancelled query still answers the open epoch, which must be the one before its successor's.
   */
  private static void awaitEpoch(HighwaterClient client, long epoch) {
    long nowMs = client.call(Request.get("/v1/status")).path("time_ms").asLong();
    try {
      TimeUnit.MILLISECONDS.sleep(Epochs.startMs(epoch) + CLOCK_MARGIN_MS - nowMs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted");
    }
  }
}
