package org.highwater.consensus.recovery;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Honest voters of one history that crash, restart, lose disks and get new certificates. The
 * policies are the real ones. Raft is cut down to whole elections and whole logs, and each node
 * does with a poll what the supervisor does.
 */
final class RecoveryModel {
  private static final long HISTORY = 1_000;
  private static final int KEPT_ENTRIES = 8;

  private record Entry(long term, int id, @Nullable BigInteger revokes) {}

  private record Disk(List<Entry> log, long term, Set<BigInteger> revoked, Reliance reliance) {
    static final Disk EMPTY = new Disk(List.of(), 0, Set.of(), Reliance.NONE);
  }

  final List<Voter> voters = new ArrayList<>();
  final List<String> story = new ArrayList<>();
  private final RaftMembers members;
  private final List<BigInteger> replaced = new ArrayList<>();
  private List<Entry> saved = List.of(new Entry(1, 0, null));
  private @Nullable Voter leader;
  private int lastId;

  /** Whether a voter starts knowing of every revocation, which makes rare accusations common. */
  boolean knowsAllRevocations;

  RecoveryModel(int size) {
    Map<String, String> addresses = new TreeMap<>();
    for (int i = 0; i < size; i++) {
      addresses.put("" + (char) ('a' + i), "");
    }
    members = new RaftMembers(addresses, Map.of(), Map.of());
    addresses.keySet().forEach(name -> voters.add(new Voter(name)));
    settle();
    story.clear();
  }

  /** Gives every running voter all the time that it needs. */
  void settle() {
    for (int round = 0; round < 3; round++) {
      voters.forEach(Voter::poll);
      voters.forEach(voter -> voter.lead(voters, null));
    }
    story.add("settle");
  }

  void startAll() {
    voters.forEach(Voter::start);
    settle();
    settle();
  }

  /** Revokes a certificate that has been replaced, if there is a leader to ask. */
  void revoke() {
    if (leader != null && !replaced.isEmpty()) {
      story.add("revoke " + replaced.get(0));
      leader.lead(voters, replaced.remove(0));
    }
  }

  void step(Random random, boolean renews, boolean harms) {
    Voter voter = voters.get(random.nextInt(voters.size()));
    switch (random.nextInt(12)) {
      case 0, 1 -> voter.kill();
      case 2, 3, 4, 5 -> voter.start();
      case 6 -> {
        voter.kill();
        voter.start();
      }
      case 7 -> {
        story.add("poll " + voter);
        voter.poll();
      }
      case 8 -> {
        List<Voter> reached = voters.stream().filter(any -> random.nextInt(3) > 0).toList();
        story.add("lead " + voter + reached);
        voter.lead(reached, null);
      }
      case 9, 10 -> {
        if (renews && voter.running) {
          voter.renew();
          settle();
          revoke();
        }
      }
      default -> {
        if (harms && voters.stream().filter(one -> one.harmed).count() < voters.size() / 2) {
          voter.putBack(random.nextBoolean() ? Integer.MAX_VALUE : 1 + random.nextInt(2));
        }
      }
    }
    if (random.nextInt(4) > 0) {
      settle();
    }
  }

  @Override
  public String toString() {
    return story
        + voters.stream()
            .map(
                one ->
                    "%n%s %s %s %s %s"
                        .formatted(one, one.stage, one.last(), one.revoked, one.reliance))
            .collect(Collectors.joining());
  }

  long inTouch() {
    return voters.stream().filter(voter -> voter.inTouch).count();
  }

  final class Voter {
    private final String name;
    private final List<Disk> copies = new ArrayList<>(List.of(Disk.EMPTY));
    private BigInteger serial = BigInteger.valueOf(++lastId);
    private List<Entry> log = saved;
    private long term = 1;
    private Set<BigInteger> revoked = new HashSet<>();
    private Reliance reliance = Reliance.NONE;
    private boolean harmed;
    private boolean running = true;
    private long incarnation;
    private Stage stage = Stage.WAITING;
    private boolean diskLost;
    private boolean inTouch;
    private LogPosition minLog = LogPosition.BEYOND;
    private @Nullable DurabilityMark mark;
    private CrashObserver crashes = new CrashObserver(true);
    private boolean seesExits = true;

    Voter(String name) {
      this.name = name;
      crashes.onMembers(members);
    }

    void kill() {
      if (running) {
        story.add("kill " + name);
        running = false;
        leave();
        copies.add(new Disk(log, term, Set.copyOf(revoked), reliance));
        for (Voter other : others()) {
          seemToEndFor(other);
        }
      }
    }

    private void seemToEndFor(Voter other) {
      if (mark != null && other.seesExits) {
        other.crashes.onConnected(name, incarnation);
        other.crashes.onExit(name, incarnation, mark.encode());
      }
    }

    /** The others' streams of marks to this voter end, by a reset or by a FIN that is forged. */
    void loseStreams(boolean byFin) {
      story.add("cut the streams to " + name);
      if (byFin) {
        others().forEach(other -> other.seemToEndFor(this));
      }
      seesExits = false;
    }

    /** Gives what puts back its log, term and mark as they are now, with no new start. */
    Runnable saveWithMemory() {
      List<Entry> oldLog = log;
      long oldTerm = term;
      DurabilityMark oldMark = mark;
      return () -> {
        story.add("put back the machine of " + name);
        log = oldLog;
        term = oldTerm;
        mark = oldMark;
      };
    }

    void start() {
      if (!running) {
        story.add("start " + name);
        running = true;
        incarnation++;
        mark = null;
        diskLost = false;
        crashes = new CrashObserver(true);
        crashes.onMembers(members);
        log.stream().map(Entry::revokes).filter(one -> one != null).forEach(revoked::add);
        if (knowsAllRevocations) {
          saved.stream().map(Entry::revokes).filter(one -> one != null).forEach(revoked::add);
        }
        for (Voter other : others()) {
          other.crashes.onConnected(name, incarnation);
          crashes.onConnected(other.name, other.incarnation);
        }
      }
    }

    void renew() {
      kill();
      story.add("renew " + name + ", which had " + serial);
      replaced.add(serial);
      serial = BigInteger.valueOf(++lastId);
      start();
    }

    void wipe() {
      putBack(Integer.MAX_VALUE);
    }

    /** Kills it, and puts back its disk as so many kills before left it, or else an empty one. */
    void putBack(int kills) {
      kill();
      int copy = Math.max(0, copies.size() - 1 - kills);
      story.add("put back copy " + copy + " of " + name);
      Disk disk = copies.get(copy);
      log = disk.log();
      term = disk.term();
      revoked = new HashSet<>(disk.revoked());
      reliance = log.isEmpty() ? Reliance.NONE : disk.reliance();
      harmed = true;
    }

    private StatusPoll ask() {
      Map<String, Absence> absences = new HashMap<>();
      voters.stream()
          .filter(voter -> !voter.running)
          .forEach(voter -> absences.put(voter.name, Absence.REFUSING));
      List<StatusPoll.Reply> replies =
          others().stream().map(one -> new StatusPoll.Reply(one.serial, one.status())).toList();
      return StatusPoll.of(status(), members.voters().keySet(), replies, absences);
    }

    void poll() {
      if (!running) {
        return;
      }
      Set<String> names = members.voters().keySet();
      StatusPoll poll = ask();
      if (reliance.isRefutedBy(poll, name, status().history())) {
        story.add(name + " gives up its log");
        leave();
        log = List.of();
        term = 0;
        mark = null;
        revoked.clear();
        crashes.forget();
        reliance = Reliance.NONE;
        return;
      }
      reliance = reliance.after(poll, name, status().history(), names);
      if (stage != Stage.RECOVERED
          && RejoinPolicy.decide(name, names, poll) instanceof StartDecision.Admit admit) {
        if (stage == Stage.WAITING) {
          diskLost |= log.isEmpty();
          reliance = reliance.admittedBy(poll, name, names);
          if (revoked.addAll(poll.revoked())) {
            crashes.forget();
          }
          term = admit.term();
          stage = Stage.ADMITTED;
        }
        if (!admit.minLog().equals(LogPosition.BEYOND)) {
          minLog = minLog.reaches(admit.minLog()) ? admit.minLog() : minLog;
          mark = new DurabilityMark(HISTORY, term, admit.minLog().max(last()));
          admit.reliedOn().forEach(crashes::adopt);
        }
      }
    }

    /** Stands unless it leads, and then offers its log and one more entry to those. */
    void lead(List<Voter> reached, @Nullable BigInteger revokes) {
      List<Voter> group = new ArrayList<>(List.of(this));
      reached.stream().filter(this::talksTo).forEach(group::add);
      if (stage == Stage.WAITING || !(this.equals(leader) || wins(group))) {
        return;
      }
      List<Entry> longer = new ArrayList<>(log);
      longer.add(new Entry(term, ++lastId, revokes));
      boolean commits = group.size() > voters.size() / 2;
      for (Voter voter : group) {
        // An empty disk is sent a snapshot, and so is one that is far behind.
        if (voter.log.isEmpty() || log.size() - voter.log.size() > KEPT_ENTRIES) {
          voter.reliance =
              voter.reliance.sentASnapshotBy(serial, name, voter.ask(), members.voters().keySet());
        }
        voter.log = List.copyOf(longer);
        voter.term = term;
        if (commits) {
          log.stream().map(Entry::revokes).filter(one -> one != null).forEach(voter.revoked::add);
          voter.stage = Stage.RECOVERED;
          voter.minLog = LogPosition.NONE;
          voter.diskLost = false;
          voter.harmed = false;
        }
        if (commits || (voter.mark != null && !voter.equals(this))) {
          voter.mark = new DurabilityMark(HISTORY, term, last());
        }
      }
      voters.forEach(voter -> voter.inTouch = commits && group.contains(voter));
      if (commits) {
        if (Collections.indexOfSubList(log, saved) != 0) {
          throw new AssertionError("saved entries were lost: " + this);
        }
        saved = log;
      } else {
        leader = null;
      }
    }

    private boolean wins(List<Voter> group) {
      List<Voter> votes =
          group.stream()
              .filter(voter -> last().reaches(voter.last()) && last().reaches(voter.minLog))
              .toList();
      if (log.isEmpty()
          || !votes.contains(this)
          || votes.size() <= voters.size() / 2
          || (leader != null && group.contains(leader))) {
        return false;
      }
      term = 1 + voters.stream().mapToLong(voter -> voter.term).max().orElseThrow();
      leader = this;
      return true;
    }

    private boolean talksTo(Voter other) {
      return !other.equals(this)
          && other.stage != Stage.WAITING
          && !reliance.unheard().contains(other.name)
          && !other.reliance.unheard().contains(name);
    }

    private void leave() {
      stage = Stage.WAITING;
      minLog = LogPosition.BEYOND;
      inTouch = false;
      if (this.equals(leader)) {
        leader = null;
      }
      if (leader == null || inTouch() <= voters.size() / 2) {
        voters.forEach(voter -> voter.inTouch = false);
      }
    }

    private List<Voter> others() {
      return voters.stream().filter(other -> !other.equals(this) && other.running).toList();
    }

    private LogPosition last() {
      return log.isEmpty()
          ? LogPosition.NONE
          : new LogPosition(log.get(log.size() - 1).term(), log.size());
    }

    private NodeStatus status() {
      boolean isEmpty = log.isEmpty() && stage == Stage.WAITING;
      long history = isEmpty ? 0 : HISTORY;
      RaftMembers known = isEmpty ? RaftMembers.NONE : members;
      return new NodeStatus(
          name,
          stage,
          inTouch,
          history,
          term,
          stage == Stage.RECOVERED ? last().max(requireNonNull(mark).entry()) : last(),
          known,
          diskLost || isEmpty,
          false,
          crashes.records(known),
          new Lineage(history, history, Set.of()),
          revoked,
          -1,
          reliance.unheard(),
          reliance.senders(),
          new VoterNames(members.voters(), Set.of()));
    }

    @Override
    public String toString() {
      return name;
    }
  }
}
