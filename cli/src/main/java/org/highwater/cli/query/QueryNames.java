package org.highwater.cli.query;

import java.util.List;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.query.QueryIds;

/** Lets people call a standing query by its name, wherever an id is wanted. */
public final class QueryNames {
  private QueryNames() {}

  public static String idOf(HighwaterClient client, String idOrName) {
    if (QueryIds.number(idOrName).isPresent()) {
      return idOrName;
    }
    List<String> ids =
        client
            .call(Request.get("/v1/queries?state=standing"))
            .path("queries")
            .valueStream()
            .filter(query -> query.path("name").asText().equals(idOrName))
            .map(query -> query.path("id").asText())
            .toList();
    if (ids.isEmpty()) {
      throw new CommandException(ExitCodes.NOT_FOUND, "no standing query is named " + idOrName);
    }
    if (ids.size() > 1) {
      throw QuerySources.malformed(idOrName + " could be any of " + String.join(", ", ids));
    }
    return ids.get(0);
  }
}
