package org.highwater.coordinator.route;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;

/**
 * The keys that one answer of a range lists. A steady flood moves between those keys, so a key's
 * run of answers may have epochs that list another one.
 */
public final class RangeListing {
  private final Set<Prefix> listed;
  private final Set<Prefix> parents;

  public RangeListing(Set<String> keys) {
    listed = keys.stream().map(RangeListing::parse).collect(Collectors.toSet());
    parents = listed.stream().map(RangeListing::parentOf).collect(Collectors.toSet());
  }

  /**
   * A prefix continues the run of itself, of the other half of its parent, and of any prefix around
   * it. It never continues a narrower one's, or a fading flood on one host would raise its whole
   * network.
   */
  public boolean isContinuedBy(String key) {
    Prefix prefix = parse(key);
    return parents.contains(parentOf(prefix))
        || IntStream.range(0, prefix.length())
            .mapToObj(prefix::withLength)
            .anyMatch(listed::contains);
  }

  private static Prefix parse(String key) {
    return Prefixes.parse(key).orElseThrow();
  }

  private static Prefix parentOf(Prefix prefix) {
    return prefix.withLength(prefix.length() - 1);
  }
}
