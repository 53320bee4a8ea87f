package org.highwater.lab.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;

/** The prefix lists that were saved, by the epochs that they were promised for. */
@FunctionalInterface
public interface ListHistory {
  ListHistory NONE =
      (name, epoch) -> {
        throw new IllegalArgumentException("the oracle was not given the prefix list " + name);
      };

  Map<Prefix, String> entries(String name, long epoch);

  /** By label: a number, or a rate in the form {@code 2.5 Gbps}. */
  default Map<String, String> column(String name, String column, long epoch) {
    throw new IllegalArgumentException("the oracle was not given the column " + column);
  }

  /** Each list as the body of the PUT that saved it. */
  record OfBodies(BiFunction<String, Long, JsonNode> byNameAndEpoch) implements ListHistory {

    @Override
    public Map<Prefix, String> entries(String name, long epoch) {
      Map<Prefix, String> entries = new HashMap<>();
      for (var entry : byNameAndEpoch.apply(name, epoch).path("entries").properties()) {
        entries.put(Prefixes.parse(entry.getKey()).orElseThrow(), entry.getValue().asText());
      }
      return entries;
    }

    @Override
    public Map<String, String> column(String name, String column, long epoch) {
      return byNameAndEpoch.apply(name, epoch).path("columns").path(column).properties().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().asText()));
    }
  }
}
