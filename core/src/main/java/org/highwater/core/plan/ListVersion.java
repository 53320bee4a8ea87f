package org.highwater.core.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.jspecify.annotations.Nullable;

/**
 * One version of a named prefix list, and the epochs that it holds for.
 *
 * @param id the plan version that added it, and so unique among all lists
 * @param number what operators see: 1 for a new list, and one more at each change
 * @param lastEpoch {@link PlannedQuery#STANDING} until the list is changed or deleted
 * @param bytes the size of its encoded content
 * @param content null in a switch's plan, since a switch fetches that separately
 * @param formerLimits those of earlier versions that are lower than its own, if a window needs them
 */
public record ListVersion(
    long id,
    String name,
    int number,
    long firstEpoch,
    long lastEpoch,
    int bytes,
    @Nullable PrefixList content,
    List<FormerLimit> formerLimits) {
  /**
   * Added to the first epoch of a version while it waits for the switches. No clock reaches that,
   * and the versions that wait keep their order.
   */
  public static final long PENDING = 1L << 40;

  public ListVersion(
      long id,
      String name,
      int number,
      long firstEpoch,
      long lastEpoch,
      int bytes,
      @Nullable PrefixList content) {
    this(id, name, number, firstEpoch, lastEpoch, bytes, content, List.of());
  }

  /** Whether it is still being sent, while the version before it stays in force. */
  public boolean isPending() {
    return firstEpoch >= PENDING;
  }

  public ListVersion startingWith(long epoch) {
    return new ListVersion(id, name, number, epoch, lastEpoch, bytes, content, formerLimits);
  }

  public boolean isActiveIn(long epoch) {
    return firstEpoch <= epoch && epoch <= lastEpoch;
  }

  public boolean isStanding() {
    return lastEpoch == PlannedQuery.STANDING;
  }

  public ListVersion endingWith(long epoch) {
    return new ListVersion(id, name, number, firstEpoch, epoch, bytes, content, formerLimits);
  }

  public ListVersion withContent(PrefixList list) {
    return new ListVersion(id, name, number, firstEpoch, lastEpoch, bytes, list, formerLimits);
  }

  /**
   * The versions of the same list that were in force before this one, newest first, each ending
   * with its true last epoch. One that was displaced before it began is left out.
   */
  public List<ListVersion> predecessorsAmong(Stream<ListVersion> held) {
    List<ListVersion> found = new ArrayList<>();
    long next = firstEpoch;
    for (ListVersion earlier :
        held.filter(each -> each.name.equals(name) && each.id < id)
            .sorted(Comparator.comparingLong(ListVersion::id).reversed())
            .toList()) {
      if (earlier.firstEpoch < next) {
        found.add(earlier.endingWith(Math.min(earlier.lastEpoch, next - 1)));
        next = earlier.firstEpoch;
      }
    }
    return found;
  }

  /**
   * A column's least value in each unit, here and in the versions that held since that epoch while
   * the query stood and used the column.
   */
  Stream<ColumnValue> leastValues(String column, long sinceEpoch, long query, long entry) {
    return Stream.concat(
        Stream.ofNullable(content).flatMap(list -> list.leastValues(column).stream()),
        formerLimits.stream()
            .filter(limit -> sinceEpoch < firstEpoch && limit.lastEpoch() >= sinceEpoch)
            .filter(limit -> limit.column().equals(column) && query <= limit.lastQuery())
            .filter(limit -> !limit.exemptEntries().contains(entry))
            .map(FormerLimit::least));
  }

  /**
   * This version with its {@link #formerLimits}. All the versions must have their contents.
   *
   * @param windows by column, the first epoch of each query with a window by it, by its number
   * @param takenUp by entry, the epoch from which an edit has had its window go by its column
   */
  public ListVersion after(
      List<ListVersion> predecessors,
      Map<String, Map<Long, Long>> windows,
      SortedMap<Long, Long> takenUp) {
    List<FormerLimit> lower = new ArrayList<>();
    for (String column : windows.keySet()) {
      List<ColumnValue> later = new ArrayList<>(requireNonNull(content).leastValues(column));
      for (ListVersion earlier : predecessors) {
        OptionalLong lastQuery =
            windows.get(column).entrySet().stream()
                .filter(window -> window.getValue() <= earlier.lastEpoch)
                .mapToLong(Map.Entry::getKey)
                .max();
        if (lastQuery.isEmpty()) {
          break;
        }
        List<Long> exempt =
            takenUp.entrySet().stream()
                .filter(entry -> entry.getValue() > earlier.lastEpoch)
                .map(Map.Entry::getKey)
                .toList();
        for (ColumnValue least : requireNonNull(earlier.content).leastValues(column)) {
          if (later.stream()
              .noneMatch(each -> each.unit() == least.unit() && each.number() <= least.number())) {
            lower.add(
                new FormerLimit(column, least, earlier.lastEpoch, lastQuery.getAsLong(), exempt));
            later.add(least);
          }
        }
      }
    }
    return new ListVersion(
        id, name, number, firstEpoch, lastEpoch, bytes, content, List.copyOf(lower));
  }
}
