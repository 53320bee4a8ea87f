package org.highwater.core.history;

/**
 * An edit of a kept query's filter. The steps before it counted other traffic.
 *
 * @param byMs from when the next filter that is on record held
 * @param formerText the query before it; empty if its versions are no longer on record, so that
 *     their filters may have been any
 */
public record FilterEdit(long byMs, String formerText) {}
