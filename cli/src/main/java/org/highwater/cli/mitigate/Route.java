package org.highwater.cli.mitigate;

import java.util.List;

/**
 * What identifies a blackhole route or a Flowspec rule, in the words of {@code gobgp global rib}.
 *
 * @param family such as {@code ipv4} or {@code ipv6-flowspec}
 * @param words what follows {@code del}
 */
record Route(String family, List<String> words) {
  @Override
  public String toString() {
    return String.join(" ", words);
  }
}
