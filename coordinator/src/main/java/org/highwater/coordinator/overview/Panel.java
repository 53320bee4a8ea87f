package org.highwater.coordinator.overview;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import org.highwater.state.machine.QueryState;
import org.highwater.state.model.StoredQuery;

/**
 * One of the overview's queries. Each is an ordinary query, which only its idempotency key marks as
 * the overview's. So the overview has no state of its own: it is on while any of them stands.
 */
public enum Panel {
  BITS("SELECT SUM(bytes) WITHIN 0.5 KEEP 400d"),
  PACKETS("SELECT SUM(packets) WITHIN 0.5 KEEP 400d"),
  DESTINATIONS(top("dst_ip/24")),
  SOURCES(top("src_ip/16")),
  /** Most bytes are in replies, which come from a service's port. */
  SERVICES(top("proto, src_port")),
  CUSTOMERS(top("dst_ip@%s")),
  ENTRY_POINTS(top("device, in_if"));

  private final String text;

  Panel(String text) {
    this.text = text;
  }

  /**
   * The wide epsilon lets routers' samples show smaller keys than 25% would, and the series shows
   * smaller ones still. journal/overview.md has the figures.
   */
  private static String top(String key) {
    return "SELECT " + key + " BY SUM(bytes) WITHIN 0.5 LIMIT 12 KEEP 400d";
  }

  /** Its name in the API. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * @param customers the name of the prefix list that labels them
   */
  public QueryRequest request(String customers) {
    String name = "overview-" + label().replace('_', '-');
    return QueryText.parseRequest(
        text.formatted(customers) + " NAMED '" + name + "'", DeviceNames.NONE);
  }

  /** Every request for its next query has this key, so that two at once save only one. */
  public String nextKey(QueryState queries) {
    return keyPrefix() + allIn(queries).mapToLong(StoredQuery::number).max().orElse(0);
  }

  public Stream<StoredQuery> standingIn(QueryState queries) {
    return allIn(queries).filter(StoredQuery::isStanding);
  }

  public Optional<StoredQuery> firstIn(QueryState queries) {
    return standingIn(queries).findFirst();
  }

  private Stream<StoredQuery> allIn(QueryState queries) {
    String prefix = keyPrefix();
    return queries.all().stream()
        .filter(query -> query.first().receipt().getIdempotencyKey().startsWith(prefix));
  }

  private String keyPrefix() {
    return StoredQuery.OVERVIEW_KEY + label() + " ";
  }
}
