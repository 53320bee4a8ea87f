package org.highwater.coordinator.incident;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Prefix;

/** The labels that prefixes have in a plan's newest lists. Each is looked up once. */
final class ListLabels implements AttackGrouping.Labels {
  private record Question(String list, Prefix prefix) {}

  private final Plan plan;
  private final Map<String, NavigableMap<Prefix, String>> entries = new HashMap<>();
  private final Map<Question, Set<String>> known = new HashMap<>();

  ListLabels(Plan plan) {
    this.plan = plan;
  }

  /** Keeps what it has decoded if the lists are the same. */
  ListLabels in(Plan newer) {
    known.clear();
    return newer.lists().equals(plan.lists()) ? this : new ListLabels(newer);
  }

  @Override
  public boolean overlap(String list, String label, Prefix prefix) {
    return known.computeIfAbsent(new Question(list, prefix), this::labelsOf).contains(label);
  }

  private Set<String> labelsOf(Question question) {
    NavigableMap<Prefix, String> sorted = entries.computeIfAbsent(question.list(), this::decode);
    Prefix prefix = question.prefix();
    Stream<String> inside =
        sorted.tailMap(prefix).entrySet().stream()
            .takeWhile(entry -> prefix.covers(entry.getKey()))
            .map(Map.Entry::getValue);
    Stream<String> around =
        IntStream.iterate(prefix.length(), length -> length >= 0, length -> length - 1)
            .boxed()
            .flatMap(length -> Stream.ofNullable(sorted.get(prefix.withLength(length))))
            .limit(1);
    return Stream.concat(inside, around).collect(Collectors.toSet());
  }

  private NavigableMap<Prefix, String> decode(String list) {
    NavigableMap<Prefix, String> sorted = new TreeMap<>(Prefix.WIDEST_FIRST_BY_ADDRESS);
    plan.newestList(list)
        .map(ListVersion::content)
        .map(PrefixList::entries)
        .ifPresent(sorted::putAll);
    return sorted;
  }
}
