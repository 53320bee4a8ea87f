/**
 * Decodes packed frames into rows, and sorts and totals them ahead of the merge. Frames are the
 * truth, and rows are a cache of them. {@code EpochRows} has a {@code MeasurementRows} for each
 * measurement, which has {@code Partition}s, which have a {@code SortedLane} for each shape of row.
 */
package org.highwater.aggregation.rows;
