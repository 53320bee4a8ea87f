package org.highwater.consensus.storage;

import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;

/** What a disk holds. A damaged one counts as empty. */
public record DiskContents(long history, long term, LogPosition last, RaftMembers members) {
  public static final DiskContents EMPTY =
      new DiskContents(0, 0, LogPosition.NONE, RaftMembers.NONE);
}
