package org.highwater.coordinator.incident;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.FilterJson;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.route.KeyTraffic;
import org.jspecify.annotations.Nullable;

/**
 * What a key is about: its destination if it has one, or else its source, or else all its parts.
 *
 * @param fields as a query writes them, but without lengths
 * @param prefix null unless the one field is an address
 */
record Target(List<String> fields, List<String> values, @Nullable Prefix prefix) {
  private static final List<String> BY_PREFERENCE =
      List.of("dst_ip", "dst_ip_label", "src_ip", "src_ip_label");

  static Target of(Query query, List<?> key) {
    List<String> columns = query.key().stream().map(KeyPart::columnName).toList();
    for (String column : BY_PREFERENCE) {
      int i = columns.indexOf(column);
      if (i >= 0) {
        return of(List.of(fieldOf(query.key().get(i))), List.of(String.valueOf(key.get(i))));
      }
    }
    return of(
        query.key().stream().map(Target::fieldOf).toList(),
        key.stream().map(String::valueOf).toList());
  }

  static Target of(List<String> fields, List<String> values) {
    String field = fields.getFirst();
    return field.equals("dst_ip") || field.equals("src_ip")
        ? of(field, Prefixes.parse(values.getFirst()).orElseThrow())
        : new Target(List.copyOf(fields), List.copyOf(values), null);
  }

  static Target of(String field, Prefix prefix) {
    return new Target(
        List.of(field), List.of(isHost(prefix) ? prefix.addressText() : prefix.toString()), prefix);
  }

  private static boolean isHost(Prefix prefix) {
    return prefix.length() == (prefix.v6() ? 128 : 32);
  }

  private static String fieldOf(KeyPart part) {
    return part.isLabel() ? part.toString() : part.field().label();
  }

  /** The first field, without the name of a list. */
  String field() {
    return fields.getFirst().split("@", 2)[0];
  }

  /** The prefix list of which this is a label, if it is one. */
  Optional<String> list() {
    return Stream.of(fields.getFirst().split("@", 2)).skip(1).findFirst();
  }

  boolean isDestination() {
    return field().equals("dst_ip");
  }

  boolean covers(Target other) {
    return prefix != null
        && other.prefix != null
        && prefix.covers(other.prefix)
        && fields.equals(other.fields);
  }

  /** Whether a filter that lets some of this target's traffic through surely lets all of it. */
  boolean passesWhole(Filter filter) {
    if (prefix == null || filter.equals(Filter.ALL)) {
      return filter.equals(Filter.ALL);
    }
    ObjectNode rest = FilterJson.write(filter);
    if (isHost(prefix)) {
      rest.remove(field());
      if (rest.get("not") instanceof ObjectNode not && not.without(field()).isEmpty()) {
        rest.remove("not");
      }
    } else if ((isDestination() ? filter.dstIp() : filter.srcIp())
        .stream().anyMatch(allowed -> allowed.covers(prefix))) {
      rest.remove(field());
    }
    return rest.isEmpty();
  }

  /** The part of the filter's traffic that is this target's. */
  Filter narrow(Filter filter) {
    ObjectNode json = FilterJson.write(filter);
    for (int i = 0; i < fields.size(); i++) {
      String field = fields.get(i);
      if (prefix != null && !isHost(prefix) && json.path(field).path(0).asText().startsWith("@")) {
        // A list must be its field's only value, so every other address is ruled out instead.
        ArrayNode others = json.withObjectProperty("not").withArrayProperty(field);
        PrefixTree.allBut(prefix).forEach(other -> others.add(other.toString()));
      } else if (prefix != null) {
        ArrayNode allowed = json.putArray(field);
        KeyTraffic.countedIn(prefix, isDestination() ? filter.dstIp() : filter.srcIp())
            .forEach(part -> allowed.add(part.toString()));
        if (allowed.isEmpty()) {
          // An edit has taken the target out of the filter.
          allowed.add(values.get(i));
        }
      } else if (list().isPresent()) {
        json.putArray(field).add(values.get(i));
      } else {
        json.putArray(field).add(Long.parseLong(values.get(i)));
      }
    }
    return FilterJson.parse(json, DeviceNames.NONE);
  }
}
