package org.highwater.consensus.recovery;

/** What a log holds. A damaged one counts as empty. */
public record DiskContents(long term, LogPosition last, RaftMembers members) {
  public static final DiskContents EMPTY = new DiskContents(0, LogPosition.NONE, RaftMembers.NONE);

  /** Every log begins with a snapshot, so only an empty disk has no last entry. */
  public boolean holdsLog() {
    return !last.equals(LogPosition.NONE);
  }
}
