package org.highwater.coordinator.log.disk;

import org.highwater.coordinator.log.recovery.Position;
import org.highwater.coordinator.log.recovery.RaftMembers;

/** What a disk holds. A damaged one counts as empty. */
public record Contents(long era, long term, Position last, RaftMembers roster) {
  public static final Contents EMPTY = new Contents(0, 0, Position.NONE, RaftMembers.NONE);
}
