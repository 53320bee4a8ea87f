package org.highwater.consensus.seats;

/** What a disk counts for in a roll call. Each becomes {@link #WHOLE} when its node catches up. */
public enum DiskCondition {
  /** It holds the log, though it may be an old copy. */
  WHOLE,
  /** It entered a new cluster in which nobody had caught up yet, so it has lost nothing. */
  NEW,
  /** It was empty or damaged, or is an old copy in the place of a later disk. */
  BLANK,
  /** Another disk has had the seat since, and may hold what this one lacks. */
  DISPLACED
}
