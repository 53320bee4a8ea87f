package org.highwater.aggregation.rows;

/**
 * The rows that one task decoded, in pooled chunks. Each measurement has a section for its
 * declarations, and then one for each partition of its rows. Immutable, so any number of scans may
 * read it while later frames are being decoded. {@link Runs} reads it.
 */
public final class RowBatch {
  final long[][] chunks;

  /** Where each section begins, counted in words across the chunks, and where the last one ends. */
  final int[] starts;

  /** By measurement, its first section; and at the end, the number of sections. */
  final int[] firstSections;

  RowBatch(long[][] chunks, int[] starts, int[] firstSections) {
    this.chunks = chunks;
    this.starts = starts;
    this.firstSections = firstSections;
  }

  int partitions(int measurement) {
    return firstSections[measurement + 1] - firstSections[measurement] - 1;
  }

  /** The size of a measurement's rows, which is no less than their number. */
  public int words(int measurement) {
    return starts[firstSections[measurement + 1]] - starts[firstSections[measurement] + 1];
  }

  /** The size of the whole batch. */
  public int words() {
    return starts[starts.length - 1];
  }
}
