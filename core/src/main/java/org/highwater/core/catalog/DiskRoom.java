package org.highwater.core.catalog;

/**
 * What a disk still has room for. Nothing is dropped within its retention, so a disk that fills
 * stops taking things, the least needed first. What is left at the last stage is kept for the log's
 * ticks and snapshots, by which answers expire and give their room back.
 */
public enum DiskRoom {
  AMPLE,
  NO_NEW_QUERIES,
  NO_REVISIONS,
  NO_ANSWERS;

  /** Twice the store's unflushed rows (64 MB) and the log between two snapshots (64 MB). */
  private static final long RESERVE_BYTES = 256L << 20;

  /** A disk of under 1 GB keeps a quarter of itself in reserve. */
  public static DiskRoom of(long freeBytes, long totalBytes) {
    long reserve = Math.min(RESERVE_BYTES, totalBytes / 4);
    if (freeBytes < reserve) {
      return NO_ANSWERS;
    } else if (freeBytes < reserve + reserve / 4) {
      return NO_REVISIONS;
    }
    return freeBytes < reserve + reserve / 2 ? NO_NEW_QUERIES : AMPLE;
  }

  public boolean takesRevisions() {
    return compareTo(NO_REVISIONS) < 0;
  }
}
