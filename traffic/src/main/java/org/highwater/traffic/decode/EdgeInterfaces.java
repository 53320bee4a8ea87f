package org.highwater.traffic.decode;

import java.util.Arrays;
import java.util.Collection;
import java.util.Set;

/** The interfaces by which traffic enters the network. What comes in by another is in transit. */
public final class EdgeInterfaces {
  public static final EdgeInterfaces ALL = new EdgeInterfaces(Set.of());

  private final Set<String> names;
  private final long[] numbers;
  private final Set<Long> core;

  public EdgeInterfaces(Collection<String> names) {
    this(names, Set.of());
  }

  /**
   * @param names numbers or, for pcapng, names; none means that every interface is at the edge
   * @param core ifIndexes that the operator has stated not to be at the edge
   */
  public EdgeInterfaces(Collection<String> names, Collection<Long> core) {
    this.core = Set.copyOf(core);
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

  /**
   * Whether the operator has said of this interface neither that it is at the edge, nor that it is
   * not.
   */
  public boolean omits(long number) {
    return !contains(number) && !core.contains(number);
  }
}
