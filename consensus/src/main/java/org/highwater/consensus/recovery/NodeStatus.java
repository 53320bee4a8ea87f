package org.highwater.consensus.recovery;

import java.util.Set;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.SeatTable;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator says of itself in a poll.
 *
 * @param saved the last entry that it knows to be committed, which its disk may have lost
 * @param remembers its mark has seen every commit in its seat, so none of those is beyond that
 *     entry
 * @param heard the seats whose holders it still hears
 * @param forming an operator asked it to form a cluster, and it has not yet caught up in one
 * @param testimony null until the switches have had time to connect to it
 */
public record NodeStatus(
    SeatTable table,
    Stage stage,
    DiskContents log,
    LogPosition saved,
    boolean remembers,
    Set<String> heard,
    boolean forming,
    @Nullable Salvage salvage,
    Witnesses.@Nullable Testimony testimony) {

  /**
   * What can be read of a disk that is damaged, and so counts as empty.
   *
   * @param last how far a forced start could read it
   * @param saved the last entry that it shows to be committed
   */
  public record Salvage(ClusterIdentity cluster, LogPosition last, LogPosition saved) {}

  /** A start goes through all of these, unless it resumes a run that had caught up. */
  public enum Stage {
    /** It has no run, and asks whether it would be admitted. */
    ASKING,
    /** It has a new run, and makes that known. */
    CLAIMING,
    /**
     * It knows a term as high as any that it ever saw, so may take entries. Its vote is restricted.
     */
    ADMITTED,
    /** It holds everything that its seat ever acknowledged. */
    CAUGHT_UP
  }

  public String name() {
    return table.name();
  }

  public ClusterIdentity cluster() {
    return table.cluster();
  }

  public Run run() {
    return stage == Stage.ASKING ? Run.NONE : table.own();
  }

  /** Whether it takes part in Raft. */
  public boolean takesPart() {
    return stage == Stage.ADMITTED || stage == Stage.CAUGHT_UP;
  }
}
