package org.highwater.consensus.model;

import java.util.Arrays;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.DiskCondition;

/**
 * One machine of the model. A set of seats is an int with a bit for each. A run is an int of a disk
 * ticket (8 bits), a start ticket (8) and two flags. A ticket is a counter (4) and a tie-break (4).
 */
final class Machine implements Cloneable {
  static final int ENDED = 1;
  static final int TAKEN_FOR_DEAD = 2;
  static final int TIES = 16;
  static final int FIRST_RUN = run(TIES / 2, TIES / 2);
  static final int NO_VOTE = -1;
  static final int FORGOTTEN_VOTE = -2;
  static final int BEYOND_EVERY_LOG = 999;

  enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER,
    SECOND_LEADER_OF_TERM
  }

  /**
   * The two polls so far.
   *
   * @param told the seats that answered the first
   * @param heard those that answered the second, of which the rest tell
   */
  record Poll(
      int told, int heard, int caughtUp, int blank, int displaced, int term, int newestLog) {
    static final Poll NONE = new Poll(0, 0, 0, 0, 0, 0, 0);
  }

  final int seat;

  // On the disk.
  int term;
  int vote = NO_VOTE;
  int log;
  int run;
  DiskCondition condition = DiskCondition.BLANK;
  int[] runs;

  // In memory.
  Stage stage = Stage.CLAIMING;
  Role role = Role.FOLLOWER;
  int votes;
  int[] matched;
  int minLog;
  Poll poll = Poll.NONE;

  /** The entries that may be this process's own proposal, by {@link PackedLogs#bitOf}. */
  int barriers;

  /** The seats that can see that this machine's clock has lost time. */
  int noticedBy;

  /** With an empty disk. */
  Machine(int seat, int seats) {
    this.seat = seat;
    this.runs = new int[seats];
    this.matched = new int[seats];
  }

  /** With the disk that the cluster began with. */
  static Machine first(int seat, int seats) {
    Machine machine = new Machine(seat, seats);
    machine.term = 1;
    machine.vote = FORGOTTEN_VOTE;
    machine.run = FIRST_RUN;
    machine.condition = DiskCondition.WHOLE;
    Arrays.fill(machine.runs, FIRST_RUN);
    return machine;
  }

  static int run(int diskTicket, int startTicket) {
    return (diskTicket << 10) | (startTicket << 2);
  }

  static int diskOf(int run) {
    return run >> 10;
  }

  static int startOf(int run) {
    return (run >> 2) & 255;
  }

  int bit() {
    return 1 << seat;
  }

  boolean holdsSeat() {
    return runs[seat] == run;
  }

  boolean leads() {
    return role == Role.LEADER || role == Role.SECOND_LEADER_OF_TERM;
  }

  void enterTerm(int later) {
    if (later > term) {
      term = later;
      vote = NO_VOTE;
      follow();
    }
  }

  void follow() {
    role = Role.FOLLOWER;
    votes = 0;
    Arrays.fill(matched, 0);
  }

  void forget() {
    follow();
    stage = Stage.CLAIMING;
    minLog = 0;
    poll = Poll.NONE;
    barriers = 0;
    noticedBy = 0;
  }

  @Override
  public Machine clone() {
    try {
      Machine copy = (Machine) super.clone();
      copy.runs = runs.clone();
      copy.matched = matched.clone();
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}
