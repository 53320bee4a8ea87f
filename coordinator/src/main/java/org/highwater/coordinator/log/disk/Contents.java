package org.highwater.coordinator.log.disk;

import org.highwater.coordinator.log.recovery.Position;
import org.highwater.coordinator.log.recovery.Roster;

/** What a disk holds. A damaged one counts as empty. */
public record Contents(long era, long term, Position last, Roster roster) {
  public static final Contents EMPTY = new Contents(0, 0, Position.NONE, Roster.NONE);
}
