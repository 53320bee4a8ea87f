package org.highwater.traffic.decode;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The interfaces by which traffic enters the network. What comes in by another is in transit. */
public final class EdgeInterfaces {
  public static final EdgeInterfaces ALL = new EdgeInterfaces(Set.of());

  private final Set<String> names;
  private final boolean isAll;
  private final boolean hasNames;
  private final LongSet numbers = new LongOpenHashSet();
  private final LongSet core;

  public EdgeInterfaces(Collection<String> names) {
    this(names, Set.of());
  }

  /**
   * @param names numbers or, for pcapng, names; none means that every interface is at the edge
   * @param core ifIndexes that the operator has stated not to be at the edge
   */
  public EdgeInterfaces(Collection<String> names, Collection<Long> core) {
    this.core = new LongOpenHashSet(core);
    this.names = Set.copyOf(names);
    isAll = names.isEmpty();
    List<String> numeric = names.stream().filter(name -> name.matches("[0-9]{1,10}")).toList();
    numeric.forEach(name -> numbers.add(Long.parseLong(name)));
    hasNames = numeric.size() < this.names.size();
  }

  public boolean isAll() {
    return isAll;
  }

  public boolean hasNames() {
    return hasNames;
  }

  public boolean contains(long number) {
    return isAll || numbers.contains(number);
  }

  /** Whether the operator has said that this interface is not at the edge. The number 0 is none. */
  public boolean isInCore(long number) {
    return number != 0 && !contains(number) && core.contains(number);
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
