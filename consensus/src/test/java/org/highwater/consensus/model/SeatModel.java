package org.highwater.consensus.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.highwater.consensus.model.Bounds.Rule;
import org.highwater.consensus.model.Step.Act;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.DiskCondition;

/**
 * Raft under the rules of docs/recovery.md, as the steps that can follow one world. Its one
 * property is that no leader commits a log that contradicts what was committed before.
 *
 * <p>Any process may stay idle for ever, and any request or reply may be lost. That covers crashes,
 * pauses and cuts. A request and its reply are one step, but the replies of one quorum are separate
 * steps, so they can be stale when they count. Snapshots and liveness are left out.
 */
final class SeatModel {
  private final Bounds bounds;
  private final World now;
  private final List<Step> steps = new ArrayList<>();

  private SeatModel(Bounds bounds, World now) {
    this.bounds = bounds;
    this.now = now;
  }

  static List<Step> stepsFrom(World now, Bounds bounds) {
    SeatModel model = new SeatModel(bounds, now);
    for (int from = 0; from < now.machines.length; from++) {
      model.steps.addAll(Faults.striking(from, now, bounds));
      model.stand(from);
      model.append(from);
      model.countAsEmpty(from);
      for (int to = 0; to < now.machines.length; to++) {
        model.messages(from, to);
      }
    }
    return model.steps;
  }

  private void messages(int from, int to) {
    Machine sender = now.machines[from];
    Machine receiver = now.machines[to];
    if (sender.seat == receiver.seat) {
      return;
    }
    if (sender.noticedBy != 0 || !Arrays.equals(sender.runs, receiver.runs)) {
      World next = now.clone();
      hear(sender, next.edit(to));
      steps.add(new Step(Act.TELL, from, to, next));
    }
    if ((sender.stage == Stage.CLAIMING || sender.minLog > PackedLogs.rank(sender.log))
        && (sender.poll.heard() & receiver.bit()) == 0) {
      poll(from, to);
    }
    if (receiver.stage != Stage.CLAIMING && receiver.term <= sender.term) {
      if (sender.role == Machine.Role.CANDIDATE && (sender.votes & receiver.bit()) == 0) {
        askForVote(from, to);
      } else if (sender.leads()) {
        sendEntry(from, to);
      }
    }
  }

  /** Each machine has an address of its own, so a seat's only machine had the later disk too. */
  private void countAsEmpty(int number) {
    Machine machine = now.machines[number];
    if (machine.condition == DiskCondition.DISPLACED
        && (machine.seat != now.twinSeat() || !bounds.has(Rule.SAME_ADDRESS))) {
      World next = now.clone();
      next.edit(number).condition = DiskCondition.BLANK;
      steps.add(new Step(Act.COUNT_AS_EMPTY, number, 0, next));
    }
  }

  /** The receiver merges the sender's runs. Returns whether it may act on the message. */
  private boolean hear(Machine sender, Machine receiver) {
    if ((sender.noticedBy & receiver.bit()) != 0) {
      receiver.runs[sender.seat] = Math.max(receiver.runs[sender.seat], sender.run | Machine.ENDED);
    }
    for (int seat = 0; seat < now.seats; seat++) {
      if (sender.runs[seat] > receiver.runs[seat]) {
        receiver.runs[seat] = sender.runs[seat];
        if (bounds.has(Rule.DROPPING_VOTES)) {
          receiver.votes &= ~(1 << seat);
        }
        if (((receiver.poll.told() | receiver.poll.heard()) & (1 << seat)) != 0) {
          receiver.poll = Machine.Poll.NONE;
        }
      }
    }
    if (!receiver.holdsSeat()) {
      receiver.forget();
      return false;
    }
    return receiver.runs[sender.seat] == sender.run;
  }

  /** Only the second poll counts, and only from the runs that answered the first. */
  private void poll(int from, int to) {
    World next = now.clone();
    Machine asker = next.edit(from);
    Machine asked = next.edit(to);
    boolean isDisplaced = asked.condition == DiskCondition.DISPLACED;
    if (!hear(asker, asked)
        || !hear(asked, asker)
        || (isDisplaced && asked.stage == Stage.CLAIMING)) {
      return;
    }
    Machine.Poll poll = asker.poll;
    boolean isFirst = bounds.has(Rule.SECOND_POLL) && (poll.told() & asked.bit()) == 0;
    if (isFirst ? poll.heard() != 0 : isHopeless(poll)) {
      return;
    }
    if (isFirst) {
      asker.poll = new Machine.Poll(poll.told() | asked.bit(), 0, 0, 0, 0, 0, 0);
    } else {
      asker.poll =
          new Machine.Poll(
              poll.told(),
              poll.heard() | asked.bit(),
              poll.caughtUp() | (asked.stage == Stage.CAUGHT_UP ? asked.bit() : 0),
              poll.blank() | (asked.condition == DiskCondition.BLANK ? asked.bit() : 0),
              poll.displaced() | (isDisplaced ? asked.bit() : 0),
              asker.stage == Stage.CLAIMING ? Math.max(poll.term(), asked.term) : 0,
              Math.max(poll.newestLog(), PackedLogs.rank(asked.log)));
      admitIfAble(next, asker);
    }
    steps.add(new Step(Act.POLL, from, to, next));
  }

  /** Spares the search those second polls that too few have been told of to admit anyone. */
  private boolean isHopeless(Machine.Poll poll) {
    return bounds.has(Rule.SECOND_POLL)
        && bounds.has(Rule.FULL_ROLL_CALL)
        && bounds.has(Rule.IGNORING_FINS)
        && Integer.bitCount(poll.told()) < bounds.enough();
  }

  private void admitIfAble(World next, Machine asker) {
    Machine.Poll poll = asker.poll;
    boolean isVouchedFor = Integer.bitCount(poll.caughtUp()) >= bounds.enough();
    int displaced =
        poll.displaced() | (asker.condition == DiskCondition.DISPLACED ? asker.bit() : 0);
    int present = Integer.bitCount((poll.heard() | asker.bit()) & ~(isVouchedFor ? 0 : displaced));
    for (int run : asker.runs) {
      present += (run & Machine.TAKEN_FOR_DEAD) != 0 && poll.caughtUp() != 0 ? 1 : 0;
    }
    int blank = Integer.bitCount(poll.blank()) + (asker.condition == DiskCondition.BLANK ? 1 : 0);
    int needed = bounds.has(Rule.FULL_ROLL_CALL) ? now.seats : now.seats / 2 + 1;
    boolean isComplete = present >= needed && now.seats - blank >= bounds.enough();
    if (!isComplete && !(isVouchedFor && asker.stage == Stage.CLAIMING)) {
      return;
    }
    if (asker.stage == Stage.CLAIMING) {
      asker.stage = Stage.ADMITTED;
      asker.term = Math.max(asker.term, poll.term());
      asker.vote = Machine.FORGOTTEN_VOTE;
      asker.minLog = Machine.BEYOND_EVERY_LOG;
    }
    if (isComplete) {
      int newest = Math.max(poll.newestLog(), PackedLogs.rank(asker.log));
      asker.minLog = Math.min(asker.minLog, bounds.has(Rule.MINIMUM_LOG) ? newest : 0);
    }
    if (asker.seat == next.twinSeat()) {
      next.twinRun = Math.max(next.twinRun, asker.run);
    }
    asker.poll = Machine.Poll.NONE;
  }

  private void stand(int number) {
    Machine before = now.machines[number];
    if (before.term < bounds.terms()
        && (bounds.stands() == 0 || now.stands < bounds.stands())
        && before.stage != Stage.CLAIMING
        && PackedLogs.rank(before.log) >= before.minLog) {
      World next = now.clone();
      next.stands += bounds.stands() == 0 ? 0 : 1;
      Machine candidate = next.edit(number);
      candidate.enterTerm(before.term + 1);
      candidate.vote = candidate.seat;
      candidate.role = Machine.Role.CANDIDATE;
      candidate.votes = candidate.bit();
      steps.add(new Step(Act.STAND, number, 0, next));
    }
  }

  private void askForVote(int from, int to) {
    Machine candidate = now.machines[from];
    World asked = now.clone();
    Machine voter = asked.edit(to);
    int rank = PackedLogs.rank(candidate.log);
    if (!hear(candidate, voter) || rank < voter.minLog) {
      return;
    }
    voter.enterTerm(candidate.term);
    if ((voter.vote == Machine.NO_VOTE || voter.vote == candidate.seat)
        && rank >= PackedLogs.rank(voter.log)) {
      voter.vote = candidate.seat;
      World answered = asked.clone();
      if (hear(voter, answered.edit(from))) {
        countVote(answered, answered.machines[from], voter);
        steps.add(new Step(Act.ASK, from, to, answered));
      }
    }
    steps.add(new Step(Act.ASK_REPLY_LOST, from, to, asked));
  }

  private static void countVote(World next, Machine candidate, Machine voter) {
    candidate.votes |= voter.bit();
    if (Integer.bitCount(candidate.votes) > next.seats / 2) {
      boolean isFirst = (next.termsWon & (1 << candidate.term)) == 0;
      candidate.role = isFirst ? Machine.Role.LEADER : Machine.Role.SECOND_LEADER_OF_TERM;
      candidate.votes = 0;
      next.termsWon |= 1 << candidate.term;
    }
  }

  /** The entry may be the one that any admitted process has proposed to end its recovery. */
  private void append(int number) {
    if (!now.machines[number].leads()
        || PackedLogs.length(now.machines[number].log) == bounds.entries()) {
      return;
    }
    World next = now.clone();
    Machine leader = next.edit(number);
    leader.log =
        PackedLogs.append(
            leader.log, 2 * leader.term + (leader.role == Machine.Role.LEADER ? 0 : 1));
    for (int other = 0; other < next.machines.length; other++) {
      Machine proposer = next.machines[other];
      if (proposer.stage == Stage.ADMITTED && leader.runs[proposer.seat] == proposer.run) {
        next.edit(other).barriers |= PackedLogs.bitOf(leader.log, PackedLogs.length(leader.log));
      }
    }
    steps.add(new Step(Act.APPEND, number, 0, next));
  }

  /** As in Ratis, the leader keeps the acknowledgements of runs that have ended. */
  private void sendEntry(int from, int to) {
    int log = now.machines[from].log;
    World sent = now.clone();
    Machine follower = sent.edit(to);
    if (!hear(now.machines[from], follower)) {
      return;
    }
    follower.enterTerm(now.machines[from].term);
    follower.follow();
    int same = 0;
    while (same < PackedLogs.length(log)
        && PackedLogs.termAt(log, same + 1) == PackedLogs.termAt(follower.log, same + 1)) {
      same++;
    }
    if (same < PackedLogs.length(log)) {
      follower.log =
          PackedLogs.append(
              PackedLogs.prefix(follower.log, same), PackedLogs.entryAt(log, same + 1));
      same++;
    }
    World answered = sent.clone();
    steps.add(new Step(Act.SEND_REPLY_LOST, from, to, catchUp(sent)));
    Machine leader = answered.edit(from);
    if (PackedLogs.termAt(log, same) == leader.term && hear(follower, leader)) {
      leader.matched[follower.seat] = Math.max(leader.matched[follower.seat], same);
      commitIfHeldByMost(answered, leader, same);
      steps.add(new Step(Act.SEND, from, to, catchUp(answered)));
    }
  }

  private static void commitIfHeldByMost(World next, Machine leader, int index) {
    int holders = 1;
    for (int matched : leader.matched) {
      holders += matched >= index ? 1 : 0;
    }
    if (holders > next.seats / 2) {
      int common = Math.min(index, PackedLogs.length(next.savedLog));
      next.hasLostData =
          PackedLogs.prefix(leader.log, common) != PackedLogs.prefix(next.savedLog, common);
      next.savedLog |= PackedLogs.prefix(leader.log, index);
    }
  }

  private static World catchUp(World next) {
    for (int number = 0; number < next.machines.length; number++) {
      for (int index = 1; index <= PackedLogs.length(next.savedLog); index++) {
        Machine one = next.machines[number];
        if ((one.barriers & PackedLogs.bitOf(next.savedLog, index)) != 0
            && PackedLogs.termAt(one.log, index) == PackedLogs.termAt(next.savedLog, index)) {
          one = next.edit(number);
          one.stage = Stage.CAUGHT_UP;
          one.condition = DiskCondition.WHOLE;
          one.minLog = 0;
          one.poll = Machine.Poll.NONE;
          one.barriers = 0;
        }
      }
    }
    return next;
  }
}
