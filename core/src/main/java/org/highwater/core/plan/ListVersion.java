package org.highwater.core.plan;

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
 */
public record ListVersion(
    long id,
    String name,
    int number,
    long firstEpoch,
    long lastEpoch,
    int bytes,
    @Nullable PrefixList content) {
  /**
   * Added to the first epoch of a version while it waits for the switches. No clock reaches that,
   * and the versions that wait keep their order.
   */
  public static final long PENDING = 1L << 40;

  /** Whether it is still being sent, while the version before it stays in force. */
  public boolean isPending() {
    return firstEpoch >= PENDING;
  }

  public ListVersion startingWith(long epoch) {
    return new ListVersion(id, name, number, epoch, lastEpoch, bytes, content);
  }

  public boolean isActiveIn(long epoch) {
    return firstEpoch <= epoch && epoch <= lastEpoch;
  }

  public boolean isStanding() {
    return lastEpoch == PlannedQuery.STANDING;
  }

  public ListVersion endingWith(long epoch) {
    return new ListVersion(id, name, number, firstEpoch, epoch, bytes, content);
  }

  public ListVersion withContent(PrefixList list) {
    return new ListVersion(id, name, number, firstEpoch, lastEpoch, bytes, list);
  }
}
