package org.highwater.core.history;

/**
 * An edit of a kept query's filter. The steps before it counted other traffic.
 *
 * @param byMs from when the next filter that is on record held
 * @param formerText the last version on record before it; empty if that has the same filter, and
 *     only the versions between, which are no longer on record, may have had others
 */
public record FilterEdit(long byMs, String formerText) {
  public boolean isCertain() {
    return !formerText.isEmpty();
  }
}
