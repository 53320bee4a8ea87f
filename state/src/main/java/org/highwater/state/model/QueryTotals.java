package org.highwater.state.model;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * What the saved queries add up to, by owner and in all. It is kept up as they change, so that a
 * submission costs the log's thread no pass over every query on record. One thread changes it.
 */
public final class QueryTotals {
  private final Map<String, Map<Long, StoredQuery>> standingByOwner = new ConcurrentHashMap<>();
  private final Map<String, Map<Long, StoredQuery>> standingByName = new HashMap<>();
  private final Map<String, Long> memoryByOwner = new HashMap<>();
  private long memoryBytes;
  private long memoryWithQuotaBytes;
  private long backupBytes;

  /** Either is null if the query is new or forgotten. */
  public void replace(@Nullable StoredQuery before, @Nullable StoredQuery after) {
    if (before != null) {
      count(before, -1);
      leave(standingByName, before.name(), before);
      if (after == null || !after.isStanding()) {
        leave(standingByOwner, before.owner(), before);
      }
    }
    if (after != null) {
      count(after, 1);
      if (after.isStanding()) {
        join(standingByName, after.name(), after);
        join(standingByOwner, after.owner(), after);
      }
    }
  }

  /** Safe for any thread. */
  public QuotaUse quotaUseOf(String owner) {
    int queries = 0;
    double share = 0;
    for (StoredQuery query : standingByOwner.getOrDefault(owner, Map.of()).values()) {
      queries++;
      share += query.newest().receipt().getShare();
    }
    return new QuotaUse(queries, share);
  }

  /** As {@link PublicNames#isHeldByAnother}. */
  public boolean isNameTaken(String name, String owner) {
    return !name.isEmpty()
        && new PublicNames(standingByName.getOrDefault(name, Map.of()).values())
            .isHeldByAnother(name, owner);
  }

  public long memoryBytes() {
    return memoryBytes;
  }

  /** Of the versions that count against a quota. */
  public long memoryWithQuotaBytes() {
    return memoryWithQuotaBytes;
  }

  public long memoryBytesOf(String owner) {
    return memoryByOwner.getOrDefault(owner, 0L);
  }

  public long backupBytes() {
    return backupBytes;
  }

  private void count(StoredQuery query, int sign) {
    for (QueryVersion version : query.versions()) {
      long bytes = sign * version.memoryBytes();
      memoryBytes += bytes;
      memoryWithQuotaBytes += version.receipt().getShare() > 0 ? bytes : 0;
      memoryByOwner.merge(query.owner(), bytes, Long::sum);
    }
    memoryByOwner.remove(query.owner(), 0L);
    if (query.isStanding()) {
      query.withoutHistory().versions().forEach(each -> backupBytes += sign * each.savedBytes());
    }
  }

  private static void join(
      Map<String, Map<Long, StoredQuery>> groups, String key, StoredQuery query) {
    groups.computeIfAbsent(key, first -> new ConcurrentSkipListMap<>()).put(query.number(), query);
  }

  private static void leave(
      Map<String, Map<Long, StoredQuery>> groups, String key, StoredQuery query) {
    Map<Long, StoredQuery> group = groups.get(key);
    if (group != null && group.remove(query.number()) != null && group.isEmpty()) {
      groups.remove(key);
    }
  }
}
