package org.highwater.aggregation.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.catalog.Member;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.message.PeerHeartbeat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The room that a majority of the voters has on its disks. A minority with full disks holds nothing
 * up: it leaves the log, as if it had failed.
 */
public final class VotersDisks {
  private static final Logger LOG = LoggerFactory.getLogger(VotersDisks.class);
  private static final List<DiskRoom> STAGES = List.of(DiskRoom.values());

  private final String name;
  private final Map<String, DiskRoom> byMember = new HashMap<>();
  private volatile DiskRoom ofMajority = DiskRoom.AMPLE;

  private boolean othersHaveMoreRoom;

  VotersDisks(String name) {
    this.name = name;
  }

  /** Safe for any thread. */
  public DiskRoom room() {
    return ofMajority;
  }

  /**
   * Whether some other voter could lead, and each that could has more room than this one. One of
   * them should then lead, since a leader that is short of room keeps no snapshot for a follower's
   * copy.
   */
  public boolean othersHaveMoreRoom() {
    return othersHaveMoreRoom;
  }

  public void setOwn(DiskRoom room) {
    byMember.put(name, room);
  }

  void describe(PeerHeartbeat.Builder heartbeat) {
    heartbeat.setDiskRoom(STAGES.indexOf(roomOf(name)));
  }

  void hear(String peer, PeerHeartbeat heartbeat) {
    if (heartbeat.getDiskRoom() < 0 || heartbeat.getDiskRoom() >= STAGES.size()) {
      throw new BadFrameException("an unknown stage of a disk");
    }
    byMember.put(peer, STAGES.get(heartbeat.getDiskRoom()));
  }

  void count(List<Member> members, Predicate<String> isReached, Predicate<String> hasCurrentLog) {
    List<String> voters = members.stream().filter(Member::voter).map(Member::name).toList();
    List<String> others =
        voters.stream()
            .filter(isReached.and(hasCurrentLog))
            .filter(voter -> !voter.equals(name))
            .toList();
    othersHaveMoreRoom =
        !others.isEmpty()
            && others.stream().allMatch(voter -> roomOf(voter).compareTo(roomOf(name)) < 0);
    DiskRoom next =
        voters.stream()
            .filter(isReached)
            .map(this::roomOf)
            .sorted()
            .skip(voters.size() / 2)
            .findFirst()
            .orElse(ofMajority);
    if (next != ofMajority) {
      LOG.warn("The room on most voters' disks went from {} to {}", ofMajority, next);
      ofMajority = next;
    }
  }

  public DiskRoom roomOf(String member) {
    return byMember.getOrDefault(member, DiskRoom.AMPLE);
  }
}
