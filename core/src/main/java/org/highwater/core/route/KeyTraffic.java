package org.highwater.core.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.highwater.core.json.FilterJson;
import org.highwater.core.json.Prefixes;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;

/**
 * Describes the traffic that a query counts under one key, as a filter in JSON: the query's own,
 * narrowed to the key's values. It copies the fields that it does not know, so that a {@link
 * RouteAction} sees them and refuses.
 */
public final class KeyTraffic {
  /** Every alert carries a description, so one is bounded. It holds about 40 IPv4 prefixes. */
  public static final int MAX_BYTES = 1024;

  private final Query query;
  private final ObjectNode shared;

  public KeyTraffic(Query query) {
    this.query = query;
    shared = FilterJson.write(query.filter());
    for (ListCondition condition : query.effectiveFilter().lists()) {
      String address = condition.field().label();
      if (shared.path(address).path(0).asText().equals("@" + condition.list())) {
        shared.remove(address);
      }
      if (isImplied(condition.part())) {
        shared.remove(condition.part().toString());
      } else {
        shared.withArrayProperty(condition.part().toString());
      }
    }
    dropImpliedNegations();
    query.key().stream()
        .filter(part -> !isImplied(part))
        .forEach(part -> shared.putArray(fieldOf(part)));
  }

  /** A key with a whole address was listed only if that address is not left out. */
  private void dropImpliedNegations() {
    if (shared.get("not") instanceof ObjectNode not) {
      for (Field address : List.of(Field.SRC_IP, Field.DST_IP)) {
        not.properties()
            .removeIf(each -> isWhole(address) && each.getKey().startsWith(address.label()));
      }
      if (not.isEmpty()) {
        shared.remove("not");
      }
    }
  }

  /** What all keys have in common. The key's own fields are there, without values. */
  ObjectNode ofAnyKey() {
    return shared.deepCopy();
  }

  /**
   * @param values of a key that the query listed, one for each part
   */
  public ObjectNode of(List<String> values) {
    ObjectNode traffic = shared.objectNode().setAll(shared);
    for (int i = 0; i < values.size(); i++) {
      KeyPart part = query.key().get(i);
      if (isImplied(part)) {
        continue;
      }
      ArrayNode field = traffic.putArray(fieldOf(part));
      if (part.isLabel()) {
        field.add(values.get(i));
      } else if (part.field().isAddress()) {
        countedIn(
                Prefixes.parse(values.get(i)).orElseThrow(), query.filter().prefixes(part.field()))
            .forEach(prefix -> field.add(prefix.toString()));
      } else {
        field.add(Long.parseLong(values.get(i)));
      }
    }
    return traffic;
  }

  /**
   * Whether two descriptions may have traffic in common: no field's values tell them apart. An
   * empty text describes no traffic.
   */
  public static boolean mayOverlap(String one, String other) {
    if (one.isEmpty() || other.isEmpty()) {
      return false;
    }
    JsonNode others = QueryJson.readTree(other.getBytes(UTF_8));
    return QueryJson.readTree(one.getBytes(UTF_8))
        .propertyStream()
        .noneMatch(field -> areDisjoint(field.getValue(), others.path(field.getKey())));
  }

  private static boolean areDisjoint(JsonNode values, JsonNode others) {
    return values.has(0)
        && others.has(0)
        && values
            .valueStream()
            .allMatch(one -> others.valueStream().allMatch(it -> differ(one, it)));
  }

  /** Keys have only numbers and prefixes, so a filter's ranges are not compared. */
  private static boolean differ(JsonNode value, JsonNode other) {
    if (value.isNumber() && other.isNumber()) {
      return value.asLong() != other.asLong();
    }
    Prefix prefix = Prefixes.parse(value.asText()).orElse(null);
    Prefix second = Prefixes.parse(other.asText()).orElse(null);
    return prefix != null && second != null && !prefix.covers(second) && !second.covers(prefix);
  }

  /** The parts of a key's prefix that pass a filter with these prefixes. */
  public static List<Prefix> countedIn(Prefix key, List<Prefix> passing) {
    return passing.isEmpty() || passing.stream().anyMatch(prefix -> prefix.covers(key))
        ? List.of(key)
        : passing.stream().filter(key::covers).toList();
  }

  /** A key with a whole address has one label, and was listed only if that label passes. */
  private boolean isImplied(KeyPart label) {
    return label.isLabel() && isWhole(label.field());
  }

  private boolean isWhole(Field address) {
    return query.key().stream()
        .anyMatch(
            part ->
                part.field() == address
                    && part.shortest(false) == 32
                    && part.shortest(true) == 128);
  }

  private static String fieldOf(KeyPart part) {
    return part.isLabel() ? part.toString() : part.field().label();
  }
}
