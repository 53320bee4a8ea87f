package org.highwater.core.plan;

import java.util.List;
import org.highwater.core.list.ColumnValue;

/**
 * A column's least value in an earlier version of a prefix list. A label that has left the list
 * keeps its last limit while a window holds its traffic, so that window is counted as finely as
 * before. Switches are sent this, since they do not keep earlier versions.
 *
 * @param lastEpoch the last in which that version was in force
 * @param lastQuery the highest number of a window by this column that had begun by then. Later
 *     queries hold none of that version's traffic, so their windows do not depend on older ones
 * @param exemptEntries the plan's entries whose queries were edited to use the column only after
 *     that epoch. Their windows begin after it
 */
public record FormerLimit(
    String column, ColumnValue least, long lastEpoch, long lastQuery, List<Long> exemptEntries) {}
