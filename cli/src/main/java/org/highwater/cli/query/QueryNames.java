package org.highwater.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.query.QueryIds;

/**
 * Lets people call a standing query by its name, wherever an id is wanted. A name means the
 * caller's own query, or else that of the owner who had the name first.
 */
public final class QueryNames {
  private QueryNames() {}

  public static String idOf(HighwaterClient client, String idOrName) {
    if (QueryIds.number(idOrName).isPresent()) {
      return idOrName;
    }
    List<JsonNode> named =
        client
            .call(Request.get("/v1/queries?state=standing"))
            .path("queries")
            .valueStream()
            .filter(query -> query.path("name").asText().equals(idOrName))
            .toList();
    List<String> ids = idsWith(named, "public_name", idOrName);
    if (ids.size() < named.size()) {
      List<String> own =
          idsWith(named, "owner", client.call(Request.get("/v1/me")).path("owner").asText());
      ids = own.isEmpty() ? ids : own;
    }
    if (ids.isEmpty()) {
      throw new CommandException(ExitCodes.NOT_FOUND, "no standing query is named " + idOrName);
    }
    if (ids.size() > 1) {
      throw QuerySources.malformed(idOrName + " could be any of " + String.join(", ", ids));
    }
    return ids.get(0);
  }

  /**
   * For a change. A name passes to another owner's query when the caller's is cancelled or renamed,
   * so a repeated command would otherwise change that one.
   */
  static String idToChange(HighwaterClient client, String idOrName) {
    String id = idOf(client, idOrName);
    if (id.equals(idOrName)) {
      return id;
    }
    JsonNode owner = client.query(id).json().path("owner");
    JsonNode caller = client.call(Request.get("/v1/me"));
    // The coordinator refuses anybody else, and audits the attempt.
    if (caller.path("role").asText().equals("administrator")
        && !owner.equals(caller.path("owner"))) {
      throw new CommandException(
          ExitCodes.DENIED,
          "you have no query named %s; to change %s's, give its id, %s"
              .formatted(idOrName, owner.asText(), id));
    }
    return id;
  }

  private static List<String> idsWith(List<JsonNode> queries, String field, String value) {
    return queries.stream()
        .filter(query -> query.path(field).asText().equals(value))
        .map(query -> query.path("id").asText())
        .toList();
  }
}
