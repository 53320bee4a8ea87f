package org.highwater.cli.mitigate;

import java.util.List;
import java.util.stream.Stream;

/**
 * What identifies a blackhole route or a Flowspec rule, in the words of {@code gobgp global rib}.
 *
 * @param family such as {@code ipv4} or {@code ipv6-flowspec}
 * @param words what follows {@code del}
 */
record Route(String family, List<String> words) {
  /** This Flowspec rule with another action, such as {@code discard}. Other routes have none. */
  Route then(String... action) {
    int then = words.indexOf("then");
    return then < 0
        ? this
        : new Route(
            family, Stream.concat(words.stream().limit(then + 1L), Stream.of(action)).toList());
  }

  @Override
  public String toString() {
    return String.join(" ", words);
  }
}
