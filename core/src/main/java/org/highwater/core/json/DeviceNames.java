package org.highwater.core.json;

import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a filter name switches. Names are replaced by ids as a query is read, so renaming a switch
 * later changes no query.
 */
@FunctionalInterface
public interface DeviceNames {
  /** What a switch can be called. It has a letter, so that it cannot pass for ids. */
  String NAME = "(?=.*[A-Za-z])[A-Za-z0-9][A-Za-z0-9_.:/-]{0,63}";

  /** For reading a query without a cluster. */
  DeviceNames NONE = name -> Optional.empty();

  Optional<Integer> idOf(String name);

  /**
   * @param byId called at the first look-up, if there is one
   */
  static DeviceNames of(Supplier<Map<Integer, String>> byId) {
    return new DeviceNames() {
      private @Nullable Map<String, Integer> ids;

      @Override
      public Optional<Integer> idOf(String name) {
        if (ids == null) {
          ids =
              byId.get().entrySet().stream()
                  .collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));
        }
        return Optional.ofNullable(ids.get(name));
      }
    };
  }
}
