package org.highwater.traffic.decode;

import java.util.Arrays;
import java.util.Collection;
import java.util.Set;

/** The interfaces by which traffic enters the network. What comes in by another is in transit. */
public final class EdgeInterfaces {
  public static final EdgeInterfaces ALL = new EdgeInterfaces(Set.of());

  private final Set<String> names;
  private final long[] numbers;

  /**
   * @param names numbers or, for pcapng, names; none means that every interface is at the edge
   */
  public EdgeInterfaces(Collection<String> names) {
    this.names = Set.copyOf(names);
    this.numbers =
        names.stream()
            .filter(name -> name.matches("[0-9]{1,10}"))
            .mapToLong(Long::parseLong)
            .sorted()
            .toArray();
  }

  public boolean isAll() {
    return names.isEmpty();
  }

  public boolean hasNames() {
    return numbers.length < names.size();
  }

  public boolean contains(long number) {
    return isAll() || Arrays.binarySearch(numbers, number) >= 0;
  }

  public boolean containsName(String name) {
    return isAll() || names.contains(name);
  }
}
